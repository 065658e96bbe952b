"""Rows that measure the throughput and cost of the fleet workload."""

import dataclasses
import json
import os
import tempfile
from collections.abc import Iterable
from operator import itemgetter

from support.cluster import Cluster, JsonObject, format_flags
from support.process import run_command

from suite.results import CPU_US, Figure
from suite.testbed import Testbed, get_cpu_us, join_values, list_phases

PEAK_RATE = "peak appends"
QUANTILES = ("p50", "p99", "p999")
QUANTILE_COLUMNS = ("p50", "p99", "p99.9")
SEARCH_STEP_COUNT = 5
SATURATING_CONNECTION_COUNT = 256
LOW_RATES_PER_CORE = (125, 350)  # The left part of the latency curve, which the search does not visit.
CPU_RATES_PER_CORE = (625, 625)  # 10,000/s on 16 cores. In the first phase GC recovers from the saturating warm-up.
SEQUENTIAL_FIO_JOBS: dict[str, JsonObject] = {
    f"{size} at depth {depth}": {"bs": size, "iodepth": depth}
    for size, depth in (("128k", 16), ("128k", 256), ("1m", 4), ("1m", 32), ("1m", 128))
}
# The requests that the targets send to the disk, from a trace (journal/drive-write-path.md).
TRACED_FIO_JOBS: dict[str, JsonObject] = {
    name: {"rw": "randrw", "rwmixread": read_percent, "bssplit": "68k/100,4k/45:672k/55", "iodepth": depth}
    for name, read_percent, depth in (("appends", 28, 84), ("fleet", 68, 110))
}


def describe_cpu(name: str, phase: JsonObject, maximum: float | None = None) -> Figure:
    cpu_us = phase["server_cpu_us_per_operation"]
    detail = (
        f"gateway {cpu_us['gateway']:.0f}, target {cpu_us['target']:.0f}; {phase['rate']:,.0f}/s, "
        f"p50 {phase['latency_ms']['p50']:.1f}, p99 {phase['latency_ms']['p99']:.1f} ms, "
        f"WA {phase['write_amplification']:.2f}; generator {phase['client_cpu_us_per_operation']:.0f}"
    )
    return Figure(name, get_cpu_us(phase), CPU_US, maximum, detail=detail)


def scale_rates(rates_per_core: Iterable[float]) -> list[float]:
    return [rate * len(os.sched_getaffinity(0)) for rate in rates_per_core]


def describe_fixed_rates(rates: list[float], phases: list[JsonObject]) -> list[Figure]:
    """If a rate repeats, its last phase counts."""
    return [
        describe_cpu(f"append at {rate:,.0f}/s" if rate else "append, closed loop", phase)
        for rate, phase in dict(zip(rates, phases, strict=False)).items()
    ]


def measure_cpu(testbed: Testbed, routing: str) -> list[Figure]:
    rates = scale_rates(CPU_RATES_PER_CORE)
    report = testbed.run_fleet_on_new_cluster(
        rate=join_values(rates), routing=routing, connections=get_saturating_connection_count(testbed)
    )
    return describe_fixed_rates(rates, list_phases(report))


def get_saturating_connection_count(testbed: Testbed) -> int:
    return testbed.scale_count(SATURATING_CONNECTION_COUNT) + 64


def measure_peak(
    testbed: Testbed,
    shape: JsonObject,
    options: JsonObject,
    rates_per_core: Iterable[float] = (),
    series_name: str = "",
) -> list[Figure]:
    """Searches for the main job's peak rate, with changes to the cluster's `shape` and the generator's `options`."""
    with testbed.run_cluster(**shape) as cluster:
        rates, report = search_peak(testbed, cluster, options, rates_per_core)
    return describe_peak(testbed, rates, report, series_name)


def search_peak(
    testbed: Testbed, cluster: Cluster, options: JsonObject, rates_per_core: Iterable[float]
) -> tuple[list[float], JsonObject]:
    """The open loops of `rates_per_core` and a closed loop come first. Returns their rates, and the report."""
    rates = testbed.fixed_rates or [*scale_rates(rates_per_core), 0]
    options = {"connections": get_saturating_connection_count(testbed)} | options
    options |= {"rate": join_values(rates), "search_steps": 0 if testbed.fixed_rates else SEARCH_STEP_COUNT}
    return rates, testbed.run_load(cluster, "fleet", **options)


