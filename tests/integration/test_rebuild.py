"""`zonestore rebuild` after the loss of etcd, with real processes."""

import contextlib
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError
from support.process import wait_until
from support.s3 import KIB, append_object, create_client, expect_error, list_keys, read_object

BUCKET = "fleet"
SHAPE = {"gateways": 2, "targets": 5, "drives": 1, "drive_size": "64MiB", "zone_size": "512KiB"}
LIFECYCLE = {"Rules": [{"ID": "expiry", "Status": "Enabled", "Filter": {"Prefix": "a"}, "Expiration": {"Days": 30}}]}


def create_gateway_client(cluster, credentials=None):
    return create_client(cluster.endpoints[0], credentials or cluster.credentials)


def can_list(client):
    try:
        list_keys(client, BUCKET, Prefix="vehicle/")
    except ClientError:
        return False
    return True


def enable_key(cluster, credentials):
    cluster.run_command("key", "enable", credentials["access_key_id"])
    client = create_gateway_client(cluster, credentials)
    assert can_list(client)
    return client


def lose_etcd(cluster):
    for node in cluster.list_nodes():
        cluster.signal_node(node["name"], signal.SIGKILL)
    cluster.start(empty_etcd=True)


def assert_contents(client, expected):
    assert list_keys(client, BUCKET) == sorted(expected)
    for key, body in expected.items():
        assert read_object(client, BUCKET, key) == body, key


@pytest.fixture
def cluster(start_cluster):
    started = start_cluster(**SHAPE)
    create_gateway_client(started).create_bucket(Bucket=BUCKET)
    return started


def test_bucket_that_is_recreated_after_a_rebuild_knows_its_deleted_trips(cluster):
    client = create_gateway_client(cluster)
    for key in ("car/trip", "other"):
        etag = client.put_object(Bucket=BUCKET, Key=key, Body=b"head")["ETag"]
        append_object(client, BUCKET, key, 4, b"old")
        client.delete_object(Bucket=BUCKET, Key=key)
    client.delete_bucket(Bucket=BUCKET)
    lose_etcd(cluster)
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])

    def create_bucket():
        with contextlib.suppress(ClientError):
            return client.create_bucket(Bucket=BUCKET)

    wait_until(create_bucket, "the key is valid")
    vehicle = create_gateway_client(cluster, cluster.issue_credentials(BUCKET, "car/", "append"))
    client.put_object(Bucket=BUCKET, Key="other", Body=b"head")
    append_object(client, BUCKET, "other", 4, b"newer")
    with expect_error(412, "PreconditionFailed"):
        read_object(client, BUCKET, "other", IfMatch=etag, Range="bytes=7-")
    with expect_error(403, "AccessDenied"):
        append_object(vehicle, BUCKET, "car/trip", 0, b"head")


def test_objects_and_settings_return_after_splits_gc_and_deletes(cluster):
    client = create_gateway_client(cluster)
    client.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration=LIFECYCLE)
    client.create_bucket(Bucket="empty")
    client.create_bucket(Bucket="deleted")
    client.delete_bucket(Bucket="deleted")
    expected = {}
    generators = [random.Random(index) for index in range(400)]

    def mutate_object(index):
        key, generator = f"vehicle/{index:03}", generators[index]
        if generator.random() < 0.3:
            client.delete_object(Bucket=BUCKET, Key=key)
            expected.pop(key, None)
        else:
            body = generator.randbytes(64 * KIB)
            append_object(client, BUCKET, key, len(expected.get(key, b"")), body)
            expected[key] = expected.get(key, b"") + body

    def mutate_and_check_coverage():
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(mutate_object, random.sample(range(len(generators)), len(generators))))
        gateways = cluster.list_nodes("gateway")
        victim_count = sum(cluster.sum_metric(node["name"], "zonestore_gc_victims_total") for node in gateways)
        return victim_count > 0 and len(cluster.get_status()["ranges"]) > 1

    wait_until(mutate_and_check_coverage, "a range has split and GC has copied chunks", timeout_s=240)
    previous_status = cluster.get_status()
    lose_etcd(cluster)
    cluster.run_command("rebuild")
    client = enable_key(cluster, cluster.credentials)

    assert_contents(client, expected)
    assert [entry["Name"] for entry in client.list_buckets()["Buckets"]] == ["empty", BUCKET]
    assert client.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"] == LIFECYCLE["Rules"]
    status = cluster.get_status()
    assert status["cluster_id"] == previous_status["cluster_id"]
    assert min(entry["epoch"] for entry in status["ranges"]) > max(
        entry["epoch"] for entry in previous_status["ranges"]
    )

    mutate_and_check_coverage()
    cluster.stop()
    cluster.start()
    assert_contents(client, expected)


