import hashlib
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from support.process import wait_until
from support.raw_http import read_response
from support.s3 import KIB, MIB, append_object, compute_checksum, create_client, expect_error, list_keys, read_object


@pytest.mark.parametrize("size", [0, 1, 96 * KIB, 96 * KIB + 1, 9 * MIB + 3])
def test_put_get_head_delete(s3, bucket, size):
    content = random.randbytes(size)
    etag = f'"{hashlib.md5(content).hexdigest()}"'
    assert s3.put_object(Bucket=bucket, Key="key", Body=content)["ETag"] == etag
    assert read_object(s3, bucket, "key") == content
    head = s3.head_object(Bucket=bucket, Key="key")
    assert (head["ContentLength"], head["ETag"], head["ContentType"]) == (size, etag, "binary/octet-stream")
    for _ in range(2):
        assert s3.delete_object(Bucket=bucket, Key="key")["ResponseMetadata"]["HTTPStatusCode"] == 204
    with expect_error(404, "NoSuchKey"):
        read_object(s3, bucket, "key")


@pytest.mark.parametrize(
    "key", [" ", "a+b c%20?#&=", "/a//b/../c/", "<&>\"'", "行车/é🚗", "a\r\nb", "k" * 1024], ids=range(7)
)
def test_key_is_preserved(s3, bucket, key):
    s3.put_object(Bucket=bucket, Key=key, Body=b"content")
    assert list_keys(s3, bucket) == [key]
    s3.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
    assert read_object(s3, bucket, "copy") == b"content"
    assert s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key}]})["Deleted"] == [{"Key": key}]
    assert list_keys(s3, bucket) == ["copy"]


def test_headers_are_stored_and_overridden(s3, bucket):
    attributes = {"ContentType": "a/b", "CacheControl": "no-cache", "ContentEncoding": "deflate, gzip"}
    attributes |= {"ContentDisposition": "inline", "ContentLanguage": "de", "Metadata": {"a": "b  c", "empty": ""}}
    s3.put_object(Bucket=bucket, Key="key", **attributes | {"ContentEncoding": "deflate, gzip, aws-chunked"})
    head = s3.head_object(Bucket=bucket, Key="key")
    assert {name: head[name] for name in attributes} == attributes
    response = s3.get_object(Bucket=bucket, Key="key", ResponseContentType="c/d\r\nx-injected: 1")
    assert response["ContentType"].startswith("c/d")
    assert "x-injected" not in response["ResponseMetadata"]["HTTPHeaders"]


def test_ranges(s3, raw_client, bucket):
    content = random.randbytes(300_000)
    s3.put_object(Bucket=bucket, Key="key", Body=content)
    cases = {"0-0": content[:1], "98000-199999": content[98000:200000], "299990-": content[-10:], "-7": content[-7:]}
    for byte_range, expected in (cases | {"5-999999": content[5:], "-999999": content, "9-3": content}).items():
        assert read_object(s3, bucket, "key", Range=f"bytes={byte_range}") == expected
    assert s3.head_object(Bucket=bucket, Key="key", Range="bytes=4-7")["ContentRange"] == "bytes 4-7/300000"
    assert raw_client.send_request("GET", f"/{bucket}/key", {"Range": "bytes=0-0", "If-Range": '"old"'}).body == content
    for byte_range in ("300000-", "400000-500000", "-0"):
        with expect_error(416, "InvalidRange") as headers:
            read_object(s3, bucket, "key", Range=f"bytes={byte_range}")
        assert headers["content-range"] == "bytes */300000"


def test_conditional_reads(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="key", Body=b"a")["ETag"]
    modified = s3.head_object(Bucket=bucket, Key="key")["LastModified"]
    earlier = modified - timedelta(seconds=1)
    assert read_object(s3, bucket, "key", IfMatch=f'"other", {etag}', IfUnmodifiedSince=earlier) == b"a"
    assert read_object(s3, bucket, "key", IfModifiedSince=earlier) == b"a"
    for condition in ({"IfMatch": '"other"'}, {"IfUnmodifiedSince": earlier}):
        with expect_error(412, "PreconditionFailed"):
            read_object(s3, bucket, "key", **condition)
    for condition in ({"IfNoneMatch": etag}, {"IfModifiedSince": modified}):
        with expect_error(304, "304") as headers:
            read_object(s3, bucket, "key", **condition)
        assert headers["etag"] == etag


