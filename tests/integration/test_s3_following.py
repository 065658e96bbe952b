"""A GET with x-zonestore-follow streams a trip until it is closed."""

import contextlib
import http.client
import random
import signal
import socket
import subprocess
import time
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import ResponseStreamingError
from support.process import wait_until
from support.proxy import run_proxy
from support.raw_http import RawClient
from support.s3 import KIB, MIB, append_object, create_client, expect_error

FOLLOW = {"x-zonestore-follow": "true"}
FRAGMENTED_MP4 = ("-f", "mp4", "-movflags", "frag_keyframe+empty_moov")
FRAME_RATE = 25
KEY = "vehicle/trip"
VIDEO_DURATION_S = 6


class Trip:
    def __init__(self, endpoint, credentials, bucket):
        self.bucket = bucket
        self.path = f"/{bucket}/{KEY}"
        self.content = b""
        self.client = create_client(endpoint, credentials, retries={"total_max_attempts": 10})
        self.raw_client = RawClient(endpoint, credentials)

    def append_bytes(self, body):
        response = append_object(self.client, self.bucket, KEY, len(self.content), body)
        self.content += body
        return response

    def close(self, body=b""):
        headers = {"x-amz-write-offset-bytes": str(len(self.content)), "x-zonestore-final": "true"}
        assert self.raw_client.send_request("PUT", self.path, headers, body).status == 200
        self.content += body


@pytest.fixture
def trip(shared_cluster, bucket):
    return Trip(shared_cluster.endpoints[0], shared_cluster.credentials, bucket)


def follow_trip(endpoint, credentials, bucket, **arguments):
    client = create_client(endpoint, credentials)
    client.meta.events.register("before-call.s3.GetObject", lambda params, **_: params["headers"].update(FOLLOW))
    return client.get_object(Bucket=bucket, Key=KEY, **arguments)


def presign_follow(endpoint, credentials, bucket, expires_s=600):
    client = create_client(endpoint, credentials)
    client.meta.events.register("before-sign.s3.GetObject", lambda request, **_: request.params.update(FOLLOW))
    return client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": KEY}, ExpiresIn=expires_s)


@contextlib.contextmanager
def open_url(url):
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=60)) as connection:
        connection.request("GET", f"{parts.path}?{parts.query}")
        yield connection.getresponse()


def encode_video(*format_arguments):
    source = f"testsrc2=duration={VIDEO_DURATION_S}:size=320x240:rate={FRAME_RATE}"
    command = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, "-c:v", "libx264", "-preset", "ultrafast"]
    return subprocess.check_output([*command, "-g", "12", "-pix_fmt", "yuv420p", *format_arguments, "-"])


def test_boto3_receives_each_append_before_the_next_one(shared_cluster, trip):
    trip.append_bytes(b"first")
    responses = [follow_trip(url, shared_cluster.credentials, trip.bucket) for url in shared_cluster.endpoints * 2]
    for response in responses:
        assert response["ResponseMetadata"]["HTTPStatusCode"] == 200
        assert response["ResponseMetadata"]["HTTPHeaders"]["transfer-encoding"] == "chunked"
        assert response["Body"].read(5) == b"first"
    for size in (1, 64 * KIB, 3 * MIB, 1000):
        body = random.randbytes(size)
        trip.append_bytes(body)
        assert all(response["Body"].read(size) == body for response in responses)
    trip.close(b"last")
    assert [response["Body"].read() for response in responses] == [b"last"] * 4
    assert (
        follow_trip(shared_cluster.endpoints[1], shared_cluster.credentials, trip.bucket)["Body"].read() == trip.content
    )


def test_range_resumes_only_the_same_trip(shared_cluster, trip):
    def follow_from(offset, **arguments):
        endpoint = shared_cluster.endpoints[1]
        return follow_trip(endpoint, shared_cluster.credentials, trip.bucket, Range=f"bytes={offset}-", **arguments)

    etag = trip.append_bytes(b"012")["ETag"]
    trip.append_bytes(b"345")
    responses = {offset: follow_from(offset, IfMatch=etag) for offset in (0, 4, 6)}
    with expect_error(416, "InvalidRange") as headers:
        follow_from(7)
    assert "x-zonestore-final" not in headers
    trip.append_bytes(b"678")
    trip.close()
    for offset, response in responses.items():
        assert response["ResponseMetadata"]["HTTPStatusCode"] == 206
        assert response["ContentRange"] == f"bytes {offset}-9007199254740991/*"
        assert response["Body"].read() == trip.content[offset:]
    for headers in (FOLLOW, {}):
        response = trip.raw_client.send_request("GET", trip.path, headers | {"Range": "bytes=9-"})
        assert (response.status, response.headers["x-zonestore-final"]) == (416, "true")
    trip.client.put_object(Bucket=trip.bucket, Key=KEY, Body=b"another object")
    with expect_error(412, "PreconditionFailed"):
        follow_from(4, IfMatch=etag)


