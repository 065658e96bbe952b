"""Rows that measure append latency at a share of the main job's peak rate."""

import collections
import itertools
import signal
import statistics
import time

from support.cluster import Cluster, JsonObject
from support.process import wait_until

from suite.fleet_rows import QUANTILE_COLUMNS, QUANTILES
from suite.results import Figure
from suite.testbed import TIMELINE_INTERVAL_S, Testbed, join_values, list_phases

LOAD_SHARE = 0.7
LOW_FILL = 0.3
HIGH_FILL = 0.85
MAX_WRITE_AMPLIFICATION = {"expiry": 1.3, "mixed": 3.0}
OVERLOAD_CONNECTION_COUNT = 8192
TAIL_PHASE_COUNT = 5
OPEN_TRIP_COUNT = 1024
OPEN_SHARE = 1 / 6  # Of the live bytes at HIGH_FILL.


def compare_latency(name: str, latency_ms: float, reference_ms: float, maximum: float) -> Figure:
    return Figure(name, latency_ms / reference_ms, "x", maximum, detail=f"{latency_ms:.1f} / {reference_ms:.1f} ms")


def get_append_p99_ms(phases: list[JsonObject]) -> float:
    buckets = sorted(bucket for phase in phases for bucket in phase["operations"]["append"]["latency_histogram"])
    ranks = list(itertools.accumulate(count for _, count in buckets))
    return next(float(us) / 1000 for (us, _), rank in zip(buckets, ranks, strict=True) if rank >= 0.99 * ranks[-1])


def measure_phases_at_fill(testbed: Testbed, fill: float, **options: object) -> list[JsonObject]:
    """Trips have the same length at every fill. Omits the first phase, which follows a saturating warm-up."""
    report = testbed.run_fleet_on_new_cluster(
        fill=fill,
        rate=join_values([LOAD_SHARE * testbed.peak_rate] * (1 + TAIL_PHASE_COUNT)),
        open_trips=testbed.scale_count(OPEN_TRIP_COUNT),
        open_share=OPEN_SHARE * HIGH_FILL / fill,
        **options,
    )
    return list_phases(report)[1:]


def get_median_latency_ms(phases: list[JsonObject], quantile: str) -> float:
    return float(statistics.median(phase["latency_ms"][quantile] for phase in phases))


def measure_tails(testbed: Testbed, deletion: str = "mixed", keys: str = "vehicle") -> list[Figure]:
    """Compares the worst of five phases at each fill. The main job's pattern also has the intermediate fills."""
    is_main_job = (deletion, keys) == ("mixed", "vehicle")
    fills = [LOW_FILL, *(testbed.intermediate_fills if is_main_job else []), HIGH_FILL]
    phases = {fill: measure_phases_at_fill(testbed, fill, deletion=deletion, keys=keys) for fill in fills}
    figures = []
    for name, quantile, maximum in (("p99", "p99", 1.5), ("p99.9", "p999", 2)):
        low_ms, high_ms = ([phase["latency_ms"][quantile] for phase in phases[fill]] for fill in (LOW_FILL, HIGH_FILL))
        detail = " / ".join(" ".join(f"{value:.1f}" for value in values) for values in (high_ms, low_ms)) + " ms"
        figures.append(Figure(f"{name}, 85% / 30% full", max(high_ms) / max(low_ms), "x", maximum, detail=detail))
    amplification = statistics.mean(phase["write_amplification"] for phase in phases[HIGH_FILL])
    network_share = statistics.mean(phase["gc_network_share"] or 0 for phase in phases[HIGH_FILL])
    figures.append(Figure("write amplification", amplification, maximum=MAX_WRITE_AMPLIFICATION.get(deletion)))
    figures.append(Figure("GC bytes over the network", 100 * network_share, "%", maximum=10))
    if is_main_job:
        points = [[100 * fill, *(get_median_latency_ms(phases[fill], name) for name in QUANTILES)] for fill in fills]
        testbed.write_series("latency-by-fill", ["fill_percent", *QUANTILE_COLUMNS], points)
    return figures


def wait_for_repair(cluster: Cluster, timeout_s: float) -> None:
    def is_repaired() -> bool:
        time.sleep(0.5)  # Each status request starts a process on the server cores.
        return not cluster.get_status()["under_replicated_segments"]

    wait_until(lambda: not is_repaired(), "segments are under-replicated")
    wait_until(is_repaired, "every segment has three replicas", timeout_s)


