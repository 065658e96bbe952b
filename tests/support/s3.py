"""S3 clients that can reach only the endpoint under test."""

import base64
import contextlib
import hashlib
import os
import zlib
from collections.abc import Iterator, Mapping
from typing import Any

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

KIB = 1024
MIB = 1024 * KIB
REGION = "us-east-1"
# These keep SDKs away from the user's AWS configuration and from the instance metadata service.
ISOLATION_VARIABLES = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AWS_REGION": REGION,
    "AWS_DEFAULT_REGION": REGION,
    "NO_PROXY": "*",
    "no_proxy": "*",
}


def make_client_environment(endpoint: str, credentials: Mapping[str, str]) -> dict[str, str]:
    """Returns the environment for a client process."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    for name in ("access_key_id", "secret_access_key", "session_token"):
        if name in credentials:
            environment[f"AWS_{name.upper()}"] = credentials[name]
    return environment | ISOLATION_VARIABLES | {"AWS_ENDPOINT_URL": endpoint}


def add_write_offset_parameter(client: Any) -> None:
    """Adds WriteOffsetBytes to PutObject. Debian's boto3 predates it."""

    def save_offset(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        context["write_offset"] = params.pop("WriteOffsetBytes", None)

    def add_header(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        if context["write_offset"] is not None:
            params["headers"]["x-amz-write-offset-bytes"] = str(context["write_offset"])

    client.meta.events.register("provide-client-params.s3.PutObject", save_offset)
    client.meta.events.register("before-call.s3.PutObject", add_header)


def create_client(endpoint: str, credentials: Mapping[str, str], verify: str | None = None, **config: Any) -> Any:
    """Returns a boto3 client. `config` has arguments of botocore's Config."""
    client: Any = boto3.client(
        "s3",
        endpoint_url=endpoint,
        region_name=REGION,
        aws_access_key_id=credentials["access_key_id"],
        aws_secret_access_key=credentials["secret_access_key"],
        aws_session_token=credentials.get("session_token"),
        verify=verify,
        config=Config(signature_version="s3v4").merge(Config(**config)),
    )
    if "WriteOffsetBytes" not in client.meta.service_model.shape_for("PutObjectRequest").members:
        add_write_offset_parameter(client)
    return client


def read_object(client: Any, bucket: str, key: str, **arguments: Any) -> bytes:
    return bytes(client.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read())


def append_object(client: Any, bucket: str, key: str, offset: int, body: bytes, **arguments: Any) -> Any:
    return client.put_object(Bucket=bucket, Key=key, WriteOffsetBytes=offset, Body=body, **arguments)


def list_keys(client: Any, bucket: str, **arguments: Any) -> list[str]:
    return [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket, **arguments).get("Contents", [])]


def compute_checksum(algorithm: str, data: bytes) -> str:
    """Returns the base64 digest. `algorithm` is CRC32 or a name that hashlib knows."""
    digest = zlib.crc32(data).to_bytes(4) if algorithm == "CRC32" else hashlib.new(algorithm, data).digest()
    return base64.b64encode(digest).decode()


@contextlib.contextmanager
def expect_error(status: int, code: str) -> Iterator[dict[str, str]]:
    """Expects a ClientError. The yielded dictionary receives the response headers."""
    headers: dict[str, str] = {}
    with pytest.raises(ClientError) as caught:
        yield headers
    response = caught.value.response
    actual = (response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"])
    assert actual == (status, code), f"expected {status} {code}, received {actual}: {caught.value}"
    headers.update(response["ResponseMetadata"]["HTTPHeaders"])
