"""Upgrades a cluster of an earlier release's real binary under the audit, and checks that it is then refused."""

import base64
import dataclasses
import hashlib
import signal
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from support.faults import (
    find_active_controller,
    find_busiest_gateway,
    kill_nodes,
    list_names,
    pause_nodes,
    wait_until_healthy,
    wait_until_ranges_leave,
)
from support.operations import connect_client, fetch_probe, get_node_statuses
from support.previous_release import (
    CLUSTER_VERSION,
    OLDEST_RELEASE,
    PREVIOUS_RELEASE,
    RELEASE_PARAMETERS,
    restart_node,
    run_cluster_command,
    run_previous_cluster,
)
from support.process import BINARY, run_command, run_failing_command, wait_until
from support.raw_http import RawClient
from support.s3 import append_object, create_client, expect_error, list_keys, read_object
from support.stored_cluster import BUCKET, OPEN_TRIP, SHAPE, describe_bucket, populate_cluster
from support.sts import assume_role, create_sts_client, make_policy

from audit.checker import check_history
from audit.history import Request, load_history
from audit.recorder import Recorder
from audit.s3_protocol import Store
from audit.workload import GENERATION_S, Workload, read_back_objects, run_clients


@pytest.fixture(params=RELEASE_PARAMETERS)
def release(request):
    return request.param


def format_handshake_refusal(release):
    cluster_state = f"the cluster has cluster_version={CLUSTER_VERSION}"
    return f"supports at most cluster_version={release.cluster_version}, but {cluster_state}"


def run_clients_until(workload, stop_event):
    while not stop_event.is_set():
        elapsed_s = time.monotonic() - workload.start_s
        run_clients(dataclasses.replace(workload, duration_s=elapsed_s + GENERATION_S))


def install_binary(cluster, names, binary):
    """Follows the runbook: one node at a time."""
    for name in names:
        restart_node(cluster, name, binary)
        wait_until(lambda name=name: fetch_probe(cluster.get_node(name), "/ready").ok, f"{name} is ready")
        wait_until_healthy(cluster)


def move_ranges_to(cluster, gateway, binaries):
    """Kills and restarts each other owner."""
    while (owner := find_busiest_gateway(cluster)) != gateway:
        kill_nodes(cluster, [owner])
        wait_until_ranges_leave(cluster, owner)
        run_cluster_command(binaries[owner], cluster, "cluster", "start", owner)
        wait_until_healthy(cluster)


def pause_owner(cluster):
    """Unlike a crash, it refuses no connection, so nodes of both releases must agree on the failure."""
    owner = find_busiest_gateway(cluster)
    with pause_nodes(cluster, [owner]):
        wait_until_ranges_leave(cluster, owner)
    wait_until_healthy(cluster)


def list_releases(cluster):
    status = cluster.get_status()
    return {node["name"]: node["version"] for node in status["nodes"] + status["controllers"]}


def run_refused_command(binary, cluster, *arguments):
    return run_failing_command(binary, *arguments, "--dir", cluster.directory)


def wait_for_log_text(cluster, name, text):
    path = cluster.directory / "logs" / f"{name}.log"
    wait_until(lambda: text in path.read_text(), f"the log of {name} contains {text!r}")


def rebuild_etcd(cluster):
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    wait_until_keys_are_loaded(cluster)


def wait_until_keys_are_loaded(cluster):
    def can_list_buckets(gateway_index):
        client = connect_client(cluster, gateway_index)
        try:
            return client.list_buckets()
        except client.exceptions.ClientError:
            return False

    wait_until(lambda: all(map(can_list_buckets, range(len(cluster.endpoints)))), "each gateway accepts the key")