def measure_repair(testbed: Testbed) -> list[Figure]:
    """Kills and drains one target, which leaves the surviving drives 85% full."""
    phase_count = round(testbed.timeout_s / testbed.duration_s)
    rates = join_values([LOAD_SHARE * testbed.peak_rate] * phase_count)
    with testbed.run_cluster() as cluster:
        victim, *survivors = (node["name"] for node in cluster.list_nodes("target"))
        fill = HIGH_FILL * len(survivors) / (len(survivors) + 1)
        with testbed.start_load(cluster, "fleet", fill=fill, rate=rates) as load:
            load.wait_for_measure_phase()
            time.sleep(2 * testbed.duration_s - 0.5)  # The first progress line is 1 s into the first phase.
            kill_unix_s = time.time()
            cluster.signal_node(victim, signal.SIGKILL)
            cluster.run_command("drain", victim)
            wait_for_repair(cluster, testbed.timeout_s / 2)
            repair_s = time.time() - kill_unix_s
            load.process.send_signal(signal.SIGINT)
            phases = [phase for phase in list_phases(load.wait_for_report()) if phase["rate"]]
        copied = sum(cluster.sum_metric(name, "zonestore_copy_bytes_total", purpose="repair") for name in survivors)
    before = [phase for phase in phases if phase["start_unix_s"] + phase["duration_s"] < kill_unix_s]
    return [
        compare_latency("p99, during / before", get_append_p99_ms(phases[len(before) :]), get_append_p99_ms(before), 2),
        Figure("time to three copies", repair_s, "s", detail=f"{copied / 1e6:,.0f} MB repaired"),
    ]


def count_failovers(cluster: Cluster) -> Figure:
    log = "".join(path.read_text() for path in cluster.directory.glob("logs/controller*.log"))
    return Figure("range failovers", log.count("reassigning range_id"), maximum=0)


def measure_overload(testbed: Testbed) -> list[Figure]:
    """Each trip has one append in flight, so overload reaches the servers only with many more trips than usual."""
    count = testbed.scale_count(OVERLOAD_CONNECTION_COUNT)
    rates = join_values([0, *[2 * testbed.peak_rate] * 3])
    with testbed.run_cluster() as cluster:
        report = testbed.run_load(cluster, "fleet", rate=rates, open_trips=count, max_connections=count)
        failovers = count_failovers(cluster)
    phases = list_phases(report)
    closed_loop, *overloaded = phases
    goodput = sum(phase["rate"] for phase in overloaded) / len(overloaded)
    retries = sum((collections.Counter(phase["retry_causes"]) for phase in overloaded), collections.Counter[str]())
    memory_mib = [phase["server"]["resident_bytes"]["gateway"] / 2**20 for phase in phases]
    rate_detail = f"{goodput:,.0f} / {closed_loop['rate']:,.0f}/s, {2 * testbed.peak_rate:,.0f}/s offered"
    retry_detail = f"{retries['http_503']:,} 503s, {retries['timeout']:,} timeouts"
    return [
        Figure("goodput / closed loop", 100 * goodput / closed_loop["rate"], "%", minimum=90, detail=rate_detail),
        Figure("gateway memory", max(memory_mib), "MiB", detail=f"by phase {join_values(memory_mib)}"),
        Figure("longest wait", max(phase["longest_wait_ms"] for phase in overloaded), "ms", detail=retry_detail),
        failovers,
    ]


def measure_failover(testbed: Testbed) -> list[Figure]:
    options = {"rate": testbed.peak_rate, "duration": 7, "timeline_interval": TIMELINE_INTERVAL_S}
    with testbed.run_cluster() as cluster, testbed.start_load(cluster, "fleet", **options) as load:
        load.wait_for_measure_phase()
        owners = [entry["owner"] for entry in cluster.get_status()["ranges"]]
        time.sleep(1)
        kill_unix_s = time.time()
        cluster.signal_node(max(owners, key=owners.count), signal.SIGKILL)
        [phase] = list_phases(load.wait_for_report())
    offsets_s = itertools.count(phase["start_unix_s"] - kill_unix_s, TIMELINE_INTERVAL_S)
    points = [
        (offset_s, interval["count"] / TIMELINE_INTERVAL_S, round(interval["longest_wait_us"] / 1000))
        for offset_s, interval in zip(offsets_s, phase["timeline"], strict=False)
        if -1 <= offset_s <= 3
    ]
    testbed.write_series("failover", ["seconds_since_kill", "appends_per_second", "longest_wait_ms"], points)
    return [Figure("longest wait, gateway killed at peak", phase["longest_wait_ms"], "ms", maximum=1000)]
