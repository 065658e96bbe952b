"""Audits three targets, so that every write needs the drives that return with old contents."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.faults import crash_nodes, find_busiest_gateway, kill_nodes, list_names, start_nodes, wait_until_healthy
from support.operations import connect_client
from support.previous_release import RELEASE_PARAMETERS, restart_node, run_cluster_command, run_previous_cluster
from support.process import BINARY, wait_until
from support.s3 import append_object, read_object

from audit.checker import check_history
from audit.history import Request, load_history
from audit.recorder import Recorder
from audit.s3_protocol import Store
from audit.workload import Workload, read_back_objects, run_clients


def copy_drives(cluster, targets, image_directory):
    with crash_nodes(cluster, targets):
        for target in targets:
            shutil.copytree(cluster.get_node(target)["data_directory"], image_directory / target)


def restore_drives(cluster, targets, image_directory):
    with crash_nodes(cluster, targets):
        for target in targets:
            shutil.copytree(image_directory / target, cluster.get_node(target)["data_directory"], dirs_exist_ok=True)


def count_readmissions(cluster, target):
    return Path(cluster.directory, "logs", f"{target}.log").read_text().count("readmitting stale drive")


def try_append(client, offset, body):
    try:
        append_object(client, "trips", "trip", offset, body)
    except client.exceptions.ClientError:
        return False
    return True


def test_promises_hold_while_two_drives_are_readmitted_twice(start_cluster, tmp_path, tmp_path_factory):
    cluster = start_cluster(gateways=2, targets=3, drives=1, drive_size="256MiB", zone_size="1MiB")
    cluster.configure_gateways("chunk_cache_size", 0)  # A cached chunk would hide the loss of its replicas.
    store = Store(cluster.endpoints, "audit", **cluster.credentials)
    assert Recorder(store, tmp_path).execute_request(Request("create_bucket", "")).status == 200
    locate_command = [str(BINARY), "locate", "--dir", str(cluster.directory)]
    workload = Workload(
        store, tmp_path, locate_command, process_count=1, thread_count=4, start_s=time.monotonic(), duration_s=25
    )
    *stale_targets, intact_target = list_names(cluster, "target")
    image_directory = tmp_path_factory.mktemp("images")

    with ThreadPoolExecutor() as executor:
        clients = executor.submit(run_clients, workload)
        time.sleep(1)
        copy_drives(cluster, stale_targets, image_directory)
        for count in (1, 2):
            wait_until_healthy(cluster)
            time.sleep(1)
            restore_drives(cluster, stale_targets, image_directory)
            wait_until(
                lambda count=count: all(count_readmissions(cluster, name) == count for name in stale_targets),
                "both drives are readmitted",
            )
            with crash_nodes(cluster, [find_busiest_gateway(cluster)]):
                pass
        clients.result()
    shutil.rmtree(image_directory)
    wait_until_healthy(cluster)
    kill_nodes(cluster, [intact_target])
    read_back_objects(workload)
    start_nodes(cluster, [intact_target])

    assert check_history(load_history(tmp_path)) == []


@pytest.mark.parametrize("release", RELEASE_PARAMETERS)
@pytest.mark.parametrize("upgraded_role", ["controller", "gateway", "target"])
def test_writes_resume_with_a_stale_drive_during_an_upgrade(tmp_path, tmp_path_factory, release, upgraded_role):
    shape = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "64MiB", "zone_size": "1MiB"}
    with run_previous_cluster(release, tmp_path, **shape) as cluster:
        client = connect_client(cluster, attempt_count=1)
        client.create_bucket(Bucket="trips")
        append_object(client, "trips", "trip", 0, b"first")
        target = list_names(cluster, "target")[0]
        data_directory, image_directory = cluster.get_node(target)["data_directory"], tmp_path_factory.mktemp("image")
        kill_nodes(cluster, [target])
        shutil.copytree(data_directory, image_directory, dirs_exist_ok=True)
        run_cluster_command(release.binary, cluster, "cluster", "start", target)
        for name in list_names(cluster, upgraded_role):
            restart_node(cluster, name, BINARY)
        wait_until_healthy(cluster)

        kill_nodes(cluster, [target])
        shutil.copytree(image_directory, data_directory, dirs_exist_ok=True)
        shutil.rmtree(image_directory)
        target_binary = BINARY if upgraded_role == "target" else release.binary
        run_cluster_command(target_binary, cluster, "cluster", "start", target)
        wait_until(lambda: try_append(client, offset=5, body=b"second"), "an append succeeds", timeout_s=10)
        is_erased = "erasing stale drive" in Path(cluster.directory, "logs", f"{target}.log").read_text()
        assert is_erased == (release.cluster_version == 1)
        assert read_object(client, "trips", "trip") == b"firstsecond"
