#!/usr/bin/env python3
"""Copies a ZoneStore bucket to any S3 store, or restores it, with metadata, tags, legal holds and the closed state.

The backup of an object has the same key. It consists of one line of JSON with the object's state, and then its bytes.
Without this program, `tail -n +2` yields those bytes. A changed object is copied whole again. A backup is replaced only
by a complete one, and is never deleted.
A restore never changes an existing object, and verifies each backup's SHA-256 before it writes any of it. Over
5 GiB, it writes a trip by appends, and any other object in parts. A restored object has a new Last-Modified, from which
its lifecycle age counts.
ZoneStore's endpoint and credentials come from the AWS_* environment variables. Each thread keeps one object in $TMPDIR.
"""

import argparse
import contextlib
import hashlib
import http.client
import json
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from typing import IO, Any, SupportsIndex
from urllib.parse import quote

import boto3
from boto3.exceptions import Boto3Error
from botocore.auth import AUTH_TYPE_MAPS, S3SigV4Auth
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from s3transfer.utils import ReadFileChunk
from urllib3.exceptions import HTTPError

MIB = 1024 * 1024
MAX_WRITE_SIZE = 5 * 1024 * MIB
MAX_HEADER_COUNT = 4096
STORED_HEADERS = {
    *("cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"),
    *("x-amz-object-lock-legal-hold", "x-amz-website-redirect-location"),
}
DEFAULT_CONTENT_TYPE = "binary/octet-stream"
FINAL_HEADER = "x-zonestore-final"
# The user metadata of a backup: the SHA-256 of its first line, and that of the bytes after it.
STATE_DIGEST_NAME = "zonestore-backup-state"
CONTENT_DIGEST_NAME = "zonestore-backup-content"


@dataclass
class ObjectState:
    size: int
    etag: str
    is_closed: bool
    headers: dict[str, str]
    tags: dict[str, str]


@dataclass
class Bucket:
    client: Any
    name: str

    def find_object(self, key: str) -> Any:
        """Returns the response to a HEAD, or None if the key does not exist."""
        try:
            return self.client.head_object(Bucket=self.name, Key=key)
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] == 404:
                return None
            raise


class HeaderValue(str):
    """Text that botocore signs and sends byte for byte. Surrogates represent the bytes that are not UTF-8."""

    __slots__ = ()

    def encode(self, encoding: str = "utf-8", errors: str = "surrogateescape") -> bytes:
        return super().encode(encoding, errors)

    def split(self, sep: str | None = None, maxsplit: SupportsIndex = -1) -> list[str]:
        """A signature normalizes only ASCII white space."""
        return [
            part.decode(errors="surrogateescape")
            for part in self.encode().split(sep.encode() if sep else None, maxsplit)
        ]


class HeaderValueSigner(S3SigV4Auth):
    def canonical_request(self, request: Any) -> str:
        return HeaderValue(super().canonical_request(request))


