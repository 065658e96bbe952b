"""A gateway that is merely busy keeps its ranges."""

import contextlib
import resource
import socket
import ssl

from support.fault_scenario import CLUSTER_SHAPE
from support.operations import connect_client

CONNECTION_COUNT = 15_000
TLS_HANDSHAKE_RECORD_TYPE = b"\x16"


def create_client_hello():
    output = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return output.read()


def read_first_byte(connection):
    """A server that closes a connection with an unread ClientHello resets it."""
    try:
        return connection.recv(1)
    except ConnectionResetError:
        return b""


def test_simultaneous_tls_handshakes_cause_no_failover(start_cluster):
    """The clients send one prepared ClientHello, so that the gateway is the bottleneck on any machine."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    cluster = start_cluster(**CLUSTER_SHAPE, tls=True)
    connect_client(cluster).create_bucket(Bucket="trips")
    connect_client(cluster).put_object(Bucket="trips", Key="trip", Body=b"before")
    owner = cluster.locate_object("trips", "trip")["owner"]
    host, port = cluster.get_node(owner)["endpoint"].removeprefix("https://").rsplit(":", 1)
    peer_client = connect_client(cluster, gateway_index=1 if owner == "gateway-0" else 0, attempt_count=1)
    client_hello = create_client_hello()

    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection((host, port), timeout=60)) for _ in range(CONNECTION_COUNT)
        ]
        for connection in connections:
            connection.sendall(client_hello)
        peer_client.put_object(Bucket="trips", Key="trip", Body=b"during")
        # A slow machine closes the rest at the handshake timeout.
        assert TLS_HANDSHAKE_RECORD_TYPE in [read_first_byte(connection) for connection in connections]

    assert cluster.get_status()["failover_count"] == 0
    assert cluster.locate_object("trips", "trip")["owner"] == owner
    owner_client = connect_client(cluster, gateway_index=int(owner.removeprefix("gateway-")))
    assert owner_client.get_object(Bucket="trips", Key="trip")["Body"].read() == b"during"
