"""A mutation that waited in an interrupted gateway does not undo what its client did afterwards."""

import contextlib
import resource
import socket
import ssl
import subprocess
import time

import pytest
from support.faults import list_names, pause_nodes, wait_until_healthy, wait_until_ranges_leave
from support.operations import SMALL_SHAPE, connect_client
from support.partitions import CLIENTS
from support.process import BINARY, wait_until
from support.raw_http import RawClient, read_response
from support.s3 import create_client, list_keys, read_object

BUCKET = "trips"
THREAD_COUNT = 2
# Longer than the gateway's limit of 0.8 s, and than the controller's failure timeout.
INTERRUPTION_S = 1.5
CLIENT_TIMEOUT_S = 0.5
LATE_MUTATIONS = [
    ("PUT", "deleted", {}, b"late"),
    ("PUT", "deleted-trip", {"x-amz-write-offset-bytes": "0"}, b"late"),
    ("DELETE", "kept", {}, b""),
]


def format_request(client, method, key, headers, body):
    return client.format_head(method, f"/{BUCKET}/{key}", headers | {"Content-Length": str(len(body))}) + body


def receive_status(connection):
    return read_response(connection).status


class Scenario:
    """`gateway` is interrupted. It owns none of the keys, unless `owns_keys` is set."""

    def __init__(self, cluster, stack, owns_keys=False):
        self.cluster = cluster
        self.stack = stack
        wait_until_healthy(cluster)
        s3 = create_client(cluster.endpoints[0], cluster.credentials)
        s3.create_bucket(Bucket=BUCKET)
        s3.put_object(Bucket=BUCKET, Key="kept", Body=b"old")
        self.owner = cluster.locate_object(BUCKET, "kept")["owner"]
        names = list_names(cluster, "gateway")
        self.gateway = next(name for name in names if (name == self.owner) == owns_keys)
        other = next(name for name in names if name != self.gateway)
        self.s3 = create_client(cluster.get_node(other)["endpoint"], cluster.credentials)
        self.client = RawClient(cluster.get_node(self.gateway)["endpoint"], cluster.credentials)
        # Connections go to the threads in turn. Each thread must cache the bucket before an etcd outage.
        for endpoint in cluster.endpoints * THREAD_COUNT:
            RawClient(endpoint, cluster.credentials).send_request("HEAD", f"/{BUCKET}/absent")
        self.wait_until_writable()

    def wait_until_writable(self):
        wait_until(lambda: self.client.send_request("DELETE", f"/{BUCKET}/absent").status == 204, "mutations succeed")

    def open_connection(self, is_accepted=False):
        connection = self.stack.enter_context(self.client.open_connection())
        if is_accepted:
            connection.sendall(b"GET /_zonestore/health HTTP/1.1\r\nHost: gateway\r\n\r\n")
            assert receive_status(connection) == 200
        return connection

    def open_connections(self, is_accepted=False):
        return [self.open_connection(is_accepted) for _ in LATE_MUTATIONS]

    def send_late_mutations(self, connections):
        for connection, mutation in zip(connections, LATE_MUTATIONS, strict=True):
            connection.sendall(format_request(self.client, *mutation))
        return connections

    def continue_elsewhere(self):
        self.s3.put_object(Bucket=BUCKET, Key="kept", Body=b"new")

    def check_objects(self):
        self.wait_until_writable()
        assert list_keys(self.s3, BUCKET) == ["kept"]
        assert read_object(self.s3, BUCKET, "kept") == b"new"

    def count_interruptions(self, reason):
        return self.cluster.sum_metric(self.gateway, "zonestore_gateway_interruptions_total", reason=reason)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateways=3, targets=3, drives=1, drive_size="512MiB", backend="memory", threads=THREAD_COUNT)


