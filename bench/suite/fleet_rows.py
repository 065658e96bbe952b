"""Rows that measure the throughput and cost of the fleet workload."""

import json
import tempfile
from operator import itemgetter

from support.cluster import JsonObject, format_flags
from support.process import run_command

from suite.results import CPU_US, Figure
from suite.testbed import Testbed, get_cpu_us, join_values, list_phases

PEAK_RATE = "peak appends"
QUANTILES = ("p50", "p99", "p999")
QUANTILE_COLUMNS = ("p50", "p99", "p99.9")
SEARCH_STEP_COUNT = 5
LOW_RATES_PER_THREAD = (200, 600)  # The left part of the latency curve, which the search does not visit.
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
        f"p99 {phase['latency_ms']['p99']:.1f} ms, WA {phase['write_amplification']:.2f}"
    )
    return Figure(name, get_cpu_us(phase), CPU_US, maximum, detail=detail)


def measure_main_job(testbed: Testbed) -> list[Figure]:
    thread_count = int(testbed.shape["gateways"]) * int(testbed.shape["threads"])
    rates = [*(rate * thread_count for rate in LOW_RATES_PER_THREAD), 0]
    report = testbed.run_fleet_on_new_cluster(rate=join_values(rates), search_steps=SEARCH_STEP_COUNT)
    open_loops = [phase for phase in list_phases(report) if phase["offered_rate"]]
    points = sorted([phase["rate"], *(phase["latency_ms"][name] for name in QUANTILES)] for phase in open_loops)
    testbed.write_series("latency-by-load", ["appends_per_second", *QUANTILE_COLUMNS], points)
    peak = report["summary"]
    return [
        Figure(PEAK_RATE, peak["rate"], "/s", detail="" if peak["meets_latency_limit"] else "no open loop passed"),
        Figure(
            "append p99",
            peak["latency_ms"]["p99"],
            "ms",
            maximum=25,
            detail="p50 {p50:.1f}, p99.9 {p999:.1f}, max {max:.0f}".format(**peak["latency_ms"]),
        ),
        describe_cpu("append at peak", peak, maximum=3),
        describe_cpu("append, closed loop", list_phases(report)[len(rates) - 1]),
    ]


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
