#!/usr/bin/env python3
"""Runs production's load per node on targets with production's zone counts and sizes. See docs/scale.md."""

import argparse
import json
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from rig_cluster import RigCluster, run_rig_cluster
from support.cluster import JsonObject


def measure_steady_state(rig: RigCluster) -> JsonObject:
    def read_totals() -> list[float]:
        return [
            rig.sum_target_metric("zonestore_copy_bytes_total"),
            rig.sum_target_metric("zonestore_drive_written_bytes_total", kind="log"),
            rig.sum_target_metric("zonestore_target_free_zones"),
        ]

    initial_seconds = rig.read_cpu_seconds()
    initial_totals = read_totals()
    start_time = time.monotonic()
    with rig.run_main_job(rig.arguments.duration) as result:
        pass
    elapsed = time.monotonic() - start_time
    copied_bytes, log_bytes, free_zone_change = (
        (total - initial) / len(rig.targets) for total, initial in zip(read_totals(), initial_totals, strict=True)
    )
    return result | {
        "cores": {
            name: round((seconds - initial_seconds[name]) / elapsed, 2)
            for name, seconds in rig.read_cpu_seconds().items()
        },
        "gc_mb_per_s_per_target": round(copied_bytes / elapsed / 1e6),
        "log_mb_per_s_per_target": round(log_bytes / elapsed / 1e6),
        "free_zone_change_per_target": round(free_zone_change),
        "resident_mib": {name: rig.read_resident_bytes(name) >> 20 for name in (rig.gateways[0], rig.targets[0])},
        "index_mib": sum(entry["index_bytes"] for entry in rig.get_status()["ranges"]) >> 20,
    }


def measure_cold_reads(rig: RigCluster) -> JsonObject:
    """Returns drive bytes per byte served. The caches are cold if it runs first."""

    def count_bytes() -> float:
        return rig.sum_target_metric("zonestore_drive_read_bytes_total", priority="foreground")

    result = {}
    for name, flag in (("one_chunk", "--chunk-reads=300"), ("whole_trips", "--trip-reads=2")):
        initial_bytes = count_bytes()
        with rig.run_traffic(flag) as traffic:
            pass
        result[name] = round((count_bytes() - initial_bytes) / traffic["served_bytes"], 3)
    return result


def measure_failover(rig: RigCluster) -> JsonObject:
    owners = [entry["owner"] for entry in rig.get_status()["ranges"]]
    victim = max(owners, key=owners.count)
    with rig.run_main_job(duration_s=6) as result:
        time.sleep(3)
        rig.stop_nodes([victim])
    rig.start_nodes([victim])
    return result | {"failed_range_count": owners.count(victim)}


def time_restart(rig: RigCluster, names: list[str]) -> JsonObject:
    start_time = time.monotonic()
    rig.start_nodes(names)
    with rig.run_traffic("--append-rate=100"):
        serving_s = time.monotonic() - start_time
    rig.wait_for_nodes(names)
    rig.wait_until_healthy()
    return {"serving_s": round(serving_s, 1), "healthy_s": round(time.monotonic() - start_time, 1)}


def measure_gateway_restart(rig: RigCluster) -> JsonObject:
    rig.stop_nodes(rig.gateways)
    return time_restart(rig, rig.gateways)


def measure_power_cut(rig: RigCluster) -> JsonObject:
    """Kills every gateway and target."""
    rig.stop_nodes(rig.gateways + rig.targets)
    rig.reopen_aged_zones()
    return time_restart(rig, rig.gateways + rig.targets) | {"read_mb_per_target": rig.count_read_megabytes()}


def measure_scrub(rig: RigCluster) -> JsonObject:
    """Measures the rate under load, and then kills a target. Requires a --duration of two zones: 130."""
    arguments = rig.arguments
    with rig.run_main_job(arguments.duration):
        initial_bytes = rig.sum_target_metric("zonestore_scrubbed_bytes_total")
        start_time = time.monotonic()
    scrubbed_bytes = rig.sum_target_metric("zonestore_scrubbed_bytes_total") - initial_bytes
    rate = scrubbed_bytes / (time.monotonic() - start_time) / len(rig.targets) / arguments.drives
    rig.stop_nodes(rig.targets[:1])
    restart = time_restart(rig, rig.targets[:1])
    time.sleep(5)  # The scrubbers start 3 s after the mount.
    return restart | {
        "mb_per_s_per_drive": round(rate / 1e6, 1),
        "pass_days": round(arguments.zones * arguments.zone_size / rate / 86_400, 2),
        "resumed_drive_count": rig.read_log(rig.targets[0]).count("resumes after replica_id"),
    }


def measure_rebuild(rig: RigCluster) -> JsonObject:
    """Requires that the ranges own every zone, as they do if --ranges is at least --ranges-per-triple."""

    def count_objects() -> int:
        return sum(entry["object_count"] for entry in rig.wait_until_healthy()["ranges"])

    object_count = count_objects()
    rig.stop_nodes(list(rig.processes))
    (rig.directory / "etcd").rename(tempfile.mkdtemp(dir=rig.directory))
    rig.start_nodes(["etcd", "controller", *rig.targets])
    rig.wait_for_nodes(rig.targets)
    result = rig.rebuild_etcd()
    rig.start_nodes(rig.gateways)
    remaining_count = count_objects()
    assert remaining_count == object_count, f"{remaining_count} of {object_count} objects remain"
    return result


