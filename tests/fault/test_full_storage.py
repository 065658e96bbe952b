"""A full cluster and a full host file system."""

import itertools
import os
import re
import shutil

import pytest
from botocore.exceptions import ClientError
from support.cluster import run_cluster
from support.fault_scenario import BUCKET, CLUSTER_SHAPE, run_scenario
from support.faults import crash_nodes, kill_nodes, list_names, pause_nodes, wait_until_ranges_leave
from support.operations import list_problem_codes
from support.process import run_command, wait_until
from support.s3 import KIB, read_object

FILLER = os.urandom(512 * KIB)


def try_put(client, key):
    """Returns False if the cluster is full, and retries while writes are throttled."""
    while True:
        try:
            client.put_object(Bucket=BUCKET, Key=key, Body=FILLER)
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if status == 507:
                return False
            if status != 503:
                raise
        else:
            return True


def put_until_full(client, prefix):
    """Returns the keys that were written before the first 507."""
    return list(itertools.takewhile(lambda key: try_put(client, key), map(f"{prefix}-{{}}".format, itertools.count())))


def test_full_cluster_serves_reads_deletes_and_failover(cluster):
    with run_scenario(cluster, max_wait_s=0) as scenario:
        client = scenario.create_client(0, attempt_count=1)
        keys = put_until_full(client, "filler")
        status = cluster.get_status()
        assert status["live_bytes"] > 0.7 * status["capacity_bytes"]

        owner = cluster.locate_object(BUCKET, keys[0])["owner"]
        with crash_nodes(cluster, [owner]):
            wait_until_ranges_leave(cluster, owner)
        scenario.check_witnesses()
        for key in keys[::2]:
            scenario.s3.delete_object(Bucket=BUCKET, Key=key)
        wait_until(lambda: try_put(client, "after-deletes"), "writes resume")
        for key in keys[1::2]:
            assert read_object(scenario.s3, BUCKET, key) == FILLER


def count_single_copy_segments(cluster):
    match = re.search(r"(\d+) have fewer than two", str(cluster.get_status()["problems"]))
    return int(match[1]) if match else 0


@pytest.mark.parametrize("second_target", ["target-6", "target-1"], ids=["one_domain", "two_domains"])
def test_one_replacement_relieves_cluster_that_is_full_after_losing_two_targets(start_cluster, second_target):
    """A write needs three targets with free zones, so replicas must first move to the empty one."""
    cluster = start_cluster(**{**CLUSTER_SHAPE, "targets": 12}, failure_domains=6, backend="memory")
    with run_scenario(cluster, max_wait_s=0) as scenario:
        client = scenario.create_client(0, attempt_count=1)
        keys = put_until_full(client, "before")
        kill_nodes(cluster, ["target-0", second_target])
        wait_until(lambda: list_problem_codes(cluster).count("target_lost") == 2, "both targets are lost")
        keys += put_until_full(client, "during")
        wait_until(lambda: "writes get 507" in str(cluster.get_status()["problems"]), "status reports the capacity")

        # Repair outranks ingest for a segment with a single copy, and takes two zones. A write takes up to three.
        single_copy_count = count_single_copy_segments(cluster)
        usable_zone_count = 100  # Of the replacement's 128. The rest is for superblocks, floors and GC's reserve.
        write_count = min(24, max(0, usable_zone_count - 2 * single_copy_count) // 3)
        print(f"single_copy_count={single_copy_count} write_count={write_count}")

        cluster.start_node("target-0")
        for index in range(write_count):
            keys.append(f"after-{index}")
            wait_until(lambda: try_put(client, keys[-1]), "a write succeeds", timeout_s=10)
        if write_count < 24:
            max_count = max(0, single_copy_count - usable_zone_count // 3)
            wait_until(lambda: count_single_copy_segments(cluster) <= max_count, "repair has used the replacement")
        for key in keys:
            assert read_object(scenario.s3, BUCKET, key) == FILLER
            scenario.s3.delete_object(Bucket=BUCKET, Key=key)
        wait_until(lambda: list_problem_codes(cluster) == ["target_lost"], "every segment has three copies")


@pytest.fixture
def small_file_system(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("mounting a file system requires root")
    path = tmp_path / "mount"
    path.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", path)
    yield path
    run_command("umount", path)


def test_full_host_file_system(tmp_path, small_file_system):
    with run_cluster(tmp_path / "cluster", **CLUSTER_SHAPE) as cluster, run_scenario(cluster) as scenario:
        target = list_names(cluster, "target")[0]
        data_directory = cluster.get_node(target)["data_directory"]
        with crash_nodes(cluster, [target]):
            run_command("mv", data_directory, small_file_system / "data")
            os.symlink(small_file_system / "data", data_directory)
        # Holes undo the preallocation, as a copy-on-write or thinly provisioned file system would.
        with pause_nodes(cluster, [target]):
            for path in small_file_system.glob("data/drive*"):
                run_command("fallocate", "--dig-holes", path)
            run_command(
                "fallocate", "--length", shutil.disk_usage(small_file_system).free, small_file_system / "filler"
            )
        wait_until(lambda: "drive_failed" in str(cluster.get_status()["problems"]), "status reports a failed drive")
        scenario.add_witness()
