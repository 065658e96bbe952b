"""Adding, draining and removing nodes and drives under a load whose history is checked."""

import os
import shutil
import statistics

import pytest
from support.cluster import is_process_running
from support.fault_scenario import CLUSTER_SHAPE, run_scenario
from support.faults import list_names, wait_until_healthy
from support.operations import connect_client, get_node_statuses
from support.process import BINARY, run_failing_command, wait_until
from support.s3 import KIB, read_object


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_SHAPE)


def wait_until_node(cluster, name, predicate):
    wait_until(lambda: predicate(get_node_statuses(cluster)[name]), f"the status of {name} changes", timeout_s=120)


def drain_node(cluster, name):
    cluster.run_command("drain", name)
    wait_until_node(cluster, name, lambda node: node["state"] == "drained")


def list_drive_fills(cluster):
    drives = [drive for node in get_node_statuses(cluster).values() for drive in node["drives"]]
    return [1 - drive["free_bytes"] / drive["capacity_bytes"] for drive in drives]


def test_drained_target_is_removed_without_loss(cluster):
    with run_scenario(cluster) as scenario:
        target = cluster.get_node(scenario.get_witness_targets()[0])
        name = target["name"]
        assert "drain it first" in run_failing_command(BINARY, "remove", name, "--dir", cluster.directory)
        assert "target-99" in run_failing_command(BINARY, "drain", "target-99", "--dir", cluster.directory)
        drain_node(cluster, name)
        assert all(name not in targets for key in scenario.witnesses for targets in scenario.check_placement(key))

        cluster.run_command("remove", name)
        assert not is_process_running(target["pid"])
        shutil.rmtree(target["data_directory"])
        cluster.start()
        wait_until_healthy(cluster)
        assert name not in [*get_node_statuses(cluster), *list_names(cluster)]
        cluster.start(targets=6)
        assert get_node_statuses(cluster)["target-6"]["failure_domain"] == "domain-6"


def test_drained_gateway_gets_ranges_again_after_undrain(cluster):
    with run_scenario(cluster):
        drain_node(cluster, "gateway-2")
        assert get_node_statuses(cluster)["gateway-2"]["range_count"] == 0
        cluster.run_command("undrain", "gateway-2")
        wait_until_node(cluster, "gateway-2", lambda node: node["range_count"] > 0)
        drain_node(cluster, "gateway-2")
        cluster.run_command("remove", "gateway-2")
        wait_until_healthy(cluster)
        assert len(cluster.endpoints) == 2


def test_drive_is_drained_undrained_and_removed(cluster):
    with run_scenario(cluster) as scenario:
        name = scenario.get_witness_targets()[0]
        drive_id = get_node_statuses(cluster)[name]["drives"][0]["id"]

        def change_drive(command, expected_state):
            cluster.run_command(command, name, "--drive", drive_id)
            expected_states = [expected_state, "healthy"]
            wait_until_node(cluster, name, lambda node: [drive["state"] for drive in node["drives"]] == expected_states)

        change_drive("drain", "drained")
        change_drive("undrain", "healthy")
        change_drive("drain", "drained")
        change_drive("remove", "removed")
        wait_until_healthy(cluster)


GROWTH_CASES = pytest.mark.parametrize(("growth", "drive_count"), [({"targets": 8}, 16), ({"drives": 3}, 18)])


def wait_until_fill_is_even(cluster, drive_count):
    def is_fill_even():
        fills = list_drive_fills(cluster)
        mean = statistics.mean(fills)
        return len(fills) == drive_count and all(0.75 * mean <= fill <= 1.25 * mean for fill in fills)

    wait_until(is_fill_even, "every drive is within 25% of the mean fill", timeout_s=180)


@GROWTH_CASES
def test_added_capacity_fills_evenly(cluster, growth, drive_count):
    with run_scenario(cluster):
        cluster.start(gateways=4, **growth)
        wait_until_node(cluster, "gateway-3", lambda node: node["range_count"] > 0)
        wait_until_fill_is_even(cluster, drive_count)


@GROWTH_CASES
def test_added_capacity_fills_without_turnover(cluster, growth, drive_count):
    client = connect_client(cluster)
    client.create_bucket(Bucket="archive")
    bodies = {f"trip-{index}": os.urandom(1024 * KIB) for index in range(120)}
    for key, body in bodies.items():
        client.put_object(Bucket="archive", Key=key, Body=body)
    cluster.start(**growth)
    wait_until_fill_is_even(cluster, drive_count)
    assert [key for key, body in bodies.items() if read_object(client, "archive", key) != body] == []
