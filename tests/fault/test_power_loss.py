"""Every node is killed, one drive returns with older content, and the targets start in turn."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from support import faults
from support.process import wait_until
from support.s3 import KIB, append_object, create_client, read_object

TRIP = ("fleet", "trip")
CHUNK_SIZE = 64 * KIB


def write_trip_and_kill_cluster(cluster, s3, image_directory):
    """Returns the trip's content and targets. `image_directory` gets the first target's drives after one chunk."""
    content = os.urandom(11 * CHUNK_SIZE)
    s3.create_bucket(Bucket="fleet")
    append_object(s3, *TRIP, 0, content[:CHUNK_SIZE])
    targets = [replica["target"] for replica in cluster.locate_object(*TRIP)["segments"][0]["replicas"]]
    with faults.pause_nodes(cluster, targets[:1]):
        shutil.copytree(cluster.get_node(targets[0])["data_directory"], image_directory)
    for offset in range(CHUNK_SIZE, len(content), CHUNK_SIZE):
        append_object(s3, *TRIP, offset, content[offset : offset + CHUNK_SIZE])
    for name in faults.list_names(cluster):
        cluster.signal_node(name, signal.SIGSTOP)  # As in a power loss, no node observes the exit of another.
    faults.kill_nodes(cluster, faults.list_names(cluster))
    return content, targets


def start_and_expect_wait(cluster, absent_targets):
    """Returns the commands that the status suggests."""
    for role in ("etcd", "controller", "gateway", "target"):
        faults.start_nodes(cluster, [name for name in faults.list_names(cluster, role) if name not in absent_targets])
    commands = {f"zonestore declare-lost {name}" for name in absent_targets}

    def list_commands():
        problems = cluster.get_status()["problems"]
        return {problem["remedy"].split("`")[1] for problem in problems if problem["code"] == "target_awaited"}

    wait_until(lambda: list_commands() == commands, f"the status names {absent_targets}")
    return commands


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateways=1, targets=6, drives=1, drive_size="128MiB")


@pytest.fixture
def s3(cluster):
    return create_client(cluster.endpoints[0], cluster.credentials, retries={"total_max_attempts": 1})


def test_rolled_back_drive_boots_first(cluster, s3, tmp_path):
    content, (rolled_back_target, *late_targets) = write_trip_and_kill_cluster(cluster, s3, tmp_path / "image")
    shutil.copytree(tmp_path / "image", cluster.get_node(rolled_back_target)["data_directory"], dirs_exist_ok=True)
    start_and_expect_wait(cluster, late_targets)
    with pytest.raises(ClientError, match=late_targets[0]):
        read_object(s3, *TRIP)
    faults.start_nodes(cluster, late_targets)
    faults.wait_until_healthy(cluster)
    assert read_object(s3, *TRIP) == content


def test_drive_that_is_replaced_during_a_planned_outage_is_not_awaited(cluster, s3):
    content = os.urandom(CHUNK_SIZE)
    s3.create_bucket(Bucket="fleet")
    append_object(s3, *TRIP, 0, content)
    target = cluster.locate_object(*TRIP)["segments"][0]["replicas"][0]["target"]
    drive_path = Path(cluster.get_node(target)["data_directory"]) / "drive-0"
    cluster.stop()
    drive_path.unlink()
    cluster.start()
    faults.wait_until_healthy(cluster)
    assert read_object(s3, *TRIP) == content


def test_operator_declares_two_targets_lost(cluster, s3, tmp_path):
    content, (_, *lost_targets) = write_trip_and_kill_cluster(cluster, s3, tmp_path / "image")
    for command in start_and_expect_wait(cluster, lost_targets):
        cluster.run_command(*command.split()[1:])
    assert read_object(s3, *TRIP) == content
