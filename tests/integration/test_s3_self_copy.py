"""A copy onto its own key must not undo a mutation that was acknowledged after the client read the object."""

import pytest
from support.s3 import append_object, create_client, expect_error, list_keys, read_object

OFFSET = "x-amz-write-offset-bytes"
FINAL = "x-zonestore-final"


def copy_part(s3, bucket, byte_range="bytes=0-3", before_part=lambda: None):
    """Starts an upload of `trip` with one part from the same key, and returns the arguments that complete it."""
    name = {"Bucket": bucket, "Key": "trip"}
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    before_part()
    part = s3.upload_part_copy(**upload, PartNumber=1, CopySource=name, CopySourceRange=byte_range)
    return upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}}


@pytest.mark.parametrize(
    ("method", "headers", "body", "expected"),
    [
        ("PUT", {OFFSET: "4"}, b"e", b"abcde"),
        ("PUT", {OFFSET: "4", FINAL: "true"}, b"", b"abcd"),
        ("PUT", {}, b"wxyz", b"wxyz"),
        ("DELETE", {}, b"", None),
    ],
    ids=["append", "close", "put", "delete"],
)
def test_mutation_before_complete_is_kept(s3, raw_client, bucket, method, headers, body, expected):
    append_object(s3, bucket, "trip", 0, b"abcd")
    completion = copy_part(s3, bucket)
    assert raw_client.send_request(method, f"/{bucket}/trip", headers, body).status in (200, 204)
    with expect_error(412, "PreconditionFailed"):
        s3.complete_multipart_upload(**completion)
    assert (read_object(s3, bucket, "trip") if list_keys(s3, bucket) else None) == expected


@pytest.mark.parametrize("is_final", [False, True])
def test_append_before_first_part_is_kept(s3, raw_client, bucket, is_final):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"abcd")
    etag = raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "4", FINAL: str(is_final)}, b"e").headers["etag"]
    completion = copy_part(s3, bucket)
    for condition in ({}, {"IfMatch": "*"}):
        with expect_error(412, "PreconditionFailed"):
            s3.complete_multipart_upload(**completion, **condition)
    assert read_object(s3, bucket, "trip") == b"abcde"
    s3.complete_multipart_upload(**completion, IfMatch=etag)
    assert read_object(s3, bucket, "trip") == b"abcd"


def test_put_before_first_part_is_kept(s3, bucket):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"abcd")
    completion = copy_part(s3, bucket, before_part=lambda: s3.put_object(Bucket=bucket, Key="trip", Body=b"longer"))
    with expect_error(412, "PreconditionFailed"):
        s3.complete_multipart_upload(**completion)
    assert read_object(s3, bucket, "trip") == b"longer"


def test_tag_before_first_part_is_kept(s3, bucket):
    name, tagging = {"Bucket": bucket, "Key": "trip"}, {"TagSet": [{"Key": "keep", "Value": "yes"}]}
    s3.put_object(**name, Body=b"abcd")
    completion = copy_part(s3, bucket, before_part=lambda: s3.put_object_tagging(**name, Tagging=tagging))
    with expect_error(412, "PreconditionFailed"):
        s3.complete_multipart_upload(**completion)
    assert s3.get_object_tagging(**name)["TagSet"] == tagging["TagSet"]
    s3.complete_multipart_upload(**copy_part(s3, bucket))


def test_part_from_another_object_does_not_hide_an_append(s3, bucket):
    content = bytes(5 << 20)
    s3.put_object(Bucket=bucket, Key="other", Body=b"other")
    append_object(s3, bucket, "trip", 0, content)
    append_object(s3, bucket, "trip", len(content), b"a")
    completion = copy_part(s3, bucket, f"bytes=0-{len(content) - 1}")
    upload = {"Bucket": bucket, "Key": "trip", "UploadId": completion["UploadId"]}
    part = s3.upload_part_copy(**upload, PartNumber=2, CopySource=f"{bucket}/other")
    completion["MultipartUpload"]["Parts"].append({"PartNumber": 2, "ETag": part["CopyPartResult"]["ETag"]})
    with expect_error(412, "PreconditionFailed"):
        s3.complete_multipart_upload(**completion)
    assert read_object(s3, bucket, "trip") == content + b"a"


def test_put_between_head_and_upload_is_kept(s3, bucket):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"abcd")
    size = s3.head_object(Bucket=bucket, Key="trip")["ContentLength"]
    s3.put_object(Bucket=bucket, Key="trip", Body=b"longer")
    with expect_error(412, "PreconditionFailed"):
        s3.complete_multipart_upload(**copy_part(s3, bucket, f"bytes=0-{size - 1}"))
    assert read_object(s3, bucket, "trip") == b"longer"


def test_conflict_is_not_412_for_the_aws_s3_commands(s3, shared_cluster, bucket):
    client = create_client(shared_cluster.endpoints[0], shared_cluster.credentials, user_agent="md/command#s3.cp")
    append_object(s3, bucket, "trip", 0, b"abcd")
    completion = copy_part(client, bucket)
    append_object(s3, bucket, "trip", 4, b"e")
    with expect_error(409, "ConditionalRequestConflict"):
        client.complete_multipart_upload(**completion)
    with expect_error(412, "PreconditionFailed"):
        client.complete_multipart_upload(**completion, IfNoneMatch="*")


def test_object_without_appends_can_be_truncated_with_its_etag(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="trip", Body=b"abcde")["ETag"]
    s3.complete_multipart_upload(**copy_part(s3, bucket), IfMatch=etag)
    assert read_object(s3, bucket, "trip") == b"abcd"


@pytest.mark.parametrize("is_final", [False, True])
def test_added_part_extends_only_an_open_trip(s3, raw_client, bucket, is_final):
    content = bytes(5 << 20)
    raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "0", FINAL: str(is_final)}, content)
    completion = copy_part(s3, bucket, f"bytes=0-{len(content) - 1}")
    part = s3.upload_part(Bucket=bucket, Key="trip", UploadId=completion["UploadId"], PartNumber=2, Body=b"a")
    completion["MultipartUpload"]["Parts"].append({"PartNumber": 2, "ETag": part["ETag"]})
    if is_final:
        with expect_error(409, "ObjectNotAppendable"):
            s3.complete_multipart_upload(**completion)
    else:
        s3.complete_multipart_upload(**completion)
    assert read_object(s3, bucket, "trip") == content + (b"" if is_final else b"a")
