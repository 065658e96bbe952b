"""No element or header that restricts an operation is ignored, and every response is XML 1.0."""

import os
from xml.etree import ElementTree

import pytest
from pyarrow.fs import FileSelector, S3FileSystem
from support.process import run_command
from support.s3 import MIB, expect_error, list_keys, make_client_environment, read_object

DATE = "Thu, 01 Jan 2015 00:00:00 GMT"
PAIR = "<Key>a</Key><Value>1</Value>"
INVALID_CHARACTERS = ["\x10", "\uffff"]


def format_lifecycle(condition="", actions="<Expiration><Days>1</Days></Expiration>"):
    rule = f"<Status>Enabled</Status><Filter>{condition}</Filter>{actions}"
    return f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>"


def format_delete(content):
    return f"<Delete><Object>{content}</Object></Delete>"


@pytest.mark.parametrize(
    ("method", "target", "body"),
    [
        ("PUT", "?lifecycle", format_lifecycle(f"<Tag>{PAIR}<Key>b</Key><Value>2</Value></Tag>")),
        ("PUT", "?lifecycle", format_lifecycle(f"<Tag>{PAIR}<Prefix>scratch/</Prefix></Tag>")),
        ("PUT", "?lifecycle", format_lifecycle("<Tag><Key>a</Key><Value><Prefix>b</Prefix></Value></Tag>")),
        ("PUT", "?lifecycle", format_lifecycle("<Prefix>\x10</Prefix>")),
        ("PUT", "?lifecycle", format_lifecycle() + format_lifecycle("<Prefix>a</Prefix>")),
        (
            "PUT",
            "?lifecycle",
            format_lifecycle(
                actions="<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>"
                "<Prefix>a</Prefix></AbortIncompleteMultipartUpload>"
            ),
        ),
        ("POST", "?delete", format_delete("<Key>key</Key><Etag>other</Etag>")),
        ("POST", "?delete", format_delete("<Key>key</Key><Size>1</Size><Size>2</Size>")),
        ("POST", "?delete", format_delete("<Key>key</Key><VersionId><Id>1</Id></VersionId>")),
        ("POST", "?delete", "<Delete><Object><Key>key</Key></Object><ETag>other</ETag></Delete>"),
        ("PUT", "/key?tagging", f"<Tagging><TagSet/><TagSet><Tag>{PAIR}</Tag></TagSet></Tagging>"),
        ("PUT", "/key?legal-hold", "<LegalHold><Status>OFF</Status><Status>ON</Status></LegalHold>"),
        (
            "POST",
            "/key?uploadId=0000000000000001",
            "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag>"
            "<ChecksumCrc32>AAAAAA==</ChecksumCrc32></Part></CompleteMultipartUpload>",
        ),
    ],
    ids=range(13),
)
def test_misplaced_element_is_refused(s3, raw_client, bucket, method, target, body):
    s3.put_object(Bucket=bucket, Key="key", Body=b"a")
    assert raw_client.send_request(method, f"/{bucket}{target}", body=body.encode()).error == (400, "MalformedXML")
    assert list_keys(s3, bucket) == ["key"]


@pytest.mark.parametrize(
    ("method", "query", "headers", "status"),
    [
        ("PUT", "", {"If-Unmodified-Since": DATE}, 501),
        ("DELETE", "", {"If-Unmodified-Since": DATE}, 501),
        ("PUT", "", {"Content-Range": "bytes 1-1/2"}, 501),
        ("PUT", "", {"x-amz-if-match-size": "5"}, 501),
        ("PUT", "", {"x-amz-copy-source-if-match": "other"}, 501),
        ("DELETE", "?tagging=", {"If-Match": "other"}, 501),
        ("POST", "?uploads=", {"If-None-Match": "*"}, 501),
        ("DELETE", "?uploadId=0000000000000001", {"x-amz-if-match-initiated-time": DATE}, 501),
        ("DELETE", "?partNumber=2", {}, 400),
        ("DELETE", "?x-amz-if-match-size=5", {"x-amz-if-match-size": "2"}, 400),
        ("PUT", "", {"x-amz-copy-source": "BUCKET/source", "x-amz-copy-source-range": "bytes=0-0"}, 501),
        ("PUT", "", {"x-amz-copy-source": "BUCKET/source", "x-amz-copy-source-if-unmodified-since": "2015"}, 400),
        ("PUT", "", {"x-amz-copy-source": "BUCKET/source", "x-amz-copy-source-if-modified-since": "2100"}, 400),
        ("GET", "?attributes=", {"x-amz-object-attributes": "ETag", "If-Match": "other"}, 412),
        ("HEAD", "", {"Range": "bytes=0-0", "If-Range": '"other"'}, 200),
    ],
)
def test_restricting_header_is_applied_or_refused(s3, raw_client, bucket, method, query, headers, status):
    s3.put_object(Bucket=bucket, Key="source", Body=b"xy")
    s3.put_object(Bucket=bucket, Key="key", Body=b"ab")
    headers = {name: value.replace("BUCKET", bucket) for name, value in headers.items()}
    assert raw_client.send_request(method, f"/{bucket}/key{query}", headers).status == status
    assert read_object(s3, bucket, "key") == b"ab"


