"""Gateways behind nginx and HAProxy."""

import contextlib
import http.client
import random
import signal
import socket
import struct
import time
from urllib.parse import urlsplit

import pytest
import requests
from support.operations import SMALL_SHAPE, connect_client
from support.process import wait_until
from support.proxy import run_proxy
from support.raw_http import RawClient
from support.s3 import KIB, MIB, create_client, expect_error, read_object

SLOW_READ_DURATION_S = 65
SINGLE_ATTEMPT = {"retries": {"total_max_attempts": 1}, "read_timeout": 20}


def wait_for_access_record(cluster, key):
    def find_lines():
        lines = (cluster.directory / "logs/gateway-0-access.log").read_text().splitlines()
        return [line for line in lines if "operation=GetObject" in line and f" key={key} " in line]

    wait_until(find_lines, f"the access log has key={key}")
    return dict(field.split("=") for field in find_lines()[0].split())


@pytest.mark.parametrize("size", [64 * KIB, 4 * MIB])
def test_request_after_refused_put_succeeds_behind_haproxy(s3, shared_cluster, bucket, tmp_path, size):
    with run_proxy("haproxy", tmp_path, shared_cluster.endpoints) as url:
        client = create_client(url, shared_cluster.issue_credentials(bucket, "own/", "write"), **SINGLE_ATTEMPT)
        for index in range(5):
            with expect_error(403, "AccessDenied"):
                client.put_object(Bucket=bucket, Key="other/key", Body=bytes(size))
            client.put_object(Bucket=bucket, Key="own/key", Body=bytes([index]))
            assert read_object(s3, bucket, "own/key") == bytes([index])


@pytest.mark.parametrize("proxy", ["haproxy", "nginx"])
def test_connection_survives_refusal_of_body_that_arrives_late(shared_cluster, bucket, tmp_path, proxy):
    with run_proxy(proxy, tmp_path, shared_cluster.endpoints) as url:
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)
        connection.connect()
        connection.auto_open = False
        for _ in range(5):
            connection.request("PUT", f"/{bucket}/key", headers={"Content-Length": str(64 * KIB)})
            time.sleep(0.05)
            connection.send(bytes(64 * KIB))
            assert b"AccessDenied" in connection.getresponse().read()
        connection.close()


def test_proxies_avoid_gateway_that_reaches_no_controller_and_no_target(start_cluster, shared_cluster, tmp_path):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    peer_names = [node["name"] for role in ("controller", "target") for node in cluster.list_nodes(role)]

    def fetch_status(url):
        return requests.get(url, timeout=20).status_code

    def are_all_answered(url):
        # HAProxy aborts a request that is in progress when it marks the gateway as down.
        try:
            return {fetch_status(url) for _ in range(6)} == {200}
        except requests.ConnectionError:
            return False

    def wait_for_readiness_status(expected_status):
        url = f"{cluster.endpoints[0]}/_zonestore/ready"
        wait_until(lambda: {fetch_status(url) for _ in range(20)} == {expected_status}, f"status={expected_status}")

    wait_for_readiness_status(200)
    for name in peer_names:
        cluster.signal_node(name, signal.SIGSTOP)
    wait_for_readiness_status(503)
    for proxy in ("haproxy", "nginx"):
        with run_proxy(proxy, tmp_path, [cluster.endpoints[0], shared_cluster.endpoints[0]]) as endpoint:
            # Only the connected gateway accepts these credentials.
            url = create_client(endpoint, shared_cluster.credentials).generate_presigned_url("list_buckets")
            wait_until(lambda url=url: are_all_answered(url), f"{proxy} avoids the gateway")
    for name in peer_names:
        cluster.signal_node(name, signal.SIGCONT)
    wait_for_readiness_status(200)


def test_error_names_signed_header_that_was_removed(shared_cluster, bucket):
    def remove_header(request, **_):
        del request.headers["x-amz-meta-camera_id"]

    client = create_client(shared_cluster.endpoints[0], shared_cluster.credentials)
    client.meta.events.register("before-send.s3.PutObject", remove_header)
    with pytest.raises(client.exceptions.ClientError, match="the signed header 'x-amz-meta-camera_id' is missing"):
        client.put_object(Bucket=bucket, Key="key", Metadata={"camera_id": "front"})


def test_access_log_names_client_of_aborted_download(s3, shared_cluster, raw_client, bucket):
    s3.put_object(Bucket=bucket, Key=bucket, Body=bytes(32 * MIB))
    with raw_client.start_request("GET", f"/{bucket}/{bucket}", {}) as connection:
        assert connection.recv(12) == b"HTTP/1.1 200"
        port = connection.getsockname()[1]
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    record = wait_for_access_record(shared_cluster, bucket)
    assert record["client"] == f"127.0.0.1:{port}"
    assert int(record["sent_bytes"]) < 32 * MIB


def test_slow_readers_stay_connected_behind_proxies(start_cluster, tmp_path):
    """A proxy's buffers hide these reads from the gateway for longer than its 30 s for other stalls."""
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    content = random.randbytes(32 * MIB)
    client.put_object(Bucket="trips", Key="trip", Body=content)
    with contextlib.ExitStack() as stack:
        responses = []
        for proxy in ("haproxy", "nginx"):
            raw_client = RawClient(
                stack.enter_context(run_proxy(proxy, tmp_path, cluster.endpoints)), cluster.credentials
            )
            for _ in range(2):
                connection = stack.enter_context(raw_client.start_request("GET", "/trips/trip", {}))
                responses.append(stack.enter_context(http.client.HTTPResponse(connection)))
                responses[-1].begin()
        offset = 0
        deadline = time.monotonic() + SLOW_READ_DURATION_S
        while time.monotonic() < deadline:
            for response in responses:
                assert response.read(KIB) == content[offset : offset + KIB]
            offset += KIB
            time.sleep(0.125)
        assert [response.read() == content[offset:] for response in responses] == [True] * len(responses)


def test_access_log_believes_only_trusted_proxies(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    cluster.configure_gateways("trusted_proxies", ["127.0.0.0/30", "::1"])
    connect_client(cluster).create_bucket(Bucket="trips")

    def get_forwarded_address(url, key, source_host, claimed_address):
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=20, source_address=(source_host, 0))
        connection.request("GET", f"/trips/{key}", headers={"X-Forwarded-For": claimed_address})
        connection.getresponse().read()
        connection.close()
        return wait_for_access_record(cluster, key).get("forwarded_for")

    for proxy in ("haproxy", "nginx"):
        with run_proxy(proxy, tmp_path, cluster.endpoints) as url:
            assert get_forwarded_address(url, proxy, "127.0.0.9", "127.0.0.66") == "127.0.0.9"
            assert get_forwarded_address(url, f"{proxy}-chain", "127.0.0.2", "127.0.0.66") == "127.0.0.66"
    assert get_forwarded_address(cluster.endpoints[0], "direct", "127.0.0.9", "127.0.0.66") is None
    assert get_forwarded_address(cluster.endpoints[0], "text", "127.0.0.1", "a status=200") == "invalid"
