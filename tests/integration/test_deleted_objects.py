"""`zonestore deleted` and `zonestore bucket set --keep-deleted`."""

import datetime
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.full_cluster import FILLER_BODY, SHAPE, connect_without_retries, fill_cluster_completely
from support.operations import connect_client
from support.previous_release import OLDEST_RELEASE, run_previous_cluster
from support.process import BINARY, wait_until
from support.raw_http import RawClient
from support.s3 import KIB, append_object, expect_error, list_keys, read_object

OFFSET = "x-amz-write-offset-bytes"
FINAL = "x-zonestore-final"
MOVE_HEADERS = {"User-Agent": "aws-cli/2 md/command#s3.mv"}


def list_deleted(cluster, bucket, *options):
    return [(row["key"], row["size"]) for row in cluster.run_json_command("deleted", "list", bucket, *options)]


def get_refusal(cluster, *arguments):
    start_time = time.monotonic()
    command = [BINARY, *arguments, "--dir", cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False, timeout=60)
    assert result.returncode != 0
    assert time.monotonic() - start_time < 10, "the command has retried a final error"
    return result.stderr


def test_restore_returns_bytes_metadata_tags_and_closed_state(shared_cluster, s3, raw_client, bucket):
    path = f"/{bucket}/trip"
    append_object(s3, bucket, "trip", 0, b"ab", Metadata={"vin": "7"}, ContentType="video/mp4", Tagging="route=9")
    body = os.urandom(3000 * KIB)
    raw_client.send_request("PUT", path, {OFFSET: "2", FINAL: "true"}, body)
    etag = s3.head_object(Bucket=bucket, Key="trip")["ETag"]
    s3.delete_object(Bucket=bucket, Key="trip")
    assert raw_client.send_request("GET", path).status == 404
    assert list_keys(s3, bucket) == []
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    (row,) = shared_cluster.run_json_command("deleted", "list", bucket)
    assert (row["key"], row["size"]) == ("trip", 2 + len(body))
    assert abs(datetime.datetime.fromisoformat(row["deleted_at"]).timestamp() - time.time()) < 60

    shared_cluster.run_command("deleted", "restore", bucket, "trip")
    restored = s3.get_object(Bucket=bucket, Key="trip")
    assert restored["Body"].read() == b"ab" + body
    assert (restored["Metadata"], restored["ContentType"], restored["ETag"]) == ({"vin": "7"}, "video/mp4", etag)
    assert s3.get_object_tagging(Bucket=bucket, Key="trip")["TagSet"] == [{"Key": "route", "Value": "9"}]
    assert raw_client.send_request("PUT", path, {OFFSET: str(2 + len(body))}, b"c").status == 409
    assert list_deleted(shared_cluster, bucket) == []


def test_restored_open_trip_accepts_the_next_append(shared_cluster, s3, bucket):
    append_object(s3, bucket, "trip", 0, b"a")
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "trip"}]})
    shared_cluster.run_command("deleted", "restore", bucket, "trip")
    append_object(s3, bucket, "trip", 1, b"b")
    assert read_object(s3, bucket, "trip") == b"ab"


def test_restore_and_the_next_deletion_each_change_the_generation(shared_cluster, s3, raw_client, bucket):
    append_object(s3, bucket, "trip", 0, b"a")
    generations = []

    def record_generation():
        generations.append(raw_client.send_request("HEAD", f"/{bucket}/trip").headers["x-zonestore-generation"])

    record_generation()
    for _ in range(2):
        s3.delete_object(Bucket=bucket, Key="trip")
        record_generation()
        shared_cluster.run_command("deleted", "restore", bucket, "trip")
        record_generation()
    assert len(set(generations)) == 5


