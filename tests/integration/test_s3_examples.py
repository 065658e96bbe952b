import http.server
import random
import subprocess
import sys
import threading

import pytest
from support.process import REPOSITORY_ROOT, run_command, run_failing_command, wait_until
from support.s3 import KIB, MIB, append_object, list_keys, make_client_environment, read_object

KEY = "vehicle-1/trip"
UPLOADER = [sys.executable, REPOSITORY_ROOT / "examples/vehicle_uploader.py"]


def is_trip_closed(s3, bucket):
    return "x-zonestore-final" in s3.head_object(Bucket=bucket, Key=KEY)["ResponseMetadata"]["HTTPHeaders"]


@pytest.fixture
def vehicle_environment(shared_cluster, bucket):
    credentials = shared_cluster.issue_credentials(bucket, "vehicle-1/", "append")
    return make_client_environment(shared_cluster.endpoints[0], credentials)


def test_uploader_resumes_and_reader_downloads_open_trip(s3, shared_cluster, bucket, tmp_path):
    def make_environment(actions):
        credentials = shared_cluster.issue_credentials(bucket, "vehicle-1/", actions)
        return make_client_environment(shared_cluster.endpoints[0], credentials)

    def download_trip():
        endpoints = [f"--endpoint={endpoint}" for endpoint in shared_cluster.endpoints]
        reader = [sys.executable, REPOSITORY_ROOT / "examples/trip_reader.py", bucket, KEY, tmp_path / "output"]
        run_command(*reader, *endpoints, environment=make_environment("read"))
        return (tmp_path / "output").read_bytes()

    content = random.randbytes(40 * MIB)
    recording = tmp_path / "recording"
    recording.write_bytes(content[: 30 * MIB])
    uploader = [*UPLOADER, recording, bucket, KEY]
    environment = make_environment("append")
    with subprocess.Popen(uploader, env=environment) as process:
        wait_until(lambda: list_keys(s3, bucket), "the first append is stored")
        process.kill()

    recording.write_bytes(content)
    with subprocess.Popen([*uploader, "--final"], env=environment) as process:
        prefix = download_trip()
    assert process.returncode == 0
    assert prefix
    assert content.startswith(prefix)
    assert download_trip() == content
    assert is_trip_closed(s3, bucket)


@pytest.mark.parametrize("size", [0, 9 * MIB])
def test_uploader_closes_trip_that_is_already_complete(s3, shared_cluster, bucket, vehicle_environment, tmp_path, size):
    def count_appends():
        return shared_cluster.sum_metric("gateway-0", "zonestore_s3_requests_total", operation="AppendObject")

    recording = tmp_path / "recording"
    recording.write_bytes(random.randbytes(size))
    run_command(*UPLOADER, recording, bucket, KEY, environment=vehicle_environment)
    append_count = count_appends()
    for _ in range(2):
        run_command(*UPLOADER, recording, bucket, KEY, "--final", environment=vehicle_environment)
        assert is_trip_closed(s3, bucket)
    assert count_appends() == append_count + 2
    assert read_object(s3, bucket, KEY) == recording.read_bytes()


@pytest.mark.parametrize(
    ("algorithm", "regrown_size"), [("CRC32", 0), ("CRC32", 100 * KIB), ("CRC32", MIB), ("SHA1", MIB)]
)
def test_uploader_refuses_recording_that_lost_its_tail(
    s3, bucket, vehicle_environment, tmp_path, algorithm, regrown_size
):
    stored = random.randbytes(200 * KIB)
    for offset in (0, 100 * KIB):
        append_object(s3, bucket, KEY, offset, stored[offset : offset + 100 * KIB], ChecksumAlgorithm=algorithm)
    recording = tmp_path / "recording"
    recording.write_bytes(stored[: 100 * KIB] + random.randbytes(regrown_size))
    error = run_failing_command(*UPLOADER, recording, bucket, KEY, "--final", environment=vehicle_environment)
    assert "not a prefix of the recording" in error or "the stored bytes differ" in error
    assert read_object(s3, bucket, KEY) == stored
    assert not is_trip_closed(s3, bucket)


