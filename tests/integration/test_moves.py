"""A move by copy and DELETE must not lose an acknowledged append. Its trips exceed the budget of kept trips."""

import datetime
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import s3fs
from boto3.s3.transfer import TransferConfig
from support.cluster import run_cluster
from support.full_cluster import FILLER_BODY, SHAPE, fill_cluster_completely
from support.known_issues import expect_failure
from support.operations import connect_client
from support.previous_release import PREVIOUS_RELEASE, RELEASE_PARAMETERS, run_previous_cluster
from support.process import wait_until
from support.raw_http import RawClient
from support.s3 import KIB, MIB, append_object, expect_error, list_keys, read_object

BODY = os.urandom(700 * KIB)
MOVE_HEADERS = {"User-Agent": "aws-cli/2 md/command#s3.mv"}


class LostAppendError(Exception):
    pass


class KeptSourceError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("moves"), **SHAPE, backend="memory") as started:
        assert 3 * len(BODY) > started.get_status()["capacity_bytes"] / 100
        yield started


@pytest.fixture(scope="module")
def s3(cluster):
    return connect_client(cluster)


@pytest.fixture(scope="module")
def unfinalized_cluster(tmp_path_factory):
    """The nodes run the current binary, at the previous release's cluster version."""
    if not PREVIOUS_RELEASE.binary.exists():
        pytest.skip(f"{PREVIOUS_RELEASE.binary} does not exist")
    with run_previous_cluster(PREVIOUS_RELEASE, tmp_path_factory.mktemp("unfinalized"), **SHAPE) as started:
        started.stop()
        started.start()
        yield started


def connect_with_bucket(cluster, bucket):
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket=bucket)
    return s3


def close_trip(cluster, bucket, offset, body):
    headers = {"x-amz-write-offset-bytes": str(offset), "x-zonestore-final": "true"}
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert client.send_request("PUT", f"/{bucket}/trip", headers, body).status == 200


def copy_object(s3, bucket, key="trip"):
    s3.copy_object(Bucket=bucket, Key=f"copy-of-{key}", CopySource=f"{bucket}/{key}")


def create_upload(s3, bucket, key="copy-of-trip"):
    upload = {"Bucket": bucket, "Key": key}
    return upload | {"UploadId": s3.create_multipart_upload(**upload)["UploadId"]}


def copy_part(s3, bucket, size=None, key="copy-of-trip", start_offset=0, part_number=1):
    upload = create_upload(s3, bucket, key)
    source = {"CopySource": f"{bucket}/trip", "PartNumber": part_number}
    if size:
        source["CopySourceRange"] = f"bytes={start_offset}-{start_offset + size - 1}"
    etag = s3.upload_part_copy(**upload, **source)["CopyPartResult"]["ETag"]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": part_number, "ETag": etag}]})


def copy_onto_itself(s3, bucket):
    s3.copy_object(Bucket=bucket, Key="trip", CopySource=f"{bucket}/trip", MetadataDirective="REPLACE")


def list_deleted(cluster, bucket):
    return cluster.run_json_command("deleted", "list", bucket)


def delete_and_restore(cluster, s3, bucket):
    s3.delete_object(Bucket=bucket, Key="trip")
    if not list_deleted(cluster, bucket):
        raise LostAppendError
    cluster.run_command("deleted", "restore", bucket, "trip")
    return read_object(s3, bucket, "trip")


