import os
import time

import pytest
import requests
from botocore.exceptions import ClientError
from support.known_issues import expect_failure
from support.process import BINARY, run_command, run_failing_command, wait_until
from support.s3 import append_object, create_client, expect_error, list_keys, read_object

TRIP = "vehicle-1/trip"
OTHER_TRIP = "vehicle-12/trip"


@pytest.fixture
def create_scoped_client(s3, shared_cluster, bucket):
    for key in (TRIP, OTHER_TRIP):
        append_object(s3, bucket, key, 0, b"a")
    return lambda actions: create_client(
        shared_cluster.endpoints[1], shared_cluster.issue_credentials(bucket, "vehicle-1/", actions)
    )


def count_accepting_gateways(cluster, credentials, bucket):
    count = 0
    for endpoint in cluster.endpoints:
        try:
            create_client(endpoint, credentials).get_bucket_location(Bucket=bucket)
            count += 1
        except ClientError as error:
            if error.response["Error"]["Code"] != "InvalidAccessKeyId":
                raise
    return count


def test_append_credentials_only_append_within_prefix(s3, bucket, create_scoped_client):
    vehicle = create_scoped_client("append")
    append_object(vehicle, bucket, TRIP, vehicle.head_object(Bucket=bucket, Key=TRIP)["ContentLength"], b"b")
    for operation, arguments in [
        (vehicle.put_object, {"Key": OTHER_TRIP, "WriteOffsetBytes": 1, "Body": b"b"}),
        (vehicle.put_object, {"Key": f"{TRIP}2", "WriteOffsetBytes": 0, "Body": b"b", "Tagging": "zonestore-hold=1"}),
        (vehicle.put_object, {"Key": TRIP}),
        (vehicle.get_object, {"Key": TRIP}),
        (vehicle.delete_object, {"Key": TRIP}),
        (vehicle.create_multipart_upload, {"Key": TRIP}),
        (vehicle.delete_object_tagging, {"Key": TRIP}),
        (vehicle.list_objects_v2, {"Prefix": "vehicle-1/"}),
        (vehicle.delete_bucket_lifecycle, {}),
    ]:
        with expect_error(403, "AccessDenied"):
            operation(Bucket=bucket, **arguments)
    assert read_object(s3, bucket, TRIP) == b"ab"


@pytest.mark.parametrize("steps", ["delete", "put delete", "copy put delete", "delete put delete"])
def test_late_retry_does_not_recreate_deleted_trip(s3, bucket, create_scoped_client, steps):
    vehicle = create_scoped_client("append")
    arguments = {"delete": {}, "put": {"Body": b"redacted"}, "copy": {"CopySource": f"{bucket}/{OTHER_TRIP}"}}
    for step in steps.split():
        getattr(s3, f"{step}_object")(Bucket=bucket, Key=TRIP, **arguments[step])
    with expect_error(403, "AccessDenied"):
        append_object(vehicle, bucket, TRIP, 0, b"a")
    assert list_keys(s3, bucket) == [OTHER_TRIP]


def test_prefix_limits_listings_copies_and_batch_deletes(s3, bucket, create_scoped_client):
    client = create_scoped_client("read,list,write,delete")
    assert list_keys(client, bucket, Prefix="vehicle-1/") == [TRIP]
    for send_request in [
        lambda: list_keys(client, bucket, Prefix="vehicle-1"),
        lambda: client.list_multipart_uploads(Bucket=bucket),
        lambda: client.copy_object(Bucket=bucket, Key=TRIP, CopySource=f"{bucket}/{OTHER_TRIP}"),
        lambda: read_object(client, "other-bucket", TRIP),
        lambda: client.delete_bucket(Bucket=bucket),
        client.list_buckets,
    ]:
        with expect_error(403, "AccessDenied"):
            send_request()
    response = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": TRIP}, {"Key": OTHER_TRIP}]})
    assert [(error["Key"], error["Code"]) for error in response["Errors"]] == [(OTHER_TRIP, "AccessDenied")]
    assert list_keys(s3, bucket) == [OTHER_TRIP]


def test_revocation_reaches_every_gateway(shared_cluster, bucket):
    revoked, kept = (shared_cluster.issue_credentials(bucket, "vehicle-1/", "read") for _ in range(2))
    assert count_accepting_gateways(shared_cluster, revoked, bucket) == 2
    shared_cluster.run_command("credential", "revoke", revoked["access_key_id"])
    wait_until(lambda: count_accepting_gateways(shared_cluster, revoked, bucket) == 0, "the revocation applies")
    assert count_accepting_gateways(shared_cluster, kept, bucket) == 2


def test_keys_rotate_without_restart(shared_cluster, bucket):
    key = shared_cluster.run_json_command("key", "add")
    wait_until(lambda: count_accepting_gateways(shared_cluster, key, bucket) == 2, "the key is accepted")
    shared_cluster.run_command("key", "remove", key["access_key_id"])
    wait_until(lambda: count_accepting_gateways(shared_cluster, key, bucket) == 0, "the key is refused")


class RevealedByteError(AssertionError):
    pass


