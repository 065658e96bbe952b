#!/usr/bin/env python3
"""Appends a growing recording to a trip object, and resumes after a reboot.

The uploader keeps no state: the object's size is the position to resume from. Run it periodically while the recording
grows, and with --final once it is complete. The endpoint and credentials come from the AWS_* environment variables.
"""

import argparse
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

CHUNK_SIZE = 64 * 1024


def get_stored_size(client: Any, bucket: str, key: str) -> int:
    try:
        return int(client.head_object(Bucket=bucket, Key=key)["ContentLength"])
    except ClientError as error:
        if error.response["Error"]["Code"] != "404":
            raise
        return 0


def add_final_header(request: Any, **_: Any) -> None:
    request.headers["x-zonestore-final"] = "true"


def append_chunk(client: Any, bucket: str, key: str, offset: int, chunk: bytes) -> int:
    """Returns the offset of the next append. boto3's automatic retries never duplicate an append."""
    try:
        return int(client.put_object(Bucket=bucket, Key=key, WriteOffsetBytes=offset, Body=chunk)["Size"])
    except ClientError as error:
        headers = error.response["ResponseMetadata"]["HTTPHeaders"]
        # A shorter append from before the reboot was stored late. Any other offset error means different content.
        if headers.get("x-zonestore-offset-error") != "overlap":
            raise
        return int(headers["x-amz-object-size"])


def upload_recording(path: Path, bucket: str, key: str, is_complete: bool) -> int:
    config = Config(retries={"mode": "standard", "max_attempts": 20})
    client = boto3.client("s3", config=config)
    final_client = boto3.client("s3", config=config)
    final_client.meta.events.register("before-sign.s3.PutObject", add_final_header)

    # An append cannot be empty, so the last byte is held back for the append that closes the trip.
    end_offset = path.stat().st_size - (0 if is_complete else 1)
    offset = get_stored_size(client, bucket, key)
    if offset > path.stat().st_size:
        raise SystemExit(f"{bucket}/{key} has {offset} bytes, more than {path}")
    with path.open("rb") as recording:
        while offset < end_offset:
            recording.seek(offset)
            chunk = recording.read(min(CHUNK_SIZE, end_offset - offset))
            is_last = is_complete and offset + len(chunk) == end_offset
            offset = append_chunk(final_client if is_last else client, bucket, key, offset, chunk)
    return offset


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("bucket")
    parser.add_argument("key")
    parser.add_argument("--final", action="store_true", help="the recording is complete: close the trip")
    arguments = parser.parse_args()
    try:
        size = upload_recording(arguments.recording, arguments.bucket, arguments.key, arguments.final)
    except (BotoCoreError, ClientError, OSError) as error:
        raise SystemExit(f"cannot upload {arguments.bucket}/{arguments.key}: {error}") from error
    print(f"{arguments.bucket}/{arguments.key} has {size} bytes")


if __name__ == "__main__":
    main()