@pytest.mark.parametrize("character", INVALID_CHARACTERS, ids=ascii)
def test_key_that_xml_cannot_represent(s3, bucket, character):
    name = {"Bucket": bucket, "Key": f"a{character}b"}
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"a")["ETag"]}]
    assert len(s3.list_parts(**upload)["Parts"]) == 1
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    with expect_error(400, "InvalidPart"):
        s3.get_object(**name, PartNumber=2)

    objects = [{"Key": name["Key"]}]
    with expect_error(400, "MalformedXML"):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert list_keys(s3, bucket) == [name["Key"]]
    s3.delete_objects(Bucket=bucket, Delete={"Objects": objects, "Quiet": True})
    assert list_keys(s3, bucket) == []


def test_rclone_and_pyarrow_list_a_key_with_a_control_character(s3, shared_cluster, bucket):
    s3.put_object(Bucket=bucket, Key="a\x10b", Body=b"a")
    endpoint, credentials = shared_cluster.endpoints[0], shared_cluster.credentials
    options = [f"--config={os.devnull}", "--s3-provider=Other", "--s3-env-auth", f"--s3-endpoint={endpoint}"]
    environment = make_client_environment(endpoint, credentials)
    assert run_command("rclone", *options, "cat", f":s3:{bucket}", environment=environment) == "a"
    file_system = S3FileSystem(
        access_key=credentials["access_key_id"], secret_key=credentials["secret_access_key"], endpoint_override=endpoint
    )
    assert [entry.base_name for entry in file_system.get_file_info(FileSelector(bucket))] == ["a\x10b"]


@pytest.mark.xfail(strict=True, raises=ElementTree.ParseError, reason="lenient clients need the exact key, as in S3")
def test_unencoded_listing_of_a_control_character_is_xml_1_0(s3, raw_client, bucket):
    s3.put_object(Bucket=bucket, Key="a\x10b")
    assert ElementTree.fromstring(raw_client.send_request("GET", f"/{bucket}").body).tag.endswith("ListBucketResult")


@pytest.mark.parametrize("query", ["prefix=%FF", "marker=%FF", "delimiter=%EF%BF"])
def test_listing_parameter_that_is_not_utf8(raw_client, bucket, query):
    assert raw_client.send_request("GET", f"/{bucket}?{query}").error == (400, "InvalidArgument")
    response = raw_client.send_request("GET", f"/{bucket}?encoding-type=url&{query}")
    assert ElementTree.fromstring(response.body).tag.endswith("ListBucketResult")


@pytest.mark.parametrize(
    ("content", "code"),
    [
        ("<Key>TEXT</Key>", "KeyTooLongError"),
        ("<Key>a</Key><VersionId>TEXT</VersionId>", "InvalidArgument"),
        ("<Key>a</Key><Size>TEXT</Size>", "InvalidArgument"),
        ("<Key>a</Key><TEXT/>", "MalformedXML"),
    ],
)
def test_oversized_text_in_delete_objects_gets_a_short_error(raw_client, bucket, content, code):
    body = format_delete(content.replace("TEXT", "a" * MIB)).encode()
    response = raw_client.send_request("POST", f"/{bucket}?delete", body=body)
    assert response.error == (400, code)
    assert len(response.body) < 4096


def test_empty_last_part_can_be_read(s3, bucket):
    name = {"Bucket": bucket, "Key": "key"}
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    bodies = {1: bytes(5 * MIB), 2: b""}
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}
        for number, body in bodies.items()
    ]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert {number: read_object(s3, bucket, "key", PartNumber=number) for number in bodies} == bodies


@pytest.mark.parametrize(("encoded_key", "key"), [("a+b", "a b"), ("a%20b", "a b"), ("a%2Bb", "a+b")])
def test_plus_in_copy_source_is_a_space(s3, raw_client, bucket, encoded_key, key):
    for name in ("a b", "a+b"):
        s3.put_object(Bucket=bucket, Key=name, Body=name.encode())
    raw_client.send_request("PUT", f"/{bucket}/copy", {"x-amz-copy-source": f"{bucket}/{encoded_key}"})
    assert read_object(s3, bucket, "copy") == key.encode()
