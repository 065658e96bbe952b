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


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def try_reserve_port_block(stack: contextlib.ExitStack, base_port: int, size: int = BLOCK_SIZE) -> bool:
    """Reserves `size` - 1 ports until `stack` closes. A listener on the block's last port is the reservation."""
    lock_port = base_port + size - 1
    try:
        lock = stack.enter_context(socket.create_server(("127.0.0.1", lock_port)))
    except OSError:
        return False
    if all(is_port_free(port) for port in range(base_port, lock_port)):
        return True
    lock.close()
    return False


@contextlib.contextmanager
def reserve_port_block(size: int = BLOCK_SIZE) -> Iterator[int]:
    """Yields the first of `size` - 1 free ports."""
    with contextlib.ExitStack() as stack:
        for base_port in range(FIRST_PORT, END_PORT - size, size):
            if try_reserve_port_block(stack, base_port, size):
                yield base_port
                return
    raise RuntimeError(f"no block of {size} ports is free between {FIRST_PORT} and {END_PORT}")