@expect_failure(RevealedByteError, "retry-reveals-stored-bytes")
def test_append_only_credentials_learn_no_stored_byte(create_scoped_client, s3, bucket):
    append_object(s3, bucket, TRIP, 1, b"secret")
    vehicle = create_scoped_client("append")

    def get_status(guess):
        try:
            return append_object(vehicle, bucket, TRIP, 3, guess)["ResponseMetadata"]["HTTPStatusCode"]
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"]

    if get_status(b"c") != get_status(b"x"):
        raise RevealedByteError


def test_key_commands_need_the_cluster_secret(shared_cluster):
    key_ids = shared_cluster.run_command("key", "list")
    command = [BINARY, "key", "add", "--config", shared_cluster.directory / "cluster.toml"]
    environment = os.environ | {"ZONESTORE_CLUSTER_SECRET": "secret of another cluster"}
    assert "cluster secrets differ" in run_failing_command(*command, environment=environment)
    assert shared_cluster.run_command("key", "list") == key_ids


def test_mistyped_credential_arguments_are_refused(shared_cluster, bucket):
    key_id = shared_cluster.issue_credentials(bucket, "a/", "read")["access_key_id"]
    issue_command = ["issue", "--prefix=a/", "--actions=read"]
    for arguments, expected_error in [
        (["revoke", f"{key_id[:20]}{int(key_id[20], 16) ^ 1:X}{key_id[21:]}"], "mistyped"),
        ([*issue_command, f"--bucket=s3://{bucket}"], "expected a bucket name"),
        *(
            ([*issue_command, f"--bucket={bucket}", f"--expires-in={lifetime}"], "expected a duration")
            for lifetime in ("3M", "30", "0s", "3651d", "0x10d", "30d\r")
        ),
        (["issue", "--prefix=\ufeffa/", "--actions=read", f"--bucket={bucket}"], "invisible character"),
    ]:
        assert expected_error in run_failing_command(
            BINARY, "credential", *arguments, "--dir", shared_cluster.directory
        )


def test_numbers_with_leading_zeros_are_decimal(shared_cluster, bucket, tmp_path):
    start_time = int(time.time())
    scope = [f"--bucket={bucket}", "--prefix=a/", "--actions=read"]
    credentials = shared_cluster.run_json_command("credential", "issue", *scope, "--expires-in=030d")
    assert start_time <= credentials["expiration_unix_s"] - 30 * 86400 <= time.time()
    run_command(BINARY, "certificate", "create", "--dir", tmp_path, "--days=030", "localhost")
    run_command("openssl", "x509", "-in", tmp_path / "cluster.crt", "-checkend", 29 * 86400)


def test_presigned_url_allows_only_signed_request(s3, shared_cluster, bucket):
    url = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "key"})
    assert requests.put(url, b"content").status_code == 200
    assert requests.put(url, b"x", headers={"x-amz-write-offset-bytes": "7"}).status_code == 403
    assert requests.get(url).status_code == requests.get(url.partition("?")[0]).status_code == 403
    assert read_object(s3, bucket, "key") == b"content"
    legacy_client = create_client(shared_cluster.endpoints[0], shared_cluster.credentials, signature_version="s3")
    response = requests.get(legacy_client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "key"}))
    assert response.status_code == 400
    assert "s3v4" in response.text


def test_access_log_names_reader_and_deleter(shared_cluster, bucket):
    credentials = shared_cluster.issue_credentials(bucket, "a/", "read,write,delete")
    gateway = shared_cluster.list_nodes("gateway")[0]
    client = create_client(gateway["endpoint"], credentials)
    key = "a/two\nlines"
    client.put_object(Bucket=bucket, Key=key, Body=b"content")
    responses = [
        ("GetObject", 200, client.get_object(Bucket=bucket, Key=key)),
        ("DeleteObject", 204, client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key}]})),
    ]
    expected_lines = [
        f"request_id={response['ResponseMetadata']['RequestId']} access_key_id={credentials['access_key_id']} "
        f"operation={operation} bucket={bucket} key=a/two%0Alines status={status}"
        for operation, status, response in responses
    ]
    path = shared_cluster.directory / "logs" / f"{gateway['name']}-access.log"
    wait_until(lambda: all(line in path.read_text() for line in expected_lines), f"{path} has {expected_lines}")
    assert credentials["secret_access_key"] not in path.read_text()


def test_unsigned_requests_need_no_etcd(start_cluster):
    cluster = start_cluster(gateways=1, targets=3, drives=1, drive_size="256MiB", backend="memory")
    request_count = 500

    def count_etcd_reads():
        return cluster.sum_metric("etcd-0", "grpc_server_started_total", grpc_method="Range")

    def send_requests(headers):
        start_count = count_etcd_reads()
        with requests.Session() as session:
            for index in range(request_count):
                method = "OPTIONS" if index % 2 else "GET"
                response = session.request(method, f"{cluster.endpoints[0]}/missing-{index}/key", headers=headers)
                assert response.status_code in (400, 403, 404)
        return count_etcd_reads() - start_count

    background_count = send_requests({})
    count = send_requests({"Origin": "https://example.test", "Access-Control-Request-Method": "GET"})
    assert count_etcd_reads() > 0
    assert max(count, background_count) < request_count / 2
