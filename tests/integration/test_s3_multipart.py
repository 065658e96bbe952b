import base64
import hashlib
import random

import pytest
from support.s3 import MIB, append_object, compute_checksum, create_client, expect_error, list_keys, read_object

BODIES = [random.Random(1).randbytes(5 * MIB), random.Random(2).randbytes(5 * MIB + 1), b"last"]
CONTENT = b"".join(BODIES)


def start_upload(s3, bucket, **arguments):
    name = {"Bucket": bucket, "Key": "key"}
    return name | {"UploadId": s3.create_multipart_upload(**name, **arguments)["UploadId"]}


def upload_parts(s3, upload, bodies, **arguments):
    return [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=body, **arguments)["ETag"]}
        for number, body in enumerate(bodies, 1)
    ]


def complete_upload(s3, upload, parts, **arguments):
    return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **arguments)


def test_upload_becomes_visible_once_complete(s3, bucket):
    upload = start_upload(s3, bucket, Metadata={"a": "1"})
    upload_parts(s3, upload, [b"replaced", b"", b"replaced", b"omitted"])
    parts = upload_parts(s3, upload, BODIES)
    pages = s3.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 3})
    assert list(pages.search("Parts[].Size")) == [*map(len, BODIES), 7]
    assert list_keys(s3, bucket) == []
    digest = hashlib.md5(b"".join(hashlib.md5(body).digest() for body in BODIES)).hexdigest()
    for _ in range(2):
        assert complete_upload(s3, upload, parts)["ETag"] == f'"{digest}-3"'
    assert s3.head_object(Bucket=bucket, Key="key")["Metadata"] == {"a": "1"}
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    append_object(s3, bucket, "key", len(CONTENT), b"appended")
    assert read_object(s3, bucket, "key") == CONTENT + b"appended"
    with expect_error(404, "NoSuchUpload"):
        complete_upload(s3, upload, parts)


def test_parts_of_object_are_readable(s3, bucket):
    upload = start_upload(s3, bucket)
    complete_upload(s3, upload, upload_parts(s3, upload, BODIES))
    for number, body in enumerate(BODIES, 1):
        response = s3.get_object(Bucket=bucket, Key="key", PartNumber=number)
        assert (response["PartsCount"], response["Body"].read()) == (3, body)
    with expect_error(400, "InvalidPart"):
        read_object(s3, bucket, "key", PartNumber=4)
    arguments = {"ObjectAttributes": ["ObjectParts"], "PartNumberMarker": 1, "MaxParts": 1}
    page = s3.get_object_attributes(Bucket=bucket, Key="key", **arguments)["ObjectParts"]
    assert (page["TotalPartsCount"], page["IsTruncated"], page["NextPartNumberMarker"]) == (3, True, 2)
    assert page["Parts"] == [{"PartNumber": 2, "Size": len(BODIES[1])}]


def test_single_empty_part(s3, bucket):
    upload = start_upload(s3, bucket)
    complete_upload(s3, upload, upload_parts(s3, upload, [b""]))
    assert read_object(s3, bucket, "key") == read_object(s3, bucket, "key", PartNumber=1) == b""


def test_invalid_completion_keeps_upload(s3, bucket):
    upload = start_upload(s3, bucket)
    first, second = upload_parts(s3, upload, [b"a", b"b"])
    for parts, code in [
        ([], "MalformedXML"),
        ([second, first], "InvalidPartOrder"),
        ([first, second], "EntityTooSmall"),
        ([first | {"PartNumber": 3}], "InvalidPart"),
        ([first | {"ETag": second["ETag"]}], "InvalidPart"),
    ]:
        with expect_error(400, code):
            complete_upload(s3, upload, parts)
    s3.put_object(Bucket=bucket, Key="key")
    with expect_error(412, "PreconditionFailed"):
        complete_upload(s3, upload, [second], IfNoneMatch="*")
    complete_upload(s3, upload, [second])
    assert read_object(s3, bucket, "key") == b"b"


def test_aborted_upload_does_not_exist(s3, bucket):
    upload = start_upload(s3, bucket)
    parts = upload_parts(s3, upload, [b"a"])
    s3.abort_multipart_upload(**upload)
    for operation, arguments in [
        (s3.abort_multipart_upload, {}),
        (s3.list_parts, {}),
        (s3.upload_part, {"PartNumber": 1}),
        (s3.complete_multipart_upload, {"MultipartUpload": {"Parts": parts}}),
    ]:
        with expect_error(404, "NoSuchUpload"):
            operation(**upload, **arguments)


