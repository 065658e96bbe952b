"""A snapshot of etcd names the live nodes, which must ignore whatever runs on a separate restore of it."""

import contextlib
import hmac
import json
import re
import signal
import socket
import struct
import subprocess
import tomllib

import pytest
from support.cluster import Cluster
from support.faults import crash_nodes, kill_nodes, list_names, wait_until_healthy
from support.operations import connect_client, list_problem_codes
from support.ports import is_listening, reserve_port_block
from support.process import BINARY, run_command, run_daemon, wait_until
from support.s3 import list_keys, read_object
from support.stored_cluster import BUCKET
from support.webhook import Receiver, make_rule, put_rules, run_receiver

SHAPE = {"gateways": 1, "targets": 3, "drives": 1, "drive_size": "32MiB", "zone_size": "512KiB"}
FRAME_PREFIX = struct.Struct("<BBHQQIIIII")  # As in rpc/frame.h, without the final checksum.
PROTOCOL_VERSION = 2
HANDSHAKE_FRAME_TYPE = 1
NONCE_SIZE = 32
REHEARSAL_SETTING = 'rehearsal = "drill"\n'


class LiveNodeReachedError(Exception):
    pass


@contextlib.contextmanager
def restore_etcd(cluster, snapshot_path, advertised_peer_address):
    """Runs etcd from `snapshot_path` on the ports of the member of `cluster`."""
    member = cluster.get_node("etcd-0")
    peer_url = f"http://{advertised_peer_address}"
    flags = [f"--data-dir={snapshot_path}.etcd", "--name=etcd-0", f"--initial-cluster=etcd-0={peer_url}"]
    flags.append(f"--initial-advertise-peer-urls={peer_url}")
    run_command("etcdctl", "snapshot", "restore", snapshot_path, *flags)
    flags += [f"--{kind}-client-urls={member['client_url']}" for kind in ("listen", "advertise")]
    flags.append(f"--listen-peer-urls=http://{member['address']}")
    with run_daemon(snapshot_path.with_suffix(".log"), "etcd", *flags):
        wait_until(lambda: is_listening(int(member["client_url"].rpartition(":")[2])), "etcd listens")
        yield


def copy_cluster(cluster, directory, base_port, *, is_declared=False):
    """Returns a stopped copy with the same names and secret, on other ports. `is_declared` adds REHEARSAL_SETTING."""
    run_command("cp", "--archive", cluster.directory, directory)
    for path in [directory / "cluster.json", *directory.rglob("*.toml")]:
        text = re.sub(r'"pid": \d+', '"pid": 0', path.read_text().replace(str(cluster.directory), str(directory)))
        if is_declared and path.suffix == ".toml":
            text = REHEARSAL_SETTING + text
        offset = base_port - cluster.base_port
        path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port, offset=offset: str(int(port[0]) + offset), text))
    return Cluster(directory, base_port)


@pytest.fixture
def live(start_cluster, tmp_path):
    cluster = start_cluster(**SHAPE)
    client = connect_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    client.put_object(Bucket=BUCKET, Key="object", Body=b"live")
    url = cluster.get_node("etcd-0")["client_url"]
    run_command("etcdctl", f"--endpoints={url}", "snapshot", "save", tmp_path / "snapshot")
    return cluster


@contextlib.contextmanager
def run_rehearsal(live, tmp_path, names, *, keeps_peer_url=False):
    """Starts copies of the nodes with `names`, and checks at the end that `live` was not affected."""
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        rehearsal = copy_cluster(live, tmp_path / "rehearsal", base_port)
        stack.callback(rehearsal.delete_data)
        peer_address = (live if keeps_peer_url else rehearsal).get_node("etcd-0")["address"]
        stack.enter_context(restore_etcd(rehearsal, tmp_path / "snapshot", peer_address))
        for name in names:
            command = [BINARY, live.get_node(name)["role"], "--config", rehearsal.directory / f"config/{name}.toml"]
            stack.enter_context(run_daemon(tmp_path / f"{name}.log", *command))
        yield rehearsal
    assert "halted" not in list_problem_codes(live)
    wait_until_healthy(live)
    assert read_object(connect_client(live), BUCKET, "object") == b"live"


