"""Rows that measure how the main job, at 85% full and 70% of its peak rate, withstands a disturbance."""

import collections
import signal
import statistics
import time

from support import faults
from support.cluster import Cluster, JsonObject

from suite.latency_rows import LOAD_SHARE, compare_latency, count_failovers, get_append_p99_ms
from suite.results import Figure
from suite.testbed import Testbed, join_values, list_phases

LOW_LOAD_SHARE = 0.13
WINDOW_S = 20
PHASE_S = 5
PHASES_PER_WINDOW = WINDOW_S // PHASE_S
OUTAGE_S = 30
RECOVERY_LIMIT_S = 30
BURST_TRIP_COUNT = 4096
MAX_BALANCED_LOAD_RATIO = 1.3
MAX_WAIT_MS = 10_000
LARGE_BODY_OPTIONS: JsonObject = {"min_object_size": "4MiB", "max_object_size": "4MiB", "put_ratio": 0.001}
LARGE_BODY_OPTIONS |= {"get_ratio": 0.001, "attempt_timeout": 5}


def measure_burst(testbed: Testbed) -> list[Figure]:
    """A phase of the generator ends when its requests have ended, so the burst has drained before the last window."""
    steady_rates = [LOAD_SHARE * testbed.peak_rate] * PHASES_PER_WINDOW
    rates = join_values([*steady_rates, *[2 * testbed.peak_rate] * 2, *steady_rates])
    count = min(BURST_TRIP_COUNT, testbed.scale_count(4 * BURST_TRIP_COUNT))
    with testbed.run_cluster() as cluster:
        report = testbed.run_load(
            cluster, "fleet", rate=rates, duration=PHASE_S, open_trips=count, max_connections=count
        )
        failovers = count_failovers(cluster)
    phases = list_phases(report)
    before, after = phases[1:PHASES_PER_WINDOW], phases[-PHASES_PER_WINDOW:]  # The warm-up is a burst too.
    burst = phases[PHASES_PER_WINDOW:-PHASES_PER_WINDOW]
    retries = sum((collections.Counter(phase["retry_causes"]) for phase in burst), collections.Counter[str]())
    goodput_share = statistics.mean(phase["rate"] for phase in burst) / testbed.peak_rate
    retry_detail = f"{retries['http_503']:,} 503s, {retries['timeout']:,} timeouts"
    return [
        compare_latency("p99, after / before", get_append_p99_ms(after), get_append_p99_ms(before), 2),
        Figure("goodput in the burst / peak", 100 * goodput_share, "%", detail=retry_detail),
        failovers,
    ]


def measure_delete_burst(testbed: Testbed) -> list[Figure]:
    """5% of the live bytes are deleted at the start of the last window."""
    rates = join_values([LOAD_SHARE * testbed.peak_rate] * 2)
    report = testbed.run_fleet_on_new_cluster(rate=rates, duration=WINDOW_S, burst_delete_share=0.05)
    before, after = list_phases(report)[1:], list_phases(report, "burst")
    return [compare_latency("p99, after / before", get_append_p99_ms(after), get_append_p99_ms(before), 2)]


def measure_greedy_reader(testbed: Testbed) -> list[Figure]:
    """The reader has 128 streams, and the same access key as the main job. Its trips add 3% to the fill."""
    # The window is one phase, because appends pause while the reads of a phase end.
    rates = join_values([LOAD_SHARE * testbed.peak_rate] * 3)
    options = {"trips": 16, "trip_size": testbed.scale_count(32 << 20), "connections": 128, "threads": 1}
    with (
        testbed.run_cluster() as cluster,
        testbed.start_load(cluster, "fleet", rate=rates, duration=WINDOW_S, fill=0.82, no_audit=True) as load,
    ):
        load.wait_for_measure_phase()
        start_unix_s = time.time() + 2 * WINDOW_S
        with testbed.start_load(
            cluster, "trip-read", start_at=start_unix_s, duration=testbed.timeout_s, **options
        ) as reader_load:
            phases = list_phases(load.wait_for_report())
            reader_load.process.send_signal(signal.SIGINT)
            reader = reader_load.wait_for_report()
    before, during = phases[1:2], phases[2:]
    return [
        compare_latency("p99, during / before", get_append_p99_ms(during), get_append_p99_ms(before), 2),
        Figure("greedy reader", list_phases(reader)[0]["read_bytes_per_second"] / 1e6, "MB/s"),
    ]


def measure_lone_reader(testbed: Testbed) -> list[Figure]:
    """What the priority of appends costs one stream on a lightly loaded cluster."""
    options = {"rate": LOW_LOAD_SHARE * testbed.peak_rate, "duration": testbed.timeout_s, "fill": 0.1, "warmup": 0}
    with testbed.run_cluster() as cluster, testbed.start_load(cluster, "fleet", **options) as load:
        load.wait_for_measure_phase()
        report = testbed.run_load(cluster, "trip-read", trip_size=testbed.scale_count(1 << 30), no_audit=True)
    return [Figure("one stream", list_phases(report)[0]["read_bytes_per_second"] / 1e6, "MB/s")]


