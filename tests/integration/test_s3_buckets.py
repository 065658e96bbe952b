import json
from datetime import timedelta
from email.utils import parsedate_to_datetime

import pytest
import requests
from support.process import run_command
from support.s3 import expect_error, list_keys, read_object

RULE = {"ID": "trips", "Status": "Enabled", "Filter": {"Prefix": "trips/"}, "Expiration": {"Days": 30}}


def test_only_empty_bucket_is_deleted(s3, bucket):
    s3.put_object(Bucket=bucket, Key="key")
    s3.create_bucket(Bucket=bucket)
    assert [entry["Name"] for entry in s3.list_buckets(Prefix=bucket)["Buckets"]] == [bucket]
    with expect_error(409, "BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    s3.delete_object(Bucket=bucket, Key="key")
    s3.create_multipart_upload(Bucket=bucket, Key="abandoned")
    s3.delete_bucket(Bucket=bucket)
    for operation, arguments in [
        (s3.delete_bucket, {}),
        (s3.list_objects_v2, {}),
        (s3.put_object, {"Key": "key"}),
        (s3.get_object, {"Key": "key"}),
        (s3.delete_objects, {"Delete": {"Objects": [{"Key": "key"}]}}),
    ]:
        with expect_error(404, "NoSuchBucket"):
            operation(Bucket=bucket, **arguments)


@pytest.mark.parametrize("name", ["ab", "a" * 64, "Upper", "a_b", "-ab", "a..b", "a.-b", "192.168.5.123"])
def test_invalid_bucket_name(s3, name):
    with expect_error(400, "InvalidBucketName"):
        s3.create_bucket(Bucket=name)


def test_location_is_reported(s3, bucket):
    assert s3.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    s3.create_bucket(Bucket=f"{bucket}-2", CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    assert s3.get_bucket_location(Bucket=f"{bucket}-2")["LocationConstraint"] == "eu-west-1"


@pytest.mark.parametrize("subresource", ["acl", "policy", "versioning", "encryption", "unknown"])
def test_unimplemented_subresource_changes_nothing(s3, raw_client, bucket, subresource):
    for method in ("PUT", "DELETE"):
        assert raw_client.send_request(method, f"/{bucket}?{subresource}").error == (501, "NotImplemented")
    assert list_keys(s3, bucket) == []


def test_virtual_hosted_addressing(s3, raw_client, bucket):
    assert raw_client.send_request("PUT", "/a/b", {"Host": f"{bucket}.localhost:9000"}, b"content").status == 200
    assert read_object(s3, bucket, "a/b") == b"content"


def test_bucket_tagging(s3, bucket):
    tags = [{"Key": "team", "Value": "review"}]
    s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": tags})
    assert s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == tags
    s3.delete_bucket_tagging(Bucket=bucket)
    with expect_error(404, "NoSuchTagSet"):
        s3.get_bucket_tagging(Bucket=bucket)


def test_lifecycle_configuration_and_expiration_header(s3, bucket):
    conditions = {"Prefix": "a", "Tags": [{"Key": "b", "Value": "c"}], "ObjectSizeGreaterThan": 1}
    rules = [RULE, RULE | {"ID": "tagged", "Filter": {"And": conditions}}]
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == rules
    _, date, _, rule_id, _ = s3.put_object(Bucket=bucket, Key="trips/1")["Expiration"].split('"')
    lifetime = parsedate_to_datetime(date) - s3.head_object(Bucket=bucket, Key="trips/1")["LastModified"]
    assert (lifetime, rule_id) == (timedelta(days=30, seconds=1), "trips")
    assert "Expiration" not in s3.put_object(Bucket=bucket, Key="trips/2", Tagging="zonestore-hold=incident")
    assert "Expiration" not in s3.put_object(Bucket=bucket, Key="other")
    s3.delete_bucket_lifecycle(Bucket=bucket)
    with expect_error(404, "NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=bucket)


@pytest.mark.parametrize(
    ("rules", "status", "code"),
    [
        ([RULE, RULE], 400, "InvalidArgument"),
        ([RULE | {"Status": "enabled"}], 400, "MalformedXML"),
        ([RULE | {"Expiration": {"Days": 0}}], 400, "InvalidArgument"),
        ([RULE | {"Expiration": {"Date": "2030-01-01T12:00:00Z"}}], 400, "InvalidArgument"),
        ([RULE | {"Filter": {"Prefix": "a", "ObjectSizeLessThan": 5}}], 400, "MalformedXML"),
        ([RULE | {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}], 501, "NotImplemented"),
    ],
)
def test_invalid_lifecycle_rules(s3, bucket, rules, status, code):
    with expect_error(status, code):
        s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})


@pytest.mark.parametrize(
    "condition",
    [
        "<Prefx>a</Prefx>",
        "a",
        "<And><Prefix/><Prefix>a</Prefix></And>",
        "<Prefix><Value>a</Value></Prefix>",
        "<Prefix>&#x100000000;a</Prefix>",
    ],
)
def test_misspelled_lifecycle_filter_does_not_select_everything(raw_client, bucket, condition):
    rule = f"<Status>Enabled</Status><Filter>{condition}</Filter><Expiration><Days>1</Days></Expiration>"
    body = f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>".encode()
    assert raw_client.send_request("PUT", f"/{bucket}?lifecycle", body=body).error == (400, "MalformedXML")


def test_cors(s3, bucket):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"video")
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "trip"})
    origin = "https://review.example.test"
    preflight = {"Origin": origin, "Access-Control-Request-Method": "GET", "Access-Control-Request-Headers": "Range"}
    assert requests.options(url, headers=preflight).status_code == 403
    rule = {"AllowedOrigins": ["https://*.example.test"], "AllowedMethods": ["GET"], "AllowedHeaders": ["range"]}
    rule |= {"ExposeHeaders": ["ETag"], "MaxAgeSeconds": 60}
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == [rule]

    for response in (requests.options(url, headers=preflight), requests.get(url, headers={"Origin": origin})):
        assert (response.status_code, response.headers["Access-Control-Allow-Origin"]) == (200, origin)
        assert response.headers["Access-Control-Expose-Headers"] == "ETag"
    for name in preflight:
        assert requests.options(url, headers=preflight | {name: "PUT"}).status_code == 403
    assert "Access-Control-Allow-Origin" not in requests.get(url, headers={"Origin": "https://other.test"}).headers
    assert requests.options(url).status_code == 400
    s3.delete_bucket_cors(Bucket=bucket)
    with expect_error(404, "NoSuchCORSConfiguration"):
        s3.get_bucket_cors(Bucket=bucket)


def test_bucket_has_its_location_from_its_first_revision(s3, shared_cluster, bucket):
    """A concurrent reader, or the retry of an interrupted creation, may find any revision."""
    name = f"{bucket}-located"
    s3.create_bucket(Bucket=name, CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    url = shared_cluster.list_nodes("etcd")[0]["client_url"]
    output = run_command("etcdctl", f"--endpoints={url}", "get", f"/zonestore/buckets/{name}", "--write-out=json")
    assert json.loads(output)["kvs"][0]["version"] == 1
    assert s3.get_bucket_location(Bucket=name)["LocationConstraint"] == "eu-west-1"
