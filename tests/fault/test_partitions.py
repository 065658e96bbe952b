"""Network partitions under load. Clients reach every gateway, so an isolated one could give stale answers."""

import contextlib
import time

import pytest
from botocore.exceptions import ClientError
from support.fault_scenario import run_scenario
from support.faults import (
    find_active_controller,
    find_busiest_gateway,
    find_etcd_leader,
    kill_nodes,
    list_names,
    wait_until_healthy,
    wait_until_ranges_leave,
)
from support.process import run_command, wait_until
from support.s3 import KIB, create_client

# Longer than the promised 10 s, so that a request that waits for the partition to heal fails the history check.
PARTITION_DURATION_S = 12
LARGE_PACKETS = "meta length > 1400"


@pytest.fixture
def cluster(partitionable_cluster):
    return partitionable_cluster


def list_other_names(cluster, names):
    return [name for name in list_names(cluster) if name not in names]


def list_unreachable_names(cluster):
    return [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "unreachable"]


@pytest.mark.parametrize(
    ("direction", "replication"), [("both", "relay"), ("outbound", "relay"), ("inbound", "relay"), ("both", "direct")]
)
def test_isolated_gateway(cluster, direction):
    with run_scenario(cluster):
        gateway = find_busiest_gateway(cluster)
        sides = [[gateway], list_other_names(cluster, [gateway])]
        if direction == "inbound":
            sides.reverse()
        with cluster.drop_packets(*sides, one_way=direction != "both"):
            time.sleep(PARTITION_DURATION_S)
            wait_until_ranges_leave(cluster, gateway)


def create_forwarding_client(cluster):
    """Creates the bucket `trips`. Returns its owner, and a client of another gateway that does not retry."""
    client = create_client(cluster.endpoints[0], cluster.credentials)
    client.create_bucket(Bucket="trips")
    client.put_object(Bucket="trips", Key="trip", Body=b"")
    owner = find_busiest_gateway(cluster)
    index = next(index for index, name in enumerate(list_names(cluster, "gateway")) if name != owner)
    return owner, create_client(cluster.endpoints[index], cluster.credentials, retries={"total_max_attempts": 1})


def try_put_object(client):
    with contextlib.suppress(ClientError):
        return client.put_object(Bucket="trips", Key="trip", Body=bytes(64 * KIB))
    return None


@pytest.mark.parametrize(("one_way", "replication"), [(False, "relay"), (True, "relay"), (True, "direct")])
def test_owner_whose_link_drops_large_packets(cluster, one_way):
    """Without load, because a large write that the owner received directly would stall and reveal the fault."""
    owner, client = create_forwarding_client(cluster)
    with cluster.drop_packets(list_other_names(cluster, [owner]), [owner], one_way=one_way, condition=LARGE_PACKETS):
        start_time = time.monotonic()
        wait_until(lambda: try_put_object(client), "a PUT succeeds")
        assert time.monotonic() - start_time < 10
        assert list_unreachable_names(cluster) == [owner]


def wait_for_failover(client):
    deadline = time.monotonic() + 10
    while not try_put_object(client):
        assert time.monotonic() <= deadline, "no PUT succeeded within timeout_s=10"


@pytest.mark.parametrize("coordinators", [3])
@pytest.mark.parametrize("peer_role", [None, "etcd"])
def test_failover_while_controller_link_drops_large_packets(cluster, peer_role):
    owner, client = create_forwarding_client(cluster)
    controller = find_active_controller(cluster)
    peers = [name for name in list_names(cluster, peer_role) if name != controller]
    with cluster.drop_packets(peers, [controller], condition=LARGE_PACKETS):
        kill_nodes(cluster, [owner])
        wait_for_failover(client)


