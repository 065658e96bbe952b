"""The procedures of the manual, as it gives them."""

import contextlib
import itertools
import json
import os
import re
import secrets
import sys

import pytest
import requests
from support.operations import SMALL_SHAPE, connect_client
from support.ports import reserve_port_block
from support.process import BINARY, REPOSITORY_ROOT, run_command, run_daemon, wait_until
from support.proxy import start_proxy
from support.s3 import append_object, create_client, expect_error, list_keys, make_client_environment, read_object


def is_gateway_reached(proxy_url):
    try:
        return requests.get(f"{proxy_url}/_zonestore/ready", timeout=60).ok
    except requests.ConnectionError:  # HAProxy closes the sessions of a server whose check fails.
        return False


def test_deployment_page_gives_an_encrypted_cluster(tmp_path):
    page = (REPOSITORY_ROOT / "docs/deployment.md").read_text()
    with reserve_port_block() as base_port, contextlib.ExitStack() as daemons:
        replacements = {"10.0.": "127.0.", "SECRET": secrets.token_hex(24), '"1TiB"': '"64MiB"', '"256MiB"': '"1MiB"'}
        replacements |= {"/etc/etcd": f"{tmp_path}/tls", "/etc/zonestore": f"{tmp_path}/tls"}
        replacements["s3_thread_port = 9001"] = f"s3_thread_port = {base_port + 190}"
        for index, port in enumerate(sorted(set(re.findall(r":\d{4}\b", page)))):
            page = re.sub(rf"{port}\b", f":{base_port + 10 * index}", page)
        for text, replacement in replacements.items():
            page = page.replace(text, replacement)

        def find_block(text):
            return next(block for block in re.findall(r"```\w+\n(.*?)```", page, re.DOTALL) if text in block)

        def start_daemon(name, *command):
            daemons.enter_context(run_daemon(tmp_path / f"{name}.log", *command))

        run_command("bash", "-ec", f"cd {tmp_path}; {BINARY.parent}/{find_block('certificate create')}")
        for number in (1, 2, 3):
            variables = find_block("ETCD_NAME").replace("NAME=etcd-1", f"NAME=etcd-{number}")
            variables = variables.replace("URLS=https://127.0.0.1", f"URLS=https://127.0.0.{number}").split()
            start_daemon("etcd", "env", *variables, "etcd", f"--data-dir={tmp_path}/etcd-{number}")
            path = tmp_path / f"machine-{number}.toml"
            text = find_block("[gateway]").replace("127.0.1.7", f"127.0.1.{number}").replace("rack-1", f"rack-{number}")
            path.write_text(re.sub(r"/srv/(disk-\d)/zonestore/drive", rf"{tmp_path}/\1-{number}", text))
            run_command(BINARY, "check-config", path)
            for role in ("controller", "target"):
                start_daemon(role, BINARY, role, "--config", path, f"--name={role}-{number}")
        start_daemon("gateway", BINARY, "gateway", "--config", path, "--threads=1")
        run_command(BINARY, *find_block("zonestore init").splitlines()[0].split()[1:-1], path)
        status_command = [BINARY, "status", "--config", path, "--json"]
        wait_until(lambda: json.loads(run_command(*status_command))["health"] == "ok", "health is ok")

        ca_file = f"{tmp_path}/tls/ca.crt"
        credentials = {"access_key_id": "admin", "secret_access_key": replacements["SECRET"]}
        client = create_client("https://" + re.search('s3_listen = "(.*)"', text)[1], credentials, verify=ca_file)
        client.create_bucket(Bucket="trips")
        append_object(client, "trips", "trip", 0, b"footage")
        owner = client.head_object(Bucket="trips", Key="trip")["ResponseMetadata"]["HTTPHeaders"]["x-zonestore-owner"]
        assert owner == f"127.0.1.3:{base_port + 190}"
        assert read_object(client, "trips", "trip") == b"footage"
        with pytest.raises(requests.ConnectionError):
            requests.get(re.search('"(https:.*?)"', text)[1] + "/version", verify=ca_file, timeout=60)

        run_command(BINARY, "certificate", "create", "--dir", tmp_path / "other", "gateways")
        endpoints = [client.meta.endpoint_url]
        for proxy, (authority, is_trusted) in itertools.product(
            ["haproxy", "nginx"], [("tls", True), ("other", False)]
        ):
            with start_proxy(proxy, tmp_path, endpoints, tmp_path / authority / "ca.crt") as (url, _):
                assert is_gateway_reached(url) == is_trusted, proxy


def test_examples_of_the_clients_page_close_and_follow_a_trip(start_cluster):
    pytest.importorskip("boto3", minversion="1.36")  # Debian's boto3 lacks WriteOffsetBytes.
    cluster = start_cluster(**SMALL_SHAPE)
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY_ROOT / "docs/clients.md").read_text(), re.DOTALL)
    setup = "import boto3, botocore.config; s3 = boto3.client('s3'); s3.create_bucket(Bucket='trips')"
    program = "\n".join([setup, "first, second = b'a', b'b'", *blocks, "print(url)"])
    environment = make_client_environment(cluster.endpoints[0], cluster.credentials)
    response = requests.get(run_command(sys.executable, "-c", program, environment=environment).strip(), timeout=60)
    assert response.headers["Transfer-Encoding"] == "chunked"
    assert response.content == b"ab"  # The body of a followed trip ends only once the trip is closed.


def test_conditional_move_loses_no_append(s3, bucket):
    def copy_trip():
        etag = s3.head_object(Bucket=bucket, Key="old")["ETag"]
        s3.copy_object(Bucket=bucket, Key="new", CopySource=f"{bucket}/old", CopySourceIfMatch=etag)
        return etag

    append_object(s3, bucket, "old", 0, b"a")
    etag = copy_trip()
    append_object(s3, bucket, "old", 1, b"b")
    with expect_error(412, "PreconditionFailed"):
        s3.delete_object(Bucket=bucket, Key="old", IfMatch=etag)
    s3.delete_object(Bucket=bucket, Key="old", IfMatch=copy_trip())
    with expect_error(404, "NoSuchKey"):
        append_object(s3, bucket, "old", 2, b"c")
    append_object(s3, bucket, "new", 2, b"c")
    assert read_object(s3, bucket, "new") == b"abc"


def test_backup_follows_a_growing_trip_and_restores_it(s3, shared_cluster, bucket, start_cluster):
    backup_cluster = start_cluster(**SMALL_SHAPE)
    environment = os.environ | {"RCLONE_CONFIG": os.devnull}
    for name, cluster in [("MAIN", shared_cluster), ("BACKUP", backup_cluster)]:
        options = cluster.credentials | {"type": "s3", "provider": "Other", "endpoint": cluster.endpoints[0]}
        environment |= {f"RCLONE_CONFIG_{name}_{key.upper()}": value for key, value in options.items()}
    for offset, body in enumerate([b"a", b"b"]):
        append_object(s3, bucket, "trip", offset, body, Metadata={"camera": "front"})
        run_command("rclone", "copy", "--metadata", f"main:{bucket}", "backup:copy", environment=environment)
    assert list_keys(connect_client(backup_cluster), "copy") == ["trip"]
    s3.delete_object(Bucket=bucket, Key="trip")
    run_command("rclone", "copy", "--metadata", "backup:copy", f"main:{bucket}", environment=environment)
    assert read_object(s3, bucket, "trip") == b"ab"
    assert s3.head_object(Bucket=bucket, Key="trip")["Metadata"]["camera"] == "front"
