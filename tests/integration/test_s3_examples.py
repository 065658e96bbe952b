import random
import subprocess
import sys

from support.process import REPOSITORY_ROOT, run_command, run_failing_command, wait_until
from support.s3 import MIB, list_keys, make_client_environment

KEY = "vehicle-1/trip"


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
    uploader = [sys.executable, REPOSITORY_ROOT / "examples/vehicle_uploader.py", recording, bucket, KEY]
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
    assert s3.head_object(Bucket=bucket, Key=KEY)["ResponseMetadata"]["HTTPHeaders"]["x-zonestore-final"] == "true"


def test_examples_report_errors_in_one_line(shared_cluster, bucket, tmp_path):
    environment = make_client_environment(shared_cluster.endpoints[0], shared_cluster.credentials)
    path = tmp_path / "missing"
    for script, *arguments in [("trip_reader.py", bucket, KEY, path), ("vehicle_uploader.py", path, bucket, KEY)]:
        command = [sys.executable, REPOSITORY_ROOT / "examples" / script, *arguments]
        [line] = run_failing_command(*command, environment=environment).splitlines()
        assert f"{bucket}/{KEY}: " in line
    assert list(tmp_path.iterdir()) == []
