"""Every version must open the clusters that earlier versions stored."""

import hashlib
import json
import subprocess

import pytest
from support.faults import wait_until_healthy
from support.operations import connect_client
from support.previous_release import CLUSTER_VERSION
from support.process import BINARY
from support.raw_http import RawClient
from support.s3 import append_object, create_client, list_keys, read_object
from support.stored_cluster import (
    ARCHIVE_DIRECTORY,
    BUCKET,
    OPEN_TRIP,
    UPLOAD_KEY,
    describe_bucket,
    open_stored_cluster,
)
from support.stored_features import check_features

CLUSTER_VERSIONS = {"0.1": 1, "0.2": 1, "0.3": 1, "0.4": 2, "0.5": 3}


def migrate_etag(key, etag, size):
    """Since version 0.3.0, the ETag of an appended object includes a hash of its name."""
    if not etag.endswith(f'{size:016x}-1"'):
        return etag
    name_hash = int(hashlib.sha256(f"{BUCKET}/{key}".encode()).hexdigest()[:16], 16)
    return f'"{int(etag[1:17], 16) ^ name_hash:016x}{etag[17:]}'


def run_cluster_up(cluster):
    """Returns what it prints for the operator."""
    command = [BINARY, "cluster", "up", "--dir", cluster.directory]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=True).stderr


@pytest.mark.parametrize("archive_path", sorted(ARCHIVE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def test_stored_cluster_is_readable_and_writable_before_and_after_finalization(archive_path, tmp_path):
    with open_stored_cluster(archive_path, tmp_path) as cluster:
        manifest = json.loads((tmp_path / "manifest.json").read_text())
        stored_version = CLUSTER_VERSIONS[archive_path.name[:3]]
        if stored_version > 1:
            check_features(cluster, manifest["features"])
        client = connect_client(cluster)
        digests = {
            key: hashlib.sha256(read_object(client, BUCKET, key)).hexdigest() for key in list_keys(client, BUCKET)
        }
        assert digests == manifest["digests"]
        raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
        for key, description in manifest["bucket"]["objects"].items():
            client.head_object(Bucket=BUCKET, Key=key, IfMatch=description["ETag"])
            content = read_object(client, BUCKET, key)
            if len(content) > 1:
                headers = {"Range": "bytes=1-", "If-Range": description["ETag"]}
                assert raw_client.send_request("GET", f"/{BUCKET}/{key}", headers).body == content[1:]
            if archive_path.name.startswith(("0.1.", "0.2.")):
                description["ETag"] = migrate_etag(key, description["ETag"], len(content))
        assert describe_bucket(client) == manifest["bucket"]
        wait_until_healthy(cluster)

        vehicle = create_client(cluster.endpoints[1], manifest["vehicle_credentials"])
        trip = read_object(client, BUCKET, OPEN_TRIP)
        append_object(vehicle, BUCKET, OPEN_TRIP, len(trip), b"resumed")
        assert read_object(client, BUCKET, OPEN_TRIP) == trip + b"resumed"

        upload = {"Bucket": BUCKET, "Key": UPLOAD_KEY, "UploadId": manifest["upload_id"]}
        [part] = client.list_parts(**upload)["Parts"]
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]})
        assert read_object(client, BUCKET, UPLOAD_KEY) == b"staged part"

        assert cluster.get_status()["cluster_version"] == stored_version
        contents = {key: read_object(client, BUCKET, key) for key in list_keys(client, BUCKET)}
        description = describe_bucket(client)
        assert ("zonestore upgrade finalize" in run_cluster_up(cluster)) == (stored_version < CLUSTER_VERSION)
        cluster.run_command("upgrade", "finalize")
        append_object(vehicle, BUCKET, OPEN_TRIP, len(contents[OPEN_TRIP]), b"finalized")
        contents[OPEN_TRIP] += b"finalized"
        description["objects"][OPEN_TRIP] = describe_bucket(client)["objects"][OPEN_TRIP]
        cluster.stop()
        assert "zonestore upgrade finalize" not in run_cluster_up(cluster)
        assert cluster.get_status()["cluster_version"] == CLUSTER_VERSION
        assert {key: read_object(client, BUCKET, key) for key in list_keys(client, BUCKET)} == contents
        assert describe_bucket(client) == description
        if stored_version > 1:
            return
        # Version 0.2.0 did not record a second change within an object's second, so its date proves nothing.
        for key in manifest["bucket"]["objects"]:
            date = client.head_object(Bucket=BUCKET, Key=key)["LastModified"]
            client.head_object(Bucket=BUCKET, Key=key, IfModifiedSince=date)
