"""A copy that takes longer than a client's timeout for an idle connection."""

import contextlib
import http.client
import select
import time
from xml.etree import ElementTree

import pytest
from support.faults import list_names, pause_nodes, wait_until_healthy
from support.operations import SMALL_SHAPE, connect_client
from support.process import wait_until
from support.proxy import run_proxy
from support.raw_http import RawClient, read_response
from support.s3 import MIB, list_keys, read_object

PYARROW_TIMEOUT_S = 3
CONTENT = bytes(4 * MIB)
COPY_HEADERS = {"x-amz-copy-source": "trips/source", "Content-Length": "0"}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1, "backend": "memory", "drive_size": "256MiB"})
    wait_until_healthy(cluster)
    return cluster


@pytest.fixture
def s3(cluster):
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    client.put_object(Bucket="trips", Key="source", Body=CONTENT)
    return client


def start_copy(cluster, url, target="/trips/copy", headers=None):
    """Returns the connection once the response has begun."""
    connection = RawClient(url, cluster.credentials).start_request("PUT", target, COPY_HEADERS | (headers or {}))
    assert select.select([connection], [], [], PYARROW_TIMEOUT_S)[0]
    return connection


@pytest.mark.parametrize("is_part", [False, True])
def test_slow_copy_sends_a_byte_within_pyarrows_timeout(cluster, s3, is_part):
    upload = {"Bucket": "trips", "Key": "copy"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    query = f"?partNumber=1&uploadId={upload['UploadId']}" if is_part else ""
    with pause_nodes(cluster, list_names(cluster, "target")):
        connection = start_copy(cluster, cluster.endpoints[0], f"/trips/copy{query}")
    with connection:
        response = read_response(connection)
    assert response.status == 200
    etag = ElementTree.fromstring(response.body).findtext("{*}ETag")
    if is_part:
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    else:
        assert s3.head_object(Bucket="trips", Key="copy")["ETag"] == etag
    assert read_object(s3, "trips", "copy") == CONTENT


@pytest.mark.parametrize("proxy", [None, "haproxy", "nginx"])
def test_late_failure_of_a_copy_is_no_complete_response(cluster, s3, tmp_path, proxy):
    with run_proxy(proxy, tmp_path, cluster.endpoints) if proxy else contextlib.nullcontext() as url:
        with pause_nodes(cluster, list_names(cluster, "target")):
            connection = start_copy(cluster, url or cluster.endpoints[0], headers={"If-Match": '"other"'})
        with connection, pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            read_response(connection)
    assert list_keys(s3, "trips") == ["source"]


def test_late_failure_of_a_copy_has_its_status_for_the_aws_s3_commands(cluster, s3):
    headers = COPY_HEADERS | {"If-Match": '"other"', "User-Agent": "aws-cli/2 md/command#s3.cp"}
    with pause_nodes(cluster, list_names(cluster, "target")):
        connection = RawClient(cluster.endpoints[0], cluster.credentials).start_request("PUT", "/trips/copy", headers)
        select.select([connection], [], [], 1.5)
    with connection:
        assert read_response(connection).status in (404, 503)


@pytest.mark.parametrize("proxy", ["haproxy", "nginx"])
def test_copy_that_is_abandoned_during_its_response_does_not_execute(cluster, s3, tmp_path, proxy):
    with run_proxy(proxy, tmp_path, cluster.endpoints) as url:
        with pause_nodes(cluster, list_names(cluster, "target")), start_copy(cluster, url) as connection:
            assert connection.recv(MIB).startswith(b"HTTP/1.1 200")
            connection.close()
            time.sleep(0.5)  # The gateway sends nothing meanwhile, so the proxy must notice the close by itself.
        wait_until(
            lambda: cluster.sum_metric("gateway-0", "zonestore_s3_requests_total", operation="CopyObject") == 1,
            "the copy has ended",
        )
    assert list_keys(s3, "trips") == ["source"]
