"""Expiration on real processes, with a day of DAY_S seconds."""

import re
import time

import pytest
from support.cluster import run_cluster
from support.process import wait_until
from support.s3 import MIB, append_object, create_client, expect_error, list_keys, read_object

DAY_S = 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "256MiB", "backend": "memory"}
    with run_cluster(tmp_path_factory.mktemp("lifecycle"), **options) as cluster:
        cluster.configure_gateways("lifecycle_day_seconds", DAY_S)
        yield cluster


@pytest.fixture
def s3(cluster):
    return create_client(cluster.endpoints[0], cluster.credentials)


def put_rules(s3, bucket, *rules):
    rules = [{"Status": "Enabled", "Filter": {}} | rule for rule in rules]
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})


def make_expiration_rule(day_count, **conditions):
    return {"Filter": conditions, "Expiration": {"Days": day_count}}


def wait_for_expiration(s3, bucket, prefix):
    wait_until(lambda: not list_keys(s3, bucket, Prefix=prefix), f"the objects with prefix={prefix} expire")


def test_only_matching_objects_expire(cluster, s3, bucket):
    objects = {
        "date/future/kept": {},
        "date/past/expired": {},
        "disabled/kept": {},
        "prefix/expired": {},
        "prefix/held/kept": {"Tagging": "zonestore-hold=incident"},
        "prefix0/kept": {},
        "size/2/kept": {"Body": b"ab"},
        "size/3/expired": {"Body": b"abc"},
        "size/4/kept": {"Body": b"abcd"},
        "tags/both/expired": {"Tagging": "a=1&b=2&c=3"},
        "tags/one/kept": {"Tagging": "a=1&b=3"},
        "young/kept": {},
    }
    for key, arguments in objects.items():
        s3.put_object(Bucket=bucket, Key=key, **arguments)
    s3.put_object_tagging(Bucket=bucket, Key="prefix/held/kept", Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    put_rules(
        s3,
        bucket,
        {"Filter": {"Prefix": "date/future/"}, "Expiration": {"Date": "2999-01-01"}},
        {"Filter": {"Prefix": "date/past/"}, "Expiration": {"Date": "2020-01-01"}},
        make_expiration_rule(1, Prefix="disabled/") | {"Status": "Disabled"},
        make_expiration_rule(1, Prefix="prefix/"),
        make_expiration_rule(1, And={"ObjectSizeGreaterThan": 2, "ObjectSizeLessThan": 4}),
        make_expiration_rule(1, And={"Tags": [{"Key": "a", "Value": "1"}, {"Key": "b", "Value": "2"}]}),
        make_expiration_rule(10_000, Prefix="young/"),
    )
    wait_until(lambda: all(key.endswith("kept") for key in list_keys(s3, bucket)), "the matching objects expire")
    expected_keys = [key for key in objects if key.endswith("kept")]
    assert list_keys(s3, bucket) == expected_keys

    s3.put_object_legal_hold(Bucket=bucket, Key="prefix/held/kept", LegalHold={"Status": "OFF"})
    wait_for_expiration(s3, bucket, "prefix/")
    assert list_keys(s3, bucket) == [key for key in expected_keys if key != "prefix/held/kept"]
    pattern = re.compile(f"object expired: .* bucket={bucket} key=prefix/held/kept")
    wait_until(
        lambda: any(pattern.search(path.read_text()) for path in cluster.directory.rglob("*.log")),
        "the expiration is logged",
    )


def test_age_counts_from_last_append(cluster, s3, bucket):
    day_count = 10
    put_rules(s3, bucket, make_expiration_rule(day_count))
    vehicle = create_client(cluster.endpoints[1], cluster.issue_credentials(bucket, "trips/", "append"))
    append_times = []

    def extend_open_trip():
        append_times.append(time.time())
        append_object(vehicle, bucket, "trips/open", len(append_times) - 1, b"a")
        return list_keys(s3, bucket)

    extend_open_trip()
    append_object(vehicle, bucket, "trips/stopped", 0, b"a")
    wait_until(lambda: "trips/stopped" not in extend_open_trip(), "the trip without appends expires")
    assert read_object(s3, bucket, "trips/open") == b"a" * len(append_times)

    wait_for_expiration(s3, bucket, "trips/")
    assert time.time() - append_times[-1] >= day_count * DAY_S
    with expect_error(403, "AccessDenied"):
        append_object(vehicle, bucket, "trips/open", 0, b"a")


def test_abandoned_upload_expires_and_frees_its_parts(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="abandoned/key", Body=b"content")
    s3.create_multipart_upload(Bucket=bucket, Key="kept")
    upload = {"Bucket": bucket, "Key": "abandoned/key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    s3.upload_part(**upload, PartNumber=1, Body=bytes(8 * MIB))
    wait_until(lambda: cluster.get_status()["live_bytes"] >= 3 * 8 * MIB, "the part's replicas are reported")

    put_rules(
        s3, bucket, {"Filter": {"Prefix": "abandoned/"}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}
    )
    wait_until(lambda: cluster.get_status()["live_bytes"] < 8 * MIB, "the part is no longer live")
    with expect_error(404, "NoSuchUpload"):
        s3.list_parts(**upload)
    assert [entry["Key"] for entry in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]] == ["kept"]
    assert read_object(s3, bucket, "abandoned/key") == b"content"