@pytest.mark.parametrize("copy_trip", [copy_object, copy_part])
@pytest.mark.parametrize("is_uploaded", [False, True])
def test_append_after_the_copy_is_kept(cluster, s3, bucket, copy_trip, is_uploaded):
    s3.put_object(Bucket=bucket, Key="trip", Body=BODY, **({} if is_uploaded else {"WriteOffsetBytes": 0}))
    copy_trip(s3, bucket)
    close_trip(cluster, bucket, len(BODY), b"b")
    copy_trip(s3, bucket)  # The DELETE may still be that of the first move.
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "trip"}, {"Key": "copy-of-trip"}]})
    with expect_error(409, "BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    cluster.run_command("deleted", "restore", bucket, "trip")
    assert read_object(s3, bucket, "trip") == BODY + b"b"


def test_append_before_the_first_part_is_kept(cluster, s3, bucket):
    append_object(s3, bucket, "trip", 0, BODY)
    close_trip(cluster, bucket, len(BODY), b"b")
    copy_part(s3, bucket, len(BODY))
    copy_part(s3, bucket)
    assert delete_and_restore(cluster, s3, bucket) == BODY + b"b"


@pytest.mark.parametrize("copy_trip", [copy_object, copy_part])
def test_complete_copy_keeps_nothing(cluster, s3, bucket, copy_trip):
    append_object(s3, bucket, "trip", 0, BODY)
    copy_trip(s3, bucket)
    s3.delete_object(Bucket=bucket, Key="trip")
    assert list_deleted(cluster, bucket) == []


def test_complete_copy_in_parallel_parts_keeps_nothing(shared_cluster):
    s3 = connect_client(shared_cluster)
    bucket = "parallel-parts"
    s3.create_bucket(Bucket=bucket)
    append_object(s3, bucket, "trip", 0, bytes(16 * MIB))
    config = TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB)
    s3.copy({"Bucket": bucket, "Key": "trip"}, bucket, "copy", Config=config)
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "trip"}, {"Key": "copy"}]})
    s3.delete_bucket(Bucket=bucket)  # A trip whose copy lacks appends would prevent this.


@pytest.mark.parametrize("release", RELEASE_PARAMETERS)
def test_append_is_protected_before_the_upgrade_is_finalized(tmp_path, release):
    with run_previous_cluster(release, tmp_path, **SHAPE) as cluster:
        cluster.stop()
        cluster.start()
        s3 = connect_client(cluster)
        s3.create_bucket(Bucket="trips")
        append_object(s3, "trips", "trip", 0, BODY)
        copy_object(s3, "trips")
        append_object(s3, "trips", "trip", len(BODY), b"b")
        if release.cluster_version == 1:
            with expect_error(400, "InvalidArgument"):
                s3.delete_object(Bucket="trips", Key="trip")
        else:
            assert delete_and_restore(cluster, s3, "trips") == BODY + b"b"


def test_growing_trip_can_be_copied_before_finalization(unfinalized_cluster):
    s3 = connect_with_bucket(unfinalized_cluster, "growing")
    client = RawClient(unfinalized_cluster.endpoints[0], unfinalized_cluster.credentials)

    def append_until_stopped(key, stop_event):
        size = 1
        while not stop_event.is_set():
            append_object(s3, "growing", key, size, b"a")
            size += 1

    for index in range(8):
        key, stop_event = f"trip-{index}", threading.Event()
        append_object(s3, "growing", key, 0, b"a")
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(append_until_stopped, key, stop_event)
            try:
                wait_until(lambda key=key: len(read_object(s3, "growing", key)) > 1, "the writer appends")
                response = client.send_request("PUT", "/growing/copy", {"x-amz-copy-source": f"/growing/{key}"})
            finally:
                stop_event.set()
            writer.result()
        assert response.status == 200
        lacks_appends = read_object(s3, "growing", "copy") != read_object(s3, "growing", key)
        kept_bytes = unfinalized_cluster.run_json_command("usage", "growing")["kept_bytes"]
        s3.delete_object(Bucket="growing", Key=key)
        assert (unfinalized_cluster.run_json_command("usage", "growing")["kept_bytes"] > kept_bytes) == lacks_appends


def test_append_before_the_first_part_is_kept_before_finalization(unfinalized_cluster):
    s3 = connect_with_bucket(unfinalized_cluster, "multipart")
    append_object(s3, "multipart", "trip", 0, BODY)
    close_trip(unfinalized_cluster, "multipart", len(BODY), b"b")
    copy_part(s3, "multipart", len(BODY))
    assert delete_and_restore(unfinalized_cluster, s3, "multipart") == BODY + b"b"


def move_replaced_trip(cluster, s3, bucket):
    close_trip(cluster, bucket, 0, b"a")
    copy_object(s3, bucket)
    s3.put_object(Bucket=bucket, Key="trip", Body=b"b")
    append_object(s3, bucket, "trip", 1, BODY)
    s3.delete_object(Bucket=bucket, Key="trip")
    if 1 + len(BODY) not in [row["size"] for row in list_deleted(cluster, bucket)]:
        raise LostAppendError
    cluster.run_command("deleted", "restore", bucket, "trip")
    assert read_object(s3, bucket, "trip") == b"b" + BODY


