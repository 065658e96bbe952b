"""Rows that run the main job with erasure coding. A fill of 1.7 is twice the user bytes of the row main."""

import contextlib
from collections.abc import Iterator

from support.cluster import Cluster, JsonObject

from suite import fleet_rows
from suite.results import Figure
from suite.testbed import Testbed, list_phases

CODE = "8+2"
MIN_TARGET_COUNT = 12
MAX_DRIVE_BYTES = {"expiry": 4.8, "mixed": 5.9, "random": 7.0}  # Per user byte, by the generator's --deletion.


@contextlib.contextmanager
def run_coded_cluster(testbed: Testbed) -> Iterator[Cluster]:
    """On a small machine, it divides the capacity among more targets."""
    target_count = max(MIN_TARGET_COUNT, testbed.shape["targets"])
    drive_bytes = testbed.capacity_bytes // target_count // testbed.shape["drives"]
    with testbed.run_cluster(targets=target_count, drive_size=drive_bytes) as cluster:
        cluster.run_command("coding", CODE)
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
