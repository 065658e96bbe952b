"""A copy of an append that arrives after the trip's deletion, and deliberate recreations that resemble it."""

import random
import time
import uuid

import pytest
from support.cluster import run_cluster
from support.proxy import run_proxy
from support.raw_http import RawClient, read_response
from support.s3 import KIB, MIB, append_object, create_client, list_keys, read_object
from support.signing_clock import use_signing_clock


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Not the worker's: after other tests' deletions, a range's new owner may treat every key as recently changed."""
    options = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "128MiB", "backend": "memory"}
    with run_cluster(tmp_path_factory.mktemp("cluster"), **options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def s3(shared_cluster):
    return create_client(shared_cluster.endpoints[0], shared_cluster.credentials, retries={"mode": "standard"})


@pytest.fixture(scope="module")
def raw_client(shared_cluster):
    return RawClient(shared_cluster.endpoints[0], shared_cluster.credentials)


@pytest.fixture
def send_append(raw_client, bucket):
    """Sends one attempt of an SDK call, signed `age_s` before the test began. Returns the status."""
    start_time = time.time()
    invocation_id = str(uuid.uuid4())

    def send_attempt(offset, body, age_s, is_final=False, generation=None):
        headers = {"x-amz-write-offset-bytes": str(offset), "amz-sdk-invocation-id": invocation_id}
        headers["x-zonestore-final"] = str(is_final)
        if generation is not None:
            headers["x-zonestore-if-generation-match"] = generation
        with use_signing_clock(lambda: start_time - age_s):
            return raw_client.send_request("PUT", f"/{bucket}/trip", headers, body).status

    return send_attempt


def retry_first_append(send_append, body, age_s):
    """Sends it like a client whose clock is behind, so that it looks as if it preceded the key's deletion."""
    start_time = time.monotonic()
    assert send_append(0, body, age_s) == 503
    # A busy host can distort one interval.
    assert any(send_append(0, body, age_s - (time.monotonic() - start_time)) == 200 for _ in range(2))


@pytest.mark.parametrize("size", [64 * KIB, 3 * MIB])
def test_delayed_copies_do_not_recreate_the_trip(s3, bucket, send_append, size):
    chunk = random.randbytes(size)
    assert send_append(0, chunk, age_s=60) == 200
    assert send_append(size, b"second", age_s=10) == 200
    s3.delete_object(Bucket=bucket, Key="trip")
    assert [send_append(0, chunk, age_s) for age_s in (70, 30)] == [503, 503]
    assert list_keys(s3, bucket) == []
    assert send_append(0, chunk[: size // 2], age_s=70) == 503
    assert send_append(0, b"other bytes", age_s=10) == 503
    retry_first_append(send_append, chunk, age_s=8)


@pytest.mark.parametrize("successor", ["append", "put"])
def test_delayed_append_does_not_change_the_next_object(s3, bucket, send_append, successor):
    assert [send_append(0, b"old", age_s=60), send_append(3, b"tail", age_s=40)] == [200, 200]
    if successor == "append":
        s3.delete_object(Bucket=bucket, Key="trip")
        retry_first_append(send_append, b"new", age_s=20)
    else:
        s3.put_object(Bucket=bucket, Key="trip", Body=b"new")
    assert send_append(3, b"tail", age_s=50) == 503
    s3.copy_object(Bucket=bucket, Key="trip", CopySource=f"{bucket}/trip", MetadataDirective="REPLACE")
    assert send_append(0, b"new", age_s=50, is_final=True) == 503
    assert [send_append(3, b"er", age_s=5), send_append(5, b"!", age_s=15)] == [200, 200]
    assert read_object(s3, bucket, "trip") == b"newer!"


def test_clock_that_is_set_back_costs_one_retried_append(s3, bucket):
    append_object(s3, bucket, "trip", 0, b"old")
    s3.delete_object(Bucket=bucket, Key="trip")
    append_object(s3, bucket, "trip", 0, b"a")
    with use_signing_clock(lambda: time.time() - 600):
        append_object(s3, bucket, "trip", 1, b"b")
        assert append_object(s3, bucket, "trip", 2, b"c")["ResponseMetadata"]["RetryAttempts"] == 0
    assert read_object(s3, bucket, "trip") == b"abc"


def test_delayed_first_append_of_earlier_trip_is_refused(s3, bucket, send_append):
    assert send_append(0, b"first trip", age_s=60) == 200
    s3.delete_object(Bucket=bucket, Key="trip")
    retry_first_append(send_append, b"second trip", age_s=30)
    s3.delete_object(Bucket=bucket, Key="trip")
    assert send_append(0, b"first trip", age_s=70) == 503
    assert list_keys(s3, bucket) == []


def test_two_equally_delayed_attempts_do_not_recreate_the_trip(s3, raw_client, bucket, send_append):
    generation = raw_client.send_request("HEAD", f"/{bucket}/trip").headers["x-zonestore-generation"]
    assert send_append(0, b"first", age_s=10, generation=generation) == 200
    s3.delete_object(Bucket=bucket, Key="trip")
    start_time = time.monotonic()
    for _ in range(4):
        assert send_append(0, b"first", age_s=60 - (time.monotonic() - start_time), generation=generation) == 412
        time.sleep(1)
    assert list_keys(s3, bucket) == []


def test_refused_append_does_not_delay_the_next_trip(s3, bucket, send_append):
    assert [send_append(0, b"first", age_s=60), send_append(0, b"other", age_s=-600)] == [200, 400]
    s3.delete_object(Bucket=bucket, Key="trip")
    assert send_append(0, b"second", age_s=0) == 200


def test_recognized_retry_and_overwrite_keep_the_protection(s3, bucket, send_append):
    assert [send_append(0, b"first", age_s) for age_s in (60, 20)] == [200, 200]
    s3.put_object(Bucket=bucket, Key="trip", Body=b"replacement")
    s3.delete_object(Bucket=bucket, Key="trip")
    assert send_append(0, b"first", age_s=40) == 503
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize(("writer_skew_s", "recreator_skew_s"), [(0, 0), (-600, -600), (600, -600)])
def test_sdk_recreates_the_trip(s3, bucket, writer_skew_s, recreator_skew_s):
    with use_signing_clock(lambda: time.time() + writer_skew_s):
        append_object(s3, bucket, "trip", 0, b"first")
    s3.delete_object(Bucket=bucket, Key="trip")
    with use_signing_clock(lambda: time.time() + recreator_skew_s):
        append_object(s3, bucket, "trip", 0, b"first")
    assert read_object(s3, bucket, "trip") == b"first"


@pytest.fixture(params=["direct", "nginx"])
def slow_client(request, shared_cluster, raw_client, tmp_path):
    if request.param == "direct":
        yield raw_client
    else:
        with run_proxy("nginx", tmp_path, shared_cluster.endpoints) as url:
            yield RawClient(url, shared_cluster.credentials)


def test_slow_retry_recreates_the_trip(s3, slow_client, bucket):
    with use_signing_clock(lambda: time.time() + 300):
        append_object(s3, bucket, "trip", 0, b"old")
    s3.delete_object(Bucket=bucket, Key="trip")
    headers = {"x-amz-write-offset-bytes": "0", "amz-sdk-invocation-id": "call", "Content-Length": "3"}

    def send_attempt(transfer_time_s):
        with slow_client.start_request("PUT", f"/{bucket}/trip", headers) as connection:
            time.sleep(transfer_time_s)
            connection.sendall(b"new")
            return read_response(connection).status

    assert send_attempt(0) == 503
    assert any(send_attempt(5) == 200 for _ in range(2))  # An SDK makes three attempts.
    assert read_object(s3, bucket, "trip") == b"new"
