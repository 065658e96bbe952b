"""Unusual requests that boto3 can be made to send, and details of responses that clients of other stores expect."""

import random
from datetime import UTC, datetime
from email.utils import formatdate

import pytest
import requests
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.exceptions import ClientError
from support.raw_http import read_response
from support.s3 import MIB, REGION, create_client, expect_error, list_keys, read_object


@pytest.fixture
def create_client_with_headers(shared_cluster):
    def create_custom_client(headers):
        client = create_client(shared_cluster.endpoints[0], shared_cluster.credentials, retries={"max_attempts": 0})
        client.meta.events.register("before-call.s3", lambda params, **_: params["headers"].update(headers))
        return client

    return create_custom_client


@pytest.mark.parametrize(
    "headers", [{"Expect": "200"}, {"Expect": ""}, {"Content-Type": ""}, {"Transfer-Encoding": "chunked"}], ids=str
)
def test_unusual_header_is_accepted(s3, bucket, create_client_with_headers, headers):
    client = create_client_with_headers(headers)
    for body in (b"", b"content"):
        client.put_object(Bucket=bucket, Key="key", Body=body)
        assert read_object(s3, bucket, "key") == body


def test_date_header_replaces_amz_date(s3, bucket, create_client_with_headers):
    create_client_with_headers({"Date": formatdate(usegmt=True)}).put_object(Bucket=bucket, Key="key")
    assert list_keys(s3, bucket) == ["key"]


@pytest.mark.parametrize("headers", [{"Content-Length": "-1"}, {"Content-Length": "x"}, {"Content-MD5": ""}], ids=str)
def test_malformed_header_is_refused(s3, bucket, create_client_with_headers, headers):
    with pytest.raises(ClientError) as caught:
        create_client_with_headers(headers).put_object(Bucket=bucket, Key="key")
    assert caught.value.response["ResponseMetadata"]["HTTPStatusCode"] == 400
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("field", ["ChecksumSHA256", "ChecksumCRC64NVME"])
def test_malformed_checksum_is_bad_digest(s3, bucket, field):
    with expect_error(400, "BadDigest"):
        s3.put_object(Bucket=bucket, Key="key", Body=b"content", **{field: "short"})


def test_connection_is_usable_after_refused_put(s3, bucket):
    for body in (b"", b"content", bytes(2 * MIB)):
        with expect_error(404, "NoSuchBucket"):
            s3.put_object(Bucket=f"{bucket}-missing", Key="key", Body=body)
        assert s3.put_object(Bucket=bucket, Key="key", Body=body)["ResponseMetadata"]["RetryAttempts"] == 0


def test_missing_key_is_not_delete_marker(raw_client, bucket):
    assert raw_client.send_request("HEAD", f"/{bucket}/key").headers["x-amz-delete-marker"] == "false"
    response = raw_client.send_request("GET", f"/{bucket}/key")
    assert f"<RequestId>{response.headers['x-amz-request-id']}<" in response.body.decode()


@pytest.mark.parametrize(("lifetime_s", "status"), [(-60, 403), (0, 403), (604_800, 200), (604_801, 400)])
def test_presigned_url_lifetime(shared_cluster, raw_client, bucket, lifetime_s, status):
    headers = {"x-amz-acl": "private"}
    request = AWSRequest("PUT", f"{shared_cluster.endpoints[0]}/{bucket}/key", headers)
    S3SigV4QueryAuth(raw_client.signer.credentials, "s3", REGION, lifetime_s).add_auth(request)
    assert requests.put(request.url, b"content", headers=headers).status_code == status


def test_expected_bucket_owner_is_checked(s3, bucket):
    s3.put_object(Bucket=bucket, Key="key", ExpectedBucketOwner=s3.list_buckets()["Owner"]["ID"])
    with expect_error(403, "AccessDenied"):
        s3.delete_object(Bucket=bucket, Key="key", ExpectedBucketOwner="123456789012")
    assert list_keys(s3, bucket) == ["key"]


