"""Lets the machines of machine_run.py wait for each other, and sum one number while they do so."""

import json
import socket
import threading
import time
from dataclasses import dataclass

PORT = 7199
CONNECT_TIMEOUT_S = 300
START_DELAY_S = 1  # Covers the replies to all machines.


@dataclass
class Passage:
    start_unix_s: float  # The same on every machine.
    total: float


def serve_barriers(listener: socket.socket, machine_count: int) -> None:
    """Ends when a machine disconnects, which makes the others fail at their next barrier."""
    with listener:
        connections = [listener.accept()[0] for _ in range(machine_count)]
    try:
        readers = [connection.makefile() for connection in connections]
        while all(lines := [reader.readline() for reader in readers]):
            reply = json.dumps([time.time() + START_DELAY_S, sum(map(float, lines))]) + "\n"
            for connection in connections:
                connection.sendall(reply.encode())
    finally:
        for connection in connections:
            connection.shutdown(socket.SHUT_WR)


class Barrier:
    def __init__(self, server_host: str, listen_host: str | None, machine_count: int) -> None:
        """`listen_host` is None on all machines but `server_host`."""
        if listen_host is not None:
            listener = socket.create_server((listen_host, PORT), backlog=machine_count)
            threading.Thread(target=serve_barriers, args=[listener, machine_count], daemon=True).start()
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while True:
            try:
                self.connection = socket.create_connection((server_host, PORT))
                break
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(1)
        self.reader = self.connection.makefile()

    def wait_for_all(self, value: float = 0) -> Passage:
        self.connection.sendall(f"{value}\n".encode())
        if not (line := self.reader.readline()):
            raise ConnectionError("another machine has failed; see its output")
        return Passage(*json.loads(line))