@pytest.mark.parametrize(("owns_keys", "has_etcd"), [(False, True), (True, True), (False, False)])
def test_paused_gateway_refuses_earlier_mutations(cluster, stack, owns_keys, has_etcd):
    scenario = Scenario(cluster, stack, owns_keys)
    if not has_etcd:
        stack.enter_context(pause_nodes(cluster, list_names(cluster, "etcd")))
    connections = scenario.open_connections(is_accepted=True)
    idle, reading, uploading = (scenario.open_connection(is_accepted=True) for _ in range(3))
    upload = format_request(scenario.client, *LATE_MUTATIONS[0])
    uploading.sendall(upload[:-1])
    with pause_nodes(cluster, [scenario.gateway]):
        time.sleep(0.1)  # SIGSTOP is asynchronous.
        uploading.sendall(upload[-1:])
        scenario.send_late_mutations(connections)
        connections += scenario.send_late_mutations(scenario.open_connections())
        reading.sendall(format_request(scenario.client, "GET", "kept", {}, b""))
        time.sleep(INTERRUPTION_S)
        scenario.continue_elsewhere()

    assert [receive_status(connection) for connection in [*connections, uploading]] == [503] * 7
    assert read_response(reading).body == b"new"
    scenario.check_objects()
    for connection in [*connections, uploading, idle]:
        connection.sendall(format_request(scenario.client, "PUT", "retried", {}, b"body"))
        assert receive_status(connection) == 200


def test_paused_gateway_refuses_earlier_mutations_over_tls(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, tls=True)
    connect_client(cluster).create_bucket(Bucket=BUCKET)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    context = ssl.create_default_context(cafile=cluster.read_description()["ca_file"])
    request = format_request(client, *LATE_MUTATIONS[0])
    with context.wrap_socket(client.open_connection(), server_hostname=client.url.hostname) as connection:
        with pause_nodes(cluster, ["gateway-0"]):
            time.sleep(INTERRUPTION_S)
            connection.sendall(request)
        assert receive_status(connection) == 503
        assert list_keys(connect_client(cluster), BUCKET) == []
        connection.sendall(request)
        assert receive_status(connection) == 200