def read_durable_keys(cluster):
    """Returns the revisions of the etcd keys that an idle cluster does not rewrite."""
    url = tomllib.loads((cluster.directory / "cluster.toml").read_text())["etcd_endpoints"][0]
    interval = {
        "key": base64.b64encode(b"/zonestore/").decode(),
        "range_end": base64.b64encode(b"/zonestore0").decode(),
    }
    entries = requests.post(f"{url}/v3/kv/range", json=interval, timeout=30).json()["kvs"]
    revisions = {
        base64.b64decode(entry["key"]).decode().removeprefix("/zonestore/"): entry["mod_revision"] for entry in entries
    }
    transient_prefixes = ("leader", "term", "controllers/", "controller-software/")
    return {key: value for key, value in revisions.items() if not key.startswith(transient_prefixes)}


def upgrade_with_a_downgrade(cluster, release):
    current_name = run_command(BINARY, "--version").split()[1]
    controllers, gateways, targets = (list_names(cluster, role) for role in ("controller", "gateway", "target"))
    assert "a controller still runs" in run_refused_command(BINARY, cluster, "upgrade", "finalize")

    # These nodes register with a controller of the earlier release.
    new_gateway, old_gateway = gateways
    first_half = [*targets[::2], new_gateway]
    binaries = {new_gateway: BINARY, old_gateway: release.binary}
    install_binary(cluster, first_half, BINARY)
    for gateway in (old_gateway, new_gateway, old_gateway):
        move_ranges_to(cluster, gateway, binaries)
    pause_owner(cluster)

    install_binary(cluster, controllers[1:], BINARY)
    cluster.signal_node(controllers[0], signal.SIGTERM)
    wait_until(lambda: find_active_controller(cluster) in controllers[1:], "an upgraded controller is active")
    run_cluster_command(release.binary, cluster, "cluster", "start", controllers[0])
    upgraded_names = first_half + controllers[1:]
    all_names = controllers + targets + gateways
    expected = {name: current_name if name in upgraded_names else release.name for name in all_names}
    wait_until(lambda: list_releases(cluster) == expected, f"the status shows the versions {expected}")
    pause_owner(cluster)
    refusal = run_refused_command(BINARY, cluster, "upgrade", "finalize")
    assert [name for name in all_names if name in refusal] == [name for name in all_names if name not in upgraded_names]

    install_binary(cluster, [targets[0], new_gateway], release.binary)
    assert {targets[0], new_gateway} < {name for name, node in list_releases(cluster).items() if node == release.name}

    install_binary(cluster, [controllers[0], targets[0], *targets[1::2], new_gateway], BINARY)
    cluster.signal_node(old_gateway, signal.SIGTERM)
    assert old_gateway in run_refused_command(BINARY, cluster, "upgrade", "finalize")
    cluster.start_node(old_gateway)
    wait_until(lambda: "upgrade finalize" in cluster.get_status()["upgrade_advice"], "the status advises to finalize")
    assert cluster.get_status()["cluster_version"] == release.cluster_version
    assert f"cluster_version={CLUSTER_VERSION}" in cluster.run_command("upgrade", "finalize")
    status = cluster.get_status()
    assert (status["cluster_version"], status["upgrade_advice"]) == (CLUSTER_VERSION, "")
    assert set(list_releases(cluster).values()) == {current_name}


def check_that_old_nodes_are_refused(cluster, release):
    standby = next(name for name in list_names(cluster, "controller") if name != find_active_controller(cluster))
    gateway, target = find_busiest_gateway(cluster), list_names(cluster, "target")[0]
    for name in (gateway, target, standby):
        restart_node(cluster, name, release.binary, signal.SIGKILL)
    for name in (gateway, target, standby):
        wait_for_log_text(cluster, name, format_handshake_refusal(release))
    wait_until_ranges_leave(cluster, gateway)
    for name in (gateway, target):
        assert not fetch_probe(cluster.get_node(name), "/ready").ok
        assert get_node_statuses(cluster)[name]["state"] != "up"
    for name in (gateway, target, standby):
        restart_node(cluster, name, BINARY, signal.SIGKILL)
    wait_until_healthy(cluster)


