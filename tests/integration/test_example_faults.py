"""The examples under concurrent appends and failing gateways."""

import io
import random
import socket
import subprocess
import sys

import pytest
from support.process import REPOSITORY_ROOT, run_command
from support.relay import run_relay
from support.s3 import MIB, append_object, make_client_environment, read_object

KEY = "trip"
UPLOADER = [sys.executable, REPOSITORY_ROOT / "examples/vehicle_uploader.py"]
READER = [sys.executable, REPOSITORY_ROOT / "examples/trip_reader.py"]


def run_interrupted_uploader(cluster, bucket, recording, method, action):
    """Calls `action` before the uploader's first request with `method` reaches the gateway."""
    pending_actions = [action]

    def delay_request(data):
        if data.startswith(method) and pending_actions:
            pending_actions.pop()()
        return True

    with run_relay(cluster.endpoints[0], on_request=delay_request) as url:
        environment = make_client_environment(url, cluster.credentials)
        command = [*UPLOADER, recording, bucket, KEY]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert not pending_actions
    return result


def test_uploader_resumes_after_multipart_upload(s3, shared_cluster, bucket, tmp_path):
    content = random.randbytes(10 * MIB)
    s3.upload_fileobj(io.BytesIO(content[: 9 * MIB]), bucket, KEY, {"ChecksumAlgorithm": "CRC32"})
    assert s3.head_object(Bucket=bucket, Key=KEY, ChecksumMode="ENABLED")["ChecksumCRC32"].endswith("-2")
    (tmp_path / "recording").write_bytes(content)
    environment = make_client_environment(shared_cluster.endpoints[0], shared_cluster.credentials)
    run_command(*UPLOADER, tmp_path / "recording", bucket, KEY, "--final", environment=environment)
    assert read_object(s3, bucket, KEY) == content


def test_uploader_fails_if_late_append_makes_trip_longer(s3, shared_cluster, bucket, tmp_path):
    recording = tmp_path / "recording"
    recording.write_bytes(b"ab")
    append_object(s3, bucket, KEY, 0, b"a")
    result = run_interrupted_uploader(
        shared_cluster, bucket, recording, b"PUT ", lambda: append_object(s3, bucket, KEY, 1, b"bc")
    )
    assert result.returncode == 1
    assert "not a prefix of the recording" in result.stderr


def test_uploader_does_not_extend_the_successor_of_its_trip(s3, shared_cluster, bucket, tmp_path):
    recording = tmp_path / "recording"
    recording.write_bytes(b"ab")
    append_object(s3, bucket, KEY, 0, b"a")
    result = run_interrupted_uploader(
        shared_cluster, bucket, recording, b"PUT ", lambda: s3.put_object(Bucket=bucket, Key=KEY, Body=b"x")
    )
    assert result.returncode == 1
    assert read_object(s3, bucket, KEY) == b"x"


def test_uploader_fails_if_its_trip_is_deleted_after_the_last_append(s3, shared_cluster, bucket, tmp_path):
    (tmp_path / "recording").write_bytes(b"ab")

    def delete_trip(data):
        if data.startswith(b"HEAD "):
            s3.delete_object(Bucket=bucket, Key=KEY)
        return True

    with run_relay(shared_cluster.endpoints[0], on_request=delete_trip) as url:
        environment = make_client_environment(url, shared_cluster.credentials)
        command = [*UPLOADER, tmp_path / "recording", bucket, KEY]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "was deleted or replaced" in result.stderr


def test_uploader_follows_the_owner_with_virtual_hosted_addressing(s3, shared_cluster, bucket, tmp_path):
    (tmp_path / "recording").write_bytes(b"ab")
    (tmp_path / "config").write_text("[default]\ns3 =\n  addressing_style = virtual\n")
    # It resolves BUCKET.localhost in place of a DNS record.
    (tmp_path / "sitecustomize.py").write_text(
        "import socket\n"
        "resolve_name = socket.getaddrinfo\n"
        "socket.getaddrinfo = lambda _, *arguments, **options: resolve_name('127.0.0.1', *arguments, **options)\n"
    )
    endpoint = shared_cluster.endpoints[0].replace("127.0.0.1", "localhost")
    environment = make_client_environment(endpoint, shared_cluster.credentials)
    environment |= {"AWS_CONFIG_FILE": str(tmp_path / "config"), "PYTHONPATH": str(tmp_path)}
    run_command(*UPLOADER, tmp_path / "recording", bucket, f"vehicle/{KEY}", "--follow-owner", environment=environment)
    assert read_object(s3, bucket, f"vehicle/{KEY}") == b"ab"


def test_uploader_continues_if_its_trip_is_closed_after_the_head(s3, raw_client, shared_cluster, bucket, tmp_path):
    recording = tmp_path / "recording"
    recording.write_bytes(b"ab")
    append_object(s3, bucket, KEY, 0, b"a")
    headers = {"x-amz-write-offset-bytes": "1", "x-zonestore-final": "true"}
    result = run_interrupted_uploader(
        shared_cluster, bucket, recording, b"PUT ", lambda: raw_client.send_request("PUT", f"/{bucket}/{KEY}", headers)
    )
    assert result.returncode == 0, result.stderr
    assert read_object(s3, bucket, f"{KEY}.from-1") == b"b"


def test_uploader_continues_after_a_late_first_append(s3, shared_cluster, bucket, tmp_path):
    recording = tmp_path / "recording"
    recording.write_bytes(b"ab")
    result = run_interrupted_uploader(
        shared_cluster, bucket, recording, b"PUT ", lambda: append_object(s3, bucket, KEY, 0, b"a")
    )
    assert result.returncode == 0
    assert read_object(s3, bucket, KEY) == b"ab"


@pytest.mark.parametrize("method", [b"HEAD ", b"PUT "])
def test_uploader_succeeds_if_another_run_uploads_new_bytes(s3, shared_cluster, bucket, tmp_path, method):
    def upload_grown_recording():
        recording.write_bytes(b"abc")
        append_object(s3, bucket, KEY, 1, b"bc")

    recording = tmp_path / "recording"
    recording.write_bytes(b"ab")
    append_object(s3, bucket, KEY, 0, b"a")
    result = run_interrupted_uploader(shared_cluster, bucket, recording, method, upload_grown_recording)
    assert (result.returncode, result.stdout) == (0, f"{bucket}/{KEY} has 3 bytes\n")


@pytest.mark.parametrize("fault", ["dead", "paused", "truncated_body"])
def test_reader_survives_gateway_failure(s3, shared_cluster, bucket, tmp_path, fault):
    content = random.randbytes(17 * MIB)
    append_object(s3, bucket, KEY, 0, content)
    endpoint = shared_cluster.endpoints[0]
    response_sizes = []

    def truncate_one_response(data):
        response_sizes.append(len(data))
        return not sum(response_sizes[:-1]) < MIB <= sum(response_sizes)

    with socket.socket() as failed_gateway, run_relay(endpoint, on_response=truncate_one_response) as relay_url:
        failed_gateway.bind(("127.0.0.1", 0))
        if fault == "paused":
            failed_gateway.listen()
        urls = [f"http://127.0.0.1:{failed_gateway.getsockname()[1]}", endpoint]
        options = [f"--endpoint={url}" for url in ([relay_url] if fault == "truncated_body" else urls)]
        environment = make_client_environment(endpoint, shared_cluster.credentials)
        run_command(*READER, bucket, KEY, tmp_path / "output", "--threads=1", *options, environment=environment)
    assert (tmp_path / "output").read_bytes() == content
