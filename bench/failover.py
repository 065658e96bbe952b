#!/usr/bin/env python3
"""Measures the longest wait of any request during each kind of fault, under the fleet workload."""

import argparse
import contextlib
import json
import os
import random
import shlex
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import faults
from support.cluster import Cluster, JsonObject, run_cluster
from support.fleet_load import FleetLoad, run_fleet_load
from support.partitions import CLIENTS, PartitionableCluster, run_partitionable_cluster

TIMELINE_INTERVAL_S = 0.1
Injector = Callable[[Cluster, list[str]], contextlib.AbstractContextManager[None]]


def isolate_nodes(cluster: Cluster, names: list[str]) -> contextlib.AbstractContextManager[None]:
    assert isinstance(cluster, PartitionableCluster)
    return cluster.drop_packets(names, [CLIENTS, *(set(faults.list_names(cluster)) - set(names))])


def select_two_targets(cluster: Cluster) -> list[str]:
    return random.sample(faults.list_names(cluster, "target"), 2)


def select_target(cluster: Cluster) -> list[str]:
    return select_two_targets(cluster)[:1]


def select_gateway(cluster: Cluster) -> list[str]:
    return [faults.find_busiest_gateway(cluster)]


def select_every_role(cluster: Cluster) -> list[str]:
    control_plane = [faults.find_active_controller(cluster), faults.find_etcd_leader(cluster)]
    return select_gateway(cluster) + select_two_targets(cluster) + control_plane


# The values are the fault, its nodes, and the limit in milliseconds.
FAULTS: dict[str, tuple[Injector, Callable[[Cluster], list[str]], int]] = {
    "kill-target": (faults.crash_nodes, select_target, 250),
    "pause-target": (faults.pause_nodes, select_target, 250),
    "kill-two-targets": (faults.crash_nodes, select_two_targets, 250),
    "pause-two-targets": (faults.pause_nodes, select_two_targets, 250),
    "kill-gateway": (faults.crash_nodes, select_gateway, 1000),
    "pause-gateway": (faults.pause_nodes, select_gateway, 2000),
    "isolate-gateway": (isolate_nodes, select_gateway, 2000),
    "kill-every-role": (faults.crash_nodes, select_every_role, 10000),
    "pause-every-role": (faults.pause_nodes, select_every_role, 10000),
}


def get_window_maxima_ms(report: JsonObject, windows: list[tuple[float, float]], field: str) -> list[float]:
    phase = next(phase for phase in report["phases"] if phase["name"] == "measure")
    maxima = []
    for window in windows:
        first, last = (int((unix_s - phase["start_unix_s"]) / TIMELINE_INTERVAL_S) for unix_s in window)
        maxima.append(max(interval[field] for interval in phase["timeline"][first : last + 1]) / 1000)
    return maxima


def run_trial(cluster: Cluster, load: FleetLoad, name: str) -> tuple[float, float]:
    """Returns the Unix times of the fault's start, and of the steady load after its end."""
    inject_fault, select_nodes, _ = FAULTS[name]
    faults.wait_until_healthy(cluster)
    load.wait_until_steady()
    nodes = select_nodes(cluster)
    start_unix_s = time.time()
    with inject_fault(cluster, nodes):
        load.wait_until_steady(duration_s=3)
    load.wait_until_steady()
    return start_unix_s, time.time()


def measure_faults(names: list[str], arguments: argparse.Namespace) -> dict[str, JsonObject]:
    """Runs the trials of all `names` on one cluster, whose servers inherit the affinity of this process."""
    shape = dict(option.split("=") for option in arguments.shape.split(","))
    directory = Path(tempfile.mkdtemp(prefix=f"zonestore-{names[0]}-"))
    print(f"{', '.join(names)}: logs are in {directory}", file=sys.stderr)
    has_partition = any(FAULTS[name][0] is isolate_nodes for name in names)
    if has_partition:
        shape["backend"] = "file"  # Every node restarts in its namespace, which would erase memory drives.
    start_cluster = run_partitionable_cluster if has_partition else run_cluster
    load_arguments = [*shlex.split(arguments.load), f"--timeline-interval={TIMELINE_INTERVAL_S}"]
    with (
        start_cluster(directory, coordinators=3, **shape) as cluster,
        run_fleet_load(cluster, load_arguments, max_wait_s=0, cores=arguments.client_cores) as load,
    ):
        windows = {name: [run_trial(cluster, load, name) for _ in range(arguments.trials)] for name in names}
    return {
        name: {
            "limit_ms": FAULTS[name][2],
            "longest_wait_ms": get_window_maxima_ms(load.report, windows[name], "longest_wait_us"),
            "max_append_latency_ms": get_window_maxima_ms(load.report, windows[name], "max_latency_us"),
        }
        for name in names
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="faults to measure")
    parser.add_argument("--trials", type=int, default=20, help="trials per fault")
    parser.add_argument(
        "--shape",
        default="gateways=4,threads=3,targets=12,drives=4,drive-size=1GiB,backend=memory",
        help="options of `cluster up`",
    )
    parser.add_argument("--load", default="--fill 0.3 --warmup 0 --rate 1000", help="options of `bench fleet`")
    parser.add_argument("--one-cluster", action="store_true", help="fill one cluster for all faults, not one each")
    parser.add_argument("--server-cores", type=int, default=0, help="the generator gets the others; 0 shares all cores")
    parser.add_argument("--output", type=Path, help="JSON file for the figures of every trial")
    arguments = parser.parse_args()
    if "isolate-gateway" in arguments.faults and os.geteuid() != 0:
        parser.error("isolate-gateway requires root; select other faults with --faults")
    cores = sorted(os.sched_getaffinity(0))
    if not 0 <= arguments.server_cores < len(cores):
        parser.error(f"--server-cores={arguments.server_cores} must be between 0 and {len(cores) - 1}")
    arguments.client_cores = cores[arguments.server_cores :]
    return arguments


def format_result(name: str, result: JsonObject) -> str:
    waits_ms = result["longest_wait_ms"]
    return (
        f"{name:<18} longest wait: median {statistics.median(waits_ms):5.0f} ms, max {max(waits_ms):5.0f} ms, "
        f"limit {result['limit_ms']:5} ms; max append latency {max(result['max_append_latency_ms']):5.0f} ms"
    )


def main() -> int:
    arguments = parse_arguments()
    if arguments.server_cores:
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(arguments.client_cores))
    results = {}
    for names in [arguments.faults] if arguments.one_cluster else [[name] for name in arguments.faults]:
        for name, result in measure_faults(names, arguments).items():
            results[name] = result
            print(format_result(name, result), flush=True)
        if arguments.output:
            arguments.output.write_text(json.dumps(results))
    return int(any(max(result["longest_wait_ms"]) > result["limit_ms"] for result in results.values()))


if __name__ == "__main__":
    sys.exit(main())