def test_successor_of_a_closed_trip_is_kept(cluster, s3, bucket):
    move_replaced_trip(cluster, s3, bucket)


@expect_failure(LostAppendError, "moves-before-finalization")
def test_successor_is_kept_before_finalization(unfinalized_cluster):
    move_replaced_trip(unfinalized_cluster, connect_with_bucket(unfinalized_cluster, "replaced"), "replaced")


@pytest.mark.parametrize("refusal", ["condition", "bucket", "quota", "part"])
def test_refused_copy_keeps_nothing(cluster, s3, bucket, refusal):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    append_object(s3, bucket, "trip", 0, BODY)
    s3.put_object(Bucket=bucket, Key="existing", Body=b"a")
    upload_id = create_upload(s3, bucket, "limited")["UploadId"]
    cluster.run_command("quota", "set", bucket, "--prefix", "limited", "--max-bytes", "1KiB")
    path, expected_status = {
        "condition": (f"/{bucket}/existing", 412),
        "bucket": ("/missing-bucket/copy", 404),
        "quota": (f"/{bucket}/limited", 403),
        "part": (f"/{bucket}/limited?partNumber=1&uploadId={upload_id}", 403),
    }[refusal]
    headers = {"x-amz-copy-source": f"/{bucket}/trip"} | ({"If-None-Match": "*"} if refusal == "condition" else {})
    assert client.send_request("PUT", path, headers).status == expected_status
    append_object(s3, bucket, "trip", len(BODY), b"b")
    s3.delete_object(Bucket=bucket, Key="trip")
    assert list_deleted(cluster, bucket) == []


@expect_failure(KeptSourceError, "upload-does-not-name-its-source")
def test_aborted_multipart_copy_keeps_nothing(cluster, s3, bucket):
    close_trip(cluster, bucket, 0, BODY)
    upload = create_upload(s3, bucket)
    s3.upload_part_copy(**upload, CopySource=f"{bucket}/trip", CopySourceRange="bytes=0-9", PartNumber=1)
    s3.abort_multipart_upload(**upload)
    s3.delete_object(Bucket=bucket, Key="trip")
    if list_deleted(cluster, bucket):
        raise KeptSourceError


@pytest.mark.parametrize(
    "part_number", [1, pytest.param(2, marks=expect_failure(LostAppendError, "upload-does-not-name-its-source"))]
)
def test_trip_is_kept_if_its_copy_omits_its_start(cluster, s3, bucket, part_number):
    close_trip(cluster, bucket, 0, BODY)
    copy_part(s3, bucket, len(BODY) - 10, start_offset=10, part_number=part_number)
    assert delete_and_restore(cluster, s3, bucket) == BODY


def test_partial_copy_of_an_upload_and_conditional_deletion_keep_nothing(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="trip", Body=BODY)
    copy_part(s3, bucket, 10)
    s3.delete_object(Bucket=bucket, Key="trip")
    append_object(s3, bucket, "trip", 0, BODY)
    copy_object(s3, bucket)
    s3.delete_object(Bucket=bucket, Key="trip", IfMatch=append_object(s3, bucket, "trip", len(BODY), b"b")["ETag"])
    assert list_deleted(cluster, bucket) == []


