#!/usr/bin/env python3
"""Appends a growing recording to a trip object, and resumes after a reboot.

The uploader keeps no state: the object's size is the position to resume from. Run it periodically while the recording
grows, and with --final once it is complete. The endpoint and credentials come from the AWS_* environment variables.
If the bucket's --close-after has closed the trip at N bytes, the rest of the recording goes to the key KEY.from-N,
followed by KEY's extension, so that the same prefix and suffix filters select it.
It exits with 0 only if these trips together equal the recording and, with --final, are closed.
"""

import argparse
import base64
import os
import random
import time
import zlib
from http import HTTPStatus
from pathlib import Path, PurePosixPath
from typing import Any, BinaryIO
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

# Each append costs a round trip, so a backlog is sent in large ones. A lost connection repeats at most this much.
MAX_APPEND_SIZE = 4 * 1024 * 1024
MAX_ATTEMPT_COUNT = 20
GENERATION_HEADER = "x-zonestore-generation"


def compute_crc32(recording: BinaryIO, start: int, size: int) -> int:
    recording.seek(start)
    crc = 0
    for offset in range(0, size, MAX_APPEND_SIZE):
        crc = zlib.crc32(recording.read(min(MAX_APPEND_SIZE, size - offset)), crc)
    return crc


def head_trip(client: Any, bucket: str, key: str) -> Any:
    """Describes a missing trip as an empty one."""
    try:
        return client.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
    except ClientError as error:
        if error.response["Error"]["Code"] != "404":
            raise
        return {"ContentLength": 0}


def find_resume_offset(head: Any, recording: BinaryIO, start: int, size: int) -> int | None:
    """Returns None unless the trip can be a prefix of those bytes. The recording may lose its tail in a power cut."""
    stored_size = int(head["ContentLength"])
    if stored_size > size:
        return None
    # A multipart upload's composite checksum ends in -PARTCOUNT, and is not that of its bytes.
    if "ChecksumCRC32" not in head or "-" in head["ChecksumCRC32"]:
        return 0  # The gateway compares appends below the trip's size with the stored bytes.
    is_prefix = base64.b64decode(head["ChecksumCRC32"]) == compute_crc32(recording, start, stored_size).to_bytes(4)
    return stored_size if is_prefix else None


def add_final_header(request: Any, **_: Any) -> None:
    request.headers["x-zonestore-final"] = "true"


class GenerationCondition:
    """Makes each append name the generation of the previous response.

    An attempt that the network delays then cannot recreate the trip after its deletion, or extend the key's next trip.
    """

    def __init__(self, client: Any) -> None:
        self.generation: str | None = None
        client.meta.events.register("before-sign.s3.PutObject", self.add_header)
        client.meta.events.register("after-call.s3.HeadObject", self.store_generation)
        client.meta.events.register("after-call.s3.PutObject", self.store_generation)

    def add_header(self, request: Any, **_: Any) -> None:
        if self.generation is not None:  # A cluster reports none until its upgrade to 0.4.0 is finalized.
            request.headers["x-zonestore-if-generation-match"] = self.generation

    def store_generation(self, http_response: Any, **_: Any) -> None:
        self.generation = http_response.headers.get(GENERATION_HEADER, self.generation)


class OwnerRouting:
    """Sends each append to the address that the previous response named, which saves the cluster a hop.

    A retry goes to the configured endpoint, and an owner that gave no response is not used again.
    """

    def __init__(self, client: Any) -> None:
        self.owner: str | None = None
        self.unanswered_owners: set[str] = set()
        self.attempted_owner: str | None = None
        client.meta.events.register("before-sign.s3.PutObject", self.redirect_request)
        client.meta.events.register("response-received.s3", self.store_owner)

    def redirect_request(self, request: Any, **_: Any) -> None:
        if self.owner and self.owner not in self.unanswered_owners:
            request.url = urlsplit(request.url)._replace(netloc=self.owner).geturl()
            self.attempted_owner = self.owner

    def store_owner(self, response_dict: Any, **_: Any) -> None:
        if response_dict is None and self.attempted_owner:
            self.unanswered_owners.add(self.attempted_owner)
        has_answer = response_dict and response_dict["status_code"] < HTTPStatus.INTERNAL_SERVER_ERROR
        self.owner = response_dict["headers"].get("x-zonestore-owner") if has_answer else None
        self.attempted_owner = None


