"""Runs the backup and restore commands of docs/runbook.md."""

import hashlib
import http.server
import io
import random
import re
import runpy
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from support.cluster import run_cluster
from support.operations import SMALL_SHAPE, connect_client
from support.process import REPOSITORY_ROOT, run_command, run_failing_command
from support.raw_http import RawClient
from support.s3 import KIB, MIB, append_object, expect_error, list_keys, make_client_environment, read_object

BUCKET = "trips"
BACKUP_BUCKET = "trips-backup"
TRIP = "vehicle-1/trip"
PROGRAM_PATH = REPOSITORY_ROOT / "examples/bucket_backup.py"
LARGE_SHAPE = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "1536MiB", "backend": "memory"}


def create_bucket(cluster, name):
    client = connect_client(cluster)
    client.create_bucket(Bucket=name)
    return client


@pytest.fixture
def run_runbook_command(tmp_path):
    section = (REPOSITORY_ROOT / "docs/runbook.md").read_text().split("## Backup")[1].split("\n## ")[0]
    commands = dict(zip(("backup", "restore"), re.findall(r"```sh\n(.*?)```", section, re.DOTALL), strict=True))

    def run(name, cluster, backup_cluster, expected_status=0):
        profile = "".join(f"aws_{setting} = {value}\n" for setting, value in backup_cluster.credentials.items())
        if ca_file := backup_cluster.read_description().get("ca_file"):
            profile += f"ca_bundle = {ca_file}\n"
        (tmp_path / "credentials").write_text(f"[backup]\n{profile}")
        environment = make_client_environment(cluster.endpoints[0], cluster.credentials) | {
            "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "credentials"),
            "BACKUP_URL": backup_cluster.endpoints[0],
        }
        if ca_file := cluster.read_description().get("ca_file"):
            environment["AWS_CA_BUNDLE"] = ca_file
        options = {"cwd": REPOSITORY_ROOT, "env": environment, "capture_output": True, "text": True}
        result = subprocess.run(["bash", "-c", commands[name]], **options, check=False)
        assert result.returncode == expected_status, result.stderr
        return (result.stderr + result.stdout).strip()

    return run


def describe_objects(client):
    descriptions = {}
    for key in list_keys(client, BUCKET):
        response = client.get_object(Bucket=BUCKET, Key=key)
        headers = response["ResponseMetadata"]["HTTPHeaders"]
        for name in list(headers):
            if name.startswith(("date", "last-modified", "x-amz-checksum-", "x-amz-request-id", "x-zonestore-owner")):
                del headers[name]
        for name in ("x-zonestore-generation", "x-zonestore-version-etag"):
            headers.pop(name, None)  # They name the stored version, and a restore creates a new one.
        if key == "parts" or "-" in headers["etag"]:
            del headers["etag"]
        tags = client.get_object_tagging(Bucket=BUCKET, Key=key)["TagSet"]
        descriptions[key] = (response["Body"].read(), headers, tags)
    return descriptions