@pytest.mark.parametrize("keeps_peer_url", [False, True])
def test_rehearsal_uses_only_its_own_nodes(live, tmp_path, keeps_peer_url):
    """With `keeps_peer_url`, both etcd clusters have the same cluster id."""
    names = [name for name in list_names(live) if name != "etcd-0"]
    with run_rehearsal(live, tmp_path, names, keeps_peer_url=keeps_peer_url) as rehearsal:
        rehearsal.run_command("rebuild", "--halt")
        rehearsal.run_command("key", "enable", live.credentials["access_key_id"])
        client = connect_client(rehearsal)

        def try_delete_object():
            with contextlib.suppress(client.exceptions.ClientError):
                return client.delete_object(Bucket=BUCKET, Key="object")

        wait_until(try_delete_object, "the rehearsal accepts the key")
        assert list_keys(client, BUCKET) == []


def test_rebuild_refuses_the_controller_that_a_snapshot_names(live, tmp_path):
    with run_rehearsal(live, tmp_path, []) as rehearsal:
        command = [BINARY, "rebuild", "--halt", "--ignore-missing-targets", "--dir", rehearsal.directory]
        log_path = tmp_path / "rebuild.log"
        with run_daemon(log_path, *command) as process:
            wait_until(lambda: "another etcd" in log_path.read_text() or process.poll() is not None, "an attempt ends")
        assert "the peer uses another etcd" in log_path.read_text()


def test_running_nodes_follow_a_restore_with_another_etcd_cluster_id(live, tmp_path):
    live.signal_node("etcd-0", signal.SIGKILL)
    with restore_etcd(
        live, tmp_path / "snapshot", live.get_node("etcd-0")["address"].replace("127.0.0.1", "127.0.0.2")
    ):
        assert live.get_status()["controller_name"] == "controller-0"


def add_learner(cluster):
    """The learner never starts. It changes the member list, but not the quorum."""
    command = ["etcdctl", f"--endpoints={cluster.get_node('etcd-0')['client_url']}", "member", "add", "learner"]
    run_command(*command, "--learner", f"--peer-urls=http://127.0.0.1:{cluster.base_port + 190}")


@pytest.mark.parametrize("has_several_members", [False, True])
def test_copy_by_force_new_cluster_is_isolated(live, tmp_path, has_several_members):
    """The copy keeps the name and the advertised URL of a member of the live etcd, which has several.

    With several members of its own it also has the live etcd's id, and only the setting distinguishes it.
    """
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        with crash_nodes(live, ["etcd-0"]):
            rehearsal = copy_cluster(live, tmp_path / "rehearsal", base_port, is_declared=has_several_members)
        stack.callback(rehearsal.delete_data)
        with crash_nodes(live, ["controller-0"]):
            add_learner(live)
        member = rehearsal.get_node("etcd-0")
        flags = ["--force-new-cluster", "--name=etcd-0", f"--data-dir={member['data_directory']}"]
        flags.append(f"--listen-client-urls={member['client_url']}")
        flags.append(f"--advertise-client-urls={live.get_node('etcd-0')['client_url']}")
        flags.append(f"--listen-peer-urls=http://{member['address']}")
        stack.enter_context(run_daemon(tmp_path / "etcd.log", "etcd", *flags))
        wait_until(lambda: "ready to serve client" in (tmp_path / "etcd.log").read_text(), "etcd serves")
        if has_several_members:
            add_learner(rehearsal)
        # The rehearsal runs no controller.
        command = [BINARY, "status", "--json", "--dir", rehearsal.directory]
        output = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False).stdout
        assert ("`rehearsal`" if has_several_members else "another etcd") in output
        assert json.loads(output)["controller_name"] != "controller-0"


