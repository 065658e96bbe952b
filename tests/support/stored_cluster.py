"""Writes and opens the archives in tests/fixtures/stored_clusters. docs/testing.md says when to add one."""

import contextlib
import hashlib
import json
import os
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.cluster import Cluster, JsonObject
from support.faults import kill_nodes, list_names
from support.operations import connect_client
from support.ports import try_reserve_port_block
from support.process import BINARY, REPOSITORY_ROOT, run_command, wait_until
from support.s3 import ISOLATION_VARIABLES, KIB, MIB, append_object, list_keys
from support.stored_features import FeatureWriter

ARCHIVE_DIRECTORY = REPOSITORY_ROOT / "tests/fixtures/stored_clusters"
SHAPE = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "96MiB", "zone_size": "1MiB"}
ARCHIVE_SHAPE = SHAPE | {"targets": 6, "drive_size": "48MiB"}  # The narrowest code needs six failure domains.
BASE_PORT = 16800  # Fixed, because etcd's data names the addresses of the nodes.
DIRECTORY_PLACEHOLDER = "@DIRECTORY@"
BUCKET = "trips"
OPEN_TRIP = "vehicle-0/open-trip"
UPLOAD_KEY = "unfinished-upload"


@contextlib.contextmanager
def run_on_fixed_ports(directory: Path, **options: object) -> Iterator[Cluster]:
    with contextlib.ExitStack() as stack:
        wait_until(lambda: try_reserve_port_block(stack, BASE_PORT), f"ports from {BASE_PORT} are free", timeout_s=600)
        cluster = Cluster(directory, BASE_PORT)
        stack.callback(cluster.delete_data)
        stack.callback(cluster.stop)
        cluster.start(base_port=BASE_PORT, **options)
        yield cluster


def replace_directory_name(directory: Path, old_name: str, new_name: str) -> None:
    for path in [directory / "cluster.json", *directory.rglob("*.toml")]:
        path.write_text(path.read_text().replace(old_name, new_name))


def open_stored_cluster(archive_path: Path, directory: Path) -> contextlib.AbstractContextManager[Cluster]:
    run_command("tar", "--extract", "--file", archive_path, "--directory", directory)
    replace_directory_name(directory, DIRECTORY_PLACEHOLDER, str(directory))
    return run_on_fixed_ports(directory)


def describe_bucket(client: Any) -> JsonObject:
    objects = {}
    for key in list_keys(client, BUCKET):
        head = client.head_object(Bucket=BUCKET, Key=key, ChecksumMode="ENABLED")
        objects[key] = {name: head.get(name) for name in ("ETag", "ContentType", "Metadata", "ChecksumCRC32")}
        objects[key]["LastModified"] = head["LastModified"].timestamp()
        objects[key]["TagSet"] = client.get_object_tagging(Bucket=BUCKET, Key=key)["TagSet"]
    return {
        "objects": objects,
        "cors": client.get_bucket_cors(Bucket=BUCKET)["CORSRules"],
        "lifecycle": client.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"],
    }


class ContentWriter:
    """Writes distinct but compressible bodies, and remembers what each object must contain."""

    def __init__(self, client: Any) -> None:
        self.client = client
        self.contents: dict[str, bytes] = {}
        self.body_count = 0

    def make_body(self, size: int) -> bytes:
        self.body_count += 1
        return f"{self.body_count:07} ".encode() * (size // 8)

    def put_object(self, key: str, size: int, **arguments: Any) -> None:
        self.contents[key] = self.make_body(size)
        self.client.put_object(Bucket=BUCKET, Key=key, Body=self.contents[key], **arguments)

    def append_chunk(self, key: str, size: int) -> None:
        content, chunk = self.contents.get(key, b""), self.make_body(size)
        append_object(self.client, BUCKET, key, len(content), chunk)
        self.contents[key] = content + chunk

    def delete_object(self, key: str) -> None:
        self.client.delete_object(Bucket=BUCKET, Key=key)
        del self.contents[key]

    def write_each_kind(self, prefix: str) -> None:
        self.put_object(f"{prefix}/empty", 0)
        self.put_object(f"{prefix}/large", 3 * MIB)
        self.put_object(f"{prefix}/résumé", KIB, ContentType="video/mp4", Metadata={"camera": "rear"}, Tagging="a=b")
        for name in ("overwritten", "overwritten", "deleted"):
            self.put_object(f"{prefix}/{name}", KIB)
        self.delete_object(f"{prefix}/deleted")
        self.append_chunk(OPEN_TRIP, 64 * KIB)


def create_bucket(client: Any) -> None:
    client.create_bucket(Bucket=BUCKET)
    cors_rule = {"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}
    client.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": [cors_rule]})
    rule = {"ID": "unused", "Status": "Enabled", "Filter": {"Prefix": "temporary/"}, "Expiration": {"Days": 1}}
    client.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]})


