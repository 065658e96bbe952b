"""The tombstones of trips belong to a bucket's id, but their ETags and credentials name only the bucket's name."""

import time

import pytest
from support.raw_http import read_response
from support.s3 import append_object, create_client, expect_error, list_keys, read_object


def recreate_bucket(s3, bucket, key):
    s3.delete_object(Bucket=bucket, Key=key)
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)


def test_md5_etag_does_not_match_the_appends_in_a_recreated_bucket(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="trip", Body=b"head")["ETag"]
    append_object(s3, bucket, "trip", 4, b"old")
    recreate_bucket(s3, bucket, "trip")
    s3.put_object(Bucket=bucket, Key="trip", Body=b"head")
    append_object(s3, bucket, "trip", 4, b"newer")
    assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=2-") == b"adnewer"
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=7-")


def sign_append(raw_client, bucket, offset, body):
    headers = {"x-amz-write-offset-bytes": str(offset), "Content-Length": str(len(body))}
    return raw_client.format_head("PUT", f"/{bucket}/trip", headers) + body


def deliver_request(raw_client, request):
    with raw_client.open_connection() as connection:
        connection.sendall(request)
        return read_response(connection).status


@pytest.fixture
def delayed_appends(s3, raw_client, bucket):
    """The first attempts of a trip's two appends, whose retries have succeeded before the bucket's recreation."""
    requests = [sign_append(raw_client, bucket, offset, b"old") for offset in (0, 3)]
    time.sleep(1.1)
    for offset in (0, 3):
        append_object(s3, bucket, "trip", offset, b"old")
    recreate_bucket(s3, bucket, "trip")
    return requests


def test_delayed_appends_do_not_execute_in_a_recreated_bucket(s3, raw_client, bucket, delayed_appends):
    assert deliver_request(raw_client, delayed_appends[0]) == 503
    assert list_keys(s3, bucket) == []
    assert deliver_request(raw_client, sign_append(raw_client, bucket, 0, b"new")) == 200
    assert deliver_request(raw_client, delayed_appends[1]) == 503
    assert deliver_request(raw_client, sign_append(raw_client, bucket, 3, b"er")) == 200
    assert read_object(s3, bucket, "trip") == b"newer"


def test_delayed_first_append_of_the_same_second_does_not_execute_in_a_recreated_bucket(s3, raw_client, bucket):
    time.sleep(1 - time.time() % 1)
    delayed_append, longer_append = (sign_append(raw_client, bucket, 0, body) for body in (b"old", b"older"))
    assert deliver_request(raw_client, longer_append) == 200
    recreate_bucket(s3, bucket, "trip")
    time.sleep(1.1)
    assert deliver_request(raw_client, delayed_append) == 503


def test_delayed_append_does_not_extend_a_put_in_a_recreated_bucket(s3, raw_client, bucket, delayed_appends):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"new")
    assert deliver_request(raw_client, delayed_appends[1]) == 503


def create_vehicle(cluster, bucket, gateway_index=0):
    return create_client(cluster.endpoints[gateway_index], cluster.issue_credentials(bucket, "car/", "append"))


@pytest.mark.parametrize("size", [5, 5 << 20])
def test_append_credential_cannot_recreate_its_trip_in_a_recreated_bucket(shared_cluster, s3, bucket, size):
    vehicles = [create_vehicle(shared_cluster, bucket, index) for index in (0, -1)]
    keys = ["car/first", "car/second", "car/third"]
    for index, key in enumerate(keys):
        append_object(vehicles[index % 2], bucket, key, 0, bytes(size))
        recreate_bucket(s3, bucket, key)
        for vehicle in vehicles:
            for deleted_key in keys[: index + 1]:
                with expect_error(403, "AccessDenied"):
                    append_object(vehicle, bucket, deleted_key, 0, bytes(size))
    assert list_keys(s3, bucket) == []

    s3.put_object(Bucket=bucket, Key=keys[0], Body=b"")
    for vehicle in vehicles:
        append_object(vehicle, bucket, keys[0], 0, b"again")
    assert read_object(s3, bucket, keys[0]) == b"again"
