"""Which mutations wait for their client's close, and that the marks which decide it outlive their owner."""

import contextlib
import hashlib
import random
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import requests
from support.faults import kill_nodes, list_names, start_nodes, wait_until_healthy
from support.operations import SMALL_SHAPE, connect_client
from support.process import wait_until
from support.proxy import run_proxy
from support.raw_http import RawClient, read_response
from support.s3 import append_object, create_client, list_keys, read_object
from support.signing_clock import use_signing_clock

BUCKET = "trips"
SHAPE = SMALL_SHAPE | {"backend": "memory", "drive_size": "256MiB"}
PROXIES = ["haproxy", "nginx"]


def prepare_cluster(cluster, **settings):
    for name, value in settings.items():
        cluster.configure_gateways(name, value)
    wait_until_healthy(cluster)
    connect_client(cluster).create_bucket(Bucket=BUCKET)
    return cluster


def count_waits(cluster):
    metric = "zonestore_gateway_late_request_waits_total"
    return sum(cluster.sum_metric(name, metric) for name in list_names(cluster, "gateway"))


@contextlib.contextmanager
def expect_waits(cluster, expected_count):
    start_count = count_waits(cluster)
    yield
    assert count_waits(cluster) - start_count == expected_count


def restart_gateways(cluster, client):
    kill_nodes(cluster, list_names(cluster, "gateway"))
    start_nodes(cluster, list_names(cluster, "gateway"))
    wait_until(lambda: client.send_request("PUT", f"/{BUCKET}/other").status == 200, "the range has a new owner")


def format_request(client, method, key, headers=None, body=b""):
    return client.format_head(method, f"/{BUCKET}/{key}", (headers or {}) | {"Content-Length": str(len(body))}) + body


def deliver_request(client, request):
    with client.open_connection() as connection:
        connection.sendall(request)
        return read_response(connection).status


@pytest.mark.parametrize("proxy", PROXIES)
def test_mutations_that_cannot_be_late_do_not_wait_behind_a_proxy(start_cluster, tmp_path, proxy):
    cluster = prepare_cluster(start_cluster(**SHAPE), trusted_proxies=["127.0.0.1"])
    with run_proxy(proxy, tmp_path, cluster.endpoints) as url, expect_waits(cluster, 1):
        s3 = create_client(url, cluster.credentials)
        for offset_s in (0, -300, 300):
            with use_signing_clock(lambda offset_s=offset_s: time.time() + offset_s):
                for offset in range(3):
                    append_object(create_client(url, cluster.credentials), BUCKET, f"trip{offset_s}", offset, b"a")
                arguments = {"Bucket": BUCKET, "Key": f"object{offset_s}"}
                for _ in range(2):
                    s3.put_object(**arguments, Body=b"first")
                    s3.put_object(**arguments, Body=b"second")
                    s3.put_object_tagging(**arguments, Tagging={"TagSet": []})
                    s3.delete_object(**arguments)

        client = RawClient(url, cluster.credentials)
        client.send_request("PUT", f"/{BUCKET}/counter", body=b"0")

        def increment_counter(_):
            response = client.send_request("GET", f"/{BUCKET}/counter")
            request = ({"If-Match": response.headers["ETag"]}, b"%d" % (int(response.body) + 1))
            return client.send_request("PUT", f"/{BUCKET}/counter", *request).status

        with ThreadPoolExecutor(4) as executor:
            statuses = list(executor.map(increment_counter, range(80)))
        assert set(statuses) <= {200, 412}
        assert int(read_object(s3, BUCKET, "counter")) == statuses.count(200) >= 20
        s3.put_object(Bucket=BUCKET, Key="counter")  # Only this one waits.


