#!/usr/bin/env python3
"""Times the delivery of events on a new local cluster, and checks that every object has its event."""

import argparse
import datetime
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from array import array
from http import HTTPStatus
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster, JsonObject, run_cluster
from support.operations import connect_client
from support.process import wait_until
from support.s3 import ISOLATION_VARIABLES
from support.webhook import Receiver, make_rule, put_rules, run_receiver

BUCKET = "events"
WARM_UP_S = 10  # A new bucket is in one range, which has to split first.


class TimingReceiver(Receiver):
    def __init__(self) -> None:
        super().__init__()
        self.keys: set[str] = set()
        self.delays_s = array("d")
        self.first_arrival_time: float | None = None

    def add_records(self, records: list[JsonObject]) -> None:
        now = time.time()
        self.first_arrival_time = self.first_arrival_time or time.monotonic()
        self.keys.update(record["s3"]["object"]["key"] for record in records)
        self.delays_s.extend(now - datetime.datetime.fromisoformat(row["eventTime"]).timestamp() for row in records)


def sum_gateway_usage(cluster: Cluster) -> tuple[float, int]:
    """Returns the CPU time in seconds, and the resident bytes."""
    rows = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.list_nodes("gateway")]
    cpu_s = sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")
    return cpu_s, sum(int(row[23]) for row in rows) * os.sysconf("SC_PAGE_SIZE")


def put_objects(cluster: Cluster, rate: int, duration_s: float) -> JsonObject:
    def count_puts() -> float:
        names = [node["name"] for node in cluster.list_nodes("gateway")]
        labels = {"operation": "PutObject", "status": "200"}
        return sum(cluster.sum_metric(name, "zonestore_s3_requests_total", **labels) for name in names)

    start_count = count_puts()
    start_cpu_s, _ = sum_gateway_usage(cluster)
    flags = [f"--rate={rate}", f"--duration={duration_s}", "--object-size=64", "--threads=2", "--no-audit"]
    cluster.run_command("bench", "put", f"--bucket={BUCKET}", *flags)
    cpu_s, resident_bytes = sum_gateway_usage(cluster)
    put_count = int(count_puts() - start_count)
    return {
        "put_count": put_count,
        "puts_per_second": round(put_count / duration_s),
        "gateway_cpu_us_per_put": round(1e6 * (cpu_s - start_cpu_s) / put_count, 1),
        "gateway_resident_bytes": resident_bytes,
    }


def wait_for_keys(cluster: Cluster, receiver: TimingReceiver) -> None:
    def has_every_key() -> bool:
        status = cluster.get_status()
        object_count = sum(row["object_count"] for row in status["ranges"])
        return not status["event_backlogs"] and len(receiver.keys) == object_count

    wait_until(has_every_key, "every object's event arrives", timeout_s=120)


def drain_backlog(cluster: Cluster, receiver: TimingReceiver) -> JsonObject:
    """Restarts the gateways first, so that the events come from the drives."""
    names = [node["name"] for node in cluster.list_nodes("gateway")]
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    receiver.status = HTTPStatus.OK
    start_time = time.monotonic()
    for name in names:
        cluster.start_node(name)
    wait_for_keys(cluster, receiver)
    first_time = receiver.first_arrival_time or start_time
    return {
        "first_event_after_restart_s": round(first_time - start_time, 2),
        "drained_events_per_second": round(len(receiver.keys) / (time.monotonic() - first_time)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["off", "delivery", "backlog"], help="without rules, or the receiver's state")
    parser.add_argument("--rate", type=int, default=40_000, help="PUTs per second")
    parser.add_argument("--duration", type=float, default=20, help="in seconds")
    parser.add_argument("--gateways", type=int, default=6)
    parser.add_argument("--drive-size", default="3GiB")
    arguments = parser.parse_args()
    os.environ.update(ISOLATION_VARIABLES)
    shape = {"gateways": arguments.gateways, "targets": 3, "drives": 1, "drive_size": arguments.drive_size}
    receiver = TimingReceiver()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), backend="memory", **shape) as cluster,
        run_receiver(receiver),
    ):
        client = connect_client(cluster)
        client.create_bucket(Bucket=BUCKET)
        if arguments.mode != "off":
            receiver.register(cluster)
            put_rules(client, BUCKET, make_rule(receiver.name))
        if arguments.mode == "backlog":
            receiver.status = HTTPStatus.SERVICE_UNAVAILABLE
        put_objects(cluster, arguments.rate, WARM_UP_S)
        warm_up_event_count = len(receiver.delays_s)
        result = put_objects(cluster, arguments.rate, arguments.duration)
        result["object_count"] = sum(row["object_count"] for row in cluster.get_status()["ranges"])
        result["index_bytes"] = sum(row["index_bytes"] for row in cluster.get_status()["ranges"])
        if arguments.mode == "backlog":
            result |= drain_backlog(cluster, receiver)
        elif arguments.mode == "delivery":
            wait_for_keys(cluster, receiver)
            measured_s = receiver.delays_s[warm_up_event_count:]
            percentiles = statistics.quantiles(measured_s, n=100)
            delays_s = {"p50": percentiles[49], "p99": percentiles[98], "max": max(measured_s)}
            result |= {f"delay_{name}_ms": round(1000 * delay_s) for name, delay_s in delays_s.items()}
        result["repeated_key_count"] = len(receiver.delays_s) - len(receiver.keys)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
