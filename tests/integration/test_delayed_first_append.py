"""A copy of a first append that arrives after the trip's deletion, and deliberate recreations that resemble it."""

import contextlib
import datetime
import random
import time
import types
import uuid
from unittest import mock

import pytest
from support.s3 import KIB, MIB, append_object, list_keys, read_object


@contextlib.contextmanager
def use_signing_clock(get_unix_time):
    """Replaces the clock with which botocore signs requests."""

    def get_datetime(*_):
        return datetime.datetime.fromtimestamp(get_unix_time(), datetime.UTC)

    clock = types.SimpleNamespace(utcnow=get_datetime, strptime=datetime.datetime.strptime)
    with (
        mock.patch("botocore.auth.datetime", types.SimpleNamespace(datetime=clock)),
        mock.patch("botocore.auth.get_current_datetime", get_datetime, create=True),
    ):
        yield


@pytest.fixture
def send_append(raw_client, bucket):
    """Sends one attempt of an SDK call, signed `age_s` before the test began. Returns the status."""
    start_time = time.time()
    invocation_id = str(uuid.uuid4())

    def send_attempt(offset, body, age_s):
        headers = {"x-amz-write-offset-bytes": str(offset), "amz-sdk-invocation-id": invocation_id}
        with use_signing_clock(lambda: start_time - age_s):
            return raw_client.send_request("PUT", f"/{bucket}/trip", headers, body).status

    return send_attempt


@pytest.mark.parametrize("size", [64 * KIB, 3 * MIB])
def test_delayed_copies_do_not_recreate_the_trip(s3, bucket, send_append, size):
    chunk = random.randbytes(size)
    assert send_append(0, chunk, age_s=60) == 200
    assert send_append(size, b"second", age_s=10) == 200
    s3.delete_object(Bucket=bucket, Key="trip")
    assert [send_append(0, chunk, age_s) for age_s in (70, 30)] == [503, 503]
    assert list_keys(s3, bucket) == []
    assert send_append(0, chunk[: size // 2], age_s=70) == 503
    assert send_append(0, b"other bytes", age_s=10) == 200


def test_delayed_first_append_of_earlier_trip_is_refused(s3, bucket, send_append):
    for body, age_s in [(b"first trip", 60), (b"second trip", 30)]:
        assert send_append(0, body, age_s) == 200
        s3.delete_object(Bucket=bucket, Key="trip")
    assert send_append(0, b"first trip", age_s=70) == 503
    assert list_keys(s3, bucket) == []


class RecreatedTripError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=RecreatedTripError, reason="journal/bugs/delayed-first-append.md")
def test_two_equally_delayed_attempts_do_not_recreate_the_trip(s3, bucket, send_append):
    assert send_append(0, b"first", age_s=10) == 200
    s3.delete_object(Bucket=bucket, Key="trip")
    start_time = time.monotonic()
    assert send_append(0, b"first", age_s=60) == 503
    for _ in range(3):  # A busy host can distort one interval.
        if send_append(0, b"first", age_s=60 - (time.monotonic() - start_time)) == 200:
            raise RecreatedTripError("an attempt that was signed before the trip's latest append recreated it")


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
