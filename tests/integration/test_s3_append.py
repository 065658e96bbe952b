import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.raw_http import read_response
from support.s3 import KIB, MIB, append_object, compute_checksum, expect_error, list_keys, read_object

OFFSET = "x-amz-write-offset-bytes"
FINAL = "x-zonestore-final"


@pytest.mark.parametrize("size", [1, 64 * KIB, 3 * MIB + 1])
def test_retry_returns_original_result(s3, bucket, size):
    chunks = [random.randbytes(size) for _ in range(3)]
    originals = [append_object(s3, bucket, "trip", index * size, chunk) for index, chunk in enumerate(chunks)]
    assert len({response["ETag"] for response in originals}) == 3
    for index, chunk in enumerate(chunks):
        retry = append_object(s3, bucket, "trip", index * size, chunk, IfMatch='"outdated"')
        assert (retry["Size"], retry["ETag"]) == ((index + 1) * size, originals[index]["ETag"])
        assert "-" in retry["ETag"]
    assert read_object(s3, bucket, "trip") == b"".join(chunks)


@pytest.mark.parametrize(
    ("offset", "body", "reason"),
    [(7, b"x", "gap"), (4, b"efg", "overlap"), (4, b"xyz", "conflict"), (0, b"x", "conflict")],
)
def test_wrong_offset_reports_size_and_reason(s3, bucket, offset, body, reason):
    append_object(s3, bucket, "trip", 0, b"abcdef")
    with expect_error(400, "InvalidWriteOffset") as headers:
        append_object(s3, bucket, "trip", offset, body)
    assert (headers["x-amz-object-size"], headers["x-zonestore-offset-error"]) == ("6", reason)
    assert read_object(s3, bucket, "trip") == b"abcdef"


@pytest.mark.parametrize(
    ("query", "headers", "body", "expected"),
    [
        ("", {OFFSET: "1"}, b"x", (404, "NoSuchKey")),
        ("", {OFFSET: "0"}, b"", (400, "InvalidArgument")),
        *[("", {OFFSET: text}, b"x", (400, "InvalidArgument")) for text in ("", "-1", "1e3", "9" * 20)],
        (f"?{OFFSET}=1", {OFFSET: "0"}, b"x", (400, "InvalidArgument")),
        ("", {OFFSET: "0", "x-amz-checksum-crc32": "AAAAAA=="}, b"x", (400, "BadDigest")),
        ("", {OFFSET: "0", "x-zonestore-final": "yes"}, b"x", (400, "InvalidArgument")),
        ("", {OFFSET: "0", "x-amz-copy-source": "bucket/key"}, b"", (400, "InvalidRequest")),
        ("?partNumber=1&uploadId=1", {OFFSET: "0"}, b"x", (400, "InvalidRequest")),
    ],
)
def test_invalid_append_stores_nothing(s3, raw_client, bucket, query, headers, body, expected):
    assert raw_client.send_request("PUT", f"/{bucket}/trip{query}", headers, body).error == expected
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("size", [100, 3 * MIB])
def test_truncated_append_stores_nothing(s3, raw_client, bucket, size):
    append_object(s3, bucket, "trip", 0, b"a")
    with raw_client.start_request("PUT", f"/{bucket}/trip", {OFFSET: "1", "Content-Length": str(size)}) as connection:
        connection.sendall(bytes(size - 1))
        connection.shutdown(socket.SHUT_WR)
        assert read_response(connection).error == (400, "IncompleteBody")
    assert read_object(s3, bucket, "trip") == b"a"


def test_append_keeps_attributes_of_put(s3, shared_cluster, bucket):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a", ContentType="video/mp4", Metadata={"car": "7"}, Tagging="a=b")
    response = append_object(s3, bucket, "trip", 1, b"b", ContentType="text/plain")
    assert f"http://{response['ResponseMetadata']['HTTPHeaders']['x-zonestore-owner']}" in shared_cluster.endpoints
    stored = s3.get_object(Bucket=bucket, Key="trip")
    assert (stored["ContentType"], stored["Metadata"], stored["TagCount"]) == ("video/mp4", {"car": "7"}, 1)
    assert stored["ChecksumCRC32"] == compute_checksum("CRC32", b"ab")
    append_object(s3, bucket, "trip", 2, b"c", ChecksumAlgorithm="SHA256")
    assert not [name for name in s3.get_object(Bucket=bucket, Key="trip") if name.startswith("Checksum")]


