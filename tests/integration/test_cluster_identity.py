"""Which drives form a cluster when etcd is empty, with real processes."""

import hashlib
import json
import shutil
import signal

import pytest
from support.faults import kill_nodes, list_names, start_nodes, wait_until_healthy
from support.operations import connect_client, list_problem_codes
from support.process import run_command, wait_until
from support.s3 import list_keys, read_object
from support.stored_cluster import (
    ARCHIVE_DIRECTORY,
    BUCKET,
    DIRECTORY_PLACEHOLDER,
    replace_directory_name,
    run_on_fixed_ports,
)
from support.stored_features import check_features

SHAPE = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "32MiB", "zone_size": "512KiB"}


def get_drive_path(cluster, name):
    return cluster.directory / "data" / name / "drive-0"


def start_cluster_with_object(start_cluster, **options):
    cluster = start_cluster(**(SHAPE | options))
    client = connect_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    client.put_object(Bucket=BUCKET, Key="object", Body=str(cluster.directory).encode())
    cluster.stop()
    return cluster


def rebuild_etcd(cluster, *flags):
    cluster.run_command("rebuild", *flags)
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    client = connect_client(cluster)

    def is_key_valid():
        try:
            return bool(client.list_buckets())
        except client.exceptions.ClientError:
            return False

    wait_until(is_key_valid, "the key is valid")
    return client


def test_rebuild_refuses_a_drive_of_another_cluster(start_cluster):
    other = start_cluster_with_object(start_cluster)
    cluster = start_cluster_with_object(start_cluster, targets=4)
    shutil.copy(get_drive_path(other, "target-0"), get_drive_path(cluster, "target-0"))
    cluster.start(empty_etcd=True)
    with pytest.raises(AssertionError, match=r"several clusters.*drive_count=1 \(\S+ of target-0\)"):
        cluster.run_command("rebuild")

    cluster.signal_node("target-0", signal.SIGKILL)
    client = rebuild_etcd(cluster, "--declare-lost")
    assert read_object(client, BUCKET, "object") == str(cluster.directory).encode()
    assert get_drive_path(cluster, "target-0").read_bytes() == get_drive_path(other, "target-0").read_bytes()


def test_lost_etcd_and_unmounted_disks_form_no_cluster(start_cluster):
    cluster = start_cluster_with_object(start_cluster)
    names = list_names(cluster, "target")
    for name in names:
        get_drive_path(cluster, name).rename(cluster.directory / name)
    cluster.start(empty_etcd=True)
    assert "no_cluster" in list_problem_codes(cluster)
    with pytest.raises(AssertionError, match="etcd has no cluster"):
        cluster.start()

    kill_nodes(cluster, names)
    for name in names:
        (cluster.directory / name).rename(get_drive_path(cluster, name))
    start_nodes(cluster, names)
    wait_until(lambda: "halted" in list_problem_codes(cluster), "the cluster halts")
    with pytest.raises(AssertionError, match="a cluster has existed"):
        cluster.run_command("init")
    assert read_object(rebuild_etcd(cluster), BUCKET, "object") == str(cluster.directory).encode()
    with pytest.raises(AssertionError, match="etcd already has cluster_id"):
        cluster.run_command("init")


@pytest.mark.parametrize("is_lost_before_upgrade", [False, True])
@pytest.mark.parametrize("archive_path", sorted(ARCHIVE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def test_stored_cluster_can_be_rebuilt(archive_path, is_lost_before_upgrade, tmp_path):
    run_command("tar", "--extract", "--file", archive_path, "--directory", tmp_path)
    replace_directory_name(tmp_path, DIRECTORY_PLACEHOLDER, str(tmp_path))
    with run_on_fixed_ports(tmp_path, **({"empty_etcd": True} if is_lost_before_upgrade else {})) as cluster:
        if not is_lost_before_upgrade:
            kill_nodes(cluster, list_names(cluster))
            cluster.start(empty_etcd=True)
        client = rebuild_etcd(cluster)
        digests = {
            key: hashlib.sha256(read_object(client, BUCKET, key)).hexdigest() for key in list_keys(client, BUCKET)
        }
        manifest = json.loads((tmp_path / "manifest.json").read_text())
        assert digests == manifest["digests"]
        wait_until_healthy(cluster)
        if "features" in manifest:
            check_features(cluster, manifest["features"])


def test_targets_that_awaited_init_are_complete(start_cluster):
    cluster = start_cluster(**SHAPE)
    cluster.stop()
    names = list_names(cluster, "target")
    for name in names:
        get_drive_path(cluster, name).unlink()
    cluster.start(empty_etcd=True)
    # Without a gateway, the controller never sees three replicas of every segment.
    cluster.signal_node("gateway-0", signal.SIGKILL)
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    cluster.run_command("init")
    wait_until(lambda: cluster.get_status()["controller_term"] > 1, "the first term has ended")
    for name in names:
        cluster.signal_node(name, signal.SIGCONT)

    def list_drive_states():
        return [drive["state"] for node in cluster.get_status()["nodes"] for drive in node["drives"]]

    wait_until(lambda: list_drive_states() == ["healthy"] * len(names), "the drives are formatted")
    cluster.start(empty_etcd=True)
    # This error follows the check for missing drives, and only says that nothing was stored.
    with pytest.raises(AssertionError, match="no zone holds their checkpoint or log"):
        cluster.run_command("rebuild")
