"""Rows that measure the main job's longest wait under one fault at a time, at 85% full and 70% of its peak rate."""

import contextlib
import functools
import json
import os
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator

from support import faults
from support.cluster import format_flags
from support.fleet_load import FleetLoad, run_fleet_load
from support.partitions import PartitionableCluster, run_partitionable_cluster
from support.process import wait_until

from suite.latency_rows import LOAD_SHARE
from suite.results import Figure
from suite.testbed import TIMELINE_INTERVAL_S, Testbed, get_timeline_index, list_phases

MAX_WAIT_S = 10
FAULT_S = 12  # A request that waits for the fault to end exceeds MAX_WAIT_S.
DOWNTIME_S = 5
SLOW_RUN_S, SLOW_PAUSE_S = 0.005, 0.09
LOSS_PERCENT = 20
MIN_TARGET_COUNT = 12
MAX_DRAINED_LATENCY_MS = 1000

Fault = Callable[[PartitionableCluster], contextlib.AbstractContextManager[None]]

NODE_SELECTORS: dict[str, Callable[[PartitionableCluster], str]] = {
    "gateway": faults.find_busiest_gateway,
    "target": lambda _: "target-0",
    "controller": faults.find_active_controller,
    "etcd leader": faults.find_etcd_leader,
}


@contextlib.contextmanager
def slow_node(cluster: PartitionableCluster, role: str) -> Iterator[None]:
    pid = cluster.get_node(NODE_SELECTORS[role](cluster))["pid"]
    ended = threading.Event()

    def pause_repeatedly() -> None:
        while not ended.wait(SLOW_RUN_S):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(SLOW_PAUSE_S)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=pause_repeatedly)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def drop_node_packets(
    cluster: PartitionableCluster, role: str, direction: str, condition: str = ""
) -> contextlib.AbstractContextManager[None]:
    name = NODE_SELECTORS[role](cluster)
    sides = [[name], [other for other in faults.list_names(cluster) if other != name]]
    if direction == "inbound":
        sides.reverse()
    return cluster.drop_packets(*sides, one_way=direction != "both", condition=condition)


def list_partial_faults() -> dict[str, Fault]:
    partial_faults: dict[str, Fault] = {}
    for role in NODE_SELECTORS:
        drop_packets = functools.partial(drop_node_packets, role=role)
        partial_faults |= {
            f"slow {role}": functools.partial(slow_node, role=role),
            f"lossy {role}": functools.partial(
                drop_packets, direction="both", condition=f"numgen random mod 100 < {LOSS_PERCENT}"
            ),
            f"{role} receives nothing": functools.partial(drop_packets, direction="inbound"),
            f"{role} sends nothing": functools.partial(drop_packets, direction="outbound"),
        }
    return partial_faults | {"failure domain cut off": cut_off_failure_domain}


def cut_off_failure_domain(cluster: PartitionableCluster) -> contextlib.AbstractContextManager[None]:
    """One node of each role, as if they shared a rack."""
    names = [select_node(cluster) for select_node in NODE_SELECTORS.values()]
    return cluster.drop_packets(names, [name for name in faults.list_names(cluster) if name not in names])


@contextlib.contextmanager
def run_loaded_cluster(testbed: Testbed, **overrides: object) -> Iterator[tuple[PartitionableCluster, FleetLoad]]:
    """Checks the history at the end. There are enough targets for the data to fit without one."""
    shape = testbed.shape | {"coordinators": 3, "targets": max(MIN_TARGET_COUNT, testbed.shape["targets"])} | overrides
    arguments = [f"--rate={LOAD_SHARE * testbed.peak_rate}", "--keep-backlog", f"--threads={len(testbed.client_cores)}"]
    arguments += [f"--timeline-interval={TIMELINE_INTERVAL_S}", *format_flags(testbed.fleet_options)]
    with (
        testbed.create_cluster_directory() as directory,
        run_partitionable_cluster(directory, **shape) as cluster,
        run_fleet_load(cluster, arguments, max_wait_s=0, cores=testbed.client_cores) as load,
    ):
        yield cluster, load
    testbed.allocate_path("fleet.json").write_text(json.dumps(load.report))


def wait_for_recovery(cluster: PartitionableCluster, load: FleetLoad) -> None:
    wait_until(lambda: all(node["state"] == "up" for node in cluster.get_status()["nodes"]), "all nodes are up", 120)
    load.wait_until_steady(timeout_s=120)

    def is_backlog_drained() -> bool:
        return float(re.findall(r" max +([\d.]+) ms", load.log_path.read_text())[-1]) < MAX_DRAINED_LATENCY_MS

    wait_until(is_backlog_drained, "the generator has sent its backlog", 120)


def describe_wait(name: str, load: FleetLoad, start_unix_s: float, end_unix_s: float, outage_s: float = 0) -> Figure:
    """An append's latency also includes its wait for one of the generator's connections."""
    [phase] = list_phases(load.report)
    timeline = phase["timeline"][get_timeline_index(phase, start_unix_s) : get_timeline_index(phase, end_unix_s) + 1]
    wait_s, latency_s = (
        max(interval[field] for interval in timeline) / 1e6 - outage_s
        for field in ("longest_wait_us", "max_latency_us")
    )
    detail = f"latency {latency_s:.1f} s" + (f", both after an outage of {outage_s:.1f} s" if outage_s else "")
    return Figure(name, wait_s, "s", maximum=MAX_WAIT_S, detail=detail)


def measure_fault_waits(testbed: Testbed) -> list[Figure]:
    periods = []
    with run_loaded_cluster(testbed) as (cluster, load):
        for name, inject_fault in list_partial_faults().items():
            start_unix_s = time.time()
            with inject_fault(cluster):
                time.sleep(FAULT_S)
            wait_for_recovery(cluster, load)
            periods.append((name, start_unix_s, time.time()))
    return [describe_wait(name, load, start_unix_s, end_unix_s) for name, start_unix_s, end_unix_s in periods]


def measure_restart_waits(testbed: Testbed) -> list[Figure]:
    """The outage ends when the last process is started. Memory drives would not survive the second one."""
    periods = []
    with run_loaded_cluster(testbed, backend="file") as (cluster, load):
        for name, role in (("all gateways killed", "gateway"), ("all processes killed", None)):
            start_unix_s = time.time()
            names = faults.list_names(cluster, role)
            faults.kill_nodes(cluster, names)
            time.sleep(DOWNTIME_S)
            faults.start_nodes(cluster, names[:-1])
            outage_s = time.time() - start_unix_s
            cluster.start_node(names[-1])
            load.wait_until_steady(timeout_s=120)
            periods.append((name, start_unix_s, time.time(), outage_s))
    return [describe_wait(name, load, *period) for name, *period in periods]