def test_empty_object_is_copied_with_its_headers(s3, bucket):
    expires = datetime(2040, 2, 3, 4, 5, 6, tzinfo=UTC)
    s3.put_object(Bucket=bucket, Key="?versionId", Expires=expires)
    s3.copy({"Bucket": bucket, "Key": "?versionId"}, bucket, "copy")
    head = s3.head_object(Bucket=bucket, Key="copy")
    assert (head["ContentLength"], head["Expires"]) == (0, expires)
    with expect_error(416, "InvalidRange"):
        read_object(s3, bucket, "copy", Range="bytes=0-1")


@pytest.mark.parametrize("text", ["\n", " ", "%", "."])
def test_listing_repeats_its_parameters(s3, bucket, text):
    for operation, names in [
        (s3.list_objects, ["Delimiter", "Marker"]),
        (s3.list_objects_v2, ["Delimiter", "StartAfter", "Prefix"]),
    ]:
        parameters = dict.fromkeys(names, text)
        assert parameters.items() <= operation(Bucket=bucket, **parameters).items()


def test_listing_with_empty_parameters_and_url_encoding(s3, bucket):
    s3.put_object(Bucket=bucket, Key="a+b c/d")
    response = s3.list_objects_v2(Bucket=bucket, Delimiter="", ContinuationToken="", EncodingType="url")
    assert (response["Contents"][0]["Key"], response["ContinuationToken"]) == ("a%2Bb%20c/d", "")
    assert "Delimiter" not in response


def test_bucket_is_emptied_through_version_pages(s3, bucket):
    for key in (" ", "%", "&", "<", "_ _", "a+b", "z"):
        s3.put_object(Bucket=bucket, Key=key)
    for page in s3.get_paginator("list_object_versions").paginate(Bucket=bucket, PaginationConfig={"PageSize": 2}):
        objects = [{"Key": version["Key"], "VersionId": version["VersionId"]} for version in page["Versions"]]
        s3.delete_objects(Bucket=bucket, Delete={"Objects": objects, "Quiet": True}, BypassGovernanceRetention=True)
    s3.delete_bucket(Bucket=bucket)
    with expect_error(404, "404"):
        s3.head_bucket(Bucket=bucket)


def test_bucket_listing_has_pages(s3, bucket):
    s3.create_bucket(Bucket=f"{bucket}-2")
    pages = s3.get_paginator("list_buckets").paginate(Prefix=bucket, PaginationConfig={"PageSize": 1})
    assert [[entry["Name"] for entry in page["Buckets"]] for page in pages] == [[bucket], [f"{bucket}-2"]]


@pytest.mark.parametrize("size", [8, 8 * MIB])
def test_put_that_finishes_last_wins(s3, raw_client, bucket, size):
    slow_body, fast_body = random.randbytes(size), random.randbytes(size)
    with raw_client.start_request("PUT", f"/{bucket}/key", {"Content-Length": str(size)}) as connection:
        connection.sendall(slow_body[:-1])
        s3.put_object(Bucket=bucket, Key="key", Body=fast_body)
        download = s3.get_object(Bucket=bucket, Key="key")["Body"]
        connection.sendall(slow_body[-1:])
        assert read_response(connection).status == 200
    assert read_object(s3, bucket, "key") == slow_body
    assert download.read() == fast_body


@pytest.mark.parametrize("size", [8, MIB])
def test_put_fails_if_bucket_is_deleted_meanwhile(s3, raw_client, bucket, size):
    headers = {"Content-Length": str(size), "Expect": "100-continue"}
    with raw_client.start_request("PUT", f"/{bucket}/key", headers) as connection:
        assert connection.recv(100).startswith(b"HTTP/1.1 100")
        s3.delete_bucket(Bucket=bucket)
        connection.sendall(bytes(size))
        assert read_response(connection).error == (404, "NoSuchBucket")