def test_promises_hold_during_a_rolling_upgrade(release, tmp_path_factory, tmp_path):
    shape = {"gateways": 2, "targets": 4, "coordinators": 3, "drives": 1, "drive_size": "1GiB", "zone_size": "2MiB"}
    with run_previous_cluster(release, tmp_path_factory.mktemp("cluster"), **shape) as cluster:
        store = Store(cluster.endpoints, "audit", **cluster.credentials)
        assert Recorder(store, tmp_path).execute_request(Request("create_bucket", "")).status == 200
        locate_command = [str(BINARY), "locate", "--dir", str(cluster.directory)]
        workload = Workload(
            store, tmp_path, locate_command, process_count=1, thread_count=6, start_s=time.monotonic(), duration_s=0
        )
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor:
            clients = executor.submit(run_clients_until, workload, stop_event)
            try:
                upgrade_with_a_downgrade(cluster, release)
                finalization_s = time.monotonic()
                check_that_old_nodes_are_refused(cluster, release)
                time.sleep(GENERATION_S)  # The clients write keys that have only the new formats.
            finally:
                stop_event.set()
            clients.result()
        rebuild_etcd(cluster)
        assert cluster.get_status()["cluster_version"] == CLUSTER_VERSION
        read_back_objects(workload)

    history = load_history(tmp_path)
    assert check_history(history) == []
    successes = [attempt for attempt in history if attempt.response.status in (200, 204)]
    for is_finalized in (False, True):
        operations = {item.request.operation for item in successes if (item.start_s > finalization_s) == is_finalized}
        assert operations >= {"append", "put", "delete", "get", "head", "list"}


@pytest.fixture
def upgraded_cluster(release, tmp_path):
    """All nodes run the current binary, and the upgrade is not finalized."""
    shape = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "64MiB", "zone_size": "1MiB"}
    with run_previous_cluster(release, tmp_path, **shape) as cluster:
        connect_client(cluster).create_bucket(Bucket="trips")
        cluster.stop()
        cluster.start()
        connect_client(cluster).put_object(Bucket="trips", Key="trip", Body=b"samples")
        yield cluster


@OLDEST_RELEASE.make_skip_mark()
@pytest.mark.parametrize("release", [OLDEST_RELEASE])
def test_new_commands_and_headers_need_the_finalization(upgraded_cluster):
    cluster = upgraded_cluster
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    condition = {"x-zonestore-if-generation-match": "0000000000000001"}
    commands = [("deleted", "list", "trips"), ("bucket", "set", "trips", "--keep-deleted=1h")]
    commands.append(("credential", "revoke", "--session-name=vehicle"))
    sts = create_sts_client(cluster.endpoints[0], cluster.credentials)
    with expect_error(501, "NotImplemented"):
        assume_role(sts, "vehicle", make_policy("trips", "", "s3:GetObject"))
    assert raw_client.send_request("DELETE", "/trips/trip", condition).status == 501
    assert raw_client.send_request("GET", "/trips/trip", {"x-zonestore-follow": "true"}).status == 501
    assert "x-zonestore-generation" not in raw_client.send_request("HEAD", "/trips/trip").headers
    for command in commands:
        assert "zonestore upgrade finalize" in run_refused_command(BINARY, cluster, *command)

    cluster.run_command("upgrade", "finalize")
    assert raw_client.send_request("DELETE", "/trips/trip", condition).status == 412
    assert "x-zonestore-generation" in raw_client.send_request("HEAD", "/trips/trip").headers
    for command in commands:
        cluster.run_command(*command)


