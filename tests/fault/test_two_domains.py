"""With one of three failure domains down, a gateway's crash stops writes, but not reads."""

import base64
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from support.cluster import BINARY
from support.faults import kill_nodes, list_names, start_nodes, wait_until_healthy
from support.operations import SMALL_SHAPE, connect_client, list_problem_codes
from support.process import wait_until
from support.s3 import append_object, create_client, expect_error, list_keys, read_object

BUCKET = "trips"


def test_restarted_gateways_serve_reads_with_two_failure_domains(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket=BUCKET)
    append_object(s3, BUCKET, "car/trip", 0, b"first")
    # Its record reports the append as committed.
    s3.put_object(Bucket=BUCKET, Key="last", Body=b"last")
    target = list_names(cluster, "target")[0]
    gateways = list_names(cluster, "gateway")
    kill_nodes(cluster, [target, *gateways])
    start_nodes(cluster, gateways)

    assert read_object(s3, BUCKET, "car/trip") == b"first"
    assert list_keys(s3, BUCKET, Prefix="car/") == ["car/trip"]
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == [BUCKET]
    with expect_error(404, "NoSuchKey"):
        read_object(s3, BUCKET, "absent")
    wait_until(lambda: "range_stalled" in list_problem_codes(cluster), "the status shows the stopped writes")

    start_nodes(cluster, [target])
    wait_until_healthy(cluster)
    append_object(s3, BUCKET, "car/trip", 5, b"second")
    assert read_object(s3, BUCKET, "car/trip") == b"firstsecond"
    assert read_object(s3, BUCKET, "last") == b"last"


def test_unlogged_key_change_does_not_stop_restarted_gateways(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket=BUCKET)
    s3.put_bucket_cors(
        Bucket=BUCKET, CORSConfiguration={"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]}
    )
    s3.put_object(Bucket=BUCKET, Key="old", Body=b"old")
    removed_key = cluster.run_json_command("key", "add")
    cluster.run_command("key", "remove", removed_key["access_key_id"])
    kill_nodes(cluster, list_names(cluster, "target")[:1])
    # This advances the catalog's version in etcd, and leaves an undecided record of it.
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    gateways = list_names(cluster, "gateway")
    kill_nodes(cluster, gateways)
    start_nodes(cluster, gateways)

    # It precedes the signed requests, each of which would load the bucket.
    headers = {"Origin": "https://example.com", "Access-Control-Request-Method": "GET"}
    wait_until(
        lambda: requests.options(f"{cluster.endpoints[0]}/{BUCKET}/old", headers=headers, timeout=60).ok,
        "a preflight succeeds",
    )
    assert read_object(s3, BUCKET, "old") == b"old"
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == [BUCKET]
    with expect_error(403, "InvalidAccessKeyId"):
        read_object(create_client(cluster.endpoints[0], removed_key), BUCKET, "old")


def test_revocation_that_etcd_loses_during_the_command_fails(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    connect_client(cluster).create_bucket(Bucket=BUCKET)
    access_key_id = cluster.issue_credentials(BUCKET, "car/", "list")["access_key_id"]
    url = cluster.get_node("etcd-0")["client_url"]

    def find_revocations():
        all_keys = {"key": "AA==", "range_end": "AA=="}
        entries = requests.post(f"{url}/v3/kv/range", json=all_keys, timeout=60).json()["kvs"]
        return [
            entry
            for entry in entries
            if any(access_key_id.encode() in base64.b64decode(entry.get(field, "")) for field in ("key", "value"))
        ]

    gateways = list_names(cluster, "gateway")
    kill_nodes(cluster, gateways)
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_command, "credential", "revoke", access_key_id)
        wait_until(find_revocations, "etcd has the revocation")
        for entry in find_revocations():
            requests.post(f"{url}/v3/kv/deleterange", json={"key": entry["key"]}, timeout=60).raise_for_status()
        start_nodes(cluster, gateways)
        with pytest.raises(AssertionError, match="etcd has lost"):
            command.result()


def expect_unrecorded_change(cluster, *arguments):
    command = [BINARY, *arguments, "--dir", cluster.directory]
    result = subprocess.run(command, timeout=10, check=False, capture_output=True, text=True)
    assert result.returncode != 0
    assert "the change is in effect, but would be lost with etcd" in result.stderr


def test_revocation_returns_within_ten_seconds(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    connect_client(cluster).create_bucket(Bucket=BUCKET)
    credentials = cluster.issue_credentials(BUCKET, "car/", "list")
    revoked_client = create_client(cluster.endpoints[0], credentials)
    assert list_keys(revoked_client, BUCKET, Prefix="car/") == []
    kill_nodes(cluster, list_names(cluster, "target")[:1])

    expect_unrecorded_change(cluster, "credential", "revoke", credentials["access_key_id"])
    with expect_error(403, "InvalidAccessKeyId"):
        list_keys(revoked_client, BUCKET, Prefix="car/")


def test_repeated_key_removal_reports_whether_the_drives_have_it(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    command = ("key", "remove", cluster.run_json_command("key", "add")["access_key_id"])
    targets = list_names(cluster, "target")[:1]
    kill_nodes(cluster, targets)
    for _ in range(2):
        expect_unrecorded_change(cluster, *command)
    start_nodes(cluster, targets)
    wait_until_healthy(cluster)
    cluster.run_command(*command)