def test_restore_reproduces_each_kind_of_object(start_cluster, run_runbook_command):
    primary, backup = start_cluster(**SMALL_SHAPE), start_cluster(**SMALL_SHAPE)
    replacement = start_cluster(**SMALL_SHAPE, tls=True)
    client = create_bucket(primary, BUCKET)
    create_bucket(backup, BACKUP_BUCKET)
    raw_client = RawClient(primary.endpoints[0], primary.credentials)
    closing_headers = {"x-amz-write-offset-bytes": "0", "x-zonestore-final": "true", "x-amz-tagging": "reviewed=yes"}
    for key, body in ("closed", b"first\nsecond"), ("closed-empty", b""):
        assert raw_client.send_request("PUT", f"/{BUCKET}/{key}", headers=closing_headers, body=body).status == 200
    client.put_object(Bucket=BUCKET, Key="held", Body=b"evidence", ObjectLockLegalHoldStatus="ON")
    client.put_object(Bucket=BUCKET, Key="résumé/../ +%", Metadata={"camera": "rear"}, ContentEncoding="gzip")
    # An append would remove this metadata.
    client.upload_fileobj(io.BytesIO(bytes(9 * MIB)), BUCKET, "parts", ExtraArgs={"Metadata": {"md5chksum": "digest"}})
    append_object(client, BUCKET, TRIP, 0, b"open", ContentType="video/mp4")
    assert run_runbook_command("backup", primary, backup) == "6 copied, 0 skipped, 0 failed"

    client.put_object_tagging(Bucket=BUCKET, Key="held", Tagging={"TagSet": [{"Key": "é +", "Value": "a=b&c"}]})
    client.put_object_legal_hold(Bucket=BUCKET, Key=TRIP, LegalHold={"Status": "ON"})
    assert run_runbook_command("backup", primary, backup) == "2 copied, 4 skipped, 0 failed"

    restored = create_bucket(replacement, BUCKET)
    assert run_runbook_command("restore", replacement, backup) == "6 copied, 0 skipped, 0 failed"
    assert describe_objects(restored) == describe_objects(client)
    with expect_error(409, "ObjectNotAppendable"):
        append_object(restored, BUCKET, "closed", 12, b"more")
    with expect_error(403, "AccessDenied"):
        restored.delete_object(Bucket=BUCKET, Key="held")

    append_object(restored, BUCKET, TRIP, 4, b" again")
    assert run_runbook_command("restore", replacement, backup) == "0 copied, 6 skipped, 0 failed"
    assert read_object(restored, BUCKET, TRIP) == b"open again"


def test_backup_reads_tags_with_an_sdk_that_lacks_tag_count(start_cluster):
    client = create_bucket(start_cluster(**SMALL_SHAPE), BUCKET)
    client.put_object(Bucket=BUCKET, Key=TRIP, Tagging="incident=42")
    head = client.head_object(Bucket=BUCKET, Key=TRIP)
    del head["TagCount"]  # As in boto3 1.37.
    program = runpy.run_path(str(PROGRAM_PATH))
    assert program["read_state"](program["Bucket"](client, BUCKET), TRIP, head).tags == {"incident": "42"}