@pytest.mark.parametrize("proxy", PROXIES)
def test_client_cannot_claim_the_connection_of_another(start_cluster, tmp_path, proxy):
    cluster = prepare_cluster(start_cluster(**SHAPE | {"gateways": 1}), trusted_proxies=["127.0.0.1"])
    with run_proxy(proxy, tmp_path, cluster.endpoints) as url:
        client = RawClient(url, cluster.credentials)
        claim = b"\r\nX-Forwarded-Connection: claimed 1\r\n\r\n"
        with expect_waits(cluster, 1):
            for _ in range(2):
                assert deliver_request(client, format_request(client, "PUT", "key")[:-4] + claim) == 200

        # An earlier proxy may send the requests of many clients on one connection.
        with client.open_connection() as connection, expect_waits(cluster, 1):
            for _ in range(2):
                connection.sendall(format_request(client, "PUT", "other")[:-2] + b"X-Forwarded-For: 10.0.0.9\r\n\r\n")
                assert read_response(connection).status == 200


def test_connection_of_an_untrusted_proxy_is_no_proof(start_cluster, tmp_path):
    cluster = prepare_cluster(start_cluster(**SHAPE))
    with run_proxy("haproxy", tmp_path, cluster.endpoints) as url, expect_waits(cluster, 1):
        s3 = create_client(url, cluster.credentials)
        for _ in range(2):
            s3.put_object(Bucket=BUCKET, Key="key")


def test_only_a_fresh_etag_is_a_proof_after_a_failover(start_cluster):
    cluster = prepare_cluster(start_cluster(**SHAPE))
    s3, client = connect_client(cluster), RawClient(cluster.endpoints[0], cluster.credentials)

    def replace_object(old_body, new_body):
        condition = {"If-Match": hashlib.md5(old_body).hexdigest()}
        assert client.send_request("PUT", f"/{BUCKET}/key", condition, new_body).status == 200

    s3.put_object(Bucket=BUCKET, Key="key", Body=b"first")
    replace_object(b"first", b"second")
    restart_gateways(cluster, client)
    with expect_waits(cluster, 0):
        replace_object(b"second", b"third")
        replace_object(b"third", b"first")
    with expect_waits(cluster, 1):
        replace_object(b"first", b"fourth")


def test_marks_refuse_late_requests_after_a_failover_without_any_wait_for_the_close(start_cluster):
    """The test is the relay: it delivers each request late, and withholds the close."""
    cluster = prepare_cluster(start_cluster(**SHAPE), close_wait_ms=0)
    s3, client = connect_client(cluster), RawClient(cluster.endpoints[0], cluster.credentials)
    for key in "deleted", "tagged", "appended":
        append_object(s3, BUCKET, key, 0, b"old")
    s3.put_object(Bucket=BUCKET, Key="removed")
    late_requests = [
        format_request(client, "PUT", "deleted"),
        format_request(client, "PUT", "removed"),
        format_request(client, "PUT", "missing"),
        format_request(client, "DELETE", "tagged?tagging"),
        format_request(client, "DELETE", "appended"),
    ]
    time.sleep(2)
    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in ("deleted", "removed", "missing")]})
    tags = [{"Key": "state", "Value": "new"}]
    s3.put_object_tagging(Bucket=BUCKET, Key="tagged", Tagging={"TagSet": tags})
    append_object(s3, BUCKET, "appended", 3, b"new")
    restart_gateways(cluster, client)

    with ThreadPoolExecutor(len(late_requests)) as executor, expect_waits(cluster, len(late_requests)):
        assert set(executor.map(lambda request: deliver_request(client, request), late_requests)) == {503}
    assert list_keys(s3, BUCKET) == ["appended", "other", "tagged"]
    assert s3.get_object_tagging(Bucket=BUCKET, Key="tagged")["TagSet"] == tags
    with expect_waits(cluster, 0):
        assert client.send_request("PUT", f"/{BUCKET}/missing").status == 200