@pytest.mark.parametrize("algorithm", ["CRC32", "SHA1"])
def test_uploader_continues_a_closed_trip_under_a_new_key(
    s3, raw_client, bucket, vehicle_environment, tmp_path, algorithm
):
    def close_trip(key, size):
        headers = {"x-amz-write-offset-bytes": str(size), "x-zonestore-final": "true"}
        assert raw_client.send_request("PUT", f"/{bucket}/{key}", headers, b"").status == 200

    recording = tmp_path / "recording"
    append_object(s3, bucket, KEY, 0, b"ab", ChecksumAlgorithm=algorithm)
    close_trip(KEY, 2)
    recording.write_bytes(b"abcde")
    run_command(*UPLOADER, recording, bucket, KEY, environment=vehicle_environment)
    close_trip(f"{KEY}.from-2", 3)
    recording.write_bytes(b"abcdef")
    for _ in range(2):
        run_command(*UPLOADER, recording, bucket, KEY, "--final", environment=vehicle_environment)
    contents = {key: read_object(s3, bucket, key) for key in list_keys(s3, bucket)}
    assert contents == {KEY: b"ab", f"{KEY}.from-2": b"cde", f"{KEY}.from-5": b"f"}
    assert "x-zonestore-final" in raw_client.send_request("HEAD", f"/{bucket}/{KEY}.from-5").headers


@pytest.mark.parametrize("has_earlier_name", [False, True])
def test_continued_trip_keeps_its_extension(s3, raw_client, bucket, vehicle_environment, tmp_path, has_earlier_name):
    key = f"{KEY}.ts"
    headers = {"x-amz-write-offset-bytes": "0", "x-zonestore-final": "true"}
    assert raw_client.send_request("PUT", f"/{bucket}/{key}", headers, b"ab").status == 200
    if has_earlier_name:
        append_object(s3, bucket, f"{key}.from-2", 0, b"c")
    recording = tmp_path / "recording"
    recording.write_bytes(b"abcde")
    run_command(*UPLOADER, recording, bucket, key, environment=vehicle_environment)
    contents = {name: read_object(s3, bucket, name) for name in list_keys(s3, bucket)}
    assert contents == {key: b"ab", f"{key}.from-2" if has_earlier_name else f"{key}.from-2.ts": b"cde"}


def test_uploader_retries_status_507(shared_cluster, tmp_path):
    bodies = []

    class FullStoreHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_HEAD(self):
            self.send_response(404 if len(bodies) < 3 else 200)
            self.send_header("Content-Length", "5")
            self.end_headers()

        def do_PUT(self):
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(507 if len(bodies) < 3 else 200)
            self.send_header("x-amz-object-size", "5")
            self.send_header("Content-Length", "0")
            self.end_headers()

    recording = tmp_path / "recording"
    recording.write_bytes(b"frame")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), FullStoreHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = make_client_environment(f"http://127.0.0.1:{server.server_port}", shared_cluster.credentials)
        run_command(*UPLOADER, recording, "trips", KEY, environment=environment)
        server.shutdown()
    assert bodies == [b"frame"] * 3


def test_examples_report_errors_in_one_line(shared_cluster, bucket, tmp_path):
    environment = make_client_environment(shared_cluster.endpoints[0], shared_cluster.credentials)
    path = tmp_path / "missing"
    for script, *arguments in [("trip_reader.py", bucket, KEY, path), ("vehicle_uploader.py", path, bucket, KEY)]:
        command = [sys.executable, REPOSITORY_ROOT / "examples" / script, *arguments]
        [line] = run_failing_command(*command, environment=environment).splitlines()
        assert f"{bucket}/{KEY}: " in line
    assert list(tmp_path.iterdir()) == []