@PREVIOUS_RELEASE.make_skip_mark()
@pytest.mark.parametrize("release", [PREVIOUS_RELEASE])
def test_finalization_keeps_the_generations_of_appends_and_the_proofs_of_dates(upgraded_cluster):
    cluster = upgraded_cluster
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    date = raw_client.send_request("HEAD", "/trips/trip").headers["Last-Modified"]

    def append_byte(offset, headers):
        response = raw_client.send_request(
            "PUT", "/trips/open", {"x-amz-write-offset-bytes": str(offset)} | headers, b"a"
        )
        assert response.status == 200
        return {"x-zonestore-if-generation-match": response.headers["x-zonestore-generation"]}

    condition = append_byte(0, {})
    assert append_byte(1, condition) == condition  # An owner of the previous release would refuse another value.
    cluster.run_command("upgrade", "finalize")
    append_byte(2, condition)
    assert raw_client.send_request("DELETE", "/trips/open", condition).status == 412
    assert raw_client.send_request("GET", "/trips/trip", {"If-Modified-Since": date}).status == 304


def test_previous_release_reads_all_that_was_stored_before_the_finalization(release, tmp_path):
    with run_previous_cluster(release, tmp_path, **SHAPE) as cluster:
        cluster.stop()
        cluster.start()
        manifest = populate_cluster(cluster)
        cluster.stop()
        run_cluster_command(release.binary, cluster, "cluster", "up")
        client = connect_client(cluster)
        contents = {key: read_object(client, BUCKET, key) for key in list_keys(client, BUCKET)}
        assert {key: hashlib.sha256(body).hexdigest() for key, body in contents.items()} == manifest["digests"]
        assert describe_bucket(client) == manifest["bucket"]
        vehicle = create_client(cluster.endpoints[0], manifest["vehicle_credentials"])
        append_object(vehicle, BUCKET, OPEN_TRIP, len(contents[OPEN_TRIP]), b"resumed")
        wait_until_healthy(cluster)


def test_rebuild_does_not_finalize_an_upgrade(release, upgraded_cluster):
    cluster = upgraded_cluster
    rebuild_etcd(cluster)
    assert cluster.get_status()["cluster_version"] == release.cluster_version
    cluster.stop()
    run_cluster_command(release.binary, cluster, "cluster", "up")
    assert read_object(connect_client(cluster), "trips", "trip") == b"samples"


def test_previous_release_changes_nothing_in_a_finalized_cluster(release, upgraded_cluster):
    cluster = upgraded_cluster
    cluster.run_command("upgrade", "finalize")
    access_keys = cluster.run_command("key", "list")
    commands = [("key", "add"), ("key", "remove", cluster.credentials["access_key_id"]), ("drain", "gateway-0")]
    with ThreadPoolExecutor() as executor:
        for refusal in executor.map(lambda command: run_refused_command(release.binary, cluster, *command), commands):
            assert format_handshake_refusal(release) in refusal
    assert cluster.run_command("key", "list") == access_keys

    # Among nodes of the previous release, no handshake fails.
    names = [name for name in list_names(cluster) if name not in list_names(cluster, "etcd")]
    kill_nodes(cluster, names)
    keys = read_durable_keys(cluster)
    for name in names:
        run_cluster_command(release.binary, cluster, "cluster", "start", name)
    wait_for_log_text(cluster, "controller-0", "cannot load the cluster from etcd")
    etcd_refusal = "/zonestore/cluster is malformed" if release == OLDEST_RELEASE else "expected at most 2"
    assert etcd_refusal in run_refused_command(release.binary, cluster, "rebuild", "--halt")
    assert read_durable_keys(cluster) == keys

    # Without etcd, only the drives know the version.
    run_cluster_command(release.binary, cluster, "cluster", "up", "--empty-etcd")
    for name in list_names(cluster, "target"):
        wait_for_log_text(
            cluster,
            name,
            "zone has format version=3" if release == OLDEST_RELEASE else f"cluster_version={CLUSTER_VERSION}",
        )
    run_refused_command(release.binary, cluster, "rebuild")

    rebuild_etcd(cluster)
    assert cluster.get_status()["cluster_version"] == CLUSTER_VERSION
    assert read_object(connect_client(cluster), "trips", "trip") == b"samples"