def test_default_keeps_only_trips_whose_deletion_names_no_etag_or_size(shared_cluster, s3, raw_client, bucket):
    etags = {key: append_object(s3, bucket, key, 0, b"a")["ETag"] for key in ("any", "etag", "size", "put", "put-etag")}
    s3.put_object(Bucket=bucket, Key="file", Body=b"a")
    s3.delete_object(Bucket=bucket, Key="file")
    for key, headers in [
        ("any", {"If-Match": "*"}),
        ("etag", {"If-Match": etags["etag"]}),
        ("size", {"x-amz-if-match-size": "1"}),
    ]:
        assert raw_client.send_request("DELETE", f"/{bucket}/{key}", headers).status == 204
    s3.put_object(Bucket=bucket, Key="put", Body=b"new")
    s3.put_object(Bucket=bucket, Key="put-etag", Body=b"new", IfMatch=etags["put-etag"])
    assert list_deleted(shared_cluster, bucket) == [("any", 1), ("put", 1)]
    assert list_deleted(shared_cluster, bucket, "--prefix", "p") == [("put", 1)]
    for key in list_keys(s3, bucket):
        s3.delete_object(Bucket=bucket, Key=key)
    s3.delete_bucket(Bucket=bucket)


def test_restore_replaces_only_on_request_and_keeps_the_replaced_object(shared_cluster, s3, bucket):
    append_object(s3, bucket, "trip", 0, b"old")
    s3.put_object(Bucket=bucket, Key="trip", Body=b"newer", ObjectLockLegalHoldStatus="ON")
    assert "--replace" in get_refusal(shared_cluster, "deleted", "restore", bucket, "trip")
    assert "legal hold" in get_refusal(shared_cluster, "deleted", "restore", bucket, "trip", "--replace")
    s3.put_object_legal_hold(Bucket=bucket, Key="trip", LegalHold={"Status": "OFF"})
    for expected, kept_size in [(b"old", 5), (b"newer", 3)]:
        shared_cluster.run_command("deleted", "restore", bucket, "trip", "--replace")
        assert read_object(s3, bucket, "trip") == expected
        assert list_deleted(shared_cluster, bucket) == [("trip", kept_size)]


