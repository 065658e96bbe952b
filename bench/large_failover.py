#!/usr/bin/env python3
"""Bulk-loads a local cluster, gives every range to one gateway, and times that gateway's failover under load."""

import argparse
import json
import re
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster, JsonObject, is_process_running, run_cluster
from support.process import BINARY, run_command, wait_until

PROGRAM = BINARY.with_name("large_failover")
TIMEOUT_S = 3600
DRIVE_COUNT = 4
ZONE_BYTES = 1 << 20
# 300 million objects correspond to trips of 12,000 chunks.
OBJECTS_PER_TRIP_CHUNK = 25_000
RECOVERY_PATTERN = re.compile(r"serves epoch=\d+ after ([\d.]+) s; replayed record_count=(\d+)")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=3_000_000)
    parser.add_argument("--trips", type=int, default=42_000)
    parser.add_argument("--ranges", type=int, default=32)
    parser.add_argument("--segments-per-range", type=int, default=16)
    parser.add_argument("--tail-records", type=int, default=7400)
    parser.add_argument("--rate", type=int, default=8300, help="appends per second during the fault")
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause"], default=["kill", "pause"])
    parser.add_argument("--survivors", type=int, default=3)
    parser.add_argument("--threads", type=int, default=4, help="per gateway")
    parser.add_argument("--targets", type=int, default=12)
    parser.add_argument("--loaders", type=int, default=8)
    parser.add_argument("--lose-target", action="store_true", help="also kill a target and wait for the repair first")
    return parser.parse_args()


def compute_drive_size(arguments: argparse.Namespace) -> int:
    """Fits three replicas of the index, the sampled records, and 20 log segments per range and trial."""
    index_bytes_per_object = 75
    segment_count = arguments.objects * index_bytes_per_object / ZONE_BYTES
    segment_count += arguments.ranges * (arguments.segments_per_range + 20 * len(arguments.faults))
    return max(int(1.3 * 3 * segment_count / (arguments.targets * DRIVE_COUNT)), 32) * ZONE_BYTES


def make_dataset_flags(cluster: Cluster, arguments: argparse.Namespace) -> list[str]:
    return [
        f"--config={cluster.directory / 'cluster.toml'}",
        f"--objects={arguments.objects}",
        f"--trips={arguments.trips}",
        f"--chunks-per-trip={max(arguments.objects // OBJECTS_PER_TRIP_CHUNK, 1)}",
        f"--ranges={arguments.ranges}",
        f"--segments-per-range={arguments.segments_per_range}",
    ]


def load_dataset(flags: list[str], part_count: int) -> JsonObject:
    def load_part(index: int) -> None:
        run_command(PROGRAM, "load", *flags, f"--part={index}", f"--parts={part_count}", timeout_s=TIMEOUT_S)

    start_time = time.monotonic()
    with ThreadPoolExecutor(part_count) as pool:
        list(pool.map(load_part, range(part_count)))
    return {"load_s": time.monotonic() - start_time}


def lose_target(cluster: Cluster) -> JsonObject:
    def get_missing_count() -> int:
        return int(cluster.get_status()["under_replicated_segments"])

    wait_until(lambda: cluster.get_status()["health"] == "ok", "every range serves")
    cluster.signal_node(cluster.list_nodes("target")[0]["name"], signal.SIGKILL)
    start_time = time.monotonic()
    wait_until(get_missing_count, "the status shows missing replicas")
    wait_until(lambda: get_missing_count() == 0, "every segment has three replicas", timeout_s=300)
    return {"repair_s": time.monotonic() - start_time}


def run_trial(cluster: Cluster, victim_name: str, flags: list[str]) -> JsonObject:
    """Adds what the survivors logged to the result, and starts the victim again."""
    survivor_names = [node["name"] for node in cluster.list_nodes("gateway") if node["name"] != victim_name]
    log_paths = [cluster.directory / "logs" / f"{name}.log" for name in survivor_names]
    log_offsets = {path: len(path.read_text()) for path in log_paths}
    pid = cluster.get_node(victim_name)["pid"]
    output = run_command(PROGRAM, "trial", *flags, f"--victim={victim_name}", f"--pid={pid}", timeout_s=TIMEOUT_S)
    recoveries = RECOVERY_PATTERN.findall("".join(path.read_text()[offset:] for path, offset in log_offsets.items()))
    record_counts = sorted(int(count) for _, count in recoveries)
    if is_process_running(pid):
        cluster.signal_node(victim_name, signal.SIGKILL)
    cluster.start_node(victim_name)
    return {
        **json.loads(output),
        "longest_range_recovery_s": max(float(duration) for duration, _ in recoveries),
        "replayed_records_min_median_max": [record_counts[index] for index in (0, len(record_counts) // 2, -1)],
    }


def print_result(result: JsonObject) -> None:
    print(
        json.dumps({key: round(value, 3) if isinstance(value, float) else value for key, value in result.items()}),
        flush=True,
    )


def main() -> None:
    arguments = parse_arguments()
    shape = {
        "gateways": arguments.survivors + 1,
        "threads": arguments.threads,
        "targets": arguments.targets,
        "drives": DRIVE_COUNT,
        "drive_size": compute_drive_size(arguments),
        "zone_size": ZONE_BYTES,
        "backend": "memory",
    }
    directory = Path(tempfile.mkdtemp(prefix="large-failover-"))
    print(f"logs: {directory}/logs", file=sys.stderr)
    with run_cluster(directory, **shape) as cluster:
        victim_name, *survivor_names = [node["name"] for node in cluster.list_nodes("gateway")]
        # Drained gateways forward requests, and own ranges only while no other gateway can.
        for name in survivor_names:
            cluster.run_command("drain", name)
        flags = make_dataset_flags(cluster, arguments)
        print_result(load_dataset(flags, arguments.loaders))
        if arguments.lose_target:
            print_result(lose_target(cluster))
        flags += [f"--tail-records={arguments.tail_records}", f"--rate={arguments.rate}"]
        for fault in arguments.faults:
            print_result({"fault": fault, **run_trial(cluster, victim_name, [*flags, f"--fault={fault}"])})


if __name__ == "__main__":
    main()