def test_interrupted_restore_does_not_replace_its_backup(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    program = runpy.run_path(str(PROGRAM_PATH))
    program["restore_object"].__globals__["MAX_WRITE_SIZE"] = 4
    bucket, backup = (program["Bucket"](create_bucket(cluster, name), name) for name in (BUCKET, BACKUP_BUCKET))
    append_object(bucket.client, BUCKET, TRIP, 0, b"complete")
    assert program["back_up_object"](bucket, backup, TRIP)

    bucket.client.delete_object(Bucket=BUCKET, Key=TRIP)
    append_object(bucket.client, BUCKET, TRIP, 0, b"comp")  # The first request of a restore.
    with pytest.raises(ValueError, match="4 of 8 bytes"):
        program["back_up_object"](bucket, backup, TRIP)
    assert read_object(backup.client, BACKUP_BUCKET, TRIP).endswith(b"complete")
    with pytest.raises(ValueError, match="4 of 8 bytes"):
        program["restore_object"](bucket, backup, TRIP)


def test_restore_skips_a_newer_and_shorter_object(start_cluster, run_runbook_command):
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    client.put_object(Bucket=BUCKET, Key=TRIP, Body=b"first version")
    assert run_runbook_command("backup", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    client.put_object(Bucket=BUCKET, Key=TRIP, Body=b"second")
    assert run_runbook_command("restore", cluster, cluster) == "0 copied, 1 skipped, 0 failed"
    assert read_object(client, BUCKET, TRIP) == b"second"


def test_restore_reproduces_hundreds_of_metadata_entries(start_cluster, run_runbook_command, monkeypatch):
    monkeypatch.setattr("http.client._MAXHEADERS", 1000)
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    metadata = {f"{index:03}": "x" for index in range(300)}
    client.put_object(Bucket=BUCKET, Key=TRIP, Metadata=metadata)
    assert run_runbook_command("backup", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    client.delete_object(Bucket=BUCKET, Key=TRIP)
    assert run_runbook_command("restore", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    assert client.head_object(Bucket=BUCKET, Key=TRIP)["Metadata"] == metadata


def test_restore_keeps_the_etag_of_an_upload_that_was_only_closed(start_cluster, run_runbook_command):
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    client.put_object(Bucket=BUCKET, Key=TRIP, Body=b"upload", Metadata={"md5chksum": "digest"})
    headers = {"x-amz-write-offset-bytes": "6", "x-zonestore-final": "true"}
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert raw_client.send_request("PUT", f"/{BUCKET}/{TRIP}", headers=headers).status == 200
    expected_objects = describe_objects(client)
    assert run_runbook_command("backup", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    client.delete_object(Bucket=BUCKET, Key=TRIP)
    assert run_runbook_command("restore", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    assert describe_objects(client) == expected_objects

    client.put_object(Bucket=BUCKET, Key=TRIP, Body=b"second")
    assert run_runbook_command("restore", cluster, cluster) == "0 copied, 1 skipped, 0 failed"


@pytest.mark.parametrize("size", [0, 6, 3 * MIB])
def test_interrupted_restore_keeps_the_closed_state(start_cluster, size):
    cluster = start_cluster(**SMALL_SHAPE)
    program = runpy.run_path(str(PROGRAM_PATH))
    bucket, backup = (program["Bucket"](create_bucket(cluster, name), name) for name in (BUCKET, BACKUP_BUCKET))
    bucket.client.put_object(Bucket=BUCKET, Key=TRIP, Body=bytes(size))
    headers = {"x-amz-write-offset-bytes": str(size), "x-zonestore-final": "true"}
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert raw_client.send_request("PUT", f"/{BUCKET}/{TRIP}", headers=headers).status == 200
    assert program["back_up_object"](bucket, backup, TRIP)
    bucket.client.delete_object(Bucket=BUCKET, Key=TRIP)

    def interrupt_restore(**_):
        raise InterruptedError

    program["add_headers_parameter"](bucket.client)
    bucket.client.meta.events.register("after-call.s3.PutObject", interrupt_restore)
    with pytest.raises(InterruptedError):
        program["restore_object"](bucket, backup, TRIP)
    assert not program["back_up_object"](bucket, backup, TRIP)


def test_final_put_never_replaces_an_object(raw_client, bucket):
    target, headers = f"/{bucket}/{TRIP}", {"x-zonestore-final": "true"}
    assert raw_client.send_request("PUT", target, headers, b"").error == (400, "InvalidRequest")
    headers["If-None-Match"] = "*"
    assert raw_client.send_request("PUT", target, headers, b"").headers["x-zonestore-final"] == "true"
    for body in b"", b"other":
        assert raw_client.send_request("PUT", target, headers, body).error == (412, "PreconditionFailed")


def test_restore_keeps_the_checksum_entry_of_a_closed_multipart_upload(start_cluster, run_runbook_command):
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    upload = {"Bucket": BUCKET, "Key": TRIP}
    upload["UploadId"] = client.create_multipart_upload(**upload, Metadata={"md5chksum": "digest"})["UploadId"]
    etag = client.upload_part(**upload, PartNumber=1, Body=b"upload")["ETag"]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    headers = {"x-amz-write-offset-bytes": "6", "x-zonestore-final": "true"}
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert raw_client.send_request("PUT", f"/{BUCKET}/{TRIP}", headers=headers).status == 200
    assert run_runbook_command("backup", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    client.delete_object(Bucket=BUCKET, Key=TRIP)
    assert run_runbook_command("restore", cluster, cluster) == "1 copied, 0 skipped, 0 failed"
    head = client.head_object(Bucket=BUCKET, Key=TRIP)
    assert head["Metadata"] == {"md5chksum": "digest"}
    assert "x-zonestore-final" in head["ResponseMetadata"]["HTTPHeaders"]


def test_restore_reproduces_objects_at_the_limits(start_cluster, run_runbook_command):
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert raw_client.send_request("PUT", f"/{BUCKET}/expires", headers={"expires": "never"}).status == 200
    client.put_object(Bucket=BUCKET, Key="largest", ContentDisposition="x" * 8160)
    tags = [{"Key": str(index) + "\u8eca" * 127, "Value": "\u8eca" * 256} for index in range(10)]
    client.put_object_tagging(Bucket=BUCKET, Key="largest", Tagging={"TagSet": tags})
    expected_objects = describe_objects(client)
    assert run_runbook_command("backup", cluster, cluster) == "2 copied, 0 skipped, 0 failed"

    for key in expected_objects:
        client.delete_object(Bucket=BUCKET, Key=key)
    assert run_runbook_command("restore", cluster, cluster) == "2 copied, 0 skipped, 0 failed"
    assert describe_objects(client) == expected_objects
    assert client.head_object(Bucket=BUCKET, Key="expires").get("ExpiresString") == "never"


def test_backup_store_may_have_another_authority(start_cluster, run_runbook_command):
    primary, backup = start_cluster(**SMALL_SHAPE, tls=True), start_cluster(**SMALL_SHAPE, tls=True)
    create_bucket(primary, BUCKET).put_object(Bucket=BUCKET, Key=TRIP, Body=b"clip")
    create_bucket(backup, BACKUP_BUCKET)
    assert run_runbook_command("backup", primary, backup) == "1 copied, 0 skipped, 0 failed"


@pytest.mark.parametrize("uses_crt", [False, True])
def test_restore_keeps_the_bytes_of_metadata(start_cluster, run_runbook_command, monkeypatch, uses_crt):
    monkeypatch.setenv("BOTO_DISABLE_CRT", str(not uses_crt))
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    value = "9:30\u202fAM\u3000voil\u00e0\u00a0".encode() + b"\xe9 \xa0"
    form = client.generate_presigned_post(BUCKET, TRIP, Conditions=[["starts-with", "$x-amz-meta-note", ""]])
    form["fields"]["x-amz-meta-note"] = value
    requests.post(form["url"], data=form["fields"], files={"file": b"clip"}, timeout=60).raise_for_status()
    run_runbook_command("backup", cluster, cluster)
    client.delete_object(Bucket=BUCKET, Key=TRIP)
    run_runbook_command("restore", cluster, cluster)
    assert client.head_object(Bucket=BUCKET, Key=TRIP)["Metadata"]["note"].encode("latin-1") == value


def test_failed_backup_keeps_earlier_objects(start_cluster, run_runbook_command):
    primary = start_cluster(**SMALL_SHAPE)
    backup = start_cluster(**SMALL_SHAPE | {"drive_size": "64MiB"})
    client = create_bucket(primary, BUCKET)
    backup_client = create_bucket(backup, BACKUP_BUCKET)
    append_object(client, BUCKET, TRIP, 0, b"start")
    run_runbook_command("backup", primary, backup)

    append_object(client, BUCKET, TRIP, 5, bytes(64 * MIB))
    client.put_object(Bucket=BUCKET, Key="other", Body=b"from the bucket")
    backup_client.put_object(Bucket=BACKUP_BUCKET, Key="other", Body=b"not a backup")
    output = run_runbook_command("backup", primary, backup, expected_status=1)
    assert "was not written by this program" in output
    assert output.endswith("0 copied, 0 skipped, 2 failed")
    assert read_object(backup_client, BACKUP_BUCKET, "other") == b"not a backup"
    assert read_object(backup_client, BACKUP_BUCKET, TRIP).partition(b"\n")[2] == b"start"


def test_restore_refuses_a_damaged_backup(start_cluster, run_runbook_command):
    cluster = start_cluster(**SMALL_SHAPE)
    client = create_bucket(cluster, BUCKET)
    create_bucket(cluster, BACKUP_BUCKET)
    replacements = {
        "content": (b"payload", b"pbyload"),
        "field": (b'"tags"', b'"tbgs"'),
        "intact": (b"", b""),
        "size": (b'"size": 7', b'"size": 3'),
        "truncated": (b"payload", b"pay"),
    }
    for key in replacements:
        client.put_object(Bucket=BUCKET, Key=key, Body=b"payload")
    run_runbook_command("backup", cluster, cluster)
    for key, replacement in replacements.items():
        client.delete_object(Bucket=BUCKET, Key=key)
        saved = client.get_object(Bucket=BACKUP_BUCKET, Key=key)
        body = saved["Body"].read().replace(*replacement)
        client.put_object(Bucket=BACKUP_BUCKET, Key=key, Body=body, Metadata=saved["Metadata"])
    output = run_runbook_command("restore", cluster, cluster, expected_status=1)
    assert list_keys(client, BUCKET) == ["intact"]
    assert output.endswith("1 copied, 0 skipped, 4 failed")


def test_restore_in_several_writes_verifies_all_bytes_first(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    program = runpy.run_path(str(PROGRAM_PATH))
    program["restore_object"].__globals__["MAX_WRITE_SIZE"] = 4
    bucket, backup = (program["Bucket"](create_bucket(cluster, name), name) for name in (BUCKET, BACKUP_BUCKET))
    append_object(bucket.client, BUCKET, TRIP, 0, b"0123456789")
    assert program["back_up_object"](bucket, backup, TRIP)
    program["add_headers_parameter"](bucket.client)
    bucket.client.delete_object(Bucket=BUCKET, Key=TRIP)
    assert program["restore_object"](bucket, backup, TRIP)
    assert read_object(bucket.client, BUCKET, TRIP) == b"0123456789"

    bucket.client.delete_object(Bucket=BUCKET, Key=TRIP)
    saved = backup.client.get_object(Bucket=BACKUP_BUCKET, Key=TRIP)
    body = saved["Body"].read()[:-1] + b"x"
    backup.client.put_object(Bucket=BACKUP_BUCKET, Key=TRIP, Body=body, Metadata=saved["Metadata"])
    with pytest.raises(ValueError, match="the backup is damaged"):
        program["restore_object"](bucket, backup, TRIP)
    assert list_keys(bucket.client, BUCKET) == []


def back_up_large_upload(cluster, is_closed):
    """Returns the program, the emptied bucket, its backup, and the description of an upload above MAX_WRITE_SIZE."""
    program = runpy.run_path(str(PROGRAM_PATH))
    program["restore_object"].__globals__["MAX_WRITE_SIZE"] = 5 * MIB
    bucket, backup = (program["Bucket"](create_bucket(cluster, name), name) for name in (BUCKET, BACKUP_BUCKET))
    body = random.randbytes(10 * MIB + 3)
    attributes = {"Metadata": {"md5chksum": "digest"}, "ContentType": "video/mp4", "Tagging": "reviewed=yes"}
    bucket.client.upload_fileobj(io.BytesIO(body), BUCKET, TRIP, ExtraArgs=attributes)
    if is_closed:
        headers = {"x-amz-write-offset-bytes": str(len(body)), "x-zonestore-final": "true"}
        raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
        assert raw_client.send_request("PUT", f"/{BUCKET}/{TRIP}", headers=headers).status == 200
    bucket.client.put_object_legal_hold(Bucket=BUCKET, Key=TRIP, LegalHold={"Status": "ON"})
    expected_objects = describe_objects(bucket.client)
    assert program["back_up_object"](bucket, backup, TRIP)
    bucket.client.put_object_legal_hold(Bucket=BUCKET, Key=TRIP, LegalHold={"Status": "OFF"})
    bucket.client.delete_object(Bucket=BUCKET, Key=TRIP)
    program["add_headers_parameter"](bucket.client)
    return program, bucket, backup, expected_objects


@pytest.mark.parametrize("is_closed", [False, True])
def test_restore_of_a_large_upload_keeps_its_checksum_entry(start_cluster, is_closed):
    program, bucket, backup, expected_objects = back_up_large_upload(start_cluster(**SMALL_SHAPE), is_closed)
    assert program["restore_object"](bucket, backup, TRIP)
    assert bucket.client.head_object(Bucket=BUCKET, Key=TRIP)["Metadata"] == {"md5chksum": "digest"}
    assert describe_objects(bucket.client) == expected_objects
    assert not program["restore_object"](bucket, backup, TRIP)


def test_restore_in_parts_keeps_an_object_that_was_created_meanwhile(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    program, bucket, backup, _ = back_up_large_upload(cluster, is_closed=True)

    def create_object(**_):
        connect_client(cluster).put_object(Bucket=BUCKET, Key=TRIP, Body=b"newer")

    bucket.client.meta.events.register("after-call.s3.UploadPart", create_object)
    with expect_error(412, "PreconditionFailed"):
        program["restore_object"](bucket, backup, TRIP)
    assert read_object(bucket.client, BUCKET, TRIP) == b"newer"
    assert "Uploads" not in bucket.client.list_multipart_uploads(Bucket=BUCKET)


def test_restore_that_ends_before_the_close_does_not_replace_its_backup(start_cluster):
    program, bucket, backup, _ = back_up_large_upload(start_cluster(**SMALL_SHAPE), is_closed=True)

    def interrupt_restore(**_):
        raise InterruptedError

    bucket.client.meta.events.register("after-call.s3.CompleteMultipartUpload", interrupt_restore)
    with pytest.raises(InterruptedError):
        program["restore_object"](bucket, backup, TRIP)
    for name in "back_up_object", "restore_object":
        with pytest.raises(ValueError, match="not closed like its backup"):
            program[name](bucket, backup, TRIP)


@pytest.mark.parametrize("option", ["prefix", "backup-endpoint", "backup-profile"])
def test_empty_option_is_refused(shared_cluster, bucket, option):
    """The bucket is empty, so no request would reach the other store."""
    endpoint = shared_cluster.endpoints[0]
    command = [sys.executable, PROGRAM_PATH, "backup", bucket, BACKUP_BUCKET, "--backup-endpoint", endpoint]
    environment = make_client_environment(endpoint, shared_cluster.credentials)
    stderr = run_failing_command(*command, f"--{option}", "", environment=environment)
    assert f"{option}: expected a non-empty value" in stderr


def test_backup_store_gets_the_region_of_its_profile(tmp_path):
    authorizations = []

    class EmptyStore(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            authorizations.append(self.headers["Authorization"])
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"<ListBucketResult/>")

    path = tmp_path / "config"
    path.write_text("[profile backup]\naws_access_key_id = id\naws_secret_access_key = secret\nregion = eu-west-3\n")
    with http.server.HTTPServer(("127.0.0.1", 0), EmptyStore) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        environment = make_client_environment(endpoint, {"access_key_id": "id", "secret_access_key": "secret"})
        arguments = ["restore", BUCKET, BACKUP_BUCKET, "--backup-endpoint", endpoint, "--backup-profile", "backup"]
        run_command(sys.executable, PROGRAM_PATH, *arguments, environment=environment | {"AWS_CONFIG_FILE": str(path)})
    assert "/eu-west-3/s3/" in authorizations[0]


def test_growing_1_gib_trip_survives_the_loss_of_its_site(start_cluster, run_runbook_command, tmp_path):
    backup = start_cluster(**LARGE_SHAPE)
    create_bucket(backup, BACKUP_BUCKET)
    digest, size, digests_by_size = hashlib.sha256(), 0, {}
    is_backup_done = threading.Event()

    def append_bytes(body):
        nonlocal size
        size = append_object(client, BUCKET, TRIP, size, body)["Size"]
        digest.update(body)
        digests_by_size[size] = digest.digest()

    def append_until_backup_is_done():
        while not is_backup_done.wait(0.05):
            append_bytes(random.randbytes(KIB))

    with run_cluster(tmp_path / "primary", **LARGE_SHAPE) as primary, ThreadPoolExecutor(1) as executor:
        client = create_bucket(primary, BUCKET)
        append_bytes(b"start")
        run_runbook_command("backup", primary, backup)
        filler = random.randbytes(16 * MIB)
        while size < 1024 * MIB:
            append_bytes(size.to_bytes(8) + filler)
        appends = executor.submit(append_until_backup_is_done)
        try:
            run_runbook_command("backup", primary, backup)
        finally:
            is_backup_done.set()
        appends.result()

    replacement = start_cluster(**LARGE_SHAPE)
    client = create_bucket(replacement, BUCKET)
    run_runbook_command("restore", replacement, backup)
    response = client.get_object(Bucket=BUCKET, Key=TRIP)
    assert 1024 * MIB < response["ContentLength"] < size
    with response["Body"] as body:
        assert hashlib.file_digest(body, "sha256").digest() == digests_by_size[response["ContentLength"]]
    append_object(client, BUCKET, TRIP, response["ContentLength"], b"resumed")
