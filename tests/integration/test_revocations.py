"""Revocations with real processes: many of them, a lost or restored etcd, and requests that are already open."""

import base64
import re
import shutil
import signal
import socket
import time
from urllib.parse import urlsplit

import pytest
import requests
from support.full_cluster import SHAPE as SMALL_ZONE_SHAPE
from support.full_cluster import fill_cluster_completely
from support.operations import list_problem_codes
from support.ports import reserve_port_block
from support.process import BINARY, run_command, run_daemon, wait_until
from support.raw_http import RawClient, read_response
from support.s3 import create_client, list_keys, read_object

BUCKET = "fleet"
SHAPE = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "256MiB"}


@pytest.fixture
def cluster(start_cluster):
    started = start_cluster(**SHAPE)
    create_client(started.endpoints[0], started.credentials).create_bucket(Bucket=BUCKET)
    return started


@pytest.fixture
def full_cluster(start_cluster):
    started = start_cluster(**SMALL_ZONE_SHAPE)
    create_client(started.endpoints[0], started.credentials).create_bucket(Bucket=BUCKET)
    fill_cluster_completely(started, BUCKET)
    # The restart discards the bytes that the ranges have reserved.
    started.signal_node("gateway-0", signal.SIGKILL)
    started.start_node("gateway-0")
    wait_for_status_code(started, started.credentials, 200)
    return started


def make_token_header(credentials):
    return {"X-Amz-Security-Token": credentials["session_token"]} if "session_token" in credentials else {}