def test_bucket_setting_keeps_every_version_and_the_bucket(shared_cluster, s3, bucket):
    shared_cluster.run_command("bucket", "set", bucket, "--keep-deleted", "7d")
    s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": [{"Key": "team", "Value": "maps"}]})
    for body in (b"1", b"22", b"333"):
        etag = s3.put_object(Bucket=bucket, Key="file", Body=body)["ETag"]
    s3.delete_object(Bucket=bucket, Key="file", IfMatch=etag)
    rows = shared_cluster.run_json_command("deleted", "list", bucket)
    assert [row["size"] for row in rows] == [1, 2, 3]
    with expect_error(409, "BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    shared_cluster.run_command("deleted", "restore", bucket, "file")
    assert read_object(s3, bucket, "file") == b"333"
    shared_cluster.run_command("deleted", "restore", bucket, "file", "--replace", "--id", rows[0]["id"])
    assert read_object(s3, bucket, "file") == b"1"

    shared_cluster.run_command("bucket", "set", bucket, "--keep-deleted", "0s")
    s3.delete_object(Bucket=bucket, Key="file")
    assert list_deleted(shared_cluster, bucket) == [("file", 2), ("file", 3)]
    shared_cluster.run_command("deleted", "purge", bucket, "file")
    assert "keeps no deleted object" in get_refusal(shared_cluster, "deleted", "restore", bucket, "file")
    s3.delete_bucket(Bucket=bucket)


def test_kept_object_expires(shared_cluster, s3, bucket):
    shared_cluster.run_command("bucket", "set", bucket, "--keep-deleted", "1s")
    s3.put_object(Bucket=bucket, Key="file", Body=b"a")
    s3.delete_object(Bucket=bucket, Key="file")
    wait_until(lambda: list_deleted(shared_cluster, bucket) == [], "the object expires")
    s3.delete_bucket(Bucket=bucket)


@pytest.mark.parametrize("grows_during_move", [False, True])
def test_move_keeps_a_grown_trip_beyond_the_budget(shared_cluster, raw_client, bucket, grows_during_move):
    path = f"/{bucket}/trip"
    size = shared_cluster.get_status()["capacity_bytes"] // 299
    raw_client.send_request("PUT", path, body=bytes(size))
    requests = [("GET", path, MOVE_HEADERS), ("PUT", path, {OFFSET: str(size), FINAL: "true"}, b"a")]
    for request in requests if grows_during_move else reversed(requests):
        assert raw_client.send_request(*request).status == 200
    assert raw_client.send_request("DELETE", path, MOVE_HEADERS).status == 204
    assert list_deleted(shared_cluster, bucket) == ([("trip", size + 1)] if grows_during_move else [])


def test_keys_stay_text_and_a_purge_affects_only_its_key(shared_cluster, s3, bucket):
    keys = sorted(["a", "a/b", 'a "b"\n\x1b[2J\x9b', "--json", "ü +%2F&<>", "k" * 1024])
    for key in keys:
        append_object(s3, bucket, key, 0, b"a")
        s3.delete_object(Bucket=bucket, Key=key)
    assert [key for key, _ in list_deleted(shared_cluster, bucket)] == keys
    lines = shared_cluster.run_command("deleted", "list", bucket).splitlines()
    assert all(line.isprintable() for line in lines)
    assert [json.loads(line[line.index('"') :]) for line in lines[1:]] == keys
    shared_cluster.run_command("deleted", "purge", bucket, "a")
    keys.remove("a")
    for key in keys:
        command = [BINARY, "deleted", "restore", "--dir", shared_cluster.directory, "--", bucket, key]
        subprocess.run(command, check=True, timeout=60)
    assert list_keys(s3, bucket) == keys


@pytest.mark.parametrize("duration", ["7", "d", "-1d", "1.5h", "7D", "1w", "7 d", "36501d", "99999999999999999999s"])
def test_bad_duration_is_refused(shared_cluster, bucket, duration):
    assert "expected a duration" in get_refusal(shared_cluster, "bucket", "set", bucket, f"--keep-deleted={duration}")


def test_bad_names_are_refused(shared_cluster, bucket):
    for arguments, message in [
        (("deleted", "list", "absent"), "does not exist"),
        (("deleted", "list", "Not/Valid"), "not a valid bucket name"),
        (("bucket", "set", "absent", "--keep-deleted", "1d"), "does not exist"),
        (("deleted", "restore", bucket, "absent"), "keeps no deleted object"),
        (("deleted", "purge", bucket, "absent"), "keeps no deleted object"),
        (("deleted", "purge", bucket), "key or --prefix"),
        (("deleted", "purge", bucket, ""), "non-empty"),
        (("deleted", "restore", bucket, "k" * 1025), "the limit is 1024"),
        (("deleted", "restore", bucket, b"\xff"), "UTF-8"),
    ]:
        assert message in get_refusal(shared_cluster, *arguments)


def test_oldest_trips_yield_to_the_budget_and_all_to_writes(start_cluster):
    cluster = start_cluster(**SHAPE, backend="memory")
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket="trips")
    size = 100 * KIB
    keys = [f"trip-{index:02}" for index in reversed(range(12))]
    for key in [*keys, "live"]:
        append_object(s3, "trips", key, 0, bytes(size))
    for key in keys:
        s3.delete_object(Bucket="trips", Key=key)
    kept_count = cluster.get_status()["capacity_bytes"] // 100 // (3 * size)
    assert 0 < kept_count < len(keys)
    expected = sorted((key, size) for key in keys[-kept_count:])
    wait_until(lambda: list_deleted(cluster, "trips") == expected, "the oldest trips are evicted")
    wait_until(lambda: cluster.get_status()["live_bytes"] < 2 * 3 * size, "kept trips do not count as live")

    fill_cluster_completely(cluster, "trips")
    assert list_deleted(cluster, "trips") == []
    for key in list_keys(s3, "trips"):
        s3.delete_object(Bucket="trips", Key=key)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    wait_until(lambda: client.send_request("PUT", "/trips/new", body=FILLER_BODY).status == 200, "a PUT succeeds")