def describe_peak(testbed: Testbed, rates: list[float], report: JsonObject, series_name: str = "") -> list[Figure]:
    phases = list_phases(report)
    figures = describe_fixed_rates(rates, phases)
    if testbed.fixed_rates:
        return figures
    open_loops = {phase["offered_rate"]: phase for phase in phases if phase["offered_rate"]}.values()
    points = sorted([phase["rate"], *(phase["latency_ms"][name] for name in QUANTILES)] for phase in open_loops)
    if series_name:
        testbed.write_series(series_name, ["appends_per_second", *QUANTILE_COLUMNS], points)
    peak = report["summary"]
    steps = ", ".join(
        f"{phase['offered_rate']:.0f}: {phase['latency_ms']['p99']:.0f}" for phase in phases[len(rates) :]
    )
    return [
        Figure(PEAK_RATE, peak["rate"] if peak["meets_latency_limit"] else 0, "/s", detail=f"p99 ms by rate {steps}"),
        describe_cpu("append at peak", peak),
        *figures,
    ]


def get_wide_shape(testbed: Testbed) -> JsonObject:
    """Has four times the gateways and eight times the targets, with the same cores and capacity."""
    shape = {"gateways": 4 * testbed.shape["gateways"], "threads": 1, "targets": 8 * testbed.shape["targets"]}
    return shape | {"drives": 1, "drive_size": testbed.capacity_bytes // shape["targets"]}


def measure_wide_cluster(testbed: Testbed) -> list[Figure]:
    return measure_peak(testbed, get_wide_shape(testbed), {})


def describe_closed_loop(report: JsonObject) -> list[Figure]:
    [phase] = list_phases(report)
    return [
        Figure("appends, closed loop", phase["rate"], "/s"),
        Figure("write amplification", phase["write_amplification"]),
        describe_cpu("append", phase),
    ]


def measure_default_settings(testbed: Testbed, shape: JsonObject) -> list[Figure]:
    """`cluster up` chooses everything that neither `shape` nor the user specifies."""
    options = {"connections": SATURATING_CONNECTION_COUNT, "attempt_timeout": 3, "duration": 2 * testbed.duration_s}
    with dataclasses.replace(testbed, shape=shape | testbed.cluster_options).run_cluster() as cluster:
        report = testbed.run_load(cluster, "fleet", capacity=cluster.get_status()["capacity_bytes"], **options)
    return describe_closed_loop(report)


def measure_wide_default_zones(testbed: Testbed) -> list[Figure]:
    return measure_default_settings(testbed, get_wide_shape(testbed) | {"backend": testbed.shape["backend"]})


def measure_file_peak(testbed: Testbed) -> list[Figure]:
    """The drives have half the usual size."""
    shape = {"backend": "file", "drive_size": testbed.shape["drive_size"] // 2}
    return measure_peak(testbed, shape, {"capacity": testbed.capacity_bytes // 2})


def measure_lone_client(testbed: Testbed) -> list[Figure]:
    report = testbed.run_fleet_on_new_cluster(
        appends_only=True, capacity=2**30, fill=0.3, warmup=0, open_trips=1, connections=1
    )
    return [Figure("sequential appends", report["summary"]["rate"], "/s")]


def measure_closed_loop(testbed: Testbed, shape: JsonObject, options: JsonObject) -> list[Figure]:
    """Runs the main job at saturation, with changes to the cluster's `shape` and the generator's `options`."""
    with testbed.run_cluster(**shape) as cluster:
        report = testbed.run_load(cluster, "fleet", duration=2 * testbed.duration_s, **options)
    return [describe_cpu("append", report["summary"])]


def measure_large_zones(testbed: Testbed) -> list[Figure]:
    """The memory of the benchmark shape holds 16 segments of 1 GiB zones, which is enough for one range."""
    drive_bytes = testbed.capacity_bytes // 3
    shape = {"gateways": 1, "threads": 1, "targets": 3, "drives": 1}
    shape |= {"drive_size": drive_bytes, "zone_size": drive_bytes // 16}
    figures = measure_closed_loop(testbed, shape, {"fill": 0.125, "warmup": 1, "connections": 16})
    return [Figure("zone size", shape["zone_size"] / 2**20, "MiB"), *figures]


def measure_appends(testbed: Testbed) -> list[Figure]:
    figures = []
    options = {"appends_only": True, "fill": 0.3, "deletion": "expiry", "cleanup": True}
    with testbed.run_cluster() as cluster:
        for routing, maximum in (("random", 1.5), ("owner", 1.15)):
            report = testbed.run_load(
                cluster, "fleet", routing=routing, rate="0,0,0", duration=testbed.duration_s / 2, **options
            )
            median_phase = sorted(list_phases(report), key=get_cpu_us)[1]
            figures.append(describe_cpu(f"{routing} gateway", median_phase, maximum))
    return figures


def measure_disk_bandwidths(testbed: Testbed, jobs: dict[str, JsonObject], file_count: int = 1) -> dict[str, float]:
    """Returns the bytes per second of O_DSYNC overwrites for each fio job. `jobs` maps names to fio's options."""
    command = ["env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"]  # Buffers in huge pages, as file drives have.
    command += ["fio", "--output-format=json", "--ioengine=io_uring", "--direct=1", "--sync=dsync", "--rw=write"]
    command += [f"--size={testbed.scale_count(2048)}M", "--overwrite=1", "--time_based", "--runtime=2"]
    command += [f"--nrfiles={file_count}", "--filename_format=$filenum", "--norandommap"]
    flags = [flag for name, job in jobs.items() for flag in format_flags({"name": name, "stonewall": True} | job)]
    with tempfile.TemporaryDirectory() as directory:
        report = json.loads(run_command(*command, f"--directory={directory}", *flags))
    return {job["jobname"]: job["write"]["bw_bytes"] for job in report["jobs"]}


def measure_file_drives(testbed: Testbed) -> list[Figure]:
    """The drives have a quarter of the usual size, so that the warm-up writes as many bytes as they hold."""
    drive_count = int(testbed.shape["targets"]) * int(testbed.shape["drives"])
    traced_bandwidths = measure_disk_bandwidths(testbed, TRACED_FIO_JOBS, drive_count)
    job_name, disk_bandwidth = max(measure_disk_bandwidths(testbed, SEQUENTIAL_FIO_JOBS).items(), key=itemgetter(1))
    figures = [Figure("fio durable writes", disk_bandwidth / 1e6, "MB/s", detail=job_name)]
    options = {
        "capacity": testbed.capacity_bytes // 4,
        "fill": 0.3,
        "connections": 512,
        "open_trips": testbed.scale_count(512),
    }
    workloads: dict[str, JsonObject] = {"appends": {"appends_only": True, "warmup": 2.5}, "fleet": {"warmup": 1}}
    with testbed.run_cluster(backend="file", drive_size=int(testbed.shape["drive_size"]) // 4) as cluster:
        for name, workload in workloads.items():
            [phase] = list_phases(testbed.run_load(cluster, "fleet", cleanup=True, **options, **workload))
            bandwidth = sum(phase["server"]["drive_written_bytes"].values()) / phase["duration_s"]
            figures.append(Figure(f"{name}: drive writes against fio", 100 * bandwidth / disk_bandwidth, "%", None, 70))
            traced_share = bandwidth / traced_bandwidths[name]
            figures.append(Figure(f"{name}: drive writes against fio with the same requests", 100 * traced_share, "%"))
            bandwidth += sum(phase["server"]["drive_read_bytes"].values()) / phase["duration_s"]
            figures.append(Figure(f"{name}: drive writes and reads against fio", 100 * bandwidth / disk_bandwidth, "%"))
            figures.append(describe_cpu(f"{name}: append", phase))
    return figures
