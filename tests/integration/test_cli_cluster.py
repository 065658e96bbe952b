"""The local launcher, the inspection commands, readiness and the handling of secrets."""

import json
import signal
import stat
import tomllib
from collections import Counter
from pathlib import Path

import pytest
from support.cluster import is_process_running, run_cluster_at_port
from support.faults import kill_nodes, wait_until_healthy
from support.operations import (
    SHORT_FLEET_RUN,
    SMALL_SHAPE,
    connect_client,
    fetch_probe,
    get_node_statuses,
    list_problem_codes,
)
from support.ports import reserve_port_block
from support.process import BINARY, run_command, run_daemon, run_failing_command, wait_until
from support.s3 import MIB, create_client, expect_error, read_object


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"targets": 4, "failure_domains": 3, "threads": 2})
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    client.put_object(Bucket="trips", Key="trip", Body=b"footage")
    return cluster


def test_cluster_json_describes_running_nodes(cluster):
    assert stat.S_IMODE((cluster.directory / "cluster.json").stat().st_mode) == 0o600
    nodes = cluster.list_nodes()
    assert Counter(node["role"] for node in nodes) == {"gateway": 2, "target": 4, "controller": 1, "etcd": 1}
    assert cluster.endpoints == [node["endpoint"] for node in nodes if "endpoint" in node]
    for node in nodes:
        assert is_process_running(node["pid"])
        assert Path(node["data_directory"]).is_dir()
        assert "# TYPE" in fetch_probe(node, "/metrics").text

    assert "already running" in run_failing_command(BINARY, "cluster", "start", "target-0", "--dir", cluster.directory)
    assert "no node named x" in run_failing_command(BINARY, "cluster", "start", "x", "--dir", cluster.directory)
    kill_nodes(cluster, ["target-0"])
    cluster.start_node("target-0")
    assert is_process_running(cluster.get_node("target-0")["pid"])


def test_cluster_resumes_with_its_data_and_credentials(cluster):
    credentials = cluster.credentials
    cluster.stop()
    assert not any(is_process_running(node["pid"]) for node in cluster.list_nodes())
    error = run_failing_command(BINARY, "cluster", "up", "--targets=3", "--dir", cluster.directory)
    assert "the existing cluster has --targets 4" in error

    script = """export AWS_SESSION_TOKEN=earlier AWS_REGION=earlier; eval "$("$0" cluster up --dir "$1")"
        printenv AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_ENDPOINT_URL AWS_REGION; echo $AWS_SESSION_TOKEN"""
    values = run_command("sh", "-ec", script, BINARY, cluster.directory).split()
    assert values == [*credentials.values(), cluster.endpoints[0], "us-east-1"]
    assert read_object(connect_client(cluster, attempt_count=1), "trips", "trip") == b"footage"


def test_small_cluster_gets_small_zones_and_keeps_them(tmp_path):
    shape = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "64MiB"}
    with reserve_port_block() as port, run_cluster_at_port(tmp_path, port, **shape) as cluster:
        cluster.start(gateways=2, targets=4)
        for name in ("target-0", "target-3"):
            settings = tomllib.loads((tmp_path / "config" / f"{name}.toml").read_text())
            assert settings["target"]["zone_size"] == 1040 * 1024