def test_conditional_writes_and_deletes(s3, bucket):
    name = {"Bucket": bucket, "Key": "key"}
    with expect_error(404, "NoSuchKey"):
        s3.put_object(**name, IfMatch="*")
    etag = s3.put_object(**name, Body=b"a", IfNoneMatch="*")["ETag"]
    for operation, condition in [
        (s3.put_object, {"IfNoneMatch": "*"}),
        (s3.put_object, {"IfMatch": '"other"'}),
        (s3.put_object, {"IfMatch": ""}),
        (s3.delete_object, {"IfMatch": '"other"'}),
        (s3.delete_object, {"IfMatch": ""}),
        (s3.delete_object, {"IfMatchSize": 2}),
        (s3.delete_object, {"IfMatchLastModifiedTime": "2015-01-01"}),
    ]:
        with expect_error(412, "PreconditionFailed"):
            operation(**name, **condition)
    etag = s3.put_object(**name, Body=b"b", IfMatch=etag)["ETag"]
    for _ in range(2):
        s3.delete_object(**name, IfMatch=etag)
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize(
    ("algorithm", "expected"),
    [("CRC32C", "4waSgw=="), ("CRC64NVME", "rosUhgp5mIg=")]
    + [(name, compute_checksum(name, b"123456789")) for name in ("CRC32", "SHA1", "SHA256")],
)
def test_checksums(s3, bucket, algorithm, expected):
    checksum = {f"Checksum{algorithm}": expected}
    assert checksum.items() <= s3.put_object(Bucket=bucket, Key="key", Body=b"123456789", **checksum).items()
    with expect_error(400, "BadDigest"):
        s3.put_object(Bucket=bucket, Key="key", Body=bytes(2 * MIB), **checksum)
    attributes = s3.get_object_attributes(Bucket=bucket, Key="key", ObjectAttributes=["Checksum", "ObjectSize"])
    assert (attributes["Checksum"], attributes["ObjectSize"]) == (checksum | {"ChecksumType": "FULL_OBJECT"}, 9)


@pytest.mark.parametrize(
    ("length", "trailer", "expected"),
    [
        ("5", b"x-amz-checksum-crc32:NhCmhg==\r\n", (200, None)),
        ("5", b"x-amz-checksum-crc32:AAAAAA==\r\n", (400, "BadDigest")),
        ("5", b"", (400, "MalformedTrailerError")),
        ("4", b"", (400, "IncompleteBody")),
        ("6", b"", (400, "IncompleteBody")),
    ],
)
def test_aws_chunked_body(s3, raw_client, bucket, length, trailer, expected):
    headers = {"X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-trailer": "x-amz-checksum-crc32"}
    headers["x-amz-decoded-content-length"] = length
    body = b"2\r\nhe\r\n3\r\nllo\r\n0\r\n" + trailer + b"\r\n"
    assert raw_client.send_request("PUT", f"/{bucket}/key", headers, body).error == expected
    assert list_keys(s3, bucket) == (["key"] if expected[0] == 200 else [])


def test_body_without_content_length(s3, raw_client, bucket):
    raw_client.send_request("PUT", f"/{bucket}/key", {"Transfer-Encoding": "chunked"}, b"3\r\nabc\r\n0\r\n\r\n")
    with raw_client.start_request("PUT", f"/{bucket}/key", {}) as connection:
        assert read_response(connection).error == (411, "MissingContentLength")
    assert read_object(s3, bucket, "key") == b"abc"


@pytest.mark.parametrize(
    ("key", "headers", "expected"),
    [
        ("key", {"Content-MD5": "c2hvcnQ="}, (400, "InvalidDigest")),
        ("key", {"Content-MD5": compute_checksum("MD5", b"other")}, (400, "BadDigest")),
        ("key", {"X-Amz-Content-SHA256": "0" * 64}, (400, "XAmzContentSHA256Mismatch")),
        ("key", {"Content-Length": str(6 << 30)}, (400, "EntityTooLarge")),
        ("key", {"x-amz-meta-a": "b" * 2048}, (400, "MetadataTooLarge")),
        ("key", {f"header-{index}": "" for index in range(512)}, (400, "RequestHeaderSectionTooLarge")),
        ("key", {"x-amz-tagging": "a=1&a=2"}, (400, "InvalidTag")),
        ("key", {"x-amz-storage-class": "OTHER"}, (400, "InvalidStorageClass")),
        ("key", {"x-amz-acl": "public-read"}, (501, "NotImplemented")),
        ("key", {"x-amz-server-side-encryption": "AES256"}, (501, "NotImplemented")),
        ("key?acl", {}, (501, "NotImplemented")),
        ("key?renameObject", {}, (501, "NotImplemented")),
        ("key?partNumber=1", {}, (400, "InvalidArgument")),
        ("%FF", {}, (400, "InvalidURI")),
        pytest.param("k" * 1025, {}, (400, "KeyTooLongError"), id="long-key"),
    ],
)
def test_invalid_put_stores_nothing(s3, raw_client, bucket, key, headers, expected):
    assert raw_client.send_request("PUT", f"/{bucket}/{key}", headers, b"content").error == expected
    assert list_keys(s3, bucket) == []


