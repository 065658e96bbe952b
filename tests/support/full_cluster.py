"""Writes tests/fixtures/full_clusters: clusters in which DELETE fails. ZONESTORE_BINARY must be version 0.2.0."""

import itertools
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from botocore.exceptions import BotoCoreError, ClientError

from support.cluster import Cluster
from support.process import REPOSITORY_ROOT
from support.raw_http import RawClient
from support.s3 import ISOLATION_VARIABLES, KIB, create_client
from support.stored_cluster import BUCKET, archive_cluster, run_on_fixed_ports

ARCHIVE_DIRECTORY = REPOSITORY_ROOT / "tests/fixtures/full_clusters"
SHAPE = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "64MiB", "zone_size": "1MiB"}
ENTRY_COUNT = 6000
FILLER_BODY = bytes(256 * KIB)


def connect_without_retries(cluster: Cluster) -> Any:
    return create_client(cluster.endpoints[0], cluster.credentials, retries={"total_max_attempts": 1}, read_timeout=6)


def is_successful(send_request: Callable[..., object], **arguments: object) -> bool:
    try:
        send_request(Bucket=BUCKET, **arguments)
    except (BotoCoreError, ClientError):
        return False
    return True


def repeat_until_refused(send_request: Callable[..., object], make_arguments: Callable[[int], dict[str, Any]]) -> None:
    for index in range(ENTRY_COUNT):
        if not any(is_successful(send_request, **make_arguments(index)) for _ in range(4)):
            return
    raise RuntimeError(f"all of request_count={ENTRY_COUNT} requests succeeded")


def fill_cluster(client: Any) -> None:
    repeat_until_refused(client.put_object, lambda index: {"Key": f"filler-{index}", "Body": FILLER_BODY})


def fill_cluster_completely(cluster: Cluster, bucket: str) -> None:
    """Writes objects of decreasing sizes, until empty ones get 507."""
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    indexes = itertools.count()
    for body in (FILLER_BODY, bytes(4096), b""):
        refusal_count = 0
        while refusal_count < 3:  # 507 is intermittent while the range has reserved bytes.
            time.sleep(0.2 * refusal_count)
            status = client.send_request("PUT", f"/{bucket}/filler-{next(indexes)}", body=body).status
            refusal_count = refusal_count + 1 if status == 507 else 0


def exhaust_with_tags(client: Any, object_count: int) -> None:
    """More objects lower the estimate of the index's garbage, so the tags take more zones."""

    def make_arguments(index: int) -> dict[str, Any]:
        tags = [{"Key": str(tag_index), "Value": f"{index:0256}"} for tag_index in range(10)]
        return {"Key": f"entry-{index}", "Tagging": {"TagSet": tags}}

    for index in range(object_count):
        client.put_object(Bucket=BUCKET, Key=f"entry-{index}")
    fill_cluster(client)
    repeat_until_refused(client.put_object_tagging, make_arguments)


def exhaust_with_uploads(client: Any) -> None:
    uploads = [
        client.create_multipart_upload(Bucket=BUCKET, Key=f"entry-{index}", Metadata={"a": f"{index:02000}"})
        for index in range(ENTRY_COUNT)
    ]
    fill_cluster(client)
    repeat_until_refused(
        client.abort_multipart_upload, lambda index: {name: uploads[index][name] for name in ("Key", "UploadId")}
    )


def write_archive(name: str, exhaust_reserve: Callable[[Any], None]) -> None:
    with tempfile.TemporaryDirectory() as directory, run_on_fixed_ports(Path(directory), **SHAPE) as cluster:
        client = connect_without_retries(cluster)
        client.create_bucket(Bucket=BUCKET)
        exhaust_reserve(client)
        if any(is_successful(client.delete_object, Key="filler-0") for _ in range(4)):
            raise RuntimeError(f"DELETE still succeeds in the cluster with name={name}")
        print(f"name={name} free_bytes={cluster.get_status()['free_bytes']}")
        archive_cluster(cluster, ARCHIVE_DIRECTORY / f"0.2.0-{name}.tar.xz")


if __name__ == "__main__":
    os.environ.update(ISOLATION_VARIABLES)
    write_archive("tags", lambda client: exhaust_with_tags(client, ENTRY_COUNT))
    write_archive("one-free-zone", lambda client: exhaust_with_tags(client, 2 * ENTRY_COUNT))
    write_archive("uploads", exhaust_with_uploads)