def test_status_and_locate(cluster):
    connect_client(cluster).put_object(Bucket="trips", Key="trip", Body=bytes(MIB))
    wait_until(lambda: cluster.get_status()["live_bytes"] >= 3 * MIB, "the status includes the three replicas")
    wait_until_healthy(cluster)
    status = cluster.get_status()
    assert sum(entry["object_count"] for entry in status["ranges"]) == 1
    assert status["live_bytes"] < status["free_bytes"] < status["capacity_bytes"]
    placement = cluster.locate_object("trips", "trip")
    assert placement["owner"] in {entry["owner"] for entry in status["ranges"] if entry["epoch"] > 0}
    domains = [{replica["failure_domain"] for replica in segment["replicas"]} for segment in placement["segments"]]
    assert set(map(len, domains)) == {3}
    assert "does not exist" in run_failing_command(BINARY, "locate", "trips", "missing", "--dir", cluster.directory)

    kill_nodes(cluster, ["target-0"])
    wait_until(lambda: "target_down" in list_problem_codes(cluster), "the target is reported")
    assert "Code:    target_down\nRemedy:  Start it" in cluster.run_command("status")
    cluster.stop()
    status = cluster.get_status()
    assert (status["health"], status["problems"][0]["code"]) == ("unavailable", "no_controller")
    assert "Objects:" not in cluster.run_command("status")


def test_nodes_are_healthy_but_unready_until_they_join(cluster):
    cluster.stop()
    nodes = [cluster.get_node(f"{role}-0") for role in ("controller", "gateway", "target")]
    for node in nodes:
        cluster.start_node(node["name"])
        assert fetch_probe(node, "/health").status_code == 200
        assert fetch_probe(node, "/ready").status_code == 503
    cluster.start()
    assert [fetch_probe(node, "/ready").status_code for node in nodes] == [200, 200, 200]


@pytest.mark.sanitized
def test_fleet_runs_and_nodes_exit_on_sigterm(cluster):
    assert "PASSED" in cluster.run_command(*SHORT_FLEET_RUN)
    for name in ("gateway-0", "target-0", "controller-0"):
        cluster.signal_node(name, signal.SIGTERM)
    assert read_object(connect_client(cluster, gateway_index=1), "trips", "trip") == b"footage"


def test_secrets_stay_in_private_files(cluster):
    settings = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    key = cluster.run_json_command("key", "add")
    scoped = cluster.issue_credentials("trips", "vehicle/", "append")
    with expect_error(403, "AccessDenied"):
        create_client(cluster.endpoints[0], scoped).get_object(Bucket="trips", Key="trip")
    secrets = [settings["cluster_secret"], cluster.read_description()["status_password"], scoped["session_token"]]
    secrets += [source["secret_access_key"] for source in (settings, key, scoped)]

    outputs = [cluster.run_command("status", "--json"), cluster.run_command("key", "list")]
    for node in cluster.list_nodes():
        outputs += [Path(f"/proc/{node['pid']}/cmdline").read_text(), fetch_probe(node, "/metrics").text]
    cluster.stop()
    outputs += [path.read_text() for path in cluster.directory.glob("logs/*")]
    assert any(scoped["access_key_id"] in output for output in outputs)
    assert not [output for output in outputs if any(secret in output for secret in secrets)]
    assert {stat.S_IMODE(path.stat().st_mode) for path in cluster.directory.rglob("*.toml")} == {0o600}


def test_wrong_cluster_secret_is_refused(cluster, tmp_path):
    config_path = tmp_path / "wrong.toml"
    config_path.write_text(
        f'etcd_endpoints = ["{cluster.get_node("etcd-0")["client_url"]}"]\ncluster_secret = "{"x" * 16}"'
    )
    assert "secret" in run_failing_command(BINARY, "drain", "target-0", "--config", config_path)
    assert json.loads(run_command(BINARY, "status", "--json", "--config", config_path))["nodes"] == []

    flags = ["--name=outsider", "--failure-domain=a", "--backend=memory", "--drives=a", "--drive-size=256MiB"]
    flags += ["--listen=127.0.0.1:0", "--metrics-listen=127.0.0.1:0", f"--config={config_path}"]
    log_path = tmp_path / "outsider.log"
    with run_daemon(log_path, BINARY, "target", *flags):
        wait_until(lambda: "secret" in log_path.read_text(), "the target reports the refusal")
        nodes = get_node_statuses(cluster)
    assert "outsider" not in nodes
    assert nodes["target-0"]["state"] == "up"