def send_unsigned_head(request):
    """Sends the head of a presigned request or a form, with `Expect: 100-continue`."""
    url = urlsplit(request.url)
    headers = dict(request.headers) | {"Host": url.netloc, "Expect": "100-continue"}
    lines = [f"{request.method} {request.path_url} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items())]
    connection = socket.create_connection((url.hostname, url.port), timeout=60)
    connection.sendall("\r\n".join([*lines, "", ""]).encode())
    return connection


def get_status_code(cluster, credentials, gateway_index=0):
    headers = make_token_header(credentials)
    return RawClient(cluster.endpoints[gateway_index], credentials).send_request("HEAD", f"/{BUCKET}", headers).status


def wait_for_status_code(cluster, credentials, expected, gateway_index=0):
    wait_until(lambda: get_status_code(cluster, credentials, gateway_index) == expected, f"the status is {expected}")


def store_revocations(cluster, count):
    """Writes revocations as version 0.2.0 did. They sort before those of Cluster.issue_credentials."""
    expiration_unix_s = int(time.time()) + 600
    keys = [f"/zonestore/access/revoked/ZT{expiration_unix_s:010X}{index:020X}" for index in range(count)]
    keys.append("/zonestore/access/revision")
    puts = [{"request_put": {"key": base64.b64encode(key.encode()).decode(), "value": "MQ=="}} for key in keys]
    url = f"{cluster.list_nodes('etcd')[0]['client_url']}/v3/kv/txn"
    for start in range(0, len(puts), 128):
        requests.post(url, json={"success": puts[start : start + 128]}, timeout=60).raise_for_status()


def rebuild_and_enable_keys(cluster, *keys):
    for node in cluster.list_nodes():
        cluster.signal_node(node["name"], signal.SIGKILL)
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    for key in keys:
        cluster.run_command("key", "enable", key["access_key_id"])
        wait_for_status_code(cluster, key, 200)


def test_many_revocations_survive_loss_of_etcd(cluster):
    count = 10_500  # More than one page of etcd, and of the index.
    added_key = cluster.run_json_command("key", "add")
    revoked = cluster.issue_credentials(BUCKET, "vehicle/", "list")
    store_revocations(cluster, count)
    cluster.run_command("credential", "revoke", revoked["access_key_id"])
    wait_for_status_code(cluster, revoked, 403)

    rebuild_and_enable_keys(cluster, cluster.credentials, added_key)
    assert get_status_code(cluster, revoked) == 403
    assert len(cluster.run_command("credential", "list-revoked").splitlines()) == count + 1


def test_changes_of_keys_on_a_full_cluster_survive_loss_of_etcd(full_cluster):
    cluster = full_cluster
    revoked = cluster.issue_credentials(BUCKET, "vehicle/", "list")
    cluster.run_command("credential", "revoke", revoked["access_key_id"])
    added_key, removed_key = (cluster.run_json_command("key", "add") for _ in range(2))
    cluster.run_command("key", "remove", removed_key["access_key_id"])

    rebuild_and_enable_keys(cluster, cluster.credentials, added_key)
    assert get_status_code(cluster, revoked) == 403
    with pytest.raises(AssertionError, match="was removed, which is final"):
        cluster.run_command("key", "enable", removed_key["access_key_id"])


def test_full_cluster_records_any_number_of_revocations(full_cluster):
    cluster = full_cluster
    recorded, revoked = (cluster.issue_credentials(BUCKET, "vehicle/", "list") for _ in range(2))
    scope = ["--bucket", BUCKET, "--prefix", "vehicle/", "--actions", "list"]
    earlier, later = (
        cluster.run_json_command("credential", "issue", *scope, "--expires-in", t) for t in ("20m", "30d")
    )
    removed_key = cluster.run_json_command("key", "add")
    store_revocations(cluster, 340)  # The limit is about 350 with zones of 1 MiB.
    cluster.run_command("credential", "revoke", recorded["access_key_id"])
    store_revocations(cluster, 5000)
    cluster.run_command("credential", "revoke", revoked["access_key_id"])
    cluster.run_command("key", "remove", removed_key["access_key_id"])
    wait_for_status_code(cluster, revoked, 403)
    assert get_status_code(cluster, earlier) == 200

    rebuild_and_enable_keys(cluster)
    with pytest.raises(AssertionError, match="may have been removed"):
        cluster.run_command("key", "enable", removed_key["access_key_id"])
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"], "--not-removed")
    wait_for_status_code(cluster, later, 200)
    for credentials in (recorded, revoked, earlier, removed_key):
        assert get_status_code(cluster, credentials) == 403
    assert (
        get_status_code(cluster, cluster.run_json_command("credential", "issue", *scope, "--expires-in", "20m")) == 200
    )


def test_deletes_replace_the_summary_by_the_revocations(full_cluster):
    cluster = full_cluster
    valid, recorded, revoked = (cluster.issue_credentials(BUCKET, "vehicle/", "list") for _ in range(3))
    store_revocations(cluster, 340)
    cluster.run_command("credential", "revoke", recorded["access_key_id"])
    store_revocations(cluster, 5000)
    cluster.run_command("credential", "revoke", revoked["access_key_id"])

    client = create_client(cluster.endpoints[0], cluster.credentials)
    for key in list_keys(client, BUCKET):
        client.delete_object(Bucket=BUCKET, Key=key)
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    wait_until(lambda: raw_client.send_request("PUT", f"/{BUCKET}/new", body=bytes(1 << 20)).status == 200, "a PUT")
    cluster.run_command("key", "list")  # It waits for a synchronization.
    rebuild_and_enable_keys(cluster, cluster.credentials)
    assert get_status_code(cluster, revoked) == 403
    assert get_status_code(cluster, valid) == 200


def test_key_of_only_the_gateways_files_is_listed_and_removed(cluster, tmp_path):
    old_key, new_key = cluster.credentials, cluster.run_json_command("key", "add")
    config = (cluster.directory / "config" / "gateway-0.toml").read_text()
    for name, value in old_key.items():
        config = config.replace(value, new_key[name])
    config_path = tmp_path / "admin.toml"
    config_path.touch(0o600)
    config_path.write_text(config)
    listed_ids = run_command(BINARY, "key", "list", "--config", config_path).split()
    assert listed_ids == sorted(key["access_key_id"] for key in (old_key, new_key))
    run_command(BINARY, "key", "remove", old_key["access_key_id"], "--config", config_path)
    wait_for_status_code(cluster, old_key, 403)


def test_revocation_is_recorded_through_a_draining_gateway(cluster):
    credentials = cluster.issue_credentials(BUCKET, "vehicle/", "list")
    cluster.run_command("drain", "gateway-0")
    cluster.signal_node("gateway-1", signal.SIGKILL)
    wait_until(lambda: "gateway_down" in list_problem_codes(cluster), "the other gateway is down")
    cluster.run_command("credential", "revoke", credentials["access_key_id"])
    assert get_status_code(cluster, credentials) == 403


def test_key_that_a_rebuild_has_disabled_can_be_removed(cluster):
    key_id = cluster.run_json_command("key", "add")["access_key_id"]
    cluster.stop()
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    cluster.run_command("key", "remove", key_id)
    with pytest.raises(AssertionError, match="was removed, which is final"):
        cluster.run_command("key", "enable", key_id)


def test_unknown_key_is_enabled_only_with_the_option(cluster):
    key_id = "ZK0123456789ABCDEF01"
    with pytest.raises(AssertionError, match=r"neither configured nor recorded.*--derive-secret"):
        cluster.run_command("key", "enable", key_id)
    assert key_id not in cluster.run_command("key", "list")
    cluster.run_command("key", "enable", key_id, "--derive-secret")
    assert key_id in cluster.run_command("key", "list")


def test_snapshot_that_lacks_only_a_key_removal_halts_the_cluster(cluster, tmp_path):
    removed_key = cluster.run_json_command("key", "add")
    etcd = cluster.list_nodes("etcd")[0]["name"]
    etcd_data = cluster.directory / "data" / etcd / "member"
    cluster.signal_node(etcd, signal.SIGTERM)
    shutil.copytree(etcd_data, tmp_path / "snapshot")
    cluster.start_node(etcd)
    cluster.run_command("key", "remove", removed_key["access_key_id"])

    for node in cluster.list_nodes():
        cluster.signal_node(node["name"], signal.SIGKILL)
    shutil.rmtree(etcd_data)
    shutil.move(tmp_path / "snapshot", etcd_data)
    with pytest.raises(AssertionError, match="the cluster is halted"):
        cluster.start()
    wait_until(lambda: "halted" in list_problem_codes(cluster), "the status shows the halt")
    assert get_status_code(cluster, removed_key) == 503


def test_open_requests_change_nothing_once_their_credentials_are_invalid(cluster):
    client = create_client(cluster.endpoints[0], cluster.credentials)
    revoked = cluster.issue_credentials(BUCKET, "vehicle/", "write,delete")
    removed = cluster.run_json_command("key", "add")
    wait_for_status_code(cluster, removed, 200)
    scope = ["--bucket", BUCKET, "--prefix", "vehicle/", "--actions", "write,delete"]
    expiring = cluster.run_json_command("credential", "issue", *scope, "--expires-in", "8s")
    document = b"<Delete><Object><Key>vehicle/trip</Key></Object></Delete>"
    open_requests = []
    for credentials in (revoked, removed, expiring):
        for method, path, body in [("PUT", "/vehicle/trip", b"replaced"), ("POST", "?delete=", document)]:
            headers = make_token_header(credentials) | {"Content-Length": str(len(body)), "Expect": "100-continue"}
            connection = RawClient(cluster.endpoints[0], credentials).start_request(method, f"/{BUCKET}{path}", headers)
            open_requests.append((connection, body))
    url = client.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "vehicle/trip"}, ExpiresIn=4)
    open_requests.append((send_unsigned_head(requests.Request("PUT", url, data=b"replaced").prepare()), b"replaced"))
    form = client.generate_presigned_post(BUCKET, "vehicle/trip", ExpiresIn=5)
    upload = requests.Request("POST", form["url"], data=form["fields"], files={"file": bytes(30_000)}).prepare()
    open_requests.append((send_unsigned_head(upload), upload.body[-100:]))
    for connection, _ in open_requests:
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    open_requests[-1][0].sendall(upload.body[:-100])

    cluster.run_command("credential", "revoke", revoked["access_key_id"])
    cluster.run_command("key", "remove", removed["access_key_id"])
    for credentials, expected in [(revoked, 403), (removed, 403), (expiring, 400)]:
        wait_for_status_code(cluster, credentials, expected)
    wait_until(lambda: requests.post(form["url"], form["fields"], files={"file": b""}).status_code == 403, "expiry")
    client.put_object(Bucket=BUCKET, Key="vehicle/trip", Body=b"evidence")
    for index, (connection, remainder) in enumerate(open_requests):
        with connection:
            connection.sendall(remainder)
            body = read_response(connection).body
        assert re.search(b"InvalidAccessKeyId|ExpiredToken|AccessDenied", body), index
        assert read_object(client, BUCKET, "vehicle/trip") == b"evidence", index


