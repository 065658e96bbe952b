"""etcd members that lose their data or return with old data."""

import json
import os
import re
import shutil
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from support.faults import crash_nodes, kill_nodes, list_names, pause_nodes
from support.operations import SHORT_FLEET_RUN, SMALL_SHAPE, connect_client, fetch_probe, list_problem_codes
from support.process import BINARY, REPOSITORY_ROOT, run_command, run_daemon, run_failing_command, wait_until
from support.s3 import read_object


def list_members(cluster, name):
    output = run_command("etcdctl", "--endpoints", cluster.get_node(name)["client_url"], "member", "list", "-w=json")
    return {member["name"]: member for member in json.loads(output)["members"]}


def copy_member_data(cluster, name, backup_directory):
    with pause_nodes(cluster, [name]):
        shutil.copytree(cluster.get_node(name)["data_directory"], backup_directory)


def replace_member_data(cluster, name, backup_directory=None):
    data_directory = cluster.get_node(name)["data_directory"]
    shutil.rmtree(data_directory)
    if backup_directory:
        shutil.move(backup_directory, data_directory)


def check_member_completes_quorum(cluster):
    """Without etcd-1, a bucket can be created only if etcd-0 has caught up and votes."""
    kill_nodes(cluster, ["etcd-1"])
    client = connect_client(cluster)
    client.create_bucket(Bucket="third")
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == ["first", "second", "third"]


@pytest.fixture
def backup_directory(tmp_path):
    yield tmp_path / "backup"
    shutil.rmtree(tmp_path / "backup", ignore_errors=True)


@pytest.fixture
def cluster(start_cluster, backup_directory):
    """Three members. `backup_directory` has the data of etcd-0 from before the second bucket."""
    cluster = start_cluster(**SMALL_SHAPE, coordinators=3)
    connect_client(cluster).create_bucket(Bucket="first")
    copy_member_data(cluster, "etcd-0", backup_directory)
    connect_client(cluster).create_bucket(Bucket="second")
    return cluster


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_member_rejoins_with_a_new_identity(cluster, backup_directory, disk):
    previous_id = list_members(cluster, "etcd-2")["etcd-0"]["ID"]
    with crash_nodes(cluster, ["etcd-0"]):
        replace_member_data(cluster, "etcd-0", backup_directory if disk == "old" else None)
    check_member_completes_quorum(cluster)
    assert list_members(cluster, "etcd-2")["etcd-0"]["ID"] != previous_id


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_member_does_not_start_until_the_others_have_a_quorum(cluster, backup_directory, disk):
    cluster.stop()
    replace_member_data(cluster, "etcd-0", backup_directory if disk == "old" else None)
    cluster.start_node("etcd-1")
    assert "must not vote" in run_failing_command(BINARY, "cluster", "start", "etcd-0", "--dir", cluster.directory)
    cluster.start()
    check_member_completes_quorum(cluster)


def test_member_with_current_data_restores_the_quorum(cluster):
    kill_nodes(cluster, ["etcd-0"])
    with pause_nodes(cluster, ["etcd-1"]):
        cluster.start_node("etcd-0")
    check_member_completes_quorum(cluster)


def test_runbook_procedure_replaces_a_member(cluster):
    section = (REPOSITORY_ROOT / "docs/runbook.md").read_text().split("## Replace an etcd member")[1].split("\n## ")[0]
    add_learner, configure_learner, promote_learner = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    member = cluster.get_node("etcd-0")
    environment = os.environ | {
        "ETCDCTL_ENDPOINTS": ",".join(node["client_url"] for node in cluster.list_nodes("etcd")[1:]),
        "NAME": member["name"],
        "PEER_URL": f"http://{member['address']}",
        "DATA_DIRECTORY": member["data_directory"],
    }
    arguments = Path(f"/proc/{member['pid']}/cmdline").read_text().split("\0")[:-1]
    arguments = [argument for argument in arguments if not argument.startswith(("--initial-cluster", "--strict"))]
    kill_nodes(cluster, ["etcd-0"])

    output = run_command("bash", "-ec", add_learner, environment=environment)
    run_command("bash", "-ec", configure_learner, environment=environment)

    def has_problem(text):
        return any(text in problem["description"] for problem in cluster.get_status()["problems"])

    with run_daemon(cluster.directory / "logs/etcd-0.log", "env", *arguments):
        wait_until(lambda: has_problem("not in the same etcd cluster"), "the status names the separate member")
    run_command("bash", "-ec", configure_learner, environment=environment)

    variables = re.findall(r"^ETCD_INITIAL_CLUSTER.*", output.replace('"', ""), re.MULTILINE)
    with run_daemon(cluster.directory / "logs/etcd-0.log", "env", *variables, *arguments):
        wait_until(lambda: has_problem("is a learner"), "the status names the learner")
        run_command("bash", "-ec", promote_learner, environment=environment)
        check_member_completes_quorum(cluster)


@pytest.mark.parametrize("restarted_nodes", ["etcd", "all"])
def test_restored_etcd_halts_the_cluster(start_cluster, backup_directory, restarted_nodes):
    cluster = start_cluster(**SMALL_SHAPE)
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    client.put_object(Bucket="trips", Key="trip", Body=b"old")
    copy_member_data(cluster, "etcd-0", backup_directory)
    cluster.run_command(*SHORT_FLEET_RUN, "--chunk-size=256KiB")  # The logs move to segments that the backup lacks.
    client.put_object(Bucket="trips", Key="trip", Body=b"new")

    kill_nodes(cluster, list_names(cluster, "etcd" if restarted_nodes == "etcd" else None))
    replace_member_data(cluster, "etcd-0", backup_directory)
    if restarted_nodes == "etcd":
        cluster.start_node("etcd-0")
    else:
        assert "halted" in run_failing_command(BINARY, "cluster", "up", "--dir", cluster.directory)

    def is_read_refused(gateway_index):
        try:
            assert read_object(connect_client(cluster, gateway_index, attempt_count=1), "trips", "trip") == b"new"
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503
            return True
        return False

    def count_zone_resets():
        return sum(cluster.sum_metric(name, "zonestore_zone_resets_total") for name in list_names(cluster, "target"))

    wait_until(lambda: is_read_refused(0) and "halted" in list_problem_codes(cluster), "the cluster halts")
    assert any("with an empty etcd" in problem["remedy"] for problem in cluster.get_status()["problems"])
    expected_reset_count = count_zone_resets() if restarted_nodes == "etcd" else 0
    with crash_nodes(cluster, ["gateway-0"]):
        assert is_read_refused(1)
    assert is_read_refused(0)
    assert fetch_probe(cluster.get_node("gateway-1"), "/ready").status_code == 503
    assert count_zone_resets() == expected_reset_count
