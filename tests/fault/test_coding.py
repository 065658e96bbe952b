"""Erasure-coded data under load, while targets fail and the code changes."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest
from support.fault_scenario import BUCKET, run_scenario
from support.faults import (
    crash_nodes,
    find_busiest_gateway,
    kill_nodes,
    list_names,
    pause_nodes,
    start_nodes,
    wait_until_healthy,
)
from support.operations import get_node_statuses
from support.process import wait_until
from support.s3 import KIB, MIB, append_object

WITNESS_CHUNK_COUNT = 256


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(gateways=2, targets=8, drives=1, drive_size="128MiB", zone_size="1MiB")
    cluster.configure_gateways("chunk_cache_size", 0)  # A cached chunk would hide the loss of its members.
    return cluster


def list_parity_counts(cluster, key):
    segments = cluster.locate_object(BUCKET, key)["segments"]
    return [sum(replica["is_parity"] for replica in segment["replicas"]) for segment in segments]


def wait_until_coded(cluster, key, parity_count):
    def is_coded():
        counts = list_parity_counts(cluster, key)
        return set(counts) <= {0, parity_count} and counts.count(parity_count) > len(counts) / 2

    wait_until(is_coded, f"most chunks of {key} have parity_count={parity_count}", timeout_s=120)


@contextlib.contextmanager
def run_coded_scenario(cluster):
    """Yields the scenario, the key of a witness that is coded with 4+2, and all targets, its data members' first."""
    with run_scenario(cluster) as scenario:
        cluster.run_command("coding", "4+2")
        key = scenario.add_witness(WITNESS_CHUNK_COUNT)
        wait_until_coded(cluster, key, parity_count=2)
        segments = cluster.locate_object(BUCKET, key)["segments"]
        targets = [segment["replicas"][0]["target"] for segment in segments if segment["replicas"][-1]["is_parity"]]
        yield scenario, key, list(dict.fromkeys(targets + list_names(cluster, "target")))


def get_drive_path(cluster, target):
    (path,) = Path(cluster.get_node(target)["data_directory"]).glob("drive*")
    return path


def test_code_changes_under_load(cluster):
    with run_coded_scenario(cluster) as (scenario, key, _):
        cluster.run_command("coding", "3+3")
        wait_until_coded(cluster, key, parity_count=3)
        cluster.run_command("coding", "off")
        wait_until(lambda: cluster.get_status()["coded_user_bytes"] == 0, "no data is coded", timeout_s=120)
        assert set(list_parity_counts(cluster, key)) == {0}
        scenario.check_witnesses()
        cluster.run_command("coding", "2+2")
        wait_until_coded(cluster, key, parity_count=2)


@pytest.mark.parametrize("stop_nodes", [crash_nodes, pause_nodes])
def test_reads_and_retried_appends_succeed_without_two_members(cluster, stop_nodes):
    with run_coded_scenario(cluster) as (scenario, key, targets):
        with stop_nodes(cluster, targets[:2]):
            scenario.check_witnesses()
            content = scenario.witnesses[key]
            for offset in range(0, len(content), 5 * 64 * KIB):
                append_object(scenario.s3, BUCKET, key, offset, content[offset : offset + 64 * KIB])
            scenario.load.wait_until_steady()
        wait_until_healthy(cluster)


def test_wiped_and_rolled_back_members_are_repaired(cluster, tmp_path):
    """Killing two more members proves that the repair was complete."""
    old_target = list_names(cluster, "target")[0]
    with crash_nodes(cluster, [old_target]):
        shutil.copy(get_drive_path(cluster, old_target), tmp_path / "old-drive")
    with run_coded_scenario(cluster) as (scenario, _, targets):
        wiped_target, *others = (target for target in targets if target != old_target)
        with crash_nodes(cluster, [old_target, wiped_target, find_busiest_gateway(cluster)]):
            shutil.move(tmp_path / "old-drive", get_drive_path(cluster, old_target))
            get_drive_path(cluster, wiped_target).unlink()
        scenario.load.wait_until_steady()
        wait_until_healthy(cluster)
        kill_nodes(cluster, others[:2])


def test_corrupted_members_are_never_served_and_are_repaired(cluster):
    with run_coded_scenario(cluster) as (scenario, _, targets):
        with crash_nodes(cluster, targets[:2]):
            for target in targets[:2]:
                path = get_drive_path(cluster, target)
                with path.open("r+b") as file:
                    for offset in range(MIB, path.stat().st_size - KIB, 137 * KIB):
                        os.pwrite(file.fileno(), os.urandom(64), offset)
                    os.fsync(file.fileno())
        scenario.check_witnesses()
        wait_until_healthy(cluster)


def test_two_targets_are_drained_and_a_third_is_refused(cluster):
    with run_coded_scenario(cluster) as (_, _, targets):
        for target in targets[:2]:
            cluster.run_command("drain", target)
        with pytest.raises(AssertionError, match=r"leave 5 failure domains .* need 6"):
            cluster.run_command("drain", targets[2])
        wait_until(
            lambda: all(get_node_statuses(cluster)[target]["state"] == "drained" for target in targets[:2]),
            "both targets are drained",
            timeout_s=120,
        )
        kill_nodes(cluster, targets[:4])
        start_nodes(cluster, targets[2:4])


def test_rebuild_restores_the_data_and_the_code_without_two_targets(cluster):
    with run_coded_scenario(cluster) as (scenario, _, targets):
        pass
    kill_nodes(cluster, list_names(cluster))
    for target in targets[:2]:
        get_drive_path(cluster, target).unlink()
    cluster.start(empty_etcd=True)
    assert "Warning" not in cluster.run_command("rebuild", "--declare-lost")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    for target in targets[:2]:
        cluster.run_command("admit", target)
    wait_until_healthy(cluster)
    assert cluster.get_status()["coding"] == "4+2"
    kill_nodes(cluster, targets[2:4])
    scenario.check_witnesses()