@pytest.mark.parametrize("change", ["tags", "self-copy", "overwrite"])
def test_record_outlasts_a_change_of_the_source(cluster, s3, bucket, change):
    append_object(s3, bucket, "trip", 0, BODY)
    copy_object(s3, bucket)
    if change == "overwrite":
        s3.put_object(Bucket=bucket, Key="trip", Body=BODY)
    append_object(s3, bucket, "trip", len(BODY), b"b")
    if change == "tags":
        s3.put_object_tagging(Bucket=bucket, Key="trip", Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    if change == "self-copy":
        copy_part(s3, bucket, key="trip")
        copy_onto_itself(s3, bucket)
    assert list_deleted(cluster, bucket) == []
    assert delete_and_restore(cluster, s3, bucket) == BODY + b"b"


def test_copy_does_not_fail_a_self_copy_in_progress(s3, bucket):
    append_object(s3, bucket, "trip", 0, b"a")
    upload = create_upload(s3, bucket, "trip")
    etag = s3.upload_part_copy(**upload, CopySource=f"{bucket}/trip", PartNumber=1)["CopyPartResult"]["ETag"]
    copy_object(s3, bucket)
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert read_object(s3, bucket, "trip") == b"a"


def test_shorter_setting_of_the_bucket_does_not_shorten_the_day(cluster, s3, bucket):
    cluster.run_command("bucket", "set", bucket, "--keep-deleted", "1s")
    append_object(s3, bucket, "trip", 0, b"a")
    copy_object(s3, bucket)
    append_object(s3, bucket, "trip", 1, b"b")
    s3.delete_object(Bucket=bucket, Key="trip")
    (row,) = list_deleted(cluster, bucket)
    deleted_time, expiration_time = (
        datetime.datetime.fromisoformat(row[name]) for name in ("deleted_at", "expires_at")
    )
    assert expiration_time - deleted_time == datetime.timedelta(days=1)


def test_append_mode_of_s3fs_keeps_a_concurrent_append(cluster, s3, bucket):
    key, secret = cluster.credentials["access_key_id"], cluster.credentials["secret_access_key"]
    append_object(s3, bucket, "trip", 0, BODY)
    with s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=cluster.endpoints[0]).open(
        f"{bucket}/trip", "ab"
    ) as file:
        append_object(s3, bucket, "trip", len(BODY), b"b")
        file.write(b"c")
    cluster.run_command("deleted", "restore", bucket, "trip", "--replace")
    assert read_object(s3, bucket, "trip") == BODY + b"b"


@expect_failure(LostAppendError, "download-move-loses-appends")
def test_append_after_a_download_is_kept(cluster, s3, bucket):
    append_object(s3, bucket, "trip", 0, BODY)
    assert read_object(s3, bucket, "trip") == BODY
    append_object(s3, bucket, "trip", len(BODY), b"b")
    assert delete_and_restore(cluster, s3, bucket) == BODY + b"b"


def test_appends_survive_failovers_and_a_full_cluster(start_cluster):
    cluster = start_cluster(**SHAPE, backend="memory")
    s3 = connect_client(cluster)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    s3.create_bucket(Bucket="trips")
    bodies = {"before": b"a", "large": BODY, "small": b"a"}
    for key, body in bodies.items():
        append_object(s3, "trips", key, 0, body)
        copy_object(s3, "trips", key)
    gateway_name = cluster.list_nodes("gateway")[0]["name"]
    cluster.signal_node(gateway_name, signal.SIGKILL)
    cluster.start_node(gateway_name)
    for key, body in bodies.items():
        append_object(s3, "trips", key, len(body), b"b")
    s3.delete_object(Bucket="trips", Key="before")
    close_trip(cluster, "trips", 0, b"a")
    fill_cluster_completely(cluster, "trips")
    # A closed trip can be moved out although its record does not fit.
    assert client.send_request("GET", "/trips/trip", MOVE_HEADERS).body == b"a"
    assert client.send_request("DELETE", "/trips/large").status == 204
    # Its kept entry would take a part of the reserve, so it needs space like a write.
    small_status = client.send_request("DELETE", "/trips/small").status
    assert small_status in (204, 507)
    for key in list_keys(s3, "trips", Prefix="filler-"):
        s3.delete_object(Bucket="trips", Key=key)
    wait_until(lambda: client.send_request("PUT", "/trips/new", body=FILLER_BODY).status == 200, "a PUT succeeds")
    for key, body in bodies.items():
        if key != "small" or small_status == 204:
            cluster.run_command("deleted", "restore", "trips", key)
        assert read_object(s3, "trips", key) == body + b"b"


def test_self_copied_trip_is_still_open(cluster, s3, bucket):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    append_object(s3, bucket, "trip", 0, b"a")
    for _ in range(2):
        copy_onto_itself(s3, bucket)
    assert delete_and_restore(cluster, s3, bucket) == b"a"
    cluster.run_command("bucket", "set", bucket, "--close-after", "1s")
    wait_until(
        lambda: client.send_request("HEAD", f"/{bucket}/trip").headers.get("x-zonestore-final") == "true",
        "the idle trip is closed",
    )
