"""Rows in which the gateways' links are the limit, as they are on separate machines."""

import os
import signal
import time
from dataclasses import dataclass

from suite.linked_cluster import LinkedCluster, run_linked_cluster
from suite.request_rows import CHUNK_BYTES
from suite.results import Figure
from suite.testbed import TIMELINE_INTERVAL_S, Testbed, get_timeline_index, list_phases

GATEWAY_COUNT = 8
LINK_RATE = "2gbit"
SETTLE_S = 2
CONNECTION_COUNT = 256


@dataclass
class LinkSample:
    unix_s: float
    byte_count: int


def take_link_samples(cluster: LinkedCluster) -> dict[str, LinkSample]:
    return {direction: LinkSample(time.time(), cluster.read_link_bytes(direction)) for direction in cluster.links}


def measure_link_limited(testbed: Testbed, routing: str) -> list[Figure]:
    """The links have no limit during the fill, the warm-up and the audit, which would otherwise take minutes."""
    if os.geteuid() != 0:
        raise PermissionError("network namespaces require root")
    options = {"routing": routing, "connections": CONNECTION_COUNT, "attempt_timeout": 3}
    options |= {"duration": testbed.timeout_s, "timeline_interval": TIMELINE_INTERVAL_S}
    with (
        testbed.create_cluster_directory() as directory,
        run_linked_cluster(directory, testbed.shape | {"gateways": GATEWAY_COUNT, "threads": 1}) as cluster,
        testbed.start_load(cluster, "fleet", **options) as load,
    ):
        load.wait_for_measure_phase()
        with cluster.limit_links(LINK_RATE):
            time.sleep(SETTLE_S)
            start_samples = take_link_samples(cluster)
            time.sleep(2 * testbed.duration_s)
            end_samples = take_link_samples(cluster)
        load.process.send_signal(signal.SIGINT)
        [phase] = list_phases(load.wait_for_report())
    figures = []
    for direction in ("in", "out"):
        start, end = start_samples[direction], end_samples[direction]
        intervals = phase["timeline"][get_timeline_index(phase, start.unix_s) : get_timeline_index(phase, end.unix_s)]
        rate = sum(interval["count"] for interval in intervals) / (len(intervals) * TIMELINE_INTERVAL_S)
        bandwidth = (end.byte_count - start.byte_count) / (end.unix_s - start.unix_s)
        detail = f"{8e-9 * bandwidth / GATEWAY_COUNT:.2f} Gbit/s per gateway"
        figures.append(Figure(f"chunks {direction} per append", bandwidth / rate / CHUNK_BYTES, detail=detail))
    return [Figure("appends, closed loop", rate, "/s", detail=f"{phase['retry_count']} retries"), *figures]
