"""Lost, replaced and damaged drives under load. Killing two more targets proves that a repair was complete."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from support.fault_scenario import CLUSTER_SHAPE, run_scenario
from support.faults import crash_nodes, find_busiest_gateway, kill_nodes, pause_nodes, wait_until_healthy
from support.process import wait_until
from support.s3 import KIB, MIB


def list_drive_files(cluster, target):
    paths = sorted(Path(cluster.get_node(target)["data_directory"]).glob("drive*"))
    assert len(paths) == CLUSTER_SHAPE["drives"]
    return paths


def wait_until_repaired(cluster, target):
    def is_repaired():
        status = cluster.get_status()
        node = next(node for node in status["nodes"] if node["name"] == target)
        return node["state"] == "lost" and status["under_replicated_segments"] == 0

    wait_until(is_repaired, f"the replicas of {target} are replaced", timeout_s=120)


@pytest.mark.parametrize(("drive_count", "replication"), [(1, "relay"), (2, "relay"), (2, "direct")])
def test_wiped_drives(cluster, drive_count):
    with run_scenario(cluster) as scenario:
        target, *others = scenario.get_witness_targets()
        with crash_nodes(cluster, [target, find_busiest_gateway(cluster)]):
            for path in list_drive_files(cluster, target)[:drive_count]:
                path.unlink()
        scenario.load.wait_until_steady()
        wait_until_healthy(cluster)
        kill_nodes(cluster, others)


@pytest.mark.parametrize(
    ("stop_for_snapshot", "replication"), [(crash_nodes, "relay"), (pause_nodes, "relay"), (pause_nodes, "direct")]
)
def test_rolled_back_drives(cluster, tmp_path, stop_for_snapshot):
    with run_scenario(cluster) as scenario:
        target, *others = scenario.get_witness_targets()
        paths = list_drive_files(cluster, target)
        with stop_for_snapshot(cluster, [target]):
            for path in paths:
                shutil.copy(path, tmp_path)
        wait_until_healthy(cluster)
        wait_until(lambda: target in scenario.check_placement(scenario.add_witness())[0], f"{target} has new data")
        with crash_nodes(cluster, [target, find_busiest_gateway(cluster)]):
            for path in paths:
                shutil.move(tmp_path / path.name, path)
        scenario.load.wait_until_steady()
        wait_until_healthy(cluster)
        kill_nodes(cluster, others)


def test_foreign_drives_are_neither_used_nor_erased(cluster, start_cluster):
    foreign_cluster = start_cluster(**CLUSTER_SHAPE)
    foreign_cluster.stop()
    with run_scenario(cluster) as scenario:
        target = scenario.get_witness_targets()[0]
        path = list_drive_files(cluster, target)[0]
        foreign_bytes = list_drive_files(foreign_cluster, target)[0].read_bytes()
        with crash_nodes(cluster, [target]):
            path.write_bytes(foreign_bytes)
        wait_until(lambda: "foreign" in str(cluster.get_status()["problems"]), "status reports the foreign drive")
        scenario.add_witness()
    assert path.read_bytes() == foreign_bytes


@pytest.mark.parametrize("replication", ["relay", "direct"])
def test_corrupted_drives_of_two_targets(cluster):
    with run_scenario(cluster) as scenario:
        targets = scenario.get_witness_targets()[:2]
        for target in targets:
            for path in list_drive_files(cluster, target):
                with path.open("r+b") as file:
                    for offset in range(MIB, path.stat().st_size - KIB, 37 * KIB):
                        os.pwrite(file.fileno(), os.urandom(64), offset)
                    try:
                        os.fsync(file.fileno())
                    except OSError as error:
                        # Linux reports a collision with the target's direct I/O as EIO, but writes the pages.
                        if error.errno != errno.EIO:
                            raise
        scenario.check_witnesses()
        with crash_nodes(cluster, [find_busiest_gateway(cluster)]):
            scenario.load.wait_until_steady()
        assert all(cluster.sum_metric(target, "zonestore_damaged_replicas_total") for target in targets)
        wait_until_healthy(cluster)


def test_target_lost_permanently_and_then_two_more(cluster):
    with run_scenario(cluster) as scenario:
        target, *others = scenario.get_witness_targets()
        kill_nodes(cluster, [target])
        wait_until_repaired(cluster, target)
        assert target not in scenario.get_witness_targets()
        kill_nodes(cluster, others)
        scenario.add_witness()