def test_status_names_a_gateway_with_outdated_keys(cluster, tmp_path):
    def describe_outdated_keys():
        problems = cluster.get_status()["problems"]
        return [problem["description"] for problem in problems if problem["code"] == "keys_outdated"]

    etcd_address = urlsplit(cluster.list_nodes("etcd")[0]["client_url"]).netloc
    with reserve_port_block() as port:
        proxy_path = tmp_path / "haproxy.cfg"
        proxy_path.write_text(f"listen etcd\n bind 127.0.0.1:{port}\n server member {etcd_address}\n")
        gateway_path = cluster.directory / "config" / "gateway-1.toml"
        gateway_path.write_text(gateway_path.read_text().replace(etcd_address, f"127.0.0.1:{port}"))
        cluster.signal_node("gateway-1", signal.SIGTERM)
        with run_daemon(tmp_path / "haproxy.log", "haproxy", "-db", "-f", proxy_path) as proxy:
            cluster.start_node("gateway-1")
            wait_for_status_code(cluster, cluster.credentials, 200, gateway_index=1)
            proxy.send_signal(signal.SIGSTOP)
            try:
                wait_until(describe_outdated_keys, "the gateway without etcd is reported")
                assert [text.split()[1] for text in describe_outdated_keys()] == ["gateway-1"]
            finally:
                proxy.send_signal(signal.SIGCONT)
            wait_until(lambda: not describe_outdated_keys(), "the keys are up to date")
