"""A short audit of a local cluster whose nodes fail."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.faults import (
    crash_nodes,
    find_busiest_gateway,
    kill_nodes,
    list_names,
    pause_nodes,
    start_nodes,
    wait_until_ranges_leave,
)
from support.process import BINARY, wait_until

from audit.checker import check_history
from audit.history import Request, load_history
from audit.recorder import Recorder
from audit.s3_protocol import Store
from audit.workload import Workload, read_back_objects, run_clients


@pytest.mark.parametrize(("replication", "code"), [("direct", None), ("relay", None), ("relay", "2+2")])
def test_promises_hold_while_gateways_and_targets_fail(start_cluster, tmp_path, replication, code):
    cluster = start_cluster(
        gateways=3, targets=6, drives=2, drive_size="192MiB", zone_size="1MiB", replication=replication
    )
    if code:
        cluster.run_command("coding", code)
    store = Store(cluster.endpoints, "audit", **cluster.credentials)
    assert Recorder(store, tmp_path).execute_request(Request("create_bucket", "")).status == 200
    locate_command = [str(BINARY), "locate", "--dir", str(cluster.directory)]
    workload = Workload(
        store, tmp_path, locate_command, process_count=1, thread_count=12, start_s=time.monotonic(), duration_s=15
    )

    with ThreadPoolExecutor() as executor:
        clients = executor.submit(run_clients, workload)
        wait_until(lambda: len(list(tmp_path.iterdir())) > workload.thread_count, "every client has a history file")
        gateway = find_busiest_gateway(cluster)
        with pause_nodes(cluster, [gateway]):
            wait_until_ranges_leave(cluster, gateway)
        gateway = find_busiest_gateway(cluster)
        with crash_nodes(cluster, [gateway, *list_names(cluster, "target")[:2]]):
            wait_until_ranges_leave(cluster, gateway)
        clients.result()
    if code:
        wait_until(lambda: cluster.get_status()["coded_user_bytes"] > 0, "some data is coded")
        kill_nodes(cluster, list_names(cluster, "target")[-2:])
    gateways = list_names(cluster, "gateway")
    assert sum(cluster.sum_metric(name, "zonestore_chunk_cache_hit_bytes_total") for name in gateways) > 0
    # A cached chunk would hide the loss of its replicas.
    kill_nodes(cluster, gateways)
    start_nodes(cluster, gateways)
    read_back_objects(workload)

    history = load_history(tmp_path)
    assert check_history(history) == []
    assert any(attempt.retry_count for attempt in history)
    successful_operations = {attempt.request.operation for attempt in history if attempt.response.status in (200, 204)}
    assert successful_operations >= {"append", "put", "delete", "get", "head", "list", "locate"}
