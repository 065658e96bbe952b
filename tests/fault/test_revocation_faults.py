"""A revocation reaches a gateway that lacks etcd, was paused, or has a stuck thread."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest
from support.faults import list_names
from support.partitions import call_libc, run_partitionable_cluster
from support.process import BINARY, run_daemon, wait_until
from support.raw_http import RawClient, read_response
from support.s3 import create_client

SHAPE = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "64MiB"}
PATH = "/fleet/vehicle/trip"
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and ptrace require root")


def create_object_and_key(cluster):
    client = create_client(cluster.endpoints[0], cluster.credentials)
    client.create_bucket(Bucket="fleet")
    client.put_object(Bucket="fleet", Key="vehicle/trip", Body=b"footage")
    return cluster.run_json_command("key", "add")


def get_status_code(endpoint, credentials):
    return RawClient(endpoint, credentials).send_request("GET", PATH).status


@contextlib.contextmanager
def stop_thread(thread_id):
    call_libc("ptrace", PTRACE_SEIZE, thread_id, 0, 0)
    try:
        call_libc("ptrace", PTRACE_INTERRUPT, thread_id, 0, 0)
        os.waitpid(thread_id, WAIT_ALL)
        yield
    finally:
        call_libc("ptrace", PTRACE_DETACH, thread_id, 0, 0)


def list_event_loop_ids(pid, thread_count):
    """The process starts these threads last, in the order of their indexes."""
    name = Path(f"/proc/{pid}/comm").read_text()
    ids = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == name]
    max_pid = int(Path("/proc/sys/kernel/pid_max").read_text())
    return sorted(ids, key=lambda thread_id: (thread_id - pid) % max_pid)[-thread_count:]


@requires_root
@pytest.mark.parametrize("reaches_controller", [True, False])
def test_gateway_without_etcd_refuses_a_removed_key(tmp_path, reaches_controller):
    with run_partitionable_cluster(tmp_path, **SHAPE) as cluster:
        key = create_object_and_key(cluster)
        other_names = ["gateway-0"] if reaches_controller else list_names(cluster, "controller")
        assert get_status_code(cluster.endpoints[1], key) == 200
        # The command may wait for a failover after its change in etcd.
        command = [BINARY, "key", "remove", key["access_key_id"], "--dir", cluster.directory]
        with (
            cluster.drop_packets(["gateway-1"], list_names(cluster, "etcd") + other_names),
            run_daemon(tmp_path / "remove.log", *command),
        ):
            wait_until(lambda: get_status_code(cluster.endpoints[1], key) == 403, "the key is refused")


def test_resumed_gateway_refuses_a_key_that_was_removed_during_its_pause(start_cluster):
    cluster = start_cluster(**SHAPE)
    key = create_object_and_key(cluster)
    client = RawClient(cluster.endpoints[1], key)
    assert client.send_request("GET", PATH).status == 200
    with contextlib.ExitStack() as stack:
        cluster.signal_node("gateway-1", signal.SIGSTOP)
        try:
            cluster.run_command("key", "remove", key["access_key_id"])
            time.sleep(2)  # The command does not wait for a gateway that is already down.
            connections = [stack.enter_context(client.start_request("GET", PATH, {})) for _ in range(8)]
        finally:
            cluster.signal_node("gateway-1", signal.SIGCONT)
        assert {read_response(connection).status for connection in connections} == {403}


@requires_root
def test_other_thread_refuses_a_removed_key_while_the_first_is_stuck(start_cluster):
    cluster = start_cluster(**SHAPE, threads=2)
    key = create_object_and_key(cluster)
    node = cluster.get_node("gateway-1")
    endpoint = f"http://127.0.0.1:{node['s3_thread_port'] + 1}"
    with stop_thread(list_event_loop_ids(node["pid"], 2)[0]):
        time.sleep(3)  # Longer than a check of the revocations is valid.
        wait_until(lambda: get_status_code(endpoint, key) == 200, "the other thread serves")
        cluster.run_command("key", "remove", key["access_key_id"])
        wait_until(lambda: get_status_code(endpoint, key) == 403, "the key is refused")