def add_headers_parameter(client: Any) -> None:
    """Gives two operations the parameter Headers, because boto3 refuses ZoneStore's header and non-ASCII metadata."""

    def save_headers(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        context["added_headers"] = {name: HeaderValue(value) for name, value in params.pop("Headers").items()}

    def add_headers(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        params["headers"].update(context["added_headers"])

    AUTH_TYPE_MAPS["header-value"] = HeaderValueSigner
    for operation in "PutObject", "CreateMultipartUpload":
        client.meta.events.register(f"provide-client-params.s3.{operation}", save_headers)
        client.meta.events.register(f"before-call.s3.{operation}", add_headers)
        client.meta.events.register(f"choose-signer.s3.{operation}", lambda **_: "header-value")


def is_closed(head: Any) -> bool:
    return FINAL_HEADER in head["ResponseMetadata"]["HTTPHeaders"]


def read_state(bucket: Bucket, key: str, head: Any) -> ObjectState:
    headers = head["ResponseMetadata"]["HTTPHeaders"]
    if "ExpiresString" in head:  # botocore removes the header if it is not a date.
        headers["expires"] = head["ExpiresString"]
    has_tags = "x-amz-tagging-count" in headers
    tags = bucket.client.get_object_tagging(Bucket=bucket.name, Key=key)["TagSet"] if has_tags else []
    return ObjectState(
        size=head["ContentLength"],
        etag=head["ETag"],
        is_closed=is_closed(head),
        headers={
            name: value.encode("latin-1").decode(errors="surrogateescape")
            for name, value in headers.items()
            if name in STORED_HEADERS or name.startswith("x-amz-meta-")
        },
        tags={tag["Key"]: tag["Value"] for tag in tags},
    )


def get_state_digest(backup: Bucket, response: Any) -> str:
    if STATE_DIGEST_NAME not in response["Metadata"]:
        raise ValueError(f"the object in bucket {backup.name} was not written by this program")
    return str(response["Metadata"][STATE_DIGEST_NAME])


def is_appended(etag: str, size: int) -> bool:
    """The ETag of an appended object ends with its size."""
    return etag.endswith(f'{size:016x}-1"')


def needs_parts(etag: str, size: int) -> bool:
    return size > MAX_WRITE_SIZE and not is_appended(etag, size)


def may_be_interrupted_restore(head: Any) -> bool:
    size = int(head["ContentLength"])
    return size > 0 and (size % MAX_WRITE_SIZE == 0 or needs_parts(head["ETag"], size)) and not is_closed(head)


def check_complete(head: Any, saved_state: ObjectState) -> None:
    """Requires may_be_interrupted_restore(head)."""
    size = int(head["ContentLength"])
    remedy = "if an interrupted restore wrote it, delete it and restore it again, and otherwise delete its backup"
    if size < saved_state.size and size % MAX_WRITE_SIZE == 0:
        raise ValueError(f"it exists with {size} of {saved_state.size} bytes; {remedy}")
    if size == saved_state.size and saved_state.is_closed and needs_parts(saved_state.etag, size):
        raise ValueError(f"it exists, but is not closed like its backup; {remedy}")


def read_saved_state(body: Any, expected_digest: str) -> ObjectState:
    state_line = body.readline()
    if hashlib.sha256(state_line).hexdigest() != expected_digest:
        raise ValueError(f"the backup is damaged: its first line does not match {STATE_DIGEST_NAME}")
    return ObjectState(**json.loads(state_line))


def copy_bytes(source: Any, destination: IO[bytes], byte_count: int) -> str:
    """Returns the SHA-256 of the copied bytes."""
    digest = hashlib.sha256()
    while byte_count > 0:
        if not (data := source.read(min(byte_count, MIB))):
            raise ValueError(f"the source lacks {byte_count} bytes")
        digest.update(data)
        byte_count -= destination.write(data)
    return digest.hexdigest()


def back_up_object(bucket: Bucket, backup: Bucket, key: str) -> bool:
    """Returns whether it has written a backup."""
    if (head := bucket.find_object(key)) is None:
        return False
    state = read_state(bucket, key, head)
    state_line = json.dumps(asdict(state), sort_keys=True).encode() + b"\n"
    digest = hashlib.sha256(state_line).hexdigest()
    if (previous := backup.find_object(key)) is not None and get_state_digest(backup, previous) == digest:
        return False
    if previous is not None and may_be_interrupted_restore(head):
        response = backup.client.get_object(Bucket=backup.name, Key=key)
        with response["Body"] as body:
            check_complete(head, read_saved_state(body, get_state_digest(backup, response)))
    with tempfile.TemporaryFile() as file:
        file.write(state_line)
        metadata = {STATE_DIGEST_NAME: digest}
        if state.size > 0:
            # In a ranged GET, an ETag keeps matching after later appends, but not after an overwrite.
            conditions = {"Range": f"bytes=0-{state.size - 1}", "IfMatch": state.etag}
            with bucket.client.get_object(Bucket=bucket.name, Key=key, **conditions)["Body"] as body:
                metadata[CONTENT_DIGEST_NAME] = copy_bytes(body, file, state.size)
        file.seek(0)
        backup.client.upload_fileobj(file, backup.name, key, ExtraArgs={"Metadata": metadata})
    return True


def quote_ascii(text: str) -> str:
    """Percent-encodes only ASCII characters, because the largest tag set would otherwise exceed a request's head."""
    return "".join(quote(character, safe="") if character.isascii() else character for character in text)


def upload_parts(bucket: Bucket, key: str, file: IO[bytes], state: ObjectState, headers: dict[str, str]) -> None:
    """Appends would make the object a trip, and hide the MD5 that tools store in its metadata."""
    upload = {"Bucket": bucket.name, "Key": key}
    upload["UploadId"] = bucket.client.create_multipart_upload(**upload, Headers=headers)["UploadId"]
    try:
        parts = []
        for number, offset in enumerate(range(0, state.size, MAX_WRITE_SIZE), start=1):
            file.seek(offset)
            chunk = ReadFileChunk(file, min(state.size - offset, MAX_WRITE_SIZE), state.size)
            response = bucket.client.upload_part(**upload, PartNumber=number, Body=chunk)
            parts.append({"PartNumber": number, "ETag": response["ETag"]})
        response = bucket.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, IfNoneMatch="*")
    except BaseException:
        with contextlib.suppress(BotoCoreError, ClientError):
            bucket.client.abort_multipart_upload(**upload)
        raise
    if state.is_closed:
        headers = {"x-amz-write-offset-bytes": str(state.size), FINAL_HEADER: "true", "If-Match": response["ETag"]}
        bucket.client.put_object(Bucket=bucket.name, Key=key, Headers=headers)


def restore_object(bucket: Bucket, backup: Bucket, key: str) -> bool:
    """Returns whether it has written the object. Up to MAX_WRITE_SIZE, one atomic request has all bytes."""
    response = backup.client.get_object(Bucket=backup.name, Key=key)
    with response["Body"] as body, tempfile.TemporaryFile() as file:
        state = read_saved_state(body, get_state_digest(backup, response))
        if (head := bucket.find_object(key)) is not None:
            if may_be_interrupted_restore(head):
                check_complete(head, state)
            return False
        digest = copy_bytes(body, file, state.size)
        if digest != response["Metadata"].get(CONTENT_DIGEST_NAME, digest):  # It is optional, as for an empty object.
            raise ValueError(f"the backup is damaged: its bytes do not match {CONTENT_DIGEST_NAME}")
        # botocore finds the headers that it extends, such as Content-Encoding, only by these names.
        headers = {name.title(): value for name, value in state.headers.items()}
        if headers.get("Content-Type") == DEFAULT_CONTENT_TYPE:  # It would count toward the limit of stored headers.
            del headers["Content-Type"]
        if state.tags:
            headers["x-amz-tagging"] = "&".join("=".join(map(quote_ascii, tag)) for tag in state.tags.items())
        if needs_parts(state.etag, state.size):
            upload_parts(bucket, key, file, state, headers)
            return True
        headers["If-None-Match"] = "*"
        for offset in range(0, max(state.size, 1), MAX_WRITE_SIZE):
            length = min(state.size - offset, MAX_WRITE_SIZE)
            if is_appended(state.etag, state.size):
                headers["x-amz-write-offset-bytes"] = str(offset)
            if state.is_closed and offset + length == state.size:
                headers[FINAL_HEADER] = "true"
            file.seek(offset)
            chunk = ReadFileChunk(file, length, state.size)
            bucket.client.put_object(Bucket=bucket.name, Key=key, Body=chunk, Headers=headers)
            headers = {}
    return True


def main() -> None:
    # Each metadata entry is a header, and Python accepts only 100 by default.
    http.client._MAXHEADERS = MAX_HEADER_COUNT  # type: ignore[attr-defined]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("backup", "restore"))
    parser.add_argument("bucket", help="the bucket in ZoneStore")
    parser.add_argument("backup_bucket", help="the bucket in the other store")
    parser.add_argument("--backup-endpoint", required=True, help="the URL of the other store")
    parser.add_argument("--backup-profile", help="the AWS profile with the other store's credentials")
    parser.add_argument("--prefix", help="copies only the keys that start with it")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    for name, value in vars(arguments).items():
        if (
            value == ""
        ):  # An unset shell variable would select all keys, or ZoneStore's credentials for the other store.
            parser.error(f"{name.replace('_', '-')}: expected a non-empty value")
    if arguments.threads < 1:
        parser.error(f"--threads={arguments.threads} is not positive")
    is_backup = arguments.command == "backup"
    # An upload of a backup has up to ten requests in progress.
    config = Config(max_pool_connections=10 * arguments.threads, retries={"mode": "standard", "max_attempts": 10})

    def copy_object(key: str) -> str:
        try:
            return "copied" if (back_up_object if is_backup else restore_object)(bucket, backup, key) else "skipped"
        except (Boto3Error, BotoCoreError, ClientError, HTTPError, OSError, ValueError) as error:
            print(f"cannot copy {key!r}: {error}", file=sys.stderr)
            return "failed"

    counts = dict.fromkeys(("copied", "skipped", "failed"), 0)
    try:
        bucket = Bucket(boto3.client("s3", config=config), arguments.bucket)
        add_headers_parameter(bucket.client)
        if arguments.backup_profile:
            for name in "AWS_CA_BUNDLE", "AWS_DEFAULT_REGION", "AWS_REGION":
                os.environ.pop(name, None)  # It is ZoneStore's, and would override the profile's setting.
        session = boto3.Session(profile_name=arguments.backup_profile)
        backup_client = session.client("s3", endpoint_url=arguments.backup_endpoint, config=config)
        backup = Bucket(backup_client, arguments.backup_bucket)
        source, prefix = bucket if is_backup else backup, arguments.prefix or ""
        pages = source.client.get_paginator("list_objects_v2").paginate(Bucket=source.name, Prefix=prefix)
        with ThreadPoolExecutor(arguments.threads) as executor:
            for page in pages:
                for outcome in executor.map(copy_object, [entry["Key"] for entry in page.get("Contents", [])]):
                    counts[outcome] += 1
    except (BotoCoreError, ClientError, ValueError) as error:
        raise SystemExit(f"the {arguments.command} has failed: {error}") from error
    print(", ".join(f"{count} {outcome}" for outcome, count in counts.items()))
    raise SystemExit(1 if counts["failed"] else 0)


if __name__ == "__main__":
    main()