@pytest.mark.parametrize(
    ("algorithm", "checksum_type"), [("CRC32", "FULL_OBJECT"), ("CRC32", "COMPOSITE"), ("SHA256", "COMPOSITE")]
)
def test_object_checksum_follows_from_parts(s3, bucket, algorithm, checksum_type):
    field = f"Checksum{algorithm}"
    expected = compute_checksum(algorithm, CONTENT)
    if checksum_type == "COMPOSITE":
        digests = b"".join(base64.b64decode(compute_checksum(algorithm, body)) for body in BODIES)
        expected = f"{compute_checksum(algorithm, digests)}-3"
    upload = start_upload(s3, bucket, ChecksumAlgorithm=algorithm, ChecksumType=checksum_type)
    parts = upload_parts(s3, upload, BODIES, ChecksumAlgorithm=algorithm)
    with expect_error(400, "BadDigest"):
        complete_upload(s3, upload, parts, **{field: compute_checksum(algorithm, b"other")})
    assert complete_upload(s3, upload, parts, **{field: expected})[field] == expected
    head = s3.head_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")
    assert (head[field], head["ChecksumType"]) == (expected, checksum_type)
    part_checksums = [compute_checksum(algorithm, body) for body in BODIES]
    assert s3.get_object(Bucket=bucket, Key="key", PartNumber=3)[field] == part_checksums[2]
    attributes = s3.get_object_attributes(Bucket=bucket, Key="key", ObjectAttributes=["ObjectParts"])
    assert [part[field] for part in attributes["ObjectParts"]["Parts"]] == part_checksums


def test_object_checksum_is_verified_if_parts_have_none(shared_cluster, s3, bucket):
    client = create_client(
        shared_cluster.endpoints[0], shared_cluster.credentials, request_checksum_calculation="when_required"
    )
    upload = start_upload(s3, bucket, ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
    parts = upload_parts(client, upload, BODIES)
    with expect_error(400, "BadDigest"):
        complete_upload(s3, upload, parts, ChecksumCRC32=compute_checksum("CRC32", b"other"))
    expected = compute_checksum("CRC32", CONTENT)
    assert complete_upload(s3, upload, parts, ChecksumCRC32=expected)["ChecksumCRC32"] == expected


def test_completion_and_copy_report_expiration(s3, bucket):
    rule = {"ID": "week", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 7}}
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule]})
    upload = start_upload(s3, bucket)
    assert 'rule-id="week"' in complete_upload(s3, upload, upload_parts(s3, upload, [b"part"]))["Expiration"]
    assert 'rule-id="week"' in s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/key")["Expiration"]


def test_upload_part_copy(s3, bucket):
    s3.put_object(Bucket=bucket, Key="source", Body=b"0123456789")
    upload = start_upload(s3, bucket)
    arguments = upload | {"PartNumber": 1, "CopySource": f"{bucket}/source"}
    for byte_range in ("0-2", "bytes=0", "bytes=2-", "bytes=-2", "bytes=0-2,3-5"):
        with expect_error(400, "InvalidArgument"):
            s3.upload_part_copy(**arguments, CopySourceRange=byte_range)
    with expect_error(416, "InvalidRange"):
        s3.upload_part_copy(**arguments, CopySourceRange="bytes=0-10")
    etag = s3.upload_part_copy(**arguments, CopySourceRange="bytes=2-4")["CopyPartResult"]["ETag"]
    assert etag == f'"{hashlib.md5(b"234").hexdigest()}"'
    complete_upload(s3, upload, [{"PartNumber": 1, "ETag": etag}])
    assert read_object(s3, bucket, "key") == b"234"
    assert s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/key")["CopyObjectResult"]["ETag"] == etag


def test_last_entry_of_resent_part_applies(s3, bucket):
    upload = start_upload(s3, bucket, Tagging="a=1")
    parts = upload_parts(s3, upload, [b"first"]) + upload_parts(s3, upload, [b"second"])
    with expect_error(400, "InvalidPart"):
        complete_upload(s3, upload, parts[::-1])
    etag = complete_upload(s3, upload, parts)["ETag"]
    response = s3.get_object(Bucket=bucket, Key="key", PartNumber=1)
    assert (response["Body"].read(), response["ETag"], response["TagCount"]) == (b"second", etag, 1)
    assert etag.endswith('-1"')
