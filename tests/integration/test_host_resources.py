"""A gateway keeps serving, and reports it, when its host denies or exhausts a resource."""

import contextlib
import ctypes
import errno
import os
import resource
import signal
import socket
import struct
import subprocess
from urllib.parse import urlsplit

import pytest
import requests
from support.cluster import run_cluster
from support.faults import crash_nodes
from support.operations import SMALL_SHAPE, connect_client, fetch_probe
from support.process import BINARY, wait_until
from support.s3 import KIB, append_object, read_object

GATEWAY = "gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster whose only gateway is stopped."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), **SMALL_SHAPE | {"gateways": 1}) as started:
        connect_client(started).create_bucket(Bucket="trips")
        started.signal_node(GATEWAY, signal.SIGKILL)
        yield started


@contextlib.contextmanager
def run_gateway(cluster, *flags, **popen_arguments):
    def is_ready():
        with contextlib.suppress(requests.ConnectionError):
            return fetch_probe(cluster.get_node(GATEWAY), "/ready").ok

    command = [BINARY, "gateway", "--config", cluster.directory / f"config/{GATEWAY}.toml", *flags]
    with subprocess.Popen(command, **popen_arguments) as process:
        try:
            wait_until(is_ready, "the gateway is ready")
            yield process
            process.send_signal(signal.SIGINT)
            assert process.wait(timeout=30) == 0
        finally:
            process.kill()


def verify_append(client):
    body = os.urandom(64 * KIB)
    append_object(client, "trips", body[:8].hex(), 0, body)
    assert read_object(client, "trips", body[:8].hex()) == body


def wait_for_metric(cluster, name, **labels):
    wait_until(lambda: cluster.sum_metric(GATEWAY, name, **labels) > 0, f"{name}{labels} is positive")


def fail_system_call(number, error_number, argument_index=0, min_argument=0):
    """Installs a seccomp filter that fails the calls whose argument at `argument_index` is at least `min_argument`."""
    load_word, jump_if_equal, jump_if_at_least, return_value = 0x20, 0x15, 0x35, 0x06
    instructions = [
        (load_word, 0, 0, 0),
        (jump_if_equal, 0, 3, number),
        (load_word, 0, 0, 16 + 8 * argument_index),
        (jump_if_at_least, 0, 1, min_argument),
        (return_value, 0, 0, 0x0005_0000 | error_number),
        (return_value, 0, 0, 0x7FFF_0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    prctl = ctypes.CDLL(None).prctl
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, filter_mode, struct.pack("HP", len(instructions), ctypes.addressof(code))) == 0


def deny_vmsplice():
    """The rule of Podman's default profile."""
    fail_system_call(278, errno.EPERM)


def limit_epoll_watches():
    """Descriptors from 200 on get the error of an exhausted fs.epoll.max_user_watches."""
    fail_system_call(233, errno.ENOSPC, argument_index=2, min_argument=200)


def test_connections_without_an_epoll_watch_are_closed(cluster):
    with run_gateway(cluster, preexec_fn=limit_epoll_watches) as process:
        client = connect_client(cluster)
        verify_append(client)
        endpoint = urlsplit(client.meta.endpoint_url)
        with contextlib.ExitStack() as stack:
            address = (endpoint.hostname, endpoint.port)
            connections = [stack.enter_context(socket.create_connection(address, timeout=10)) for _ in range(300)]
            assert connections[-1].recv(1) == b""
        wait_for_metric(cluster, "zonestore_events_total", event="host.epoll_watch_failed")
        verify_append(connect_client(cluster))
        assert process.poll() is None


def test_appends_succeed_without_vmsplice(cluster):
    with run_gateway(cluster, preexec_fn=deny_vmsplice):
        verify_append(connect_client(cluster))
        wait_for_metric(cluster, "zonestore_events_total", event="host.zero_copy_unavailable")


def test_full_or_broken_log_pipe_does_not_block(cluster):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with os.fdopen(read_descriptor) as reader, os.fdopen(write_descriptor, "wb", buffering=0) as writer:
        while writer.write(bytes(4096)):
            pass
        os.set_blocking(write_descriptor, True)
        with run_gateway(cluster, stderr=writer):
            verify_append(connect_client(cluster))
        with run_gateway(cluster, stderr=writer):
            reader.close()
            wait_for_metric(cluster, "zonestore_node_log_dropped_lines")
            verify_append(connect_client(cluster))


def test_closed_standard_error_is_not_reused(cluster):
    with run_gateway(cluster, preexec_fn=lambda: os.close(2)) as process:
        assert os.path.realpath(f"/proc/{process.pid}/fd/2") == os.devnull


def test_access_log_that_cannot_grow_is_reported(cluster):
    def forbid_file_growth():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    with run_gateway(cluster, preexec_fn=forbid_file_growth, stderr=subprocess.DEVNULL):
        verify_append(connect_client(cluster))
        wait_for_metric(cluster, "zonestore_s3_access_log_dropped_lines")
        verify_append(connect_client(cluster))


def test_clients_cannot_take_the_descriptors_of_cluster_connections(cluster):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (700, 700))

    with run_gateway(cluster, preexec_fn=limit_descriptors), contextlib.ExitStack() as connections:
        client = connect_client(cluster)
        verify_append(client)
        with crash_nodes(cluster, ["target-0"]):
            for _ in range(800):
                connections.enter_context(socket.create_connection(("127.0.0.1", urlsplit(cluster.endpoints[0]).port)))
        verify_append(client)
        assert cluster.sum_metric(GATEWAY, "zonestore_events_total", event="host.accept_failed") == 0


def test_failed_allocation_is_reported():
    def limit_memory():
        resource.setrlimit(resource.RLIMIT_DATA, (256 * KIB * KIB,) * 2)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    command = [BINARY, "bench", "check", "/dev/zero"]  # Its first line has no end.
    result = subprocess.run(command, preexec_fn=limit_memory, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == -signal.SIGABRT
    assert "zonestore: out of memory" in result.stderr