def test_copy_directives_and_conditions(s3, bucket):
    content = random.randbytes(3 * MIB)
    etag = s3.put_object(Bucket=bucket, Key="source", Body=content, Metadata={"a": "1"}, Tagging="tag=1")["ETag"]
    copy = {"Bucket": bucket, "CopySource": f"{bucket}/source"}
    assert s3.copy_object(**copy, Key="copy", CopySourceIfMatch=etag)["CopyObjectResult"]["ETag"] == etag
    with expect_error(412, "PreconditionFailed"):
        s3.copy_object(**copy, Key="copy", CopySourceIfNoneMatch=etag)
    with expect_error(400, "InvalidRequest"):
        s3.copy_object(**copy, Key="source")
    s3.copy_object(**copy, Key="source", MetadataDirective="REPLACE", Metadata={"b": "2"})
    for key, metadata in [("copy", {"a": "1"}), ("source", {"b": "2"})]:
        response = s3.get_object(Bucket=bucket, Key=key)
        assert (response["Metadata"], response["TagCount"], response["Body"].read()) == (metadata, 1, content)


def test_tagging(s3, bucket):
    name = {"Bucket": bucket, "Key": "key"}
    tags = [{"Key": f"{index}" * 128, "Value": "é" * 256} for index in range(10)]
    with expect_error(404, "NoSuchKey"):
        s3.put_object_tagging(**name, Tagging={"TagSet": tags})
    s3.put_object(**name, Metadata={"a": "1"})
    s3.put_object_tagging(**name, Tagging={"TagSet": tags})
    with expect_error(400, "InvalidTag"):
        s3.put_object_tagging(**name, Tagging={"TagSet": [*tags, {"Key": "eleventh", "Value": ""}]})
    assert s3.get_object_tagging(**name)["TagSet"] == tags
    s3.delete_object_tagging(**name)
    assert s3.get_object_tagging(**name)["TagSet"] == []
    assert s3.head_object(**name)["Metadata"] == {"a": "1"}


def test_delete_objects_reports_each_key(s3, bucket):
    for key in ("0", "999", "kept"):
        s3.put_object(Bucket=bucket, Key=key)
    objects = [{"Key": str(index), "VersionId": "null"} for index in range(1000)]
    with expect_error(400, "MalformedXML"):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [*objects, {"Key": "kept"}]})
    assert s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"] == objects
    objects = [{"Key": "0"}, {"Key": "kept", "ETag": "other"}, {"Key": "kept", "VersionId": "1"}]
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects, "Quiet": True})
    assert [error["Code"] for error in response["Errors"]] == ["PreconditionFailed", "NoSuchVersion"]
    assert "Deleted" not in response
    assert list_keys(s3, bucket) == ["kept"]


def test_copy_of_appended_object_has_md5_of_its_content(s3, bucket):
    s3.put_object(Bucket=bucket, Key="source", Body=b"a")
    append_object(s3, bucket, "source", 1, b"b")
    result = s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/source")["CopyObjectResult"]
    assert result["ETag"] == f'"{hashlib.md5(b"ab").hexdigest()}"'


def test_concurrent_overwrites_leave_one_live_version(start_cluster):
    cluster = start_cluster(gateways=1, targets=3, drives=1, drive_size="256MiB")
    client = create_client(cluster.endpoints[0], cluster.credentials, max_pool_connections=32)
    client.create_bucket(Bucket="hot")
    bodies = [random.randbytes(512 * KIB) for _ in range(128)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda body: client.put_object(Bucket="hot", Key="key", Body=body), bodies))
    assert read_object(client, "hot", "key") in bodies
    # A report that includes this object also includes the overwrites.
    client.put_object(Bucket="hot", Key="last", Body=bytes(4 * MIB))
    wait_until(lambda: 4.5 <= cluster.get_status()["live_bytes"] / (3 * MIB) < 5, "only two objects are live")