def test_rebuild_refuses_the_drives_of_a_declared_rehearsal(live, tmp_path):
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        rehearsal = copy_cluster(live, tmp_path / "rehearsal", base_port, is_declared=True)
        stack.callback(rehearsal.delete_data)
        stack.callback(rehearsal.stop)
        rehearsal.start(empty_etcd=True)
        rehearsal.run_command("rebuild")
        rehearsal.run_command("key", "enable", live.credentials["access_key_id"])
        wait_until_healthy(rehearsal)
        rehearsal.stop()
        # The copies are now attached to a cluster with the live configuration.
        for path in rehearsal.directory.rglob("*.toml"):
            path.write_text(path.read_text().replace(REHEARSAL_SETTING, ""))
        rehearsal.start(empty_etcd=True)
        with pytest.raises(AssertionError, match="are copies that have served in rehearsal=drill"):
            rehearsal.run_command("rebuild", "--ignore-missing-targets", "--accept-old-drives")


def test_rehearsal_delivers_no_event_to_the_live_receiver(live, tmp_path):
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        receiver = stack.enter_context(run_receiver(Receiver()))
        receiver.register(live)
        put_rules(connect_client(live), BUCKET, make_rule(receiver.name))
        rehearsal = copy_cluster(live, tmp_path / "rehearsal", base_port, is_declared=True)
        stack.callback(rehearsal.delete_data)
        stack.callback(rehearsal.stop)
        rehearsal.start(empty_etcd=True)
        rehearsal.run_command("rebuild")
        rehearsal.run_command("key", "enable", live.credentials["access_key_id"])
        wait_until_healthy(rehearsal)
        connect_client(rehearsal).delete_object(Bucket=BUCKET, Key="object")

        def has_held_event():
            return any(backlog["age_seconds"] > 1 for backlog in rehearsal.get_status()["event_backlogs"])

        wait_until(lambda: receiver.records or has_held_event(), "the event is a second old")
        assert receiver.records == []


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


def encode_handshake_without_etcd_id(header):
    prefix = FRAME_PREFIX.pack(
        PROTOCOL_VERSION, HANDSHAKE_FRAME_TYPE, 0, 0, 0, 0, 0, len(header), 0, compute_crc32c(header)
    )
    return prefix + struct.pack("<I", compute_crc32c(prefix)) + header


def test_rehearsal_sends_no_request_to_a_node_of_version_0_2_0(live, tmp_path):
    """A socket at the live controller's address performs the handshake of version 0.2.0."""
    secret = tomllib.loads((live.directory / "config/controller-0.toml").read_text())["cluster_secret"]
    host, _, port = live.get_node("controller-0")["address"].partition(":")
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        rehearsal = copy_cluster(live, tmp_path / "rehearsal", base_port)
        stack.callback(rehearsal.delete_data)
        kill_nodes(live, list_names(live))
        stack.enter_context(restore_etcd(rehearsal, tmp_path / "snapshot", rehearsal.get_node("etcd-0")["address"]))
        listener = stack.enter_context(socket.create_server((host, int(port))))
        listener.settimeout(60)
        command = [BINARY, "rebuild", "--halt", "--dir", rehearsal.directory]
        stack.enter_context(run_daemon(tmp_path / "rebuild.log", *command))
        connection = stack.enter_context(listener.accept()[0])
        connection.settimeout(60)
        stream = stack.enter_context(connection.makefile("rb"))
        server_nonce = bytes(NONCE_SIZE)
        connection.sendall(encode_handshake_without_etcd_id(server_nonce))
        *_, header_size, _, _ = FRAME_PREFIX.unpack_from(stream.read(FRAME_PREFIX.size + 4))
        nonces = server_nonce + stream.read(header_size)[:NONCE_SIZE]
        proof = hmac.digest(secret.encode(), b"zonestore-rpc-server" + nonces, "sha256")
        connection.sendall(encode_handshake_without_etcd_id(proof))
        if stream.read(1):
            raise LiveNodeReachedError