def test_invalid_requests_are_refused(shared_cluster, trip):
    assert trip.raw_client.send_request("GET", trip.path, FOLLOW).error == (404, "NoSuchKey")
    trip.append_bytes(b"data")
    trip.close()  # An accepted request ends.
    ranges = ("bytes=0-1", "bytes=-1", "bytes=0-1,3-", "bytes=1", "bytes=3-1", "lines=1-")
    for headers in ({"x-zonestore-follow": "yes"}, *(FOLLOW | {"Range": value} for value in ranges)):
        assert trip.raw_client.send_request("GET", trip.path, headers).error == (400, "InvalidArgument")
    assert trip.raw_client.send_request("GET", f"{trip.path}?partNumber=1", FOLLOW).error == (400, "InvalidRequest")
    assert trip.raw_client.send_request("GET", trip.path, {"x-zonestore-follow": "false"}).body == b"data"
    url = trip.client.generate_presigned_url("get_object", {"Bucket": trip.bucket, "Key": KEY})
    with open_url(f"{url}&x-zonestore-follow=true") as response:
        assert response.status == 403
    with expect_error(403, "AccessDenied"):
        follow_trip(
            shared_cluster.endpoints[0],
            shared_cluster.issue_credentials(trip.bucket, "vehicle/", "append"),
            trip.bucket,
        )


@pytest.mark.parametrize("cause", ["delete", "overwrite", "revocation"])
def test_stream_is_aborted(shared_cluster, trip, cause):
    trip.append_bytes(b"data")
    credentials = shared_cluster.issue_credentials(trip.bucket, "vehicle/", "read")
    body = follow_trip(shared_cluster.endpoints[1], credentials, trip.bucket)["Body"]
    assert body.read(4) == b"data"
    if cause == "delete":
        trip.client.delete_object(Bucket=trip.bucket, Key=KEY)
    elif cause == "overwrite":
        trip.client.put_object(Bucket=trip.bucket, Key=KEY, Body=b"a longer object")
    else:
        shared_cluster.run_command("credential", "revoke", credentials["access_key_id"])
    with pytest.raises(ResponseStreamingError):
        body.read(1)


def test_expiration_of_the_url_aborts_the_stream(shared_cluster, trip):
    trip.append_bytes(b"data")
    with open_url(presign_follow(shared_cluster.endpoints[0], shared_cluster.credentials, trip.bucket, 5)) as response:
        assert response.read(4) == b"data"
        with pytest.raises(http.client.IncompleteRead):
            response.read()


# A follower that is blocked in a write, and so holds its bytes, would not notice the deletion.
def test_stalled_follower_waits_outside_a_write(shared_cluster, trip):
    def count_ended_followers():
        return shared_cluster.sum_metric("gateway-0", "zonestore_s3_requests_total", operation="FollowObject")

    initial_count = count_ended_followers()
    trip.append_bytes(random.randbytes(16 * MIB))
    with trip.raw_client.start_request("GET", trip.path, FOLLOW) as stalled:
        assert stalled.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
        resumed = follow_trip(shared_cluster.endpoints[1], shared_cluster.credentials, trip.bucket)["Body"]
        time.sleep(2)
        trip.append_bytes(b"more")
        assert resumed.read(len(trip.content)) == trip.content
        assert count_ended_followers() == initial_count
        trip.client.delete_object(Bucket=trip.bucket, Key=KEY)
        wait_until(lambda: count_ended_followers() > initial_count, "the stalled follower is aborted")


def test_silent_trip_is_followed_through_both_proxies(shared_cluster, trip, tmp_path):
    trip.append_bytes(b"first")
    with contextlib.ExitStack() as stack:
        bodies = []
        for proxy in ("haproxy", "nginx"):
            url = stack.enter_context(run_proxy(proxy, tmp_path, shared_cluster.endpoints))
            bodies.append(follow_trip(url, shared_cluster.credentials, trip.bucket)["Body"])
            bodies.append(stack.enter_context(open_url(presign_follow(url, shared_cluster.credentials, trip.bucket))))
        assert [body.read(5) for body in bodies] == [b"first"] * 4
        time.sleep(6)  # Exceeds nginx's proxy_read_timeout for other requests.
        trip.append_bytes(b"second")
        assert [body.read(6) for body in bodies] == [b"second"] * 4
        trip.client.delete_object(Bucket=trip.bucket, Key=KEY)
        for body in bodies:
            with pytest.raises((ResponseStreamingError, http.client.IncompleteRead)):
                body.read()


