"""Rows in which vehicles keep the appends that the cluster could not take, and send them later."""

import time

from support import faults
from support.cluster import JsonObject
from support.process import wait_until

from suite.latency_rows import LOAD_SHARE
from suite.results import Figure
from suite.testbed import TIMELINE_INTERVAL_S, Testbed, get_timeline_index, list_phases

LEAD_S = 2
DOWNTIME_S = 5
PHASE_S = 30  # At 70% of the peak, the backlog of an outage of 6 s drains in 14 s.
DRAIN_ALLOWANCE = 1.2
CONNECTION_COUNT = 2048


def describe_recovery(
    phase: JsonObject, start_unix_s: float, end_unix_s: float, peak_rate: float, connection_count: int
) -> list[Figure]:
    """Compares the latency of the appends of each interval with the bound for the backlog ahead of them.

    The outage lasts from `start_unix_s` to `end_unix_s`. The first `connection_count` appends arrive together when it
    ends, so no server can know the order in which they were due. The second figure counts all of them as ahead.
    """
    timeline = phase["timeline"]
    outage_s, end_index = end_unix_s - start_unix_s, get_timeline_index(phase, end_unix_s)
    backlog_counts = [interval["backlog_count"] for interval in timeline]
    latencies_s = [interval["scheduled_max_latency_us"] / 1e6 for interval in timeline]

    def compare_with_bound(name: str, min_ahead_count: int) -> Figure:
        ahead_counts = [max(count, min_ahead_count) for count in [0, *backlog_counts]]
        ratio, latency_s, ahead_count = max(
            (latency_s / (outage_s + DRAIN_ALLOWANCE * ahead_count / peak_rate), latency_s, ahead_count)
            for latency_s, ahead_count in zip(latencies_s, ahead_counts, strict=False)
        )
        return Figure(name, ratio, "x", maximum=1, detail=f"{latency_s:.1f} s behind {ahead_count:,}")

    # The backlog has drained once it is below the arrivals of one interval.
    drained_count = phase["offered_rate"] * TIMELINE_INTERVAL_S
    drained_index = next(index for index in range(end_index, len(timeline)) if backlog_counts[index] <= drained_count)
    drain_s = (drained_index + 1 - end_index) * TIMELINE_INTERVAL_S
    drain_rate = sum(interval["count"] for interval in timeline[end_index : drained_index + 1]) / drain_s
    return [
        compare_with_bound("append latency / bound", 0),
        compare_with_bound("the same in the order of arrival", min(connection_count, max(backlog_counts))),
        Figure("longest append latency", phase["latency_ms"]["max"] / 1000, "s"),
        Figure("longest wait of a sent request", phase["longest_wait_ms"] / 1000, "s"),
        Figure("outage", outage_s, "s"),
        Figure("largest backlog", max(backlog_counts), "appends"),
        Figure("rate while draining / peak", 100 * drain_rate / peak_rate, "%", detail=f"for {drain_s:.1f} s"),
    ]


def measure_outage_backlog(testbed: Testbed) -> list[Figure]:
    """All gateways are killed, and then restarted. The outage ends when every range serves again."""
    options = {"rate": LOAD_SHARE * testbed.peak_rate, "duration": PHASE_S, "keep_backlog": True}
    connection_count = int(str(testbed.fleet_options.get("max_connections", CONNECTION_COUNT)))
    options |= {"max_connections": connection_count}
    options |= {"request_timeout": testbed.timeout_s, "timeline_interval": TIMELINE_INTERVAL_S}
    with testbed.run_cluster() as cluster, testbed.start_load(cluster, "fleet", **options) as load:
        load.wait_for_measure_phase()
        time.sleep(LEAD_S)
        start_unix_s = time.time()
        with faults.crash_nodes(cluster, faults.list_names(cluster, "gateway")):
            time.sleep(DOWNTIME_S)
        wait_until(
            lambda: all(entry["state"] == "serving" for entry in cluster.get_status()["ranges"]), "all ranges serve"
        )
        end_unix_s = time.time()
        [phase] = list_phases(load.wait_for_report())
    return describe_recovery(phase, start_unix_s, end_unix_s, testbed.peak_rate, connection_count)
