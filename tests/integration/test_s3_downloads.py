"""Downloads during which the object changes or the connection closes."""

import os
import random
import signal
import subprocess
import time
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import IncompleteReadError, ResponseStreamingError
from support.known_issues import expect_failure
from support.process import wait_until
from support.relay import run_relay
from support.s3 import MIB, append_object, create_client, expect_error, make_client_environment, read_object

KEY = "trip"
RCLONE = ["rclone", f"--config={os.devnull}", "--s3-provider=Other", "--s3-env-auth", "--s3-endpoint=http://{address}"]
S3CMD = ["s3cmd", f"--config={os.devnull}", "--no-ssl", "--host={address}", "--host-bucket={address}"]
S5CMD = ["s5cmd", "--endpoint-url=http://{address}"]
READ_LEASE_DURATION_S = 10
TARGET_OPTIONS = {"targets": 3, "drives": 1, "drive_size": "384MiB", "zone_size": "2MiB", "backend": "memory"}


class AbortedDownloadError(Exception):
    pass


class WrongDownloadError(Exception):
    pass


class Download:
    """A started GET of an object that has several pages of locations, and fills most of its zones alone."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.s3 = create_client(cluster.endpoints[0], cluster.credentials)
        self.s3.create_bucket(Bucket="trips")
        self.content = random.randbytes(100 * MIB)
        append_object(self.s3, "trips", KEY, 0, self.content)
        self.start_get(gateway_index=0)

    def start_get(self, gateway_index):
        self.s3 = create_client(self.cluster.endpoints[gateway_index], self.cluster.credentials)
        self.body = self.s3.get_object(Bucket="trips", Key=KEY)["Body"]
        self.prefix = self.body.read(8 * MIB)

    def verify_remaining_bytes(self):
        try:
            is_equal = self.prefix + self.body.read() == self.content
        except (IncompleteReadError, ResponseStreamingError) as error:
            raise AbortedDownloadError from error
        assert is_equal

    def write_other_objects(self, object_count):
        for index in range(object_count):
            self.s3.put_object(Bucket="trips", Key=f"other-{index}", Body=bytes(20 * MIB))
            self.prefix += self.body.read(2 * MIB)  # Avoids the timeout for stalled readers.

    def count_reset_replicas(self):
        return self.cluster.sum_metric("gateway-0", "zonestore_gc_reset_replicas_total")


@pytest.fixture
def download(start_cluster):
    return Download(start_cluster(gateways=1, **TARGET_OPTIONS))


def test_get_continues_after_an_overwrite(download):
    download.s3.put_object(Bucket="trips", Key=KEY, Body=b"new")
    assert read_object(download.s3, "trips", KEY) == b"new"
    download.verify_remaining_bytes()


def test_zones_of_a_deleted_object_are_reset_only_after_its_get(download):
    download.s3.delete_object(Bucket="trips", Key=KEY)
    with expect_error(404, "NoSuchKey"):
        read_object(download.s3, "trips", KEY)
    download.write_other_objects(5)  # Displaces the deleted object from the log's tail, which GC ignores.
    time.sleep(READ_LEASE_DURATION_S + 2)
    reset_count = download.count_reset_replicas()
    download.verify_remaining_bytes()
    wait_until(lambda: download.count_reset_replicas() >= reset_count + 100, "GC resets the object's zones")


def test_get_of_a_deleted_object_continues_after_a_failover(start_cluster):
    download = Download(start_cluster(gateways=2, **TARGET_OPTIONS))
    owner = download.cluster.locate_object("trips", KEY)["owner"]
    download.start_get(gateway_index=1 if owner == "gateway-0" else 0)
    download.s3.delete_object(Bucket="trips", Key=KEY)
    download.cluster.signal_node(owner, signal.SIGKILL)
    download.write_other_objects(1)
    time.sleep(READ_LEASE_DURATION_S + 3)
    download.verify_remaining_bytes()


def test_get_of_a_deleted_object_continues_although_writes_need_its_zones(download):
    download.s3.delete_object(Bucket="trips", Key=KEY)
    download.write_other_objects(13)
    download.verify_remaining_bytes()


def test_stalled_get_of_a_deleted_object_does_not_deny_its_zones_to_writes(download):
    download.s3.delete_object(Bucket="trips", Key=KEY)
    for index in range(16):
        download.s3.put_object(Bucket="trips", Key=f"other-{index}", Body=bytes(20 * MIB))
    with pytest.raises(AbortedDownloadError):
        download.verify_remaining_bytes()


@pytest.fixture
def content(s3, bucket):
    data = random.randbytes(4 * MIB)
    append_object(s3, bucket, KEY, 0, data)
    yield data
    s3.delete_object(Bucket=bucket, Key=KEY)


@pytest.fixture
def run_client(shared_cluster, bucket, tmp_path):
    """Returns a function that runs a client through a relay, and returns its CompletedProcess and its download."""

    def run_through_relay(arguments, **callbacks):
        path = tmp_path / "output"
        with run_relay(shared_cluster.endpoints[0], **callbacks) as url:
            values = {"address": urlsplit(url).netloc, "object": f"{bucket}/{KEY}", "path": path}
            command = [argument.format(**values) for argument in arguments]
            environment = make_client_environment(url, shared_cluster.credentials)
            result = subprocess.run(command, env=environment, capture_output=True, timeout=120, check=False)
        return result, path.read_bytes() if path.exists() else result.stdout

    return run_through_relay


def run_disconnected_client(run_client, arguments, action=lambda: None):
    """Calls `action` and closes the connection once, after 1 MiB. Returns the download of a client that succeeds."""
    byte_count = 0

    def forward_response(data):
        nonlocal byte_count
        reaches_limit = byte_count < MIB <= byte_count + len(data)
        byte_count += len(data)
        if reaches_limit:
            action()
        return not reaches_limit

    result, received = run_client(arguments, on_response=forward_response)
    assert result.returncode == 0, result.stderr
    assert byte_count >= 4 * MIB
    return received


@expect_failure(WrongDownloadError, "overwrite-aborts-download")
@pytest.mark.parametrize(
    "arguments", [[*RCLONE, "cat", ":s3:{object}"], [*S3CMD, "get", "s3://{object}", "{path}"]], ids=["rclone", "s3cmd"]
)
def test_resumed_download_has_one_version(s3, bucket, content, run_client, arguments):
    new_content = random.randbytes(len(content))
    received = run_disconnected_client(
        run_client, arguments, lambda: s3.put_object(Bucket=bucket, Key=KEY, Body=new_content)
    )
    if received.startswith(content[:100]) and received.endswith(new_content[-100:]):
        raise WrongDownloadError
    assert received in (content, new_content)


@pytest.mark.parametrize(
    "arguments",
    [
        ["cp", "s3://{object}", "{path}"],
        pytest.param(["cat", "s3://{object}"], marks=expect_failure(WrongDownloadError, "s5cmd-cat-truncates")),
    ],
    ids=["cp", "cat"],
)
def test_s5cmd_resumes_after_a_closed_connection(content, run_client, arguments):
    received = run_disconnected_client(run_client, S5CMD + arguments)
    if 0 < len(received) <= MIB and content.startswith(received):
        raise WrongDownloadError
    assert received == content


@pytest.mark.parametrize(
    "stream_count", [0, pytest.param(4, marks=expect_failure(AbortedDownloadError, "rclone-refuses-growing-trip"))]
)
def test_rclone_downloads_a_growing_trip_above_its_cutoff(s3, bucket, content, run_client, stream_count):
    def append_before_get(data):
        if data.startswith(f"GET /{bucket}/{KEY}".encode()):
            append_object(s3, bucket, KEY, len(content), b"more")  # Its repetitions are retries.
        return True

    options = ["--retries=1", "--multi-thread-cutoff=1M", f"--multi-thread-streams={stream_count}"]
    result, received = run_client([*RCLONE, *options, "copyto", ":s3:{object}", "{path}"], on_request=append_before_get)
    if result.returncode != 0 and b"sizes differ" in result.stderr:
        raise AbortedDownloadError
    assert result.returncode == 0, result.stderr
    assert received == content + b"more"