@pytest.mark.parametrize("proxy", ["haproxy", "nginx"])
def test_http_1_0_follower_is_refused_through_a_proxy(shared_cluster, trip, tmp_path, proxy):
    trip.append_bytes(b"first")
    with run_proxy(proxy, tmp_path, shared_cluster.endpoints) as url:
        parts = urlsplit(presign_follow(url, shared_cluster.credentials, trip.bucket))
        with socket.create_connection((parts.hostname, parts.port), timeout=60) as connection:
            connection.sendall(f"GET {parts.path}?{parts.query} HTTP/1.0\r\nHost: {parts.netloc}\r\n\r\n".encode())
            with contextlib.closing(http.client.HTTPResponse(connection)) as response:
                response.begin()
                assert response.status == 400
                assert b"needs HTTP/1.1" in response.read()


def test_stream_continues_after_its_owner_is_killed(start_cluster):
    cluster = start_cluster(gateways=2, targets=3, drives=1, drive_size="768MiB", backend="memory")
    client = create_client(cluster.endpoints[0], cluster.credentials)
    client.create_bucket(Bucket="trips")
    append_object(client, "trips", KEY, 0, b"first")
    owner = cluster.locate_object("trips", KEY)["owner"]
    endpoint = cluster.endpoints[1 if owner == "gateway-0" else 0]
    trip = Trip(endpoint, cluster.credentials, "trips")
    trip.content = b"first"
    body = follow_trip(endpoint, cluster.credentials, "trips")["Body"]
    assert body.read(5) == b"first"
    cluster.signal_node(owner, signal.SIGKILL)
    trip.append_bytes(b"second")
    assert body.read(6) == b"second"
    trip.close()
    assert body.read() == b""


@pytest.mark.parametrize(
    ("format_arguments", "input_arguments"),
    [(("-f", "mpegts"), ()), (FRAGMENTED_MP4, ("-seekable", "0"))],
    ids=["ts", "mp4"],
)
def test_ffmpeg_decodes_a_live_trip_to_its_close(shared_cluster, trip, format_arguments, input_arguments):
    video = encode_video(*format_arguments)
    output_arguments = ["-flush_packets", "1", "-f", "framecrc", "-"]
    command = ["ffmpeg", "-nostdin", "-v", "error", "-analyzeduration", "500000"]
    expected = subprocess.check_output([*command, "-i", "-", *output_arguments], input=video).splitlines(keepends=True)
    assert len(expected) > VIDEO_DURATION_S * FRAME_RATE
    trip.append_bytes(video[: len(video) // 2])
    url = presign_follow(shared_cluster.endpoints[1], shared_cluster.credentials, trip.bucket)
    with subprocess.Popen([*command, *input_arguments, "-i", url, *output_arguments], stdout=subprocess.PIPE) as player:
        try:
            lines = [player.stdout.readline() for _ in range(FRAME_RATE)]
            for offset in range(len(trip.content), len(video), 16 * KIB):
                trip.append_bytes(video[offset : offset + 16 * KIB])
            assert player.poll() is None
            trip.close()
            assert lines + player.stdout.readlines() == expected
            assert player.wait() == 0
        finally:
            player.kill()


def test_chromium_plays_a_live_trip_to_its_close(shared_cluster, trip, browser):
    def wait_for_video(condition):
        script = "const video = document.querySelector('video'); return [video.error?.message, %s]"
        wait_until(lambda: any(browser.execute_script(script % condition)), condition)
        assert browser.execute_script(script % condition) == [None, True]

    video = encode_video(*FRAGMENTED_MP4)
    trip.append_bytes(video[: len(video) // 2])
    browser.get(f"{shared_cluster.endpoints[1]}/_zonestore/health")
    browser.execute_script(
        "const video = document.body.appendChild(document.createElement('video'));"
        "Object.assign(video, {muted: true, src: arguments[0], playbackRate: 2}).play();",
        presign_follow(shared_cluster.endpoints[1], shared_cluster.credentials, trip.bucket),
    )
    wait_for_video("video.currentTime > 1")
    trip.append_bytes(video[len(trip.content) :])
    wait_for_video(f"video.currentTime > {VIDEO_DURATION_S / 2 + 0.5}")
    trip.close()
    wait_for_video(f"video.ended && video.currentTime > {VIDEO_DURATION_S - 0.2}")