def measure_ascending_keys(testbed: Testbed) -> list[Figure]:
    """Time-ordered keys at a low rate, at which no range change improves throughput."""
    options = {"keys": "ascending", "backlog_share": 0.2, "backlog_vehicles": 32, "duration": PHASE_S}
    rates = join_values([LOW_LOAD_SHARE * testbed.peak_rate] * (PHASES_PER_WINDOW + 1))
    with testbed.run_cluster() as cluster, testbed.start_load(cluster, "fleet", rate=rates, **options) as load:
        load.wait_for_measure_phase()
        time.sleep(PHASE_S - 1)
        change_count = -cluster.get_status()["planned_change_count"]
        time.sleep(WINDOW_S - 1)
        change_count += cluster.get_status()["planned_change_count"]
        phases = list_phases(load.wait_for_report())
    return [Figure("append p99", get_append_p99_ms(phases[1:]), "ms"), Figure("ranges changed", change_count)]


def is_balanced(cluster: Cluster) -> bool:
    loads = dict.fromkeys(faults.list_names(cluster, "gateway"), 0.0)
    for entry in cluster.get_status()["ranges"]:
        if entry["owner"]:
            loads[entry["owner"]] += entry["load"]
    return 0 < min(loads.values()) <= max(loads.values()) <= MAX_BALANCED_LOAD_RATIO * statistics.mean(loads.values())


def select_phases(phases: list[JsonObject], start_unix_s: float, end_unix_s: float) -> list[JsonObject]:
    return [phase for phase in phases if start_unix_s <= phase["start_unix_s"] <= end_unix_s - phase["duration_s"]]


def measure_gateway_outage(testbed: Testbed) -> list[Figure]:
    """Three of four gateways are killed. The last one's capacity is the closed loop of a cluster with one gateway."""
    rate = LOAD_SHARE * testbed.peak_rate
    with testbed.run_cluster(gateways=1) as cluster:
        capacity = testbed.run_load(cluster, "fleet", warmup=1, no_audit=True)["summary"]["rate"]
    options = {"rate": join_values([rate] * 100), "duration": 2}
    with testbed.run_cluster(gateways=4) as cluster, testbed.start_load(cluster, "fleet", **options) as load:
        load.wait_for_measure_phase()
        with faults.crash_nodes(cluster, faults.list_names(cluster, "gateway")[1:]):
            time.sleep(OUTAGE_S)
            end_unix_s = time.time()
        while not is_balanced(cluster) and time.time() < end_unix_s + 2 * RECOVERY_LIMIT_S:
            time.sleep(0.5)
        balance_s = time.time() - end_unix_s
        time.sleep(max(PHASE_S, RECOVERY_LIMIT_S / 2 - balance_s))
        stop_unix_s = time.time()
        load.process.send_signal(signal.SIGINT)
        phases = list_phases(load.wait_for_report())
    outage = select_phases(phases, end_unix_s - OUTAGE_S, end_unix_s)
    goodput = statistics.fmean([phase["rate"] for phase in outage], [phase["issue_duration_s"] for phase in outage])
    slow_phases = [phase for phase in select_phases(phases, 0, stop_unix_s) if phase["rate"] < 0.9 * rate]
    slow_end_unix_s = max([end_unix_s, *(phase["start_unix_s"] + phase["duration_s"] for phase in slow_phases)])
    detail = f"{goodput:,.0f} / {capacity:,.0f}/s, {rate:,.0f}/s offered"
    return [
        Figure("goodput / one gateway's capacity", 100 * goodput / capacity, "%", minimum=80, detail=detail),
        Figure("longest wait", max(phase["longest_wait_ms"] for phase in phases), "ms", maximum=MAX_WAIT_MS),
        Figure("time until balanced", balance_s, "s", maximum=RECOVERY_LIMIT_S),
        Figure("time until the offered rate", slow_end_unix_s - end_unix_s, "s", maximum=RECOVERY_LIMIT_S),
    ]


def measure_lost_targets(testbed: Testbed) -> list[Figure]:
    """Two targets are killed and drained. Three copies of the data fill the others to 91%."""
    options = LARGE_BODY_OPTIONS | {"rate": LOAD_SHARE * testbed.peak_rate, "duration": 2 * OUTAGE_S}
    with testbed.run_cluster() as cluster:
        names = faults.list_names(cluster, "target")
        with testbed.start_load(cluster, "fleet", fill=0.91 * (1 - 2 / len(names)), **options) as load:
            load.wait_for_measure_phase()
            faults.kill_nodes(cluster, names[:2])
            for name in names[:2]:
                cluster.run_command("drain", name)
            [phase] = list_phases(load.wait_for_report())
    waits_ms = {name: operation["latency_ms"]["max"] for name, operation in phase["operations"].items()}
    detail = ", ".join(f"{name} {wait_ms:,.0f}" for name, wait_ms in waits_ms.items())
    return [
        Figure("longest wait", max(waits_ms.values()), "ms", maximum=MAX_WAIT_MS, detail=detail),
        Figure("goodput / offered rate", 100 * phase["rate"] / phase["offered_rate"], "%"),
    ]