def test_failover_while_links_of_most_gateways_drop_large_packets(cluster):
    _, client = create_forwarding_client(cluster)
    gateways = list_names(cluster, "gateway")
    del gateways[cluster.endpoints.index(client.meta.endpoint_url)]
    with cluster.drop_packets(list_names(cluster), gateways, one_way=True, condition=LARGE_PACKETS):
        wait_for_failover(client)


def test_gateway_that_loses_packets_is_excluded(cluster):
    """The loss spares its heartbeats. With an ordinary MTU, and no segmentation offload, a write has many packets."""
    run_command("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1")
    with run_scenario(cluster):
        gateway = find_busiest_gateway(cluster)
        peers = [name for name in list_names(cluster, "gateway") + list_names(cluster, "target") if name != gateway]
        with cluster.drop_packets([gateway], peers, condition="numgen random mod 100 < 20"):
            wait_until(lambda: list_unreachable_names(cluster) == [gateway], f"only {gateway} is unreachable", 10)
            wait_until_ranges_leave(cluster, gateway)


def test_gateway_whose_link_to_etcd_drops_large_packets(cluster):
    with cluster.drop_packets(["gateway-0"], list_names(cluster, "etcd"), condition=LARGE_PACKETS):
        wait_until(
            lambda: "etcd_unreachable" in [problem["code"] for problem in cluster.get_status().get("problems", [])],
            "the status has etcd_unreachable",
        )


@pytest.mark.parametrize("role", ["target", "gateway", "controller", "etcd"])
def test_gateway_that_cannot_reach_one_role(cluster, role):
    with run_scenario(cluster):
        gateway = find_busiest_gateway(cluster)
        with cluster.drop_packets([gateway], [name for name in list_names(cluster, role) if name != gateway]):
            time.sleep(PARTITION_DURATION_S)


@pytest.mark.parametrize(("one_way", "replication"), [(False, "relay"), (True, "relay"), (False, "direct")])
def test_two_isolated_targets(cluster, one_way):
    with run_scenario(cluster) as scenario:
        targets = scenario.get_witness_targets()[:2]
        with cluster.drop_packets(targets, list_other_names(cluster, targets), one_way=one_way):
            scenario.add_witness()
            scenario.check_witnesses()
            scenario.load.wait_until_steady(duration_s=4)
        wait_until_healthy(cluster)


def count_relayed_bytes(cluster):
    return sum(cluster.sum_metric(name, "zonestore_relayed_bytes_total") for name in list_names(cluster, "target"))


def test_links_between_targets_drop_large_packets(cluster):
    targets = list_names(cluster, "target")
    with run_scenario(cluster) as scenario:
        assert count_relayed_bytes(cluster) > 0
        with cluster.drop_packets(targets, targets, condition=LARGE_PACKETS):
            scenario.load.wait_until_steady(duration_s=PARTITION_DURATION_S)
            scenario.add_witness()
            assert list_unreachable_names(cluster) == []
        relayed_bytes = count_relayed_bytes(cluster)
        wait_until(lambda: count_relayed_bytes(cluster) > relayed_bytes + 1024 * KIB, "the targets relay again")
        wait_until_healthy(cluster)


@pytest.mark.parametrize("coordinators", [3])
def test_controller_that_reaches_only_etcd_is_replaced(cluster):
    with run_scenario(cluster) as scenario:
        controller = find_active_controller(cluster)
        with cluster.drop_packets([controller], list_names(cluster, "gateway") + list_names(cluster, "target")):
            wait_until(lambda: find_active_controller(cluster) != controller, "another controller is active")
            scenario.load.wait_until_steady()


@pytest.mark.parametrize("coordinators", [3])
def test_minority_with_gateway_targets_controller_and_etcd_leader(cluster):
    with run_scenario(cluster) as scenario:
        minority = [find_busiest_gateway(cluster), find_active_controller(cluster), find_etcd_leader(cluster)]
        minority += scenario.get_witness_targets()[:2]
        with cluster.drop_packets(minority, list_other_names(cluster, minority)):
            time.sleep(PARTITION_DURATION_S)