def test_cluster_that_serves_is_refused(cluster):
    with pytest.raises(AssertionError, match="the cluster is not halted"):
        cluster.run_command("rebuild")
    assert can_list(create_gateway_client(cluster))


def test_three_missing_targets_are_refused_until_they_return(cluster):
    create_gateway_client(cluster).put_object(Bucket=BUCKET, Key="object", Body=b"content")
    lose_etcd(cluster)
    names = [node["name"] for node in cluster.list_nodes("target")[:3]]
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    with pytest.raises(AssertionError, match="missing in up to 3 failure domains"):
        cluster.run_command("rebuild")
    for name in names:
        cluster.start_node(name)
    cluster.run_command("rebuild")
    assert_contents(enable_key(cluster, cluster.credentials), {"object": b"content"})


def test_added_targets_are_named_although_the_count_omits_them(cluster):
    create_gateway_client(cluster).put_object(Bucket=BUCKET, Key="object", Body=b"content")
    cluster.start(targets=8)
    lose_etcd(cluster)
    names = [node["name"] for node in cluster.list_nodes("target")[5:]]
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    with pytest.raises(AssertionError) as refusal:
        cluster.run_command("rebuild", "--targets=5")
    assert all(name in str(refusal.value) for name in names)
    for name in names:
        cluster.start_node(name)
    cluster.run_command("rebuild", "--targets=5")
    assert_contents(enable_key(cluster, cluster.credentials), {"object": b"content"})


def test_restored_etcd_neither_loses_writes_nor_revives_keys(cluster, tmp_path):
    client = create_gateway_client(cluster)
    client.put_object(Bucket=BUCKET, Key="deleted", Body=b"old")
    kept_key = cluster.run_json_command("key", "add")
    removed_key = cluster.run_json_command("key", "add")
    revoked = cluster.issue_credentials(BUCKET, "vehicle/", "list")
    etcd_data = cluster.directory / "data" / cluster.list_nodes("etcd")[0]["name"] / "member"
    cluster.stop()
    shutil.copytree(etcd_data, tmp_path / "backup")
    cluster.start()
    assert can_list(create_gateway_client(cluster, removed_key))
    assert can_list(create_gateway_client(cluster, revoked))
    client.delete_object(Bucket=BUCKET, Key="deleted")
    client.put_object(Bucket=BUCKET, Key="later", Body=b"new")
    cluster.run_command("key", "remove", removed_key["access_key_id"])
    cluster.run_command("credential", "revoke", revoked["access_key_id"])

    cluster.stop()
    shutil.rmtree(etcd_data)
    shutil.move(tmp_path / "backup", etcd_data)
    with pytest.raises(AssertionError, match="the cluster is halted"):
        cluster.start()
    cluster.run_command("rebuild", "--halt")

    assert_contents(enable_key(cluster, kept_key), {"later": b"new"})
    for credentials in (removed_key, revoked, cluster.credentials):
        with expect_error(403, "InvalidAccessKeyId"):
            list_keys(create_gateway_client(cluster, credentials), BUCKET, Prefix="vehicle/")
    enable_key(cluster, cluster.credentials)
    assert not can_list(create_gateway_client(cluster, revoked))


def test_revocations_survive_loss_of_etcd(cluster):
    removed_key = cluster.run_json_command("key", "add")
    revoked, valid = (cluster.issue_credentials(BUCKET, "vehicle/", "list") for _ in range(2))
    cluster.run_command("key", "remove", removed_key["access_key_id"])
    cluster.run_command("credential", "revoke", revoked["access_key_id"])
    lose_etcd(cluster)
    assert f"Buckets: {BUCKET}\n" in cluster.run_command("rebuild")

    enable_key(cluster, cluster.credentials)
    assert can_list(create_gateway_client(cluster, valid))
    with expect_error(403, "InvalidAccessKeyId"):
        list_keys(create_gateway_client(cluster, revoked), BUCKET, Prefix="vehicle/")
    with pytest.raises(AssertionError, match="was removed"):
        cluster.run_command("key", "enable", removed_key["access_key_id"])
    revocations = [line.split()[:2] for line in cluster.run_command("credential", "list-revoked").splitlines()]
    assert revocations == [[removed_key["access_key_id"], "key"], [revoked["access_key_id"], "credential"]]
