"""A TCP relay that lets a test act between a client's requests, or close its connection."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

from support.s3 import KIB

BufferCallback = Callable[[bytes], bool]


def forward_bytes(source: socket.socket, destination: socket.socket, should_forward: BufferCallback) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(64 * KIB)) and should_forward(data):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_relay(endpoint: str, on_request: BufferCallback = bool, on_response: BufferCallback = bool) -> Iterator[str]:
    """Yields the URL of a relay to `endpoint`. A callback gets each buffer first, and returns False to disconnect."""
    gateway = urlsplit(endpoint)

    class RelayHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((gateway.hostname, gateway.port or 80)) as upstream:
                threading.Thread(target=forward_bytes, args=(self.request, upstream, on_request), daemon=True).start()
                forward_bytes(upstream, self.request, on_response)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), RelayHandler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
