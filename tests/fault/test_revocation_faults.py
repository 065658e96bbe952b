"""A revocation reaches a gateway that lacks etcd, was paused, or has a stuck thread."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.faults import list_names
from support.partitions import call_libc, run_partitionable_cluster
from support.process import BINARY, run_daemon, wait_until
from support.raw_http import RawClient, read_response
from support.s3 import create_client

SHAPE = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "64MiB"}
PATH = "/fleet/vehicle/trip"
MAX_CHECK_AGE_S = 2
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and ptrace require root")


def create_object_and_key(cluster):
    client = create_client(cluster.endpoints[0], cluster.credentials)
    client.create_bucket(Bucket="fleet")
    client.put_object(Bucket="fleet", Key="vehicle/trip", Body=b"footage")
    return cluster.run_json_command("key", "add")


def get_status_code(endpoint, credentials):
    return RawClient(endpoint, credentials).send_request("GET", PATH).status


def get_node_state(cluster, name):
    return next(node["state"] for node in cluster.get_status()["nodes"] if node["name"] == name)


def remove_key(cluster, key):
    """Returns the command's warnings."""
    command = [BINARY, "key", "remove", key["access_key_id"], "--dir", cluster.directory]
    return subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stderr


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
            connections = [stack.enter_context(client.start_request("GET", PATH, {})) for _ in range(8)]
        finally:
            cluster.signal_node("gateway-1", signal.SIGCONT)
        assert {read_response(connection).status for connection in connections} == {403}


def test_command_outlasts_the_check_of_a_gateway_that_is_down(start_cluster):
    cluster = start_cluster(**SHAPE)
    key = create_object_and_key(cluster)
    cluster.signal_node("gateway-1", signal.SIGSTOP)
    try:
        wait_until(lambda: get_node_state(cluster, "gateway-1") == "down", "the gateway is down")
        start_time = time.monotonic()
        assert "gateway=gateway-1 has not confirmed the revocation" in remove_key(cluster, key)
        assert time.monotonic() - start_time >= MAX_CHECK_AGE_S
    finally:
        cluster.signal_node("gateway-1", signal.SIGCONT)
    wait_until(lambda: get_node_state(cluster, "gateway-1") == "up", "the gateway is up")
    assert get_status_code(cluster.endpoints[1], key) == 403


@requires_root
def test_gateway_refuses_a_key_that_was_removed_during_its_partition(tmp_path):
    with run_partitionable_cluster(tmp_path, **SHAPE) as cluster, ThreadPoolExecutor(1) as pool:
        key = create_object_and_key(cluster)
        other_names = [name for role in ("etcd", "controller", "target") for name in list_names(cluster, role)]
        with cluster.drop_packets(["gateway-1"], [*other_names, "gateway-0"]):
            wait_until(lambda: get_node_state(cluster, "gateway-1") == "down", "the gateway is down")
            remove_key(cluster, key)
            response = RawClient(cluster.endpoints[1], key).send_request("GET", PATH)
            assert b"has not checked for revocations" in response.body
            status_code = pool.submit(get_status_code, cluster.endpoints[1], key)
        assert status_code.result() in (403, 503)
        wait_until(lambda: get_status_code(cluster.endpoints[1], key) == 403, "the key is refused")


@requires_root
def test_command_does_not_warn_about_a_gateway_that_has_asked_its_peers(tmp_path):
    with run_partitionable_cluster(tmp_path, **SHAPE) as cluster:
        key = create_object_and_key(cluster)
        with cluster.drop_packets(["gateway-1"], list_names(cluster, "etcd")):
            wait_until(lambda: "keys_outdated" in str(cluster.get_status()["problems"]), "the status reports it")
            assert "has not confirmed the revocation" not in remove_key(cluster, key)
            assert get_status_code(cluster.endpoints[1], key) == 403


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
