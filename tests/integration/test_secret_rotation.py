"""The procedure of docs/security.md for changing the cluster secret."""

import base64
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
from support.webhook import Receiver, make_rule, put_rules, run_receiver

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


def restart_cluster_with_secrets(cluster, **secrets):
    cluster.stop()
    for path in cluster.directory.rglob("*.toml"):
        write_secrets(path, **secrets)
    cluster.start()


def count_stored_copies(cluster, text):
    """Searches the drives of one target for `text` in base64, at any alignment."""
    drives = [path.read_bytes() for path in (cluster.directory / "data" / "target-0").iterdir() if path.is_file()]
    encodings = [base64.b64encode(text.encode()[start:])[:-4] for start in range(3)]
    return sum(drive.count(encoding) for encoding in encodings for drive in drives)


def test_key_list_does_not_rewrite_encrypted_webhooks(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"drive_size": "64MiB"})
    with run_receiver(Receiver()) as receiver:
        receiver.register(cluster)
        earlier_count, command_count = count_stored_copies(cluster, receiver.name), 10
        for _ in range(command_count):
            cluster.run_command("key", "list")
        # A checkpoint may store another copy.
        assert 0 < count_stored_copies(cluster, receiver.name) < earlier_count + command_count // 2


def test_webhook_secret_is_encrypted_and_outlives_the_cluster_secret(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"drive_size": "64MiB"})
    old_secret = tomllib.loads((cluster.directory / "cluster.toml").read_text())["cluster_secret"]
    connect_client(cluster).create_bucket(Bucket="trips")
    with run_receiver(Receiver()) as receiver:
        receiver.register(cluster)
        put_rules(connect_client(cluster), "trips", make_rule(receiver.name))
        assert count_stored_copies(cluster, receiver.name) > 0
        assert count_stored_copies(cluster, receiver.secret) == 0

        restart_cluster_with_secrets(cluster, cluster_secret=NEW_SECRET)
        connect_client(cluster).put_object(Bucket="trips", Key="key", Body=b"")
        wait_until(lambda: "set previous_cluster_secret" in str(cluster.get_status()["event_backlogs"]), "the report")
        restart_cluster_with_secrets(cluster, cluster_secret=NEW_SECRET, previous_cluster_secret=old_secret)
        cluster.run_command("key", "list")
        restart_cluster_with_secrets(cluster, cluster_secret=NEW_SECRET)
        connect_client(cluster).put_object(Bucket="trips", Key="later", Body=b"")
        assert [key for _, key in receiver.wait_for_events(2)] == ["key", "later"]


def test_secret_change_without_previous_secret_is_reported(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    key = cluster.run_json_command("key", "add")
    restart_cluster_with_secrets(cluster, cluster_secret=NEW_SECRET)
    error = run_failing_command(BINARY, "key", "list", "--dir", cluster.directory)
    assert f"{key['access_key_id']} was added under another cluster secret: set previous_cluster_secret" in error