def write_until_gc_copies(cluster: Cluster, writer: ContentWriter) -> None:
    def write_garbage_and_check() -> bool:
        for index in range(32):
            key = f"events/{index}-{writer.body_count}"
            writer.put_object(key, 256 * KIB)
            writer.delete_object(key)
            writer.append_chunk(f"events/{index}-log", KIB)
        return cluster.sum_metric("target-0", "zonestore_drive_written_bytes_total", kind="survivor") > 0

    wait_until(write_garbage_and_check, "GC has copied records", timeout_s=300)


def populate_cluster(cluster: Cluster) -> JsonObject:
    """Leaves data in checkpoints, in GC's segments and in the log's tail. Returns the manifest."""
    client = connect_client(cluster)
    create_bucket(client)
    writer = ContentWriter(client)
    writer.write_each_kind("checkpoint")
    upload_id = client.create_multipart_upload(Bucket=BUCKET, Key=UPLOAD_KEY)["UploadId"]
    client.upload_part(Bucket=BUCKET, Key=UPLOAD_KEY, UploadId=upload_id, PartNumber=1, Body=b"staged part")
    write_until_gc_copies(cluster, writer)
    for name in list_names(cluster, "gateway"):
        cluster.signal_node(name, signal.SIGTERM)  # A planned move writes a checkpoint.
        cluster.start()
    writer.write_each_kind("tail")
    writer.delete_object("checkpoint/overwritten")

    parent_key = cluster.run_json_command("key", "add")["access_key_id"]
    scope = [f"--parent-key={parent_key}", f"--bucket={BUCKET}", "--prefix=vehicle-0/", "--actions=append"]
    return {
        "digests": {key: hashlib.sha256(content).hexdigest() for key, content in writer.contents.items()},
        "bucket": describe_bucket(client),
        "upload_id": upload_id,
        "vehicle_credentials": cluster.run_json_command("credential", "issue", *scope, "--expires-in=3650d"),
    }


def archive_cluster(cluster: Cluster, archive_path: Path) -> None:
    name = str(cluster.directory)
    kill_nodes(cluster, list_names(cluster))
    replace_directory_name(cluster.directory, name, DIRECTORY_PLACEHOLDER)
    options = ["--use-compress-program=xz -9", "--sparse", "--owner=0", "--group=0", "--exclude=logs"]
    run_command("tar", "--create", "--file", archive_path, *options, "--directory", name, ".")
    replace_directory_name(cluster.directory, DIRECTORY_PLACEHOLDER, name)


def write_archive() -> Path:
    archive_path = ARCHIVE_DIRECTORY / f"{run_command(BINARY, '--version').split()[1]}.tar.xz"
    with tempfile.TemporaryDirectory() as name, run_on_fixed_ports(Path(name), **ARCHIVE_SHAPE) as cluster:
        feature_writer = FeatureWriter(cluster)
        feature_writer.write_checkpoint_state()
        manifest = populate_cluster(cluster)
        manifest["features"] = feature_writer.write_tail_state()
        (cluster.directory / "manifest.json").write_text(json.dumps(manifest))
        archive_cluster(cluster, archive_path)
    return archive_path


if __name__ == "__main__":
    os.environ.update(ISOLATION_VARIABLES)
    print(write_archive())
