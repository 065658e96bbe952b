"""Which connections a gateway serves at `max_connections`."""

import contextlib
import os
import re
import time
from pathlib import Path

import pytest
from support.operations import SMALL_SHAPE, connect_client
from support.process import wait_until
from support.raw_http import RawClient, read_response

MAX_CONNECTIONS = 8


@pytest.fixture
def client(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    cluster.configure_gateways("max_connections", MAX_CONNECTIONS)
    with contextlib.closing(connect_client(cluster)) as s3:
        s3.create_bucket(Bucket="trips")
    return RawClient(cluster.endpoints[0], cluster.credentials)


def send_signed_request(client, connection):
    connection.sendall(client.format_head("HEAD", "/trips", {}))
    return read_response(connection, "HEAD").status


@pytest.mark.parametrize("sent_bytes", [b"", b"GET / HTTP/1.1\r\n", b"GET / HTTP/1.1\r\nHost: a\r\n\r\n"])
def test_only_connections_with_credentials_fill_the_port(client, sent_bytes):
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CONNECTIONS + 300):  # It also exceeds the limit of the refused connections.
            stack.enter_context(client.open_connection()).sendall(sent_bytes)
        connections = []
        for _ in range(MAX_CONNECTIONS):
            connections.append(stack.enter_context(client.open_connection()))
            assert send_signed_request(client, connections[-1]) == 200
        assert client.send_request("HEAD", "/trips").status == 503
        time.sleep(2.5)  # It exceeds the idle timeout of a refused connection.
        assert {send_signed_request(client, connection) for connection in connections} == {200}


def test_full_gateway_is_ready(client):
    with contextlib.ExitStack() as stack:
        for expected_status in [200] * MAX_CONNECTIONS + [503]:
            assert send_signed_request(client, stack.enter_context(client.open_connection())) == expected_status
        probe = stack.enter_context(client.open_connection())
        probe.sendall(b"GET /_zonestore/ready HTTP/1.1\r\nHost: a\r\n\r\n")
        assert read_response(probe).status == 200
        assert probe.recv(1) == b""


def test_followers_leave_connections_to_other_requests(client):
    assert client.send_request("PUT", "/trips/trip", {"x-amz-write-offset-bytes": "0"}, b"x").status == 200

    def start_follower(stack):
        connection = stack.enter_context(client.start_request("GET", "/trips/trip", {"x-zonestore-follow": "true"}))
        is_accepted = connection.recv(4096).startswith(b"HTTP/1.1 200")
        if not is_accepted:
            connection.close()
        return is_accepted

    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CONNECTIONS * 3 // 4):
            wait_until(lambda: start_follower(stack), "a follower is accepted")
        assert not start_follower(stack)
        wait_until(lambda: client.send_request("HEAD", "/trips").status == 200, "another request is served")
    with contextlib.ExitStack() as stack:
        wait_until(lambda: start_follower(stack), "the closed followers no longer count")


def test_gateway_probes_the_connection_of_a_silent_follower(client):
    """Nothing else would end the connection if the follower's machine vanished."""
    assert client.send_request("PUT", "/trips/trip", {"x-amz-write-offset-bytes": "0"}, b"x").status == 200
    with client.start_request("GET", "/trips/trip", {"x-zonestore-follow": "true"}) as connection:
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        ports = f":{connection.getpeername()[1]:04X} [0-9A-F]+:{connection.getsockname()[1]:04X}"

        def has_keep_alive_timer():
            timer = re.search(rf"{ports} 01 \S+ 02:(\S+)", Path("/proc/net/tcp").read_text())
            return timer and int(timer[1], 16) <= 60 * os.sysconf("SC_CLK_TCK")

        wait_until(has_keep_alive_timer, "the gateway's socket has a keep-alive timer of at most 60 s", timeout_s=10)
