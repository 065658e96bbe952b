"""Measures ZoneStore against the roofline and other stores. docs/performance.md has the method."""

import argparse
import os
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

from support.process import REPOSITORY_ROOT

from suite import (
    backlog_rows,
    coded_rows,
    fault_rows,
    fleet_rows,
    large_body_rows,
    latency_rows,
    link_rows,
    overload_rows,
    peer_rows,
    request_rows,
    socket_rows,
)
from suite.results import (
    PEERS,
    Figure,
    Results,
    RowResult,
    format_headlines,
    format_markdown,
    format_summary,
    load_results,
    store_results,
)
from suite.roofline import measure_rooflines_us
from suite.testbed import Testbed

Row = Callable[[Testbed], list[Figure]]

PEAK_RATE_ROWS: dict[str, Row] = {
    **{f"tails-{name}": partial(latency_rows.measure_tails, deletion=name) for name in ("mixed", "expiry", "random")},
    **{f"tails-{name}": partial(latency_rows.measure_tails, keys=name) for name in ("date", "ascending")},
    "repair": latency_rows.measure_repair,
    "overload": latency_rows.measure_overload,
    "burst": overload_rows.measure_burst,
    "delete-burst": overload_rows.measure_delete_burst,
    "greedy-reader": overload_rows.measure_greedy_reader,
    "lone-reader": overload_rows.measure_lone_reader,
    "ascending-keys": overload_rows.measure_ascending_keys,
    "gateway-outage": overload_rows.measure_gateway_outage,
    "outage-backlog": backlog_rows.measure_outage_backlog,
    "fault-waits": fault_rows.measure_fault_waits,
    "restart-waits": fault_rows.measure_restart_waits,
    "lost-targets": overload_rows.measure_lost_targets,
    "failover": latency_rows.measure_failover,
}
ZONESTORE_ROWS: dict[str, Row] = {
    "main": partial(
        fleet_rows.measure_peak,
        shape={},
        options={},
        rates_per_core=fleet_rows.CPU_RATES_PER_CORE + fleet_rows.LOW_RATES_PER_CORE,
        series_name="latency-by-load",
    ),
    "owner-routing": partial(
        fleet_rows.measure_peak, shape={}, options={"routing": "owner"}, rates_per_core=fleet_rows.CPU_RATES_PER_CORE
    ),
    "link-limited": partial(link_rows.measure_link_limited, routing="random"),
    "link-limited-owner": partial(link_rows.measure_link_limited, routing="owner"),
    "default-cluster": partial(fleet_rows.measure_default_settings, shape={}),
    "production": partial(
        fleet_rows.measure_peak,
        shape={"tls": True, "block_size": 4096},
        options={"vehicle_connections": True, "vehicle_credentials": True},
        rates_per_core=fleet_rows.CPU_RATES_PER_CORE,
    ),
    "wide": fleet_rows.measure_wide_cluster,
    "wide-default-zones": fleet_rows.measure_wide_default_zones,
    "many-threads": socket_rows.measure_many_threads,
    "file-peak": fleet_rows.measure_file_peak,
    "lone-client": fleet_rows.measure_lone_client,
    "appends": fleet_rows.measure_appends,
    **PEAK_RATE_ROWS,
    "trip-read": request_rows.measure_trip_reads,
    "multipart": large_body_rows.measure_multipart_upload,
    "copy": large_body_rows.measure_copy,
    "objects": partial(request_rows.measure_objects, workloads=("put", "get", "head", "delete")),
    "list": partial(request_rows.measure_objects, workloads=("list",)),
    "file-drives": fleet_rows.measure_file_drives,
    "connections": request_rows.measure_connections,
    "tls-reconnects": request_rows.measure_tls_reconnects,
    "tls": partial(fleet_rows.measure_closed_loop, shape={"tls": True}, options={}),
    "signed-payloads": partial(fleet_rows.measure_closed_loop, shape={}, options={"sign_payloads": True}),
    "4k-blocks": partial(fleet_rows.measure_closed_loop, shape={"block_size": 4096}, options={}),
    "large-zones": fleet_rows.measure_large_zones,
}
ROWS: dict[str, Row] = {
    **ZONESTORE_ROWS,
    "coded": partial(coded_rows.measure_peak, fill=0.85),
    "coded-double": partial(coded_rows.measure_peak, fill=1.7),
    **{f"coded-{name}": partial(coded_rows.measure_drive_bytes, deletion=name) for name in coded_rows.MAX_DRIVE_BYTES},
    "coded-trip-read": coded_rows.measure_trip_reads,
    "closed-loop": partial(fleet_rows.measure_closed_loop, shape={}, options={}),  # One phase of the row main.
    "cpu": partial(fleet_rows.measure_cpu, routing="random"),  # The start of the row main.
    "cpu-owner": partial(fleet_rows.measure_cpu, routing="owner"),  # The start of the row owner-routing.
    **{name: partial(peer_rows.measure_peer, name=name) for name in PEERS},
}
GROUPS = {"zonestore": list(ZONESTORE_ROWS), "peers": list(PEERS), "all": [*ZONESTORE_ROWS, *PEERS]}
BENCHMARK_CAPACITY_MIB = 48 * 1024
DRIVES_PER_TARGET = 4


def parse_option(text: str) -> tuple[str, object]:
    name, _, value = text.partition("=")
    return name.replace("-", "_"), value or True


