"""The requests with which an operator frees the space of a full cluster."""

import pytest
from support.full_cluster import FILLER_BODY, SHAPE, fill_cluster_completely
from support.operations import connect_client
from support.process import wait_until
from support.raw_http import RawClient
from support.s3 import list_keys, read_object

MOVE_HEADERS = {"User-Agent": "aws-cli/2 md/command#s3.mv"}
BODIES = {"large": FILLER_BODY, "small": b"a"}


@pytest.fixture
def full_cluster(start_cluster):
    cluster = start_cluster(**SHAPE, backend="memory")
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket="trips")
    for key, body in BODIES.items():
        s3.put_object(Bucket="trips", Key=key, Body=body)
    fill_cluster_completely(cluster, "trips")
    return cluster


def test_move_keeps_an_append_that_follows_the_return_of_space(full_cluster):
    s3 = connect_client(full_cluster)
    client = RawClient(full_cluster.endpoints[0], full_cluster.credentials)
    moved_keys = [key for key in BODIES if client.send_request("GET", f"/trips/{key}", MOVE_HEADERS).status == 200]
    assert "large" in moved_keys
    for key in list_keys(s3, "trips", Prefix="filler-"):
        s3.delete_object(Bucket="trips", Key=key)
    for key in moved_keys:
        headers = {"x-amz-write-offset-bytes": str(len(BODIES[key])), "x-zonestore-final": "true"}
        append = ("PUT", f"/trips/{key}", headers, b"b")
        wait_until(lambda append=append: client.send_request(*append).status == 200, "the append succeeds")
        assert client.send_request("DELETE", f"/trips/{key}", MOVE_HEADERS).status == 204
        full_cluster.run_command("deleted", "restore", "trips", key)
        assert read_object(s3, "trips", key) == BODIES[key] + b"b"


def test_first_lifecycle_rule_frees_space(full_cluster):
    s3 = connect_client(full_cluster)
    rule = {"Status": "Enabled", "Filter": {"Prefix": "filler-"}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}
    s3.put_bucket_lifecycle_configuration(Bucket="trips", LifecycleConfiguration={"Rules": [rule]})
    wait_until(lambda: list_keys(s3, "trips") == list(BODIES), "the objects expire")
    client = RawClient(full_cluster.endpoints[0], full_cluster.credentials)
    wait_until(lambda: client.send_request("PUT", "/trips/new", body=FILLER_BODY).status == 200, "a PUT succeeds")
