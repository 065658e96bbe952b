"""What certificates permit, and what the access log and the monitoring port do under unusual use."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from support.cluster import is_process_running
from support.faults import pause_nodes
from support.known_issues import expect_failure
from support.operations import SMALL_SHAPE, connect_client, fetch_probe
from support.process import BINARY, run_command, run_failing_command, wait_until
from support.raw_http import RawClient


def test_only_the_cluster_certificate_is_accepted_by_etcd_and_check_config(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_SHAPE, tls=True, cluster_tls=True)
    directory = cluster.directory / "tls"

    def can_write_to_etcd(name):
        options = ["--cacert=ca.crt", f"--cert={name}.crt", f"--key={name}.key", "--command-timeout=3s"]
        url = cluster.list_nodes("etcd")[0]["client_url"]
        command = ["etcdctl", f"--endpoints={url}", *options, "put", "/certificate-test", "1"]
        return subprocess.run(command, cwd=directory, capture_output=True, check=False).returncode == 0

    assert can_write_to_etcd("cluster")
    assert not can_write_to_etcd("s3")

    check_config = [BINARY, "check-config", cluster.directory / "config" / "gateway-0.toml", "--role", "gateway"]
    run_command(*check_config)
    run_command(BINARY, "certificate", "create", "--dir", tmp_path, "127.0.0.1", "::1")
    run_command(BINARY, "certificate", "create", "--dir", tmp_path, "*.example.com")
    for suffix in ("crt", "key"):
        shutil.copy(directory / f"cluster.{suffix}", tmp_path / f"original.{suffix}")
        shutil.copy(tmp_path / f"cluster.{suffix}", directory)
    try:
        assert "fails verification" in run_failing_command(*check_config)
        run_command(BINARY, "certificate", "create", "--dir", directory, "127.0.0.2")
        run_command(*check_config)  # The renewal has kept 127.0.0.1.
        (directory / "cluster.crt").unlink()
        run_command(BINARY, "certificate", "create", "--dir", directory, "127.0.0.2")
        assert "does not list this node's host=127.0.0.1" in run_failing_command(*check_config)
    finally:
        for suffix in ("crt", "key"):
            shutil.copy(tmp_path / f"original.{suffix}", directory / f"cluster.{suffix}")


def interrupt_gateway(cluster):
    pid = cluster.get_node("gateway-0")["pid"]
    cluster.signal_node("gateway-0", signal.SIGINT)
    wait_until(lambda: not is_process_running(pid), "the gateway exits")


def test_download_that_a_shutdown_aborts_is_in_the_access_log(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    client.put_object(Bucket="trips", Key="trip", Body=bytes(24 << 20))
    with RawClient(cluster.endpoints[0], cluster.credentials).start_request("GET", "/trips/trip", {}) as connection:
        assert connection.recv(12) == b"HTTP/1.1 200"
        interrupt_gateway(cluster)
    log = (cluster.directory / "logs" / "gateway-0-access.log").read_text()
    assert "operation=GetObject bucket=trips key=trip status=200" in log


def test_keys_of_aborted_requests_are_in_the_access_log(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket="trips")
    for key in ("deleted", "source"):
        s3.put_object(Bucket="trips", Key=key)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    body = b"<Delete><Object><Key>deleted</Key></Object></Delete>"
    with (
        pause_nodes(cluster, ["target-0"]),
        client.start_request("PUT", "/trips/copy", {"x-amz-copy-source": "/trips/source"}),
        client.start_request("POST", "/trips?delete", {"Content-Length": str(len(body))}) as deletion,
    ):
        deletion.sendall(body)
        time.sleep(1)  # Both then wait for the target.
        s3.head_object(Bucket="trips", Key="source")
        interrupt_gateway(cluster)
    log = (cluster.directory / "logs" / "gateway-0-access.log").read_text()
    assert "operation=DeleteObject bucket=trips key=deleted" in log
    assert "operation=CopySource bucket=trips key=source" in log


def count_log_lines(cluster, key):
    lines = (cluster.directory / "logs" / "gateway-0-access.log").read_text().splitlines()
    return len({line for line in lines if f" key={key} " in line})


def test_request_that_precedes_a_kill_is_in_the_access_log(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    for method in ("HEAD", "GET", "DELETE"):
        for _ in range(20):
            assert client.send_request(method, f"/trips/{method}").status == 404
        cluster.signal_node("gateway-0", signal.SIGKILL)
        wait_until(lambda key=method: count_log_lines(cluster, key) >= 20, "the log has every request")
        cluster.start_node("gateway-0")


def list_child_pids(parent_pid):
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{parent_pid}\n".encode() in (path / "status").read_bytes():
                pids.append(int(path.name))
    return pids


def list_queue_files(cluster):
    mappings = Path(f"/proc/{cluster.get_node('gateway-0')['pid']}/maps").read_text()
    return [Path(word) for word in mappings.split() if word.startswith("/dev/shm/zonestore-log-")]


def kill_gateway_and_helper_after_requests(cluster, key):
    for pid in list_child_pids(cluster.get_node("gateway-0")["pid"]):
        os.kill(pid, signal.SIGKILL)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    for _ in range(20):
        assert client.send_request("HEAD", f"/trips/{key}").status == 404
    cluster.signal_node("gateway-0", signal.SIGKILL)


@pytest.mark.skipif(shutil.disk_usage("/dev/shm").total < 1 << 30, reason="concurrent clusters may fill /dev/shm")
def test_next_start_completes_the_access_log_after_a_kill_of_both_processes(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    queue_files = []
    for trial in range(3):
        queue_files += list_queue_files(cluster)
        kill_gateway_and_helper_after_requests(cluster, trial)
        cluster.start_node("gateway-0")
        assert count_log_lines(cluster, trial) == 20
    queue_files += list_queue_files(cluster)
    assert len(queue_files) == 8
    cluster.signal_node("gateway-0", signal.SIGINT)
    wait_until(lambda: not any(path.exists() for path in queue_files), "the queue files are removed")


class MissingLogLineError(AssertionError):
    pass


@expect_failure(MissingLogLineError, "kill-omits-access-log-lines")
def test_request_that_precedes_the_loss_of_all_memory_is_in_the_access_log(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    for trial in range(10):  # A kill may directly follow a write of the log.
        for path in list_queue_files(cluster):
            path.unlink()
        kill_gateway_and_helper_after_requests(cluster, trial)
        cluster.start_node("gateway-0")
        if count_log_lines(cluster, trial) < 20:
            raise MissingLogLineError


def test_idle_connections_do_not_block_the_health_probe(shared_cluster):
    node = shared_cluster.list_nodes("target")[0]
    url = urlsplit(node["metrics_url"])
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(socket.create_connection((url.hostname, url.port)))
        assert fetch_probe(node, "/health").status_code == 200


def test_key_list_stores_keys_under_a_secret_that_no_gateway_has_yet(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_SHAPE)
    cluster.run_command("key", "add")

    def count_ciphertexts():
        url = cluster.list_nodes("etcd")[0]["client_url"]
        command = ["etcdctl", f"--endpoints={url}", "get", "--prefix", "--keys-only", "/zonestore/access/secrets/"]
        return len(run_command(*command).split())

    assert count_ciphertexts() == 1
    text = (cluster.directory / "cluster.toml").read_text()
    path = tmp_path / "new.toml"
    path.write_text(
        'cluster_secret = "the new secret of the cluster"\n' + text.replace("cluster_secret", "previous_cluster_secret")
    )
    run_command(BINARY, "key", "list", "--config", path)
    assert count_ciphertexts() == 2
