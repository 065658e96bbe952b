"""The status reports failed controllers and etcd members, and a full etcd."""

import base64
import time

import pytest
import requests
from support.faults import crash_nodes, kill_nodes, wait_until_healthy
from support.operations import SMALL_SHAPE, connect_client, list_problem_codes
from support.process import run_command, wait_until
from support.s3 import MIB


def test_failed_standbys_degrade_health(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, coordinators=3)
    kill_nodes(cluster, ["controller-2"])
    with crash_nodes(cluster, ["etcd-1", "controller-1"]):
        expected_codes = ["controller_down", "controller_down", "etcd_member_down"]
        wait_until(lambda: list_problem_codes(cluster) == expected_codes, f"the problems are {expected_codes}")
        assert cluster.get_status()["health"] == "degraded"
        assert cluster.sum_metric("controller-0", "zonestore_cluster_problems", code="controller_down") == 2
        cluster.run_command("remove", "controller-2")
    wait_until_healthy(cluster)


def test_removal_of_a_controller_keeps_the_shape(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, coordinators=3)
    expected_shape = cluster.read_description()["shape"]
    kill_nodes(cluster, ["controller-2"])
    cluster.run_command("remove", "controller-2")
    assert cluster.read_description()["shape"] == expected_shape
    cluster.start()
    assert [node["name"] for node in cluster.list_nodes("controller")] == [f"controller-{index}" for index in (0, 1, 3)]
    wait_until_healthy(cluster)


def test_remove_reports_each_role_of_a_shared_name(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    url = cluster.get_node("etcd-0")["client_url"]
    key, shared_key = (
        base64.b64encode(b"/zonestore/controllers/" + name).decode() for name in (b"controller-0", b"target-0")
    )
    [entry] = requests.post(f"{url}/v3/kv/range", json={"key": key}, timeout=60).json()["kvs"]
    requests.post(f"{url}/v3/kv/put", json={"key": shared_key, "value": entry["value"]}, timeout=60).raise_for_status()
    with pytest.raises(AssertionError, match=r"is running: stop it first.*node=target-0 is in service"):
        cluster.run_command("remove", "target-0")


def test_remedy_for_full_etcd_restores_service(start_cluster, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(8 * MIB))
    cluster = start_cluster(**SMALL_SHAPE)
    url = cluster.get_node("etcd-0")["client_url"]
    entry = {"key": base64.b64encode(b"history").decode(), "value": base64.b64encode(bytes(MIB)).decode()}
    wait_until(
        lambda: "space exceeded" in requests.post(f"{url}/v3/kv/put", json=entry, timeout=60).text, "etcd is full"
    )
    full_revision = cluster.sum_metric("etcd-0", "etcd_debugging_mvcc_current_revision")

    wait_until(lambda: "etcd_full" in list_problem_codes(cluster), "the active controller reports it")
    assert "etcd_unavailable" not in list_problem_codes(cluster)
    with crash_nodes(cluster, ["controller-0"]):
        [problem] = cluster.get_status()["problems"]
    assert problem["code"] == "etcd_full"
    wait_until(
        lambda: cluster.sum_metric("etcd-0", "etcd_debugging_mvcc_compact_revision") >= full_revision > 0,
        "the controller has compacted etcd",
        timeout_s=40,
    )
    for command in problem["remedy"].split("`")[1::2]:
        run_command(*command.split(), f"--endpoints={url}")
    wait_until_healthy(cluster)
    connect_client(cluster).create_bucket(Bucket="trips")


def test_nearly_full_etcd_keeps_its_recent_history(start_cluster, monkeypatch):
    """A controller that takes over reads all pages of the roots at one revision."""
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(32 * MIB))
    cluster = start_cluster(**SMALL_SHAPE)
    url = cluster.get_node("etcd-0")["client_url"]

    def call_etcd(path, **request):
        response = requests.post(f"{url}/v3/{path}", json=request, timeout=60)
        assert response.ok, response.text
        return response.json()

    keys = (base64.b64encode(b"filler-%d" % index).decode() for index in range(1000))
    while int(call_etcd("maintenance/status")["dbSize"]) < 26 * MIB:
        call_etcd("kv/put", key=next(keys), value=base64.b64encode(bytes(MIB // 16)).decode())
        time.sleep(0.01)  # etcd updates dbSize every 100 ms.
    wait_until(lambda: "etcd_full" in list_problem_codes(cluster), "the controller reports the size")
    revision = call_etcd("maintenance/status")["header"]["revision"]
    time.sleep(4)
    assert int(call_etcd("kv/range", key=next(keys), revision=revision)["header"]["revision"]) > int(revision)