def count_repair_bytes(rig: RigCluster) -> float:
    return rig.sum_target_metric("zonestore_copy_bytes_total", purpose="repair")


def measure_reboot(rig: RigCluster) -> JsonObject:
    """Stops a target for --duration. Requires two triples."""
    with rig.run_main_job(rig.arguments.duration) as result:
        rig.stop_nodes(rig.targets[:1])
    rig.start_nodes(rig.targets[:1])
    rig.wait_for_nodes(rig.targets)
    rig.wait_until_healthy()
    return result | {"repair_mb": round(count_repair_bytes(rig) / 1e6)}


def measure_rates(rig: RigCluster, count_bytes: Callable[[], float]) -> JsonObject:
    """Returns the growth of `count_bytes` over --duration, first beside the main job and then alone."""

    def measure_rate() -> JsonObject:
        initial_bytes = count_bytes()
        start_time = time.monotonic()
        time.sleep(rig.arguments.duration)
        return {"mb_per_s": round((count_bytes() - initial_bytes) / (time.monotonic() - start_time) / 1e6)}

    with rig.run_main_job(rig.arguments.duration) as during:
        during |= measure_rate()
    return {"during": during, "idle": measure_rate()}


def measure_baseline(rig: RigCluster) -> JsonObject:
    for _ in ("warm-up", "baseline"):
        with rig.run_main_job(rig.arguments.duration) as result:
            pass
    return result


def measure_conversion(rig: RigCluster) -> JsonObject:
    """Changes the code to --new-code, and runs last. Rates are of the bytes that GC writes."""
    before = measure_baseline(rig)
    rig.set_code(rig.arguments.new_code)
    return {"before": before, **measure_rates(rig, rig.count_survivor_bytes)}


def measure_repair(rig: RigCluster) -> JsonObject:
    """Loses a target for good. Requires two triples, and runs last. Rates are of the bytes that sources supply."""
    before = measure_baseline(rig)
    victim = rig.targets.pop(0)
    rig.stop_nodes([victim])
    rig.declare_lost(victim)
    with rig.run_main_job(duration_s=2) as onset:  # The logs also leave the lost target.
        pass
    rates = measure_rates(rig, lambda: count_repair_bytes(rig))
    assert rig.get_status()["under_replicated_segments"] > 0, "the repair ended before the measurement"
    source_count = len(rig.targets) if rig.get_status()["coding"] else 2
    return {"before": before, "onset": onset, **rates, "source_count": source_count}


SCENARIOS: dict[str, Callable[[RigCluster], JsonObject]] = {
    "cold-reads": measure_cold_reads,
    "steady": measure_steady_state,
    "failover": measure_failover,
    "gateway-restart": measure_gateway_restart,
    "power-cut": measure_power_cut,
    "scrub": measure_scrub,
    "rebuild": measure_rebuild,
    "reboot": measure_reboot,
    "conversion": measure_conversion,
    "repair": measure_repair,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS)[:-5])
    parser.add_argument("--duration", type=float, default=30, help="seconds of the steady state")
    parser.add_argument("--load", type=float, default=1, help="a multiple of production's load per target")
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--threads", type=int, default=4, help="per gateway")
    parser.add_argument("--target-threads", type=int, default=1)
    parser.add_argument("--triples", type=int, default=1, help="groups of three targets")
    parser.add_argument("--drives", type=int, default=12, help="per target")
    parser.add_argument("--zones", type=int, default=8000, help="per drive")
    parser.add_argument("--free-zones", type=int, default=128, help="per drive. With 200, GC is idle")
    parser.add_argument("--active-zones", type=int, default=0, help="per drive: half written ones for the power cut")
    parser.add_argument("--zone-size", type=int, default=1 << 30)
    parser.add_argument("--zone-format", type=int, default=2, help="1 is that of version 0.1.0")
    parser.add_argument("--code", help="K+M or off, for the aged data. With it, chunks are zeros and a stamp")
    parser.add_argument("--new-code", default="off", help="for the scenario `conversion`, which also needs --code")
    parser.add_argument("--ranges", type=int, default=8, help="the ranges that have an index and an owner")
    parser.add_argument("--ranges-per-triple", type=float, default=21.5, help="as in production; it sets their size")
    parser.add_argument("--vehicles-per-range", type=int, default=870)
    parser.add_argument("--chunks-per-trip", type=int, default=23_000)
    parser.add_argument("--cluster-tls-file", type=Path, help="a self-signed certificate for 127.0.0.1, and its key")
    parser.add_argument("--start-at", type=float, default=0, help="Unix time; lets two rigs measure the same seconds")
    parser.add_argument("--image", type=Path, help="a directory that caches the aged cluster of these sizes")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="production-rig-"))
    print(f"logs: {directory}", file=sys.stderr)
    with run_rig_cluster(directory, arguments) as rig:
        for name in arguments.scenarios:
            rig.wait_until_balanced()
            time.sleep(max(0.0, arguments.start_at - time.time()))
            start_time = time.monotonic()
            result = SCENARIOS[name](rig)
            print(json.dumps({"scenario": name, **result, **rig.summarize_iterations(start_time)}), flush=True)


if __name__ == "__main__":
    main()
