"""The Grafana dashboard's queries, on a real Prometheus that scrapes a cluster, and the metrics of bytes."""

import json
import math
import re

import requests
from support.faults import kill_nodes
from support.operations import SMALL_SHAPE, connect_client
from support.ports import is_listening, reserve_port_block
from support.process import REPOSITORY_ROOT, run_daemon, wait_until
from support.s3 import MIB, append_object, expect_error, read_object

DASHBOARD = json.loads((REPOSITORY_ROOT / "packaging/grafana/dashboard.json").read_text())
EXPRESSIONS = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]
# Their series appear only once a cluster is nearly full.
FULL_CLUSTER_METRICS = ("zonestore_writes_refused_total", "zonestore_gc_copied_bytes_total")


def test_dashboard_names_only_metrics_of_the_source():
    source = "".join(path.read_text() for path in REPOSITORY_ROOT.glob("src/**/*.cc"))
    names = {name.removesuffix("_bucket") for name in re.findall(r"zonestore_\w+", json.dumps(DASHBOARD))}
    assert names >= set(FULL_CLUSTER_METRICS)
    assert [name for name in names if f'"{name}"' not in source] == []


def test_each_query_of_the_dashboard_has_data(start_cluster, tmp_path):
    cluster = start_cluster(**(SMALL_SHAPE | {"targets": 4}))
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    cluster.run_command("quota", "set", "trips", "--prefix", "full/", "--max-bytes", "1")
    kill_nodes(cluster, ["target-3"])
    addresses = [node["metrics_url"].split("/")[2] for node in cluster.list_nodes() if node["role"] != "etcd"]
    job = {"job_name": "vela", "scrape_interval": "250ms", "static_configs": [{"targets": addresses}]}
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    pending = set(EXPRESSIONS)

    with reserve_port_block() as port:
        flags = [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/data"]

        def has_data(expression):
            query = expression.replace("$job", "vela").replace("$__rate_interval", "10s")
            response = requests.get(f"http://127.0.0.1:{port}/api/v1/query", params={"query": query}, timeout=60)
            if response.status_code == 503:  # Prometheus is starting.
                return False
            assert response.status_code == 200, f"{query}: {response.text}"
            results = response.json()["data"]["result"]
            has_value = any(math.isfinite(float(result["value"][1])) for result in results)
            return has_value or any(name in query for name in FULL_CLUSTER_METRICS)

        def send_requests_and_query():
            client.delete_object(Bucket="trips", Key="trip")
            append_object(client, "trips", "trip", 0, b"bytes")
            read_object(client, "trips", "trip")
            with expect_error(403, "QuotaExceeded"):
                client.put_object(Bucket="trips", Key="full/key", Body=b"bytes")
            pending.difference_update(list(filter(has_data, pending)))
            return not pending

        with run_daemon(tmp_path / "prometheus.log", "prometheus", *flags, f"--web.listen-address=127.0.0.1:{port}"):
            wait_until(lambda: is_listening(port), "Prometheus listens")
            try:
                wait_until(send_requests_and_query, "each query has data")
            finally:
                print("without data:", pending)


def test_bytes_are_counted_by_bucket(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    client = connect_client(cluster)

    def read_counters(bucket):
        names = ("zonestore_s3_written_bytes_total", "zonestore_s3_read_bytes_total")
        return [cluster.sum_metric("gateway-0", name, bucket=bucket) for name in names]

    client.create_bucket(Bucket="trips")
    client.put_object(Bucket="trips", Key="large", Body=bytes(3 * MIB))
    for _ in range(2):
        append_object(client, "trips", "trip", 0, bytes(100))
    upload_id = client.create_multipart_upload(Bucket="trips", Key="upload")["UploadId"]
    client.upload_part(Bucket="trips", Key="upload", UploadId=upload_id, PartNumber=1, Body=bytes(20))
    with expect_error(400, "InvalidWriteOffset"):
        append_object(client, "trips", "trip", 500, bytes(7))
    read_object(client, "trips", "large")
    read_object(client, "trips", "trip", Range="bytes=10-19")
    client.list_objects_v2(Bucket="trips")
    assert read_counters("trips") == [3 * MIB + 120, 3 * MIB + 10]

    for index in range(101):
        client.create_bucket(Bucket=f"bucket-{index}")
        client.put_object(Bucket=f"bucket-{index}", Key="key", Body=b"x")
    assert read_counters("_other") == [2, 0]


def test_time_of_a_write_is_counted_by_stage(start_cluster):
    cluster = start_cluster(**(SMALL_SHAPE | {"gateways": 1}))
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    for offset in range(20):
        append_object(client, "trips", "trip", offset, b"x")

    def read_stage(**labels):
        return cluster.sum_metric("gateway-0", "zonestore_write_stage_seconds_total", **labels)

    assert read_stage(stage="replication") > 0
    assert read_stage(stage="unlogged") == 0
    with expect_error(400, "InvalidWriteOffset"):
        append_object(client, "trips", "trip", 30, b"x")
    assert read_stage(stage="unlogged") > 0
    assert read_stage() <= cluster.sum_metric("gateway-0", "zonestore_s3_request_seconds_sum")