def test_final_append_closes_trip(s3, raw_client, bucket):
    target = f"/{bucket}/trip"
    later = {"If-Modified-Since": "Fri, 01 Jan 2100 00:00:00 GMT"}
    append_object(s3, bucket, "trip", 0, b"a")
    assert raw_client.send_request("GET", target, later).status == 200
    for _ in range(2):
        assert raw_client.send_request("PUT", f"{target}?{OFFSET}=1", {"x-zonestore-final": "true"}, b"b").status == 200
    assert raw_client.send_request("HEAD", target).headers["x-zonestore-final"] == "true"
    assert raw_client.send_request("GET", target, later).status == 304
    with expect_error(409, "ObjectNotAppendable"):
        append_object(s3, bucket, "trip", 2, b"c")


@pytest.mark.parametrize("arguments", [{}, {"WriteOffsetBytes": 0}], ids=["put", "append"])
def test_empty_final_append_closes_trip_at_its_size(s3, raw_client, bucket, arguments):
    def close_trip(offset):
        return raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: str(offset), FINAL: "true"}, b"")

    assert close_trip(2).error == (404, "NoSuchKey")
    etag = s3.put_object(Bucket=bucket, Key="trip", Body=b"ab", **arguments)["ETag"]
    for offset in (0, 1, 3):
        response = close_trip(offset)
        assert (response.error, response.headers["x-amz-object-size"]) == ((400, "InvalidWriteOffset"), "2")
    assert FINAL not in raw_client.send_request("HEAD", f"/{bucket}/trip").headers
    for _ in range(2):
        headers = close_trip(2).headers
        assert (headers["etag"], headers["x-amz-object-size"], headers[FINAL]) == (etag, "2", "true")
    assert s3.get_object(Bucket=bucket, Key="trip")["ChecksumCRC32"] == compute_checksum("CRC32", b"ab")
    with expect_error(409, "ObjectNotAppendable"):
        append_object(s3, bucket, "trip", 2, b"c")


def test_final_append_of_stored_bytes_closes_trip(s3, raw_client, bucket):
    append_object(s3, bucket, "trip", 0, b"ab")
    assert raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "1", FINAL: "true"}, b"b").status == 200
    with expect_error(409, "ObjectNotAppendable"):
        append_object(s3, bucket, "trip", 2, b"c")


@pytest.mark.parametrize("is_final", [False, True])
@pytest.mark.parametrize("size", [1, 2 * MIB, 9 * MIB], ids=["single", "staged", "multipart"])
def test_self_copy_keeps_trip_open_or_closed(s3, raw_client, bucket, size, is_final):
    raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "0", FINAL: str(is_final)}, bytes(size))
    for content_type in ("video/mp4", "video/webm"):
        arguments = {"ContentType": content_type, "MetadataDirective": "REPLACE"}
        s3.copy({"Bucket": bucket, "Key": "trip"}, bucket, "trip", arguments)
        assert s3.head_object(Bucket=bucket, Key="trip")["ContentType"] == content_type
    response = raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: str(size)}, b"a")
    assert response.status == (409 if is_final else 200)


def test_earlier_etag_matches_only_in_ranged_get(s3, bucket):
    etag = append_object(s3, bucket, "trip", 0, b"abc")["ETag"]
    append_object(s3, bucket, "trip", 3, b"def")
    assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=1-2") == b"bc"
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag)
    s3.delete_object(Bucket=bucket, Key="trip")
    append_object(s3, bucket, "trip", 0, b"xyz")
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=1-2")


def test_etag_of_a_trip_is_the_same_in_all_responses_and_conditions(s3, bucket):
    etag = append_object(s3, bucket, "trip", 0, b"abc")["ETag"]
    name = {"Bucket": bucket, "Key": "trip"}
    assert s3.head_object(**name, IfMatch=etag)["ETag"] == etag
    assert s3.list_objects_v2(Bucket=bucket)["Contents"][0]["ETag"] == etag
    assert s3.get_object_attributes(**name, ObjectAttributes=["ETag"])["ETag"] == etag.strip('"')
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=name, CopySourceIfMatch=etag)
    with expect_error(412, "PreconditionFailed"):
        s3.put_object(**name, Body=b"other", IfNoneMatch=etag)
    etag = append_object(s3, bucket, "trip", 3, b"def", IfMatch=etag)["ETag"]
    assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "trip", "ETag": etag}]})


def test_one_of_concurrent_appends_succeeds(s3, raw_client, bucket):
    def append_byte(value):
        return raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "0"}, bytes([value])).status

    with ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(append_byte, range(16)))
    assert sorted(statuses) == [200] + [400] * 15
    assert read_object(s3, bucket, "trip") == bytes([statuses.index(200)])
