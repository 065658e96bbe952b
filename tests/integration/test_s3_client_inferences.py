"""What clients conclude from dates, ETags and errors."""

import os
import re
import subprocess
import time
from datetime import datetime, timedelta
from urllib.parse import urlsplit
from xml.etree import ElementTree

import awscrt.auth
import awscrt.http
import awscrt.s3
import pytest
import s3fs
from support.known_issues import expect_failure
from support.process import run_command
from support.raw_http import read_response
from support.s3 import append_object, expect_error, list_keys, make_client_environment


class WrongInferenceError(Exception):
    pass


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


@pytest.mark.parametrize("uses_cache", [False, True])
@pytest.mark.parametrize("is_uploaded", [False, True])
def test_s3fs_reads_the_appends_after_a_listing(s3, bucket, open_file_system, uses_cache, is_uploaded):
    file_system = open_file_system(use_listings_cache=uses_cache)
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a", **({} if is_uploaded else {"WriteOffsetBytes": 0}))
    file_system.ls(bucket)
    append_object(s3, bucket, "trip", 1, b"b")
    if uses_cache:
        with pytest.raises(s3fs.utils.FileExpired), file_system.open(f"{bucket}/trip") as file:
            file.read()
        file_system.invalidate_cache()
    with file_system.open(f"{bucket}/trip") as file:
        assert file.read() == b"ab"


def test_s3fs_finishes_a_download_during_which_the_trip_grows(s3, bucket, open_file_system):
    append_object(s3, bucket, "trip", 0, b"ab")
    with open_file_system().open(f"{bucket}/trip", cache_type="none") as file:
        assert file.read(1) == b"a"
        append_object(s3, bucket, "trip", 2, b"c")
        assert file.read() == b"b"


def test_s3fs_recognizes_an_existing_object_in_an_exclusive_write(s3, bucket, open_file_system):
    s3.put_object(Bucket=bucket, Key="object", Body=b"old")
    with pytest.raises(FileExistsError):
        open_file_system().pipe_file(f"{bucket}/object", b"new", mode="create")


def test_crt_downloads_an_empty_object(s3, shared_cluster, bucket, endpoint):
    s3.put_object(Bucket=bucket, Key="marker", Body=b"")
    key, secret = (shared_cluster.credentials[name] for name in ("access_key_id", "secret_access_key"))
    provider = awscrt.auth.AwsCredentialsProvider.new_static(key, secret)
    client = awscrt.s3.S3Client(
        region="us-east-1",
        tls_mode=awscrt.s3.S3RequestTlsMode.DISABLED,
        signing_config=awscrt.s3.create_default_s3_signing_config(region="us-east-1", credential_provider=provider),
    )
    headers = awscrt.http.HttpHeaders([("host", urlsplit(endpoint).netloc)])
    request = awscrt.http.HttpRequest("GET", f"/{bucket}/marker", headers)
    chunks = []
    download = client.make_request(
        type=awscrt.s3.S3RequestType.GET_OBJECT, request=request, on_body=lambda chunk, **_: chunks.append(chunk)
    )
    download.finished_future.result(60)
    assert b"".join(chunks) == b""


def test_refusal_of_a_skewed_clock_names_the_server_time(raw_client, bucket):
    head = raw_client.format_head("GET", f"/{bucket}/key", {})
    date = re.search(rb"X-Amz-Date: (\d{8})", head)[1]
    with raw_client.open_connection() as connection:
        connection.sendall(head.replace(date, b"20200101"))
        response = read_response(connection)
    assert response.error == (403, "RequestTimeTooSkewed")
    server_time = datetime.fromisoformat(ElementTree.fromstring(response.body).findtext("ServerTime"))
    assert abs(server_time.timestamp() - time.time()) < 60


@pytest.mark.parametrize("is_multipart", [False, True])
def test_aws_sync_uploads_a_change_during_the_previous_upload(
    s3, raw_client, bucket, endpoint, environment, tmp_path, is_multipart
):
    def change_file():
        time.sleep(1.1)
        (tmp_path / "file").write_bytes(b"new")
        time.sleep(1.1)

    name = {"Bucket": bucket, "Key": "file"}
    if is_multipart:
        upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
        etag = s3.upload_part(**upload, PartNumber=1, Body=b"old")["ETag"]
        change_file()
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    else:
        with raw_client.start_request("PUT", f"/{bucket}/file", {"Content-Length": "3"}) as connection:
            connection.sendall(b"ol")
            change_file()
            connection.sendall(b"d")
            assert read_response(connection).status == 200
    date = s3.head_object(**name)["LastModified"]
    assert s3.list_objects_v2(Bucket=bucket)["Contents"][0]["LastModified"] == date
    with expect_error(304, "304"):
        s3.head_object(**name, IfModifiedSince=date)
    with expect_error(412, "PreconditionFailed"):
        s3.get_object(**name, IfUnmodifiedSince=date + timedelta(seconds=1))
    run_command("aws", "--endpoint-url", endpoint, "s3", "sync", tmp_path, f"s3://{bucket}", environment=environment)
    assert s3.get_object(**name)["Body"].read() == b"new"


@expect_failure(WrongInferenceError, "s5cmd-sync-empties-mirror")
def test_s5cmd_keeps_its_mirror_if_the_listing_fails(s3, bucket, endpoint, environment, tmp_path):
    s3.put_object(Bucket=bucket, Key="trip", Body=b"a")
    command = ["s5cmd", f"--endpoint-url={endpoint}", "sync", "--delete", f"s3://{bucket}/*", f"{tmp_path}/"]
    run_command(*command, environment=environment)
    assert (tmp_path / "trip").exists()
    environment["AWS_ACCESS_KEY_ID"] = "unknown"
    subprocess.run(command, env=environment, capture_output=True, timeout=120, check=False)
    if not (tmp_path / "trip").exists():
        raise WrongInferenceError
