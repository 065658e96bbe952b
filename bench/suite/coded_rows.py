"""Rows that run the main job with erasure coding. A fill of 1.7 is twice the user bytes of the row main."""

import contextlib
import signal
import time
from collections.abc import Iterator

from support.cluster import Cluster, JsonObject
from support.faults import kill_nodes, list_names
from support.process import wait_until

from suite import fleet_rows
from suite.results import Figure
from suite.testbed import TIMELINE_INTERVAL_S, Testbed, get_timeline_index, list_phases

CODE = "8+2"
MIN_TARGET_COUNT = 12
MAX_DRIVE_BYTES = {"expiry": 4.8, "mixed": 5.9, "random": 7.0}  # Per user byte, by the generator's --deletion.


@contextlib.contextmanager
def run_coded_cluster(testbed: Testbed, code: str = CODE) -> Iterator[Cluster]:
    """On a small machine, it divides the capacity among more targets."""
    target_count = max(MIN_TARGET_COUNT, int(testbed.shape["targets"]))
    drive_bytes = testbed.capacity_bytes // target_count // testbed.shape["drives"]
    with testbed.run_cluster(targets=target_count, drive_size=drive_bytes) as cluster:
        cluster.run_command("coding", code)
        yield cluster


def describe_space(report: JsonObject, status: JsonObject, maximum: float | None = None) -> list[Figure]:
    """The drive bytes are those of all measure phases, because conversions may lag behind one of them."""
    phases = list_phases(report)
    user_bytes = [phase["written_bytes_per_second"] * phase["issue_duration_s"] for phase in phases]
    drive_bytes = sum(sum(phase["server"]["drive_written_bytes"].values()) for phase in phases)
    refusal_count = sum(phase["retry_causes"].get("http_507", 0) for phase in report["phases"])
    fill = f"{status['user_bytes'] / 2**30:.1f} GiB of user bytes fill {status['fill']:.1%}"
    return [
        Figure("drive bytes per user byte", drive_bytes / sum(user_bytes), maximum=maximum),
        Figure("coded user bytes", 100 * status["coded_user_bytes"] / status["user_bytes"], "%", detail=fill),
        Figure("responses with 507", refusal_count, maximum=0, detail="since the start of the fill"),
    ]


def measure_peak(testbed: Testbed, fill: float) -> list[Figure]:
    with run_coded_cluster(testbed) as cluster:
        rates, report = fleet_rows.search_peak(testbed, cluster, {"fill": fill}, fleet_rows.CPU_RATES_PER_CORE)
        status = cluster.get_status()
    return fleet_rows.describe_peak(testbed, rates, report) + describe_space(report, status)


def measure_drive_bytes(testbed: Testbed, deletion: str) -> list[Figure]:
    options = {"fill": 1.7, "deletion": deletion, "connections": fleet_rows.get_saturating_connection_count(testbed)}
    with run_coded_cluster(testbed) as cluster:
        report = testbed.run_load(cluster, "fleet", duration=3 * testbed.duration_s, **options)
        status = cluster.get_status()
    return describe_space(report, status, MAX_DRIVE_BYTES[deletion]) + fleet_rows.describe_closed_loop(report)


def measure_trip_reads(testbed: Testbed) -> list[Figure]:
    """One load reads the same trips while they are replicated, coded, and coded without two targets."""
    options: JsonObject = {"trips": 32, "trip_size": testbed.scale_count(4096) << 16, "connections": 32}
    options |= {"duration": testbed.timeout_s, "timeline_interval": TIMELINE_INTERVAL_S, "no_audit": True}
    start_times = []

    def measure_window() -> None:
        start_times.append(time.time())
        time.sleep(testbed.duration_s)

    def is_converted() -> bool:
        previous_bytes = cluster.get_status()["coded_user_bytes"]
        time.sleep(3)
        return bool(0 < previous_bytes == cluster.get_status()["coded_user_bytes"])

    with run_coded_cluster(testbed, "off") as cluster:
        cluster.configure_gateways("chunk_cache_size", 0)
        with testbed.start_load(cluster, "trip-read", **options) as load:
            load.wait_for_measure_phase()
            measure_window()
            cluster.run_command("coding", CODE)
            wait_until(is_converted, "the conversion ends", testbed.timeout_s)
            status = cluster.get_status()
            measure_window()
            kill_nodes(cluster, list_names(cluster, "target")[:2])
            measure_window()
            load.process.send_signal(signal.SIGINT)
            [phase] = list_phases(load.wait_for_report())
    windows = [
        phase["timeline"][get_timeline_index(phase, start) : get_timeline_index(phase, start + testbed.duration_s)]
        for start in start_times
    ]
    replicated, coded, degraded = (sum(entry["read_bytes"] for entry in window) for window in windows)
    coded_share = f"{status['coded_user_bytes'] / status['user_bytes']:.0%} of the bytes are coded"
    return [
        Figure("replicated", replicated / testbed.duration_s / 1e9, "GB/s"),
        Figure("coded / replicated", coded / replicated, minimum=0.95, detail=coded_share),
        Figure("two targets destroyed / replicated", degraded / replicated, minimum=0.5, detail="with the repair"),
        Figure("longest wait", max(entry["longest_wait_us"] for entry in phase["timeline"]) / 1e6, "s", maximum=10),
    ]