def parse_arguments() -> argparse.Namespace:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(
        "bench/compare",
        description=__doc__,
        epilog="ZONESTORE_BINARY selects another build for the servers, and ZONESTORE_GENERATOR for the load.",
    )
    add = parser.add_argument
    add("rows", nargs="*", metavar="ROW", help=f"{', '.join(ROWS)}; or the groups zonestore (default), peers, all")
    add("--output", type=Path, default=REPOSITORY_ROOT / "build/compare", help="result directory (build/compare)")
    add("--markdown", action="store_true", help="print a Markdown table")
    add("--stored", action="store_true", help="print the stored results and measure nothing")
    add("--server-cores", type=int, default=min(16, len(cores) // 2), help="half of the cores, at most 16")
    add("--drive-mib", type=int, help="drive size: 1024, or less so that the drives fit in half of the memory")
    add("--duration", type=float, default=4, help="seconds per measure phase (4)")
    add("--timeout", type=float, default=300, help="seconds after which a run of the generator fails (300)")
    add("--peak-rate", type=float, help="appends/s, in place of the result of the row main")
    add("--rates", type=float, nargs="+", default=[], help="appends/s to measure, in place of the search for a peak")
    add("--no-roofline", action="store_true", help="do not measure R")
    add("--fills", type=float, nargs="*", default=[0.6, 0.75], help="intermediate fills of tails-mixed (0.6 0.75)")
    for name, command in (("--cluster", "cluster up"), ("--fleet", "bench fleet")):
        add(name, type=parse_option, action="append", default=[], metavar="NAME[=VALUE]", help=f"option of {command}")
    arguments = parser.parse_args()
    arguments.rows = [row for name in arguments.rows or ["zonestore"] for row in GROUPS.get(name, [name])]
    if unknown_rows := set(arguments.rows) - set(ROWS):
        parser.error(f"unknown rows: {', '.join(sorted(unknown_rows))}")
    if not 0 < arguments.server_cores < len(cores):
        parser.error(f"--server-cores={arguments.server_cores} must be between 1 and {len(cores) - 1}")
    if "drive_size" in dict(arguments.cluster):
        parser.error("use --drive-mib in place of --cluster drive-size")
    arguments.cores = cores
    return arguments


def create_testbed(arguments: argparse.Namespace, row_name: str, peak_rate: float) -> Testbed:
    core_count = arguments.server_cores
    gateway_count = max(2, core_count // 4)
    target_count = max(6, core_count * 3 // 4)
    drive_count = target_count * DRIVES_PER_TARGET
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    drive_mib = arguments.drive_mib or min(1024, memory_mib // 2 // drive_count // 64 * 64)
    shape = {
        "gateways": gateway_count,
        "threads": max(1, core_count * 3 // 4 // gateway_count),
        "targets": target_count,
        "drives": DRIVES_PER_TARGET,
        "drive_size": drive_mib << 20,
        "zone_size": "4MiB" if drive_mib >= 512 else "1MiB",
        "backend": "memory",
    }
    output_directory = arguments.output / "rows" / row_name
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    return Testbed(
        client_cores=arguments.cores[core_count:],
        shape=shape | dict(arguments.cluster),
        cluster_options=dict(arguments.cluster),
        fleet_options=dict(arguments.fleet),
        duration_s=arguments.duration,
        timeout_s=arguments.timeout,
        scale=drive_count * drive_mib / BENCHMARK_CAPACITY_MIB,
        peak_rate=peak_rate,
        fixed_rates=arguments.rates,
        intermediate_fills=arguments.fills,
        output_directory=output_directory,
        series_directory=arguments.output,
    )


def get_peak_rate(arguments: argparse.Namespace, results: Results) -> float:
    return arguments.peak_rate or results.get("main", RowResult()).get_value(fleet_rows.PEAK_RATE)


def measure_row(name: str, testbed: Testbed) -> RowResult:
    """A failure becomes the row's result, so that the remaining rows still run."""
    if name in PEAK_RATE_ROWS and not testbed.peak_rate:
        return RowResult(error="the peak rate is unknown: measure the row main first, or pass --peak-rate")
    try:
        return RowResult(ROWS[name](testbed))
    except Exception as error:
        traceback.print_exc()
        return RowResult(error=f"{type(error).__name__}: {error}")


def measure_rows(arguments: argparse.Namespace, results: Results, results_path: Path) -> None:
    os.sched_setaffinity(0, arguments.cores[: arguments.server_cores])
    measure_rooflines = dict[str, float] if arguments.no_roofline else measure_rooflines_us
    after_us = measure_rooflines()
    for name in arguments.rows:
        start_s = time.monotonic()
        row = results[name] = measure_row(name, create_testbed(arguments, name, get_peak_rate(arguments, results)))
        before_us, after_us = after_us, measure_rooflines()
        row.roofline_us = {algorithm: (before_us[algorithm] + after_us[algorithm]) / 2 for algorithm in after_us}
        row.duration_s = time.monotonic() - start_s
        store_results(results_path, results)
        print(f"measured {name} in {row.duration_s:.0f} s", file=sys.stderr)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the servers, as Ctrl-C does.
    results_path = arguments.output / "results.json"
    results = load_results(results_path)
    if not arguments.stored:
        measure_rows(arguments, results, results_path)
    names = [name for name in arguments.rows if name in results]
    print((format_markdown if arguments.markdown else format_summary)(names, results))
    if not arguments.markdown:
        print(format_headlines(names, results))
    return int(any(results[name].error for name in names))


if __name__ == "__main__":
    sys.exit(main())