@pytest.mark.parametrize("offset_s", [-300, 300])
def test_wrong_clock_deletes_the_objects_of_another_writer_at_its_retry(start_cluster, tmp_path, offset_s):
    cluster = prepare_cluster(start_cluster(**SHAPE))
    s3 = connect_client(cluster)
    keys = [str(index) for index in range(300)]
    for key in keys:
        s3.put_object(Bucket=BUCKET, Key=key)
    with run_proxy("haproxy", tmp_path, cluster.endpoints) as url, use_signing_clock(lambda: time.time() + offset_s):
        skewed = create_client(url, cluster.credentials, retries={"mode": "standard", "total_max_attempts": 3})
        response = skewed.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    assert response["ResponseMetadata"]["RetryAttempts"] >= 1
    assert list_keys(s3, BUCKET) == []


def test_late_part_does_not_replace_a_later_one(start_cluster):
    cluster = prepare_cluster(start_cluster(**SHAPE))
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    upload_id = re.search(rb"<UploadId>(\w+)<", client.send_request("POST", f"/{BUCKET}/key?uploads").body)[1].decode()
    target = f"key?uploadId={upload_id}&partNumber=1"
    late_request = format_request(client, "PUT", target, body=random.randbytes(8))
    time.sleep(1.5)
    etag = client.send_request("PUT", f"/{BUCKET}/{target}", body=b"later").headers["ETag"]
    with expect_waits(cluster, 1):
        assert deliver_request(client, late_request) == 503
    s3, upload = connect_client(cluster), {"Bucket": BUCKET, "Key": "key", "UploadId": upload_id}
    assert [part["ETag"] for part in s3.list_parts(**upload)["Parts"]] == [etag]

    # A presigned part shows no delay, so it waits for its close if it replaces one.
    for part_number, wait_count in (1, 1), (2, 0):
        url = s3.generate_presigned_url("upload_part", upload | {"PartNumber": part_number})
        with expect_waits(cluster, wait_count):
            assert requests.put(url, b"presigned", timeout=60).status_code == 200

    url = urlsplit(s3.generate_presigned_url("upload_part", upload | {"PartNumber": 1}))
    request = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 4\r\n\r\nlate"
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(request.encode())
        connection.shutdown(socket.SHUT_WR)
        assert read_response(connection).status == 503
    assert s3.list_parts(**upload)["Parts"][0]["Size"] == len(b"presigned")


def test_fast_clock_hides_no_delay_on_a_connection_that_has_shown_it(start_cluster):
    cluster = prepare_cluster(start_cluster(**SHAPE))
    s3, client = connect_client(cluster), RawClient(cluster.endpoints[0], cluster.credentials)
    with client.open_connection() as connection:
        with use_signing_clock(lambda: time.time() + 3):
            connection.sendall(format_request(client, "PUT", "key", body=b"old"))
            assert read_response(connection).status == 200
        time.sleep(1)
        s3.put_object(Bucket=BUCKET, Key="key", Body=b"new")
        with expect_waits(cluster, 1):  # Its current signature is 3 s old by that clock.
            connection.sendall(format_request(client, "PUT", "key", {"x-amz-write-offset-bytes": "3"}, b"late"))
            assert read_response(connection).status == 200


def test_late_copy_of_an_append_does_not_restore_its_lifted_hold(start_cluster):
    cluster = prepare_cluster(start_cluster(**SHAPE))
    s3, client = connect_client(cluster), RawClient(cluster.endpoints[0], cluster.credentials)
    headers = {"x-amz-write-offset-bytes": "0", "x-amz-object-lock-legal-hold": "ON"}
    request = format_request(client, "PUT", "trip", headers, b"incident")
    assert deliver_request(client, request) == 200
    time.sleep(2)
    s3.put_object_legal_hold(Bucket=BUCKET, Key="trip", LegalHold={"Status": "OFF"})
    assert deliver_request(client, request) == 503
    assert s3.get_object_legal_hold(Bucket=BUCKET, Key="trip")["LegalHold"]["Status"] == "OFF"
