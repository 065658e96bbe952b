"""The procedure of docs/security.md for changing the cluster secret."""

import re
import signal
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

from support.faults import kill_nodes, list_names, wait_until_healthy
from support.operations import SMALL_SHAPE, connect_client
from support.process import BINARY, run_command, run_failing_command, wait_until
from support.proxy import run_proxy
from support.raw_http import RawClient
from support.s3 import append_object, create_client, read_object

NEW_SECRET = "the new secret of the cluster"


def write_secrets(path, **secrets):
    lines = "".join(f'{name} = "{secret}"\n' for name, secret in secrets.items())
    path.write_text(lines + re.sub(r"\w*cluster_secret = .*\n", "", path.read_text()))


def wait_until_key_is_valid(cluster, key):
    clients = [RawClient(endpoint, key) for endpoint in cluster.endpoints]
    wait_until(
        lambda: all(client.send_request("HEAD", "/trips").status == 200 for client in clients), "the key is valid"
    )


def restart_nodes_with_secrets(cluster, **secrets):
    write_secrets(cluster.directory / "cluster.toml", **secrets)
    for role in ("target", "gateway", "controller"):
        for name in list_names(cluster, role):
            write_secrets(cluster.directory / f"config/{name}.toml", **secrets)
            cluster.signal_node(name, signal.SIGTERM)
            cluster.start_node(name)
            wait_until_healthy(cluster)


def test_appends_and_credentials_continue_while_secret_changes(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_SHAPE | {"targets": 4})
    connect_client(cluster).create_bucket(Bucket="trips")
    old_configuration = (cluster.directory / "cluster.toml").read_text()
    old_secret = tomllib.loads(old_configuration)["cluster_secret"]
    key = cluster.run_json_command("key", "add")
    scope = ["--bucket=trips", "--prefix=car/", "--actions=append", f"--parent-key={key['access_key_id']}"]
    vehicle_credentials = cluster.run_json_command("credential", "issue", *scope)
    wait_until_key_is_valid(cluster, key)
    stop_requested = threading.Event()

    def append_until_stopped(url):
        vehicle = create_client(url, vehicle_credentials, retries={"mode": "standard", "total_max_attempts": 7})
        content = b""
        while not stop_requested.wait(0.02):
            append_object(vehicle, "trips", "car/trip", len(content), len(content).to_bytes(8))
            content += len(content).to_bytes(8)
        return content

    with run_proxy("nginx", tmp_path, cluster.endpoints) as url, ThreadPoolExecutor() as executor:
        appended = executor.submit(append_until_stopped, url)
        try:
            restart_nodes_with_secrets(cluster, cluster_secret=NEW_SECRET, previous_cluster_secret=old_secret)
            assert key["access_key_id"] in cluster.run_command("key", "list")
            restart_nodes_with_secrets(cluster, cluster_secret=NEW_SECRET)
        finally:
            stop_requested.set()
    assert read_object(create_client(cluster.endpoints[0], key), "trips", "car/trip") == appended.result()
    (tmp_path / "old.toml").write_text(old_configuration)
    assert "cluster secrets differ" in run_command(BINARY, "status", "--config", tmp_path / "old.toml")

    kill_nodes(cluster, list_names(cluster))
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", key["access_key_id"])
    wait_until_key_is_valid(cluster, key)
    assert read_object(create_client(cluster.endpoints[0], key), "trips", "car/trip") == appended.result()


def test_secret_change_without_previous_secret_is_reported(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    key = cluster.run_json_command("key", "add")
    cluster.stop()
    for path in cluster.directory.rglob("*.toml"):
        write_secrets(path, cluster_secret=NEW_SECRET)
    cluster.start()
    error = run_failing_command(BINARY, "key", "list", "--dir", cluster.directory)
    assert f"{key['access_key_id']} was added under another cluster secret: set previous_cluster_secret" in error
