"""An operator's mistake must not defeat the three copies."""

import os
import re
import socket
from pathlib import Path

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from support.faults import crash_nodes, list_names, wait_until_healthy
from support.process import BINARY, run_failing_command, wait_until
from support.s3 import KIB, create_client, read_object

BUCKET = "trips"
CONTENT = os.urandom(200 * KIB)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(gateways=1, targets=3, drives=2, drive_size="32MiB", zone_size="1MiB")
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket=BUCKET)
    s3.put_object(Bucket=BUCKET, Key="before", Body=CONTENT)
    wait_until_healthy(cluster)
    return cluster


def connect_client(cluster, **config):
    return create_client(cluster.endpoints[0], cluster.credentials, **config)


def list_problems(cluster, code):
    return [problem for problem in cluster.get_status()["problems"] if problem["code"] == code]


def swap_disks(cluster, targets):
    """Restarts the targets with their disks unmounted, or mounted again. A mount point keeps its own files."""
    with crash_nodes(cluster, targets):
        for target in targets:
            visible = Path(cluster.get_node(target)["data_directory"])
            hidden = visible.with_suffix(".hidden")
            hidden.mkdir(exist_ok=True)
            temporary = visible.rename(visible.with_suffix(".temporary"))
            hidden.rename(visible)
            temporary.rename(hidden)


def check_writes_wait_for_disks(cluster):
    targets = list_names(cluster, "target")
    swap_disks(cluster, targets)
    with pytest.raises((BotoCoreError, ClientError)):
        connect_client(cluster, read_timeout=4, retries={"total_max_attempts": 1}).put_object(
            Bucket=BUCKET, Key="during", Body=CONTENT
        )
    assert f"zonestore admit {targets[2]}" in list_problems(cluster, "drive_withheld")[0]["remedy"]
    swap_disks(cluster, targets)
    wait_until_healthy(cluster)
    assert read_object(connect_client(cluster), BUCKET, "before") == CONTENT


def test_target_logs_the_id_of_each_drive_path(cluster):
    (status,) = (node for node in cluster.get_status()["nodes"] if node["name"] == "target-0")
    paths = sorted(Path(cluster.get_node("target-0")["data_directory"]).glob("drive*"))
    log = (cluster.directory / "logs/target-0.log").read_text()
    expected = [(str(path), drive["id"]) for path, drive in zip(paths, status["drives"], strict=True)]
    assert re.findall(r"drive=(\S+) has drive_id=(\w+)", log) == expected


def test_three_unmounted_targets_acknowledge_no_write(cluster):
    check_writes_wait_for_disks(cluster)


def test_drives_left_under_mount_points_acknowledge_no_write(cluster):
    first, *others = list_names(cluster, "target")
    for targets in ([first], [first], others, others):
        swap_disks(cluster, targets)
        wait_until_healthy(cluster)
    check_writes_wait_for_disks(cluster)


def test_operator_admits_a_third_replacement(cluster):
    targets = list_names(cluster, "target")
    for node in cluster.get_status()["nodes"]:
        if node["role"] == "target":
            cluster.run_command("drain", node["name"], "--drive", node["drives"][0]["id"])
    wait_until(lambda: str(cluster.get_status()["nodes"]).count("'drained'") == 3, "three drives are drained")
    with crash_nodes(cluster, targets):
        for target in targets:
            min(Path(cluster.get_node(target)["data_directory"]).glob("drive*")).unlink()
    wait_until(lambda: list_problems(cluster, "drive_withheld"), "the third drive is withheld")
    cluster.run_command("admit", targets[2])
    wait_until_healthy(cluster)
    assert read_object(connect_client(cluster), BUCKET, "before") == CONTENT


def test_empty_value_does_not_widen_a_command(start_cluster):
    cluster = start_cluster(gateways=1, targets=4, drives=2, drive_size="32MiB", zone_size="1MiB")
    issue = ["credential", "issue", "--bucket=trips", "--actions=read"]
    commands = [[name, "target-0", "--drive"] for name in ("drain", "undrain", "remove", "declare-lost", "admit")]
    for *command, option in (*commands, [*issue, "--prefix=a/", "--parent-key"]):
        stderr = run_failing_command(BINARY, *command, option, "", "--dir", cluster.directory)
        assert f"{option}: expected a non-empty value" in stderr
    assert {node["state"] for node in cluster.get_status()["nodes"] if node["role"] == "target"} == {"up"}
    assert "session_token" in cluster.run_json_command(*issue, "--prefix", "")


@pytest.mark.parametrize(
    "command", ["credential issue --prefix=", "drain target-0 --drive=", "rebuild --declare-lost=", "status --config="]
)
def test_option_without_attached_value_is_refused(tmp_path, command):
    arguments = command.split()
    assert f"{arguments[-1]}: expected a value" in run_failing_command(BINARY, *arguments, f"--dir={tmp_path}")


def test_target_without_a_configured_name_keeps_that_of_its_drives(cluster):
    target = list_names(cluster, "target")[0]
    path = cluster.directory / "config" / f"{target}.toml"
    with crash_nodes(cluster, [target]):
        text, removed_count = re.subn(r"(?m)^name = .*$", "", path.read_text())
        assert removed_count == 1
        path.write_text(text)
    wait_until_healthy(cluster)
    assert f"target-{socket.gethostname()}" not in {node["name"] for node in cluster.get_status()["nodes"]}
    assert path.read_text() == text