def test_paused_gateway_does_not_undo_a_later_command(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    s3 = connect_client(cluster, gateway_index=1)
    s3.create_bucket(Bucket=BUCKET)
    cluster.run_command("drain", "gateway-0")
    wait_until_ranges_leave(cluster, "gateway-0")
    cluster.run_command("undrain", "gateway-0")
    wait_until_healthy(cluster)
    command = ["bucket", "set", BUCKET, "--keep-deleted"]
    cluster.run_command(*command, "1d")
    with contextlib.ExitStack() as stack:
        # The command calls gateway-0, which then waits for the owner.
        with pause_nodes(cluster, ["gateway-1"]):
            process = stack.enter_context(subprocess.Popen([BINARY, *command, "0s", "--dir", cluster.directory]))
            time.sleep(0.3)
            stack.enter_context(pause_nodes(cluster, ["gateway-0"]))
        assert process.wait() == 0
        cluster.run_command(*command, "7d")
    time.sleep(INTERRUPTION_S)
    s3.put_object(Bucket=BUCKET, Key="key")
    s3.delete_object(Bucket=BUCKET, Key="key")
    cluster.run_command("deleted", "restore", BUCKET, "key")


def test_short_pause_refuses_mutations_whose_clients_timed_out(cluster, stack):
    scenario = Scenario(cluster, stack)
    connections = scenario.open_connections(is_accepted=True)
    with pause_nodes(cluster, [scenario.gateway]):
        time.sleep(0.05)
        scenario.send_late_mutations(connections)
        connections += scenario.send_late_mutations(scenario.open_connections())
        time.sleep(CLIENT_TIMEOUT_S)
        for connection in connections:
            connection.shutdown(socket.SHUT_WR)  # The gateway sees the same as after a close.
        scenario.continue_elsewhere()
    assert [receive_status(connection) for connection in connections] == [503] * 6
    scenario.check_objects()


def test_paused_owner_executes_only_mutations_whose_clients_wait(cluster, stack):
    scenario = Scenario(cluster, stack)
    waiting, half_closed = scenario.open_connection(), scenario.open_connection()
    with pause_nodes(cluster, [scenario.owner]):
        time.sleep(0.05)
        connections = scenario.send_late_mutations(scenario.open_connections())
        waiting.sendall(format_request(scenario.client, "PUT", "kept", {}, b"new"))
        half_closed.sendall(format_request(scenario.client, "PUT", "short-timeout", {}, b"late"))
        half_closed.shutdown(socket.SHUT_WR)  # The gateway sees the same as after a very short timeout.
        time.sleep(CLIENT_TIMEOUT_S)
        for connection in connections:
            connection.shutdown(socket.SHUT_WR)
    assert [receive_status(connection) for connection in [waiting, half_closed, *connections]] == [200] + [503] * 4
    scenario.check_objects()


@pytest.mark.parametrize("has_etcd", [True, False])
def test_isolated_gateway_refuses_earlier_mutations(partitionable_cluster, stack, has_etcd):
    cluster = partitionable_cluster
    scenario = Scenario(cluster, stack)
    if not has_etcd:
        stack.enter_context(pause_nodes(cluster, list_names(cluster, "etcd") + list_names(cluster, "controller")))
    with cluster.drop_packets([scenario.gateway], [name for name in list_names(cluster) if name != scenario.gateway]):
        connections = scenario.send_late_mutations(scenario.open_connections())
        wait_until(lambda: scenario.count_interruptions("isolation") > 0, "the gateway notices its isolation")
        scenario.continue_elsewhere()
    assert [receive_status(connection) for connection in connections] == [503] * 3
    scenario.check_objects()


def test_mutations_that_tcp_retransmits_after_their_close_are_refused(partitionable_cluster, stack):
    cluster = partitionable_cluster
    scenario = Scenario(cluster, stack)
    connections = scenario.open_connections(is_accepted=True)
    waiting = scenario.open_connection(is_accepted=True)
    with cluster.drop_packets([CLIENTS], [scenario.gateway]):
        scenario.send_late_mutations(connections)
        waiting.sendall(format_request(scenario.client, "PUT", "kept", {}, b"new"))
        time.sleep(CLIENT_TIMEOUT_S)
        for connection in connections:
            connection.shutdown(socket.SHUT_WR)
        scenario.continue_elsewhere()
        for key in "deleted", "deleted-trip":
            scenario.s3.delete_object(Bucket=BUCKET, Key=key)
        time.sleep(INTERRUPTION_S - CLIENT_TIMEOUT_S)
    assert [receive_status(connection) for connection in [waiting, *connections]] == [503] * 4
    waiting.sendall(format_request(scenario.client, "PUT", "kept", {}, b"new"))
    assert receive_status(waiting) == 200
    scenario.check_objects()


def test_false_suspicion_leaves_15000_connections_open(partitionable_cluster, stack):
    cluster = partitionable_cluster
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    scenario = Scenario(cluster, stack)
    connections = [scenario.open_connection(is_accepted=True) for _ in range(15_000)]
    uploading = scenario.open_connection()
    upload = format_request(scenario.client, *LATE_MUTATIONS[0])
    uploading.sendall(upload[:-1])

    def is_declared_down():
        return {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}[scenario.gateway] == "down"

    with cluster.drop_packets([scenario.gateway], list_names(cluster, "controller")):
        wait_until(is_declared_down, "the controller suspects the gateway")
        scenario.continue_elsewhere()
        uploading.sendall(upload[-1:])
        assert receive_status(uploading) == 503
        assert scenario.count_interruptions("declared_down") == 1
    wait_until_healthy(cluster)
    scenario.check_objects()

    for start in range(0, len(connections), 100):
        request = format_request(scenario.client, "PUT", "kept", {}, b"new")
        for connection in connections[start : start + 100]:
            connection.sendall(request)
        assert [receive_status(connection) for connection in connections[start : start + 100]] == [200] * 100
