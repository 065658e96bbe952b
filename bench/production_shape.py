#!/usr/bin/env python3
"""Runs 48 gateways and 320 targets of 12 drives as local processes, with faults, and checks the history."""

import argparse
import contextlib
import shlex
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from failover import FAULTS, TIMELINE_INTERVAL_S, get_window_maxima_ms, select_two_targets
from support import faults
from support.cluster import Cluster, run_cluster_at_port
from support.fleet_load import run_fleet_load

SHAPE = {"gateways": 48, "targets": 320, "drives": 12, "failure_domains": 8, "coordinators": 3, "backend": "memory"}


def select_failure_domain(cluster: Cluster) -> list[str]:
    targets = [node for node in cluster.get_status()["nodes"] if node["role"] == "target"]
    return [node["name"] for node in targets if node["failure_domain"] == targets[0]["failure_domain"]]


def generate_faults(cluster: Cluster) -> Iterator[tuple[str, contextlib.AbstractContextManager[None]]]:
    for name in ("kill-gateway", "pause-gateway", "pause-every-role"):
        inject_fault, select_nodes, _ = FAULTS[name]
        yield name, inject_fault(cluster, select_nodes(cluster))
    yield "pause-failure-domain", faults.pause_nodes(cluster, select_failure_domain(cluster))
    # Memory drives restart empty, so health is ok again only after repair.
    yield "erase-two-targets", faults.crash_nodes(cluster, select_two_targets(cluster))


def run_faults(cluster: Cluster, load_arguments: list[str]) -> None:
    windows = {}
    with run_fleet_load(cluster, [*load_arguments, f"--timeline-interval={TIMELINE_INTERVAL_S}"]) as load:
        for name, fault in generate_faults(cluster):
            owner_count = len({entry["owner"] for entry in cluster.get_status()["ranges"]})
            print(f"{name}: {owner_count} gateways own ranges", file=sys.stderr)
            start_unix_s = time.time()
            with fault:
                load.wait_until_steady(duration_s=3)
            faults.wait_until_healthy(cluster)
            load.wait_until_steady()
            windows[name] = (start_unix_s, time.time())
    waits_ms = get_window_maxima_ms(load.report, list(windows.values()), "longest_wait_us")
    for name, wait_ms in zip(windows, waits_ms, strict=True):
        print(f"{name:<21} longest wait {wait_ms:5.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--base-port", type=int, default=11000, help="the first of 1,000 free ports")
    parser.add_argument("--drive-size", default="4MiB", help="memory for each of the 3,840 drives")
    parser.add_argument("--zone-size", default="256KiB", help="capacity of each zone")
    parser.add_argument(
        "--load", default="--fill 0.05 --warmup 0 --chunk-size 4KiB --rate 1000", help="options of `bench fleet`"
    )
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="zonestore-production-shape-"))
    print(f"logs are in {directory}", file=sys.stderr)
    start_time = time.monotonic()
    with run_cluster_at_port(
        directory, arguments.base_port, drive_size=arguments.drive_size, zone_size=arguments.zone_size, **SHAPE
    ) as cluster:
        print(f"{len(cluster.list_nodes())} processes started in {time.monotonic() - start_time:.1f} s", flush=True)
        run_faults(cluster, shlex.split(arguments.load))


if __name__ == "__main__":
    main()
