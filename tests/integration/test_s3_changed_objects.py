"""Dates, earlier ETags, stored digests and moves must not treat a changed object as the one that a client read."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.process import run_command, run_failing_command
from support.s3 import append_object, create_client, expect_error, list_keys, make_client_environment, read_object

OFFSET = "x-amz-write-offset-bytes"
FINAL = "x-zonestore-final"
VERSION_ETAG = "x-zonestore-version-etag"
MOVE_HEADERS = {"User-Agent": "aws-cli/2 md/command#s3.mv"}
CHANGES = {
    "put": [("PUT", {}, b"cd")],
    "recreate": [("DELETE", {}, b""), ("PUT", {}, b"cd")],
    "close": [("PUT", {OFFSET: "2", FINAL: "true"}, b"cd")],
    "append": [("PUT", {OFFSET: "2"}, b"cd")],
    "copy": [
        ("PUT", {OFFSET: "2"}, b"cd"),
        ("PUT", {"x-amz-copy-source": "PATH", "x-amz-metadata-directive": "REPLACE"}, b""),
    ],
}


@pytest.mark.parametrize("change", CHANGES)
def test_date_sees_a_change_in_the_same_second(raw_client, bucket, change):
    for index in range(100):
        path = f"/{bucket}/{index}"
        raw_client.send_request("PUT", path, body=b"ab")
        date = raw_client.send_request("HEAD", path).headers["Last-Modified"]
        for method, headers, body in CHANGES[change]:
            headers = {name: value.replace("PATH", path) for name, value in headers.items()}
            assert raw_client.send_request(method, path, headers, body).status in (200, 204)
        if raw_client.send_request("HEAD", path).headers["Last-Modified"] == date:
            break
    assert raw_client.send_request("GET", path, {"If-Modified-Since": date}).status == 200
    assert raw_client.send_request("GET", path, {"If-Range": date, "Range": "bytes=1-"}).status == 200
    assert raw_client.send_request("GET", path, {"If-Unmodified-Since": date}).status == 412
    assert raw_client.send_request("DELETE", path, {"x-amz-if-match-last-modified-time": date}).status == 412


def test_date_sees_the_object_of_a_recreated_bucket(raw_client, bucket):
    path = f"/{bucket}/key"
    time.sleep(-time.time() % 1)  # The following requests then fit in one second.
    raw_client.send_request("PUT", path, body=b"old")
    date = raw_client.send_request("HEAD", path).headers["Last-Modified"]
    for method, target in [("DELETE", path), ("DELETE", f"/{bucket}"), ("PUT", f"/{bucket}"), ("PUT", path)]:
        assert raw_client.send_request(method, target).status in (200, 204)
    assert raw_client.send_request("GET", path, {"If-Modified-Since": date}).status == 200


def test_md5_etag_of_a_deleted_trip_matches_only_the_bytes_that_it_covers(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="trip", Body=b"head")["ETag"]
    append_object(s3, bucket, "trip", 4, b"old")
    s3.delete_object(Bucket=bucket, Key="trip")
    s3.put_object(Bucket=bucket, Key="trip", Body=b"head")
    append_object(s3, bucket, "trip", 4, b"new")
    append_object(s3, bucket, "trip", 7, b"more")
    assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=0-3") == b"head"
    # The last range of boto3's and the AWS CLI's downloads is open-ended.
    assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=2-") == b"adnewmore"
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=-4")
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=4-4")


@pytest.mark.parametrize("first_headers", [{}, {OFFSET: "0"}], ids=["put", "append"])
def test_last_range_of_the_aws_cli_ends_at_the_size_of_its_etag(raw_client, bucket, first_headers):
    path = f"/{bucket}/trip"
    etag = raw_client.send_request("PUT", path, first_headers, b"abc").headers["ETag"]
    raw_client.send_request("PUT", path, {OFFSET: "3", FINAL: "true"}, b"d")
    headers = {"If-Match": etag, "Range": "bytes=1-"}
    assert raw_client.send_request("GET", path, headers).body == b"bcd"
    response = raw_client.send_request("GET", path, headers | {"User-Agent": "aws-cli/2 md/command#s3.cp"})
    assert (response.body, response.headers["Content-Range"]) == (b"bc", "bytes 1-2/3")
    assert (response.headers["ETag"], response.headers.get(FINAL)) == (etag, None)


@pytest.mark.parametrize("is_multipart", [False, True])
def test_only_part_includes_a_concurrent_append(s3, raw_client, bucket, is_multipart):
    with ThreadPoolExecutor(1) as executor:
        for key in map(str, range(40)):
            name = {"Bucket": bucket, "Key": key}
            if is_multipart:
                name["UploadId"] = s3.create_multipart_upload(**name)["UploadId"]
                etag = s3.upload_part(**name, PartNumber=1, Body=b"a")["ETag"]
                parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
                etag = s3.complete_multipart_upload(**name, MultipartUpload=parts)["ETag"]
            else:
                etag = s3.put_object(**name, Body=b"a")["ETag"]
            append = executor.submit(append_object, s3, bucket, key, 1, b"b")
            while not append.done():
                response = raw_client.send_request("GET", f"/{bucket}/{key}?partNumber=1")
                assert response.body == (b"a" if response.headers["ETag"] == etag else b"ab")
            append.result()


def test_md5_etag_does_not_match_the_appends_of_a_keys_only_trip(s3, bucket):
    """The store cannot tell this trip from the successor of one whose tombstone has expired."""
    etag = s3.put_object(Bucket=bucket, Key="trip", Body=b"head")["ETag"]
    append_object(s3, bucket, "trip", 4, b"new")
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=4-")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_version_etag_matches_the_appends_of_only_its_own_trip(s3, raw_client, bucket, is_deleted):
    earlier_etags = []
    for _ in range(3):
        if is_deleted:
            s3.delete_object(Bucket=bucket, Key="trip")
        etag = raw_client.send_request("PUT", f"/{bucket}/trip", body=b"head").headers[VERSION_ETAG]
        for method in ("HEAD", "GET"):
            assert raw_client.send_request(method, f"/{bucket}/trip").headers[VERSION_ETAG] == etag
        assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=2-") == b"ad"
        with expect_error(416, "InvalidRange"):
            read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=4-")
        append_object(s3, bucket, "trip", 4, b"new")
        assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=4-") == b"new"
        for earlier_etag in earlier_etags:
            with expect_error(412, "PreconditionFailed"):
                read_object(s3, bucket, "trip", IfMatch=earlier_etag, Range="bytes=4-")
        earlier_etags.append(etag)


def test_append_invalidates_md5_in_metadata(s3, bucket):
    metadata = {"camera": "front", "md5chksum": "DMF1ucDxtqgxw5niaXcmYQ==", "s3cmd-attrs": "gid:0/md5:0cc175b9/mode:1"}
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a", Metadata=metadata)
    assert s3.head_object(Bucket=bucket, Key="trip")["Metadata"] == metadata
    append_object(s3, bucket, "trip", 1, b"b")
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/trip")
    for key in ("trip", "copy"):
        assert s3.head_object(Bucket=bucket, Key=key)["Metadata"] == {"camera": "front", "s3cmd-attrs": "gid:0/mode:1"}


def test_aws_cli_moves_a_trip_only_once_it_is_closed(s3, raw_client, shared_cluster, bucket, tmp_path):
    environment = make_client_environment(shared_cluster.endpoints[0], shared_cluster.credentials)
    command = ["aws", "--endpoint-url", shared_cluster.endpoints[0], "s3", "mv", f"s3://{bucket}/trip"]
    append_object(s3, bucket, "trip", 0, b"a")
    for destination in (f"s3://{bucket}/moved", tmp_path / "moved"):
        assert "open trip" in run_failing_command(*command, destination, environment=environment)
    assert raw_client.send_request("DELETE", f"/{bucket}/trip", MOVE_HEADERS).error == (400, "InvalidArgument")
    assert list_keys(s3, bucket) == ["trip"]
    raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "1", FINAL: "true"}, b"b")
    run_command(*command, f"s3://{bucket}/moved", environment=environment)
    assert (list_keys(s3, bucket), read_object(s3, bucket, "moved")) == (["moved"], b"ab")


@pytest.fixture
def restore_trip(shared_cluster, s3, bucket):
    """Returns a function that restores the deleted key `trip`, and returns its bytes."""

    def restore_and_read():
        shared_cluster.run_command("deleted", "restore", bucket, "trip")
        return read_object(s3, bucket, "trip")

    return restore_and_read


@pytest.mark.parametrize("is_download", [False, True])
@pytest.mark.parametrize("is_self_copy", [False, True])
def test_aws_cli_move_keeps_a_closing_append(s3, raw_client, bucket, restore_trip, is_download, is_self_copy):
    path = f"/{bucket}/trip"
    copy = ("PUT", f"/{bucket}/moved", MOVE_HEADERS | {"x-amz-copy-source": path})
    read = ("GET", path, MOVE_HEADERS) if is_download else copy
    if is_self_copy:
        append_object(s3, bucket, "trip", 0, b"a")
        s3.copy_object(Bucket=bucket, Key="trip", CopySource=path, MetadataDirective="REPLACE")
        assert raw_client.send_request(*read).error == (400, "InvalidArgument")
        assert raw_client.send_request("DELETE", path, MOVE_HEADERS).error == (400, "InvalidArgument")
        return
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a")
    assert raw_client.send_request(*read).status == 200
    assert raw_client.send_request("PUT", path, {OFFSET: "1", FINAL: "true"}, b"b").status == 200
    assert raw_client.send_request("DELETE", path, MOVE_HEADERS).status == 204
    assert restore_trip() == b"ab"


def test_overlapping_moves_keep_a_closing_append(s3, raw_client, bucket, restore_trip):
    path = f"/{bucket}/trip"
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a")
    assert raw_client.send_request("GET", path, MOVE_HEADERS).body == b"a"
    raw_client.send_request("PUT", path, {OFFSET: "1", FINAL: "true"}, b"b")
    assert raw_client.send_request("GET", path, MOVE_HEADERS | {"Range": "bytes=0-0"}).status == 206
    assert raw_client.send_request("DELETE", path, MOVE_HEADERS).status == 204
    assert restore_trip() == b"ab"


def test_move_in_parts_keeps_an_append_after_its_listing(s3, raw_client, shared_cluster, bucket):
    append_object(s3, bucket, "trip", 0, b"a")
    raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "1", FINAL: "true"}, b"b")
    client = create_client(shared_cluster.endpoints[0], shared_cluster.credentials, user_agent="md/command#s3.mv")

    def copy_range(byte_range):
        upload = {"Bucket": bucket, "Key": "moved"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        part = client.upload_part_copy(**upload, PartNumber=1, CopySource=f"{bucket}/trip", CopySourceRange=byte_range)
        parts = [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    with expect_error(400, "InvalidArgument"):
        copy_range("bytes=0-0")
    copy_range("bytes=0-1")


def test_move_by_head_keeps_an_append_to_an_empty_object(raw_client, bucket, restore_trip):
    path = f"/{bucket}/trip"
    raw_client.send_request("PUT", path)
    assert raw_client.send_request("HEAD", path, MOVE_HEADERS).status == 200
    raw_client.send_request("PUT", path, {OFFSET: "0", FINAL: "true"}, b"a")
    assert raw_client.send_request("DELETE", path, MOVE_HEADERS).status == 204
    assert restore_trip() == b"a"


def test_dry_run_does_not_block_a_later_move(raw_client, bucket):
    path = f"/{bucket}/trip"
    raw_client.send_request("PUT", path)
    assert raw_client.send_request("HEAD", path, MOVE_HEADERS).status == 200
    raw_client.send_request("PUT", path, {OFFSET: "0", FINAL: "true"}, b"a")
    assert raw_client.send_request("GET", path, MOVE_HEADERS).status == 200
    assert raw_client.send_request("DELETE", path, MOVE_HEADERS).status == 204


def test_move_by_an_older_aws_cli_keeps_an_open_trip(s3, raw_client, bucket):
    append_object(s3, bucket, "trip", 0, b"a")
    headers = {"User-Agent": "aws-cli/2.13 prompt/off command/s3.mv"}
    assert raw_client.send_request("DELETE", f"/{bucket}/trip", headers).error == (400, "InvalidArgument")


def test_unconditional_copy_and_delete_keep_an_append_in_between(s3, raw_client, bucket, restore_trip):
    append_object(s3, bucket, "trip", 0, b"a")
    s3.copy_object(Bucket=bucket, Key="moved", CopySource=f"{bucket}/trip")
    append_object(s3, bucket, "trip", 1, b"b")
    raw_client.send_request("DELETE", f"/{bucket}/trip")
    assert restore_trip() == b"ab"
