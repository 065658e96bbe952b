"""Unmodified clients, directly and behind proxies. Each leaves exactly one object, KEY, in the bucket."""

import json
import os
import random
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow.fs
import pytest
import s3fs
from support.process import run_command
from support.proxy import run_proxy
from support.s3 import (
    KIB,
    MIB,
    REGION,
    append_object,
    compute_checksum,
    create_client,
    list_keys,
    make_client_environment,
    read_object,
)

KEY = "directory/object"


@dataclass
class Transfer:
    endpoint: str
    credentials: dict
    bucket: str
    input_path: Path
    output_path: Path

    @property
    def object_path(self):
        return f"{self.bucket}/{KEY}"

    def run_client(self, *arguments):
        return run_command(*arguments, environment=make_client_environment(self.endpoint, self.credentials))

    def run_file_commands(self, program, *, upload="cp", download="cp", copy="cp", remove="rm", scheme="s3://"):
        url = scheme + self.object_path
        self.run_client(*program, upload, self.input_path, f"{url}.original")
        self.run_client(*program, copy, f"{url}.original", url)
        assert "object.original" in self.run_client(*program, "ls", url.removesuffix("object"))
        self.run_client(*program, remove, f"{url}.original")
        self.run_client(*program, download, url, self.output_path)


def run_boto3(transfer):
    client = create_client(transfer.endpoint, transfer.credentials)
    client.upload_file(transfer.input_path, transfer.bucket, "original")
    client.copy({"Bucket": transfer.bucket, "Key": "original"}, transfer.bucket, KEY)
    client.delete_object(Bucket=transfer.bucket, Key="original")
    client.download_file(transfer.bucket, KEY, transfer.output_path)


def run_aws_cli(transfer):
    transfer.run_file_commands(["aws", "--endpoint-url", transfer.endpoint, "s3"])


def run_javascript(transfer):
    script = Path(__file__).parent / "javascript/client_test.js"
    transfer.run_client("node", script, transfer.bucket, transfer.input_path, transfer.output_path)


def run_rclone(transfer):
    program = ["rclone", f"--config={os.devnull}", "--s3-provider=Other", "--s3-env-auth", "--s3-upload-cutoff=8M"]
    program.append(f"--s3-endpoint={transfer.endpoint}")
    transfer.run_file_commands(
        program, upload="copyto", download="copyto", copy="copyto", remove="deletefile", scheme=":s3:"
    )


def run_s5cmd(transfer):
    transfer.run_file_commands(["s5cmd", "--endpoint-url", transfer.endpoint])


def run_s3cmd(transfer):
    address = urlsplit(transfer.endpoint).netloc
    program = ["s3cmd", f"--config={os.devnull}", "--no-ssl", f"--host={address}", f"--host-bucket={address}"]
    transfer.run_file_commands(program, upload="put", download="get")


def run_s3fs(transfer):
    key, secret = transfer.credentials["access_key_id"], transfer.credentials["secret_access_key"]
    file_system = s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=transfer.endpoint)
    file_system.put_file(transfer.input_path, f"{transfer.bucket}/original")
    file_system.mv(f"{transfer.bucket}/original", transfer.object_path)
    assert file_system.find(transfer.bucket) == [transfer.object_path]
    with file_system.open(transfer.object_path) as stream:
        transfer.output_path.write_bytes(stream.read())


def run_pyarrow(transfer):
    file_system = pyarrow.fs.S3FileSystem(
        access_key=transfer.credentials["access_key_id"],
        secret_key=transfer.credentials["secret_access_key"],
        endpoint_override=transfer.endpoint,
        region=REGION,
    )
    with file_system.open_output_stream(f"{transfer.bucket}/original") as stream:
        stream.write(transfer.input_path.read_bytes())
    file_system.move(f"{transfer.bucket}/original", transfer.object_path)
    assert file_system.get_file_info(f"{transfer.bucket}/directory").type == pyarrow.fs.FileType.Directory
    with file_system.open_input_file(transfer.object_path) as stream:
        transfer.output_path.write_bytes(stream.read())


@pytest.fixture(scope="module", params=["direct", "nginx", "haproxy"])
def endpoint(request, shared_cluster, tmp_path_factory):
    if request.param == "direct":
        yield shared_cluster.endpoints[1]
    else:
        with run_proxy(request.param, tmp_path_factory.mktemp(request.param), shared_cluster.endpoints) as url:
            yield url


@pytest.fixture
def transfer(shared_cluster, endpoint, bucket, tmp_path):
    yield Transfer(endpoint, shared_cluster.credentials, bucket, tmp_path / "input", tmp_path / "output")
    for path in tmp_path.iterdir():
        path.unlink()


@pytest.mark.parametrize("size", [64 * KIB, 21 * MIB], ids=["small", "large"])
@pytest.mark.parametrize(
    "run_client", [run_boto3, run_aws_cli, run_javascript, run_rclone, run_s5cmd, run_s3cmd, run_s3fs, run_pyarrow]
)
def test_client_transfers_file(s3, transfer, run_client, size):
    content = random.randbytes(size)
    transfer.input_path.write_bytes(content)
    run_client(transfer)
    assert transfer.output_path.read_bytes() == content
    assert read_object(s3, transfer.bucket, KEY) == content
    assert list_keys(s3, transfer.bucket) == [KEY]
    s3.delete_object(Bucket=transfer.bucket, Key=KEY)


def test_boto3_sends_checksum_trailers_over_tls(start_cluster):
    cluster = start_cluster(gateways=1, targets=3, drives=1, drive_size="256MiB", backend="memory", tls=True)
    client = create_client(cluster.endpoints[0], cluster.credentials, verify=cluster.read_description()["ca_file"])
    client.create_bucket(Bucket="trips")
    content = random.randbytes(3 * MIB)
    client.put_object(Bucket="trips", Key=KEY, Body=content)
    append_object(client, "trips", KEY, len(content), b"end")
    response = client.get_object(Bucket="trips", Key=KEY)
    assert response["Body"].read() == content + b"end"
    assert response["ChecksumCRC32"] == compute_checksum("CRC32", content + b"end")
    assert "ContentEncoding" not in response


def test_aws_cli_appends_lists_and_downloads(transfer):
    program = ["aws", "--endpoint-url", transfer.endpoint]
    for offset, text in [(0, "first "), (6, "second")]:
        transfer.input_path.write_text(text)
        options = [f"--bucket={transfer.bucket}", "--key=trip", f"--body={transfer.input_path}"]
        output = transfer.run_client(*program, "s3api", "put-object", *options, f"--write-offset-bytes={offset}")
        assert json.loads(output)["Size"] == offset + 6
    assert transfer.run_client(*program, "s3", "ls", transfer.bucket).split()[-2:] == ["12", "trip"]
    assert transfer.run_client(*program, "s3", "cp", f"s3://{transfer.bucket}/trip", "-") == "first second"
