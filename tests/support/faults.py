"""Selects the nodes of a local cluster, and kills or pauses them."""

import contextlib
import os
import signal
from collections.abc import Iterator

from support.cluster import Cluster, is_process_running
from support.process import wait_until


def list_names(cluster: Cluster, role: str | None = None) -> list[str]:
    return [node["name"] for node in cluster.list_nodes(role)]


def find_busiest_gateway(cluster: Cluster) -> str:
    ranges = (entry for entry in cluster.get_status()["ranges"] if entry["owner"])
    return str(max(ranges, key=lambda entry: entry["load"])["owner"])


def find_active_controller(cluster: Cluster) -> str:
    return str(cluster.get_status()["controller_name"])


def find_etcd_leader(cluster: Cluster) -> str:
    return next(name for name in list_names(cluster, "etcd") if cluster.sum_metric(name, "etcd_server_is_leader"))


def wait_until_healthy(cluster: Cluster) -> None:
    wait_until(lambda: cluster.get_status()["health"] == "ok", "health is ok", timeout_s=120)


def wait_until_ranges_leave(cluster: Cluster, gateway: str) -> None:
    def have_ranges_left() -> bool:
        ranges = cluster.get_status()["ranges"]
        return bool(ranges) and all(entry["owner"] != gateway and entry["state"] == "serving" for entry in ranges)

    wait_until(have_ranges_left, f"other gateways serve the ranges of {gateway}")


def kill_nodes(cluster: Cluster, names: list[str]) -> None:
    """Sends SIGKILL to all nodes at once, and waits until they have exited."""
    pids = [cluster.get_node(name)["pid"] for name in names]
    assert all(pids), f"not all of {names} are running"
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), f"{names} exit")


def start_nodes(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        cluster.start_node(name)


@contextlib.contextmanager
def crash_nodes(cluster: Cluster, names: list[str]) -> Iterator[None]:
    kill_nodes(cluster, names)
    yield
    start_nodes(cluster, names)


@contextlib.contextmanager
def pause_nodes(cluster: Cluster, names: list[str]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for name in names:
            cluster.signal_node(name, signal.SIGSTOP)
            stack.callback(cluster.signal_node, name, signal.SIGCONT)
        yield