def test_full_cluster_keeps_a_buckets_objects_until_their_purge(start_cluster):
    cluster = start_cluster(**SHAPE, backend="memory")
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket="trips")
    cluster.run_command("bucket", "set", "trips", "--keep-deleted", "1d")
    small_keys = [f"small-{index}" for index in range(4000)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda key: s3.put_object(Bucket="trips", Key=key, Metadata={"a": "x" * 1900}), small_keys))
    fill_cluster_completely(cluster, "trips")
    # Each would add its metadata to the index, and together they would use up the reserve.
    client_without_retries = connect_without_retries(cluster)
    with expect_error(507, "InsufficientStorage"):
        for key in small_keys:
            client_without_retries.delete_object(Bucket="trips", Key=key)
    keys = [
        entry["Key"] for entry in s3.list_objects_v2(Bucket="trips")["Contents"] if entry["Size"] == len(FILLER_BODY)
    ]
    s3.delete_objects(Bucket="trips", Delete={"Objects": [{"Key": key} for key in keys]})
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert client.send_request("PUT", "/trips/new", body=16 * FILLER_BODY).status == 507
    assert [key for key, _ in list_deleted(cluster, "trips", "--prefix", "filler")] == keys
    cluster.run_command("deleted", "restore", "trips", "filler-0")
    cluster.run_command("deleted", "purge", "trips", "--prefix", "")
    wait_until(lambda: client.send_request("PUT", "/trips/new", body=FILLER_BODY).status == 200, "a PUT succeeds")
    assert read_object(s3, "trips", "filler-0") == FILLER_BODY


def test_kept_objects_and_the_setting_survive_a_crash_and_a_rebuild(start_cluster):
    cluster = start_cluster(**SHAPE)
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket="trips")
    cluster.run_command("bucket", "set", "trips", "--keep-deleted", "1d")
    for key in ("before", "after"):
        s3.put_object(Bucket="trips", Key=key, Body=key.encode(), Metadata={"vin": "7"})
    s3.delete_object(Bucket="trips", Key="before")
    cluster.signal_node(cluster.list_nodes("gateway")[0]["name"], signal.SIGKILL)
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    wait_until(lambda: client.send_request("DELETE", "/trips/after").status == 204, "the key is valid again")
    for key in ("before", "after"):
        cluster.run_command("deleted", "restore", "trips", key)
        restored = s3.get_object(Bucket="trips", Key=key)
        assert (restored["Body"].read(), restored["Metadata"]) == (key.encode(), {"vin": "7"})


@OLDEST_RELEASE.make_skip_mark()
def test_moves_are_refused_as_before_until_the_upgrade_is_finalized(tmp_path):
    with run_previous_cluster(OLDEST_RELEASE, tmp_path, **SHAPE) as cluster:
        cluster.stop()
        cluster.start()
        s3 = connect_client(cluster)
        client = RawClient(cluster.endpoints[0], cluster.credentials)
        s3.create_bucket(Bucket="trips")
        s3.put_object(Bucket="trips", Key="moved", Body=b"a")
        assert client.send_request("GET", "/trips/moved", MOVE_HEADERS).status == 200
        client.send_request("PUT", "/trips/moved", {OFFSET: "1", FINAL: "true"}, b"b")
        assert client.send_request("DELETE", "/trips/moved", MOVE_HEADERS).error == (400, "InvalidArgument")
        append_object(s3, "trips", "dropped", 0, b"a")
        s3.delete_object(Bucket="trips", Key="dropped")
        for arguments in (("deleted", "list", "trips"), ("bucket", "set", "trips", "--keep-deleted", "1d")):
            assert "upgrade finalize" in get_refusal(cluster, *arguments)

        cluster.run_command("upgrade", "finalize")
        assert client.send_request("DELETE", "/trips/moved", MOVE_HEADERS).status == 204
        assert list_deleted(cluster, "trips") == [("moved", 2)]