def append_bytes(client: Any, bucket: str, key: str, offset: int, body: bytes) -> int:
    """Returns the offset of the next append. Retries never duplicate an append."""
    attempt_count = 0
    while True:
        attempt_count += 1
        try:
            return int(client.put_object(Bucket=bucket, Key=key, WriteOffsetBytes=offset, Body=body)["Size"])
        except ClientError as error:
            metadata = error.response["ResponseMetadata"]
            # A shorter append from before the reboot was stored late. Any other offset error means different content.
            if body and metadata["HTTPHeaders"].get("x-zonestore-offset-error") == "overlap":
                return int(metadata["HTTPHeaders"]["x-amz-object-size"])
            # No SDK retries 507, which ends when the cluster has freed space. A first append gets 412 if such a shorter
            # one has created the trip, and its next attempt then compares the bytes. A later one has lost its trip.
            status = metadata["HTTPStatusCode"]
            is_temporary = status == HTTPStatus.INSUFFICIENT_STORAGE or (
                status == HTTPStatus.PRECONDITION_FAILED and offset == 0
            )
            if not is_temporary or attempt_count == MAX_ATTEMPT_COUNT:
                raise
        time.sleep(random.uniform(0, min(0.25 * 2**attempt_count, 20)))


def is_trip_closed(head: Any) -> bool:
    return "x-zonestore-final" in head.get("ResponseMetadata", {}).get("HTTPHeaders", {})


def upload_trip(client: Any, bucket: str, key: str, recording: BinaryIO, start: int) -> tuple[int, bool]:
    """Uploads the recording from `start`. Returns the trip's size, and whether it is closed before the end."""
    head = head_trip(client, bucket, key)
    while True:
        # After the HEAD, because another run may have uploaded new bytes.
        recorded_size = recording.seek(0, os.SEEK_END) - start
        offset = find_resume_offset(head, recording, start, recorded_size)
        if offset is None:
            description = f"the {head['ContentLength']} bytes of {bucket}/{key}"
            raise SystemExit(f"{description} are not a prefix of the recording: use another key")
        size = head["ContentLength"] if is_trip_closed(head) else recorded_size
        if offset == size:
            return size, size < recorded_size
        try:
            while offset < size:
                recording.seek(start + offset)
                offset = append_bytes(client, bucket, key, offset, recording.read(min(MAX_APPEND_SIZE, size - offset)))
        except ClientError as error:
            if error.response["Error"]["Code"] != "ObjectNotAppendable":
                raise
        # An append whose bytes are already stored succeeds even if further bytes follow them.
        head = head_trip(client, bucket, key)
        if offset >= size > head["ContentLength"]:
            raise SystemExit(f"{bucket}/{key} was deleted or replaced: it has {head['ContentLength']} of {size} bytes")
        if offset >= size == head["ContentLength"]:
            return size, size < recorded_size


def find_continuation_key(client: Any, bucket: str, key: str, start: int) -> str:
    """Release 0.4.0's uploader omitted the extension, and a trip that it has started is continued."""
    stem, extension = f"{key}.from-{start}", PurePosixPath(key).suffix
    return stem if extension and head_trip(client, bucket, stem)["ContentLength"] > 0 else stem + extension


def upload_recording(path: Path, bucket: str, key: str, is_complete: bool, follows_owner: bool = False) -> None:
    config = Config(retries={"mode": "standard", "total_max_attempts": MAX_ATTEMPT_COUNT})
    if follows_owner:  # The owner's address replaces the URL's host, so the path must name the bucket.
        config = config.merge(Config(s3={"addressing_style": "path"}))
    client = boto3.client("s3", config=config)
    GenerationCondition(client)
    if follows_owner:
        OwnerRouting(client)
    trip_key, start = key, 0
    with path.open("rb") as recording:
        size, has_successor = upload_trip(client, bucket, trip_key, recording, start)
        while has_successor:
            if size == 0:
                raise SystemExit(f"{bucket}/{trip_key} is closed and empty: use another key")
            print(f"{bucket}/{trip_key} is closed at {size} bytes")
            start += size
            trip_key = find_continuation_key(client, bucket, key, start)
            size, has_successor = upload_trip(client, bucket, trip_key, recording, start)
    if is_complete:
        client.meta.events.register("before-sign.s3.PutObject", add_final_header)
        append_bytes(client, bucket, trip_key, size, b"")
    print(f"{bucket}/{trip_key} has {size} bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("bucket")
    parser.add_argument("key")
    parser.add_argument("--final", action="store_true", help="the recording is complete: close the trip")
    # It saves the gateways a sixth of their traffic (journal/owner-routing.md). It is off by default, because behind a
    # load balancer the header names a private address. Use it if the vehicle can reach the gateways themselves.
    parser.add_argument("--follow-owner", action="store_true", help="send appends to the gateway that owns the trip")
    arguments = parser.parse_args()
    try:
        upload_recording(arguments.recording, arguments.bucket, arguments.key, arguments.final, arguments.follow_owner)
    except (BotoCoreError, ClientError, OSError) as error:
        raise SystemExit(f"cannot upload {arguments.bucket}/{arguments.key}: {error}") from error


if __name__ == "__main__":
    main()
