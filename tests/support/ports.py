"""Allocates TCP ports without conflicts between concurrent test processes."""

import contextlib
import os
import socket
from collections.abc import Iterator

# Below the kernel's ephemeral range, so that no outgoing connection takes a port of a stopped node.
FIRST_PORT = int(os.environ.get("ZONESTORE_TEST_FIRST_PORT", "20000"))
END_PORT = 32768
BLOCK_SIZE = 200


def is_port_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def reserve_port_block() -> Iterator[int]:
    """Yields the first of BLOCK_SIZE - 1 free ports. A listener on the block's last port is the reservation."""
    for base_port in range(FIRST_PORT, END_PORT - BLOCK_SIZE, BLOCK_SIZE):
        lock_port = base_port + BLOCK_SIZE - 1
        try:
            lock = socket.create_server(("127.0.0.1", lock_port))
        except OSError:
            continue
        with lock:
            if all(is_port_free(port) for port in range(base_port, lock_port)):
                yield base_port
                return
    raise RuntimeError(f"no block of {BLOCK_SIZE} ports is free between {FIRST_PORT} and {END_PORT}")
