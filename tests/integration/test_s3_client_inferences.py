"""What clients conclude from dates, ETags and errors."""

import os
import subprocess
import time

import pytest
import s3fs
from support.process import run_command
from support.s3 import append_object, list_keys, make_client_environment


class WrongInferenceError(Exception):
    pass


def expect_failure(journal_name):
    return pytest.mark.xfail(strict=True, raises=WrongInferenceError, reason=f"journal/bugs/{journal_name}.md")


@pytest.fixture
def endpoint(shared_cluster):
    return shared_cluster.endpoints[0]


@pytest.fixture
def environment(shared_cluster, endpoint):
    return make_client_environment(endpoint, shared_cluster.credentials)


@pytest.fixture
def open_file_system(shared_cluster, endpoint):
    key, secret = (shared_cluster.credentials[name] for name in ("access_key_id", "secret_access_key"))
    return lambda **options: s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=endpoint, **options)


def test_rclone_does_not_take_an_appended_upload_for_old(s3, bucket, endpoint, environment, tmp_path):
    rclone = ["rclone", f"--config={os.devnull}", "--s3-provider=Other", "--s3-env-auth", f"--s3-endpoint={endpoint}"]
    path = tmp_path / "recording"
    path.write_bytes(b"a")
    os.utime(path, (time.time() - 2 * 86400,) * 2)
    for key in "old", "trip":
        run_command(*rclone, "copyto", path, f":s3:{bucket}/{key}", environment=environment)
    append_object(s3, bucket, "trip", 1, b"b")
    run_command(*rclone, "delete", "--min-age=1d", f":s3:{bucket}", environment=environment)
    assert list_keys(s3, bucket) == ["trip"]


def test_trip_that_an_append_creates_keeps_its_mtime(s3, bucket):
    append_object(s3, bucket, "trip", 0, b"a", Metadata={"mtime": "1"})
    append_object(s3, bucket, "trip", 1, b"b")
    assert s3.head_object(Bucket=bucket, Key="trip")["Metadata"] == {"mtime": "1"}


def test_s3fs_recognizes_a_replaced_object(s3, bucket, open_file_system):
    s3.put_object(Bucket=bucket, Key="object", Body=b"old")
    with open_file_system().open(f"{bucket}/object") as file:
        s3.put_object(Bucket=bucket, Key="object", Body=b"new")
        with pytest.raises(s3fs.utils.FileExpired):
            file.read()


@pytest.mark.parametrize("uses_cache", [False, pytest.param(True, marks=expect_failure("s3fs-reads-listed-size"))])
def test_s3fs_reads_the_appends_after_a_listing(s3, bucket, open_file_system, uses_cache):
    file_system = open_file_system(use_listings_cache=uses_cache)
    append_object(s3, bucket, "trip", 0, b"a")
    file_system.ls(bucket)
    append_object(s3, bucket, "trip", 1, b"b")
    with file_system.open(f"{bucket}/trip") as file:
        content = file.read()
    if content == b"a":
        raise WrongInferenceError
    assert content == b"ab"


@expect_failure("multipart-date-hides-a-change")
def test_aws_sync_uploads_a_change_during_the_previous_upload(s3, bucket, endpoint, environment, tmp_path):
    upload = {"Bucket": bucket, "Key": "file"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"old")["ETag"]
    time.sleep(1.1)
    (tmp_path / "file").write_bytes(b"new")
    time.sleep(1.1)
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    run_command("aws", "--endpoint-url", endpoint, "s3", "sync", tmp_path, f"s3://{bucket}", environment=environment)
    if s3.get_object(Bucket=bucket, Key="file")["Body"].read() == b"old":
        raise WrongInferenceError


@expect_failure("s5cmd-sync-empties-mirror")
def test_s5cmd_keeps_its_mirror_if_the_listing_fails(s3, bucket, endpoint, environment, tmp_path):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a")
    command = ["s5cmd", f"--endpoint-url={endpoint}", "sync", "--delete", f"s3://{bucket}/*", f"{tmp_path}/"]
    run_command(*command, environment=environment)
    assert (tmp_path / "trip").exists()
    environment["AWS_ACCESS_KEY_ID"] = "unknown"
    subprocess.run(command, env=environment, capture_output=True, timeout=120, check=False)
    if not (tmp_path / "trip").exists():
        raise WrongInferenceError
