"""A process that is no longer a member of the cluster is not ready."""

from support.faults import pause_nodes
from support.operations import SMALL_SHAPE, fetch_probe, get_node_statuses
from support.process import BINARY, run_command, wait_until


def test_gateway_removed_during_a_pause_is_not_ready(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    node = cluster.get_node("gateway-1")
    with pause_nodes(cluster, ["gateway-1"]):
        wait_until(lambda: get_node_statuses(cluster)["gateway-1"]["state"] == "down", "the gateway is down")
        run_command(BINARY, "remove", "gateway-1", "--config", cluster.directory / "cluster.toml")
    wait_until(lambda: "was removed" in fetch_probe(node, "/ready").text, "the gateway reports its removal")
    assert fetch_probe(node, "/ready").status_code == 503
