"""DeleteBucket frees the tombstones of its trips, but their ETags and credentials name only the bucket's name."""

import pytest
from support.s3 import append_object, create_client, expect_error, read_object


class RecreatedTripError(Exception):
    pass


def recreate_bucket(s3, bucket, key):
    s3.delete_object(Bucket=bucket, Key=key)
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)


def test_md5_etag_does_not_match_the_appends_in_a_recreated_bucket(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="trip", Body=b"head")["ETag"]
    append_object(s3, bucket, "trip", 4, b"old")
    assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=4-") == b"old"
    recreate_bucket(s3, bucket, "trip")
    s3.put_object(Bucket=bucket, Key="trip", Body=b"head")
    append_object(s3, bucket, "trip", 4, b"newer")
    assert read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=2-") == b"adnewer"
    with expect_error(412, "PreconditionFailed"):
        read_object(s3, bucket, "trip", IfMatch=etag, Range="bytes=7-")


@pytest.mark.xfail(strict=True, raises=RecreatedTripError, reason="journal/bugs/recreated-bucket-forgets-trips.md")
def test_append_credential_cannot_recreate_its_trip_in_a_recreated_bucket(shared_cluster, s3, bucket):
    scope = [f"--bucket={bucket}", "--prefix=car/", "--actions=append", "--expires-in=1h"]
    vehicle = create_client(shared_cluster.endpoints[0], shared_cluster.run_json_command("credential", "issue", *scope))
    append_object(vehicle, bucket, "car/trip", 0, b"first")
    recreate_bucket(s3, bucket, "car/trip")
    with expect_error(403, "AccessDenied"):
        append_object(vehicle, bucket, "car/trip", 0, b"first")
        raise RecreatedTripError
