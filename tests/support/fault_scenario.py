"""The cluster shape, the load and the checks that all fault tests share."""

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from support.cluster import Cluster, JsonObject
from support.faults import wait_until_healthy
from support.fleet_load import FleetLoad, run_fleet_load
from support.s3 import KIB, append_object, create_client, read_object

BUCKET = "witnesses"
CLUSTER_SHAPE = {"gateways": 3, "targets": 6, "drives": 2, "drive_size": "64MiB", "zone_size": "1MiB"}
LOAD_ARGUMENTS = [
    *("--live-bytes=48MiB", "--warmup=0", "--rate=300", "--threads=1", "--connections=16", "--open-trips=128"),
    *("--chunk-size=16KiB", "--max-object-size=16KiB", "--duplicate-share=0.05", "--overwrite-share=0.3"),
    *("--put-ratio=0.2", "--get-ratio=0.2", "--head-ratio=0.4", "--list-ratio=0.05"),
]


class Scenario:
    """A cluster under load. The load deletes its objects over time, so witness objects span the whole test."""

    def __init__(self, cluster: Cluster, load: FleetLoad) -> None:
        self.cluster = cluster
        self.load = load
        self.witnesses: dict[str, bytes] = {}
        self.s3 = self.create_client(0)
        self.s3.create_bucket(Bucket=BUCKET)

    def create_client(self, gateway_index: int, attempt_count: int = 10) -> Any:
        retries = {"mode": "standard", "total_max_attempts": attempt_count}
        return create_client(self.cluster.endpoints[gateway_index], self.cluster.credentials, retries=retries)

    def add_witness(self, chunk_count: int = 4) -> str:
        """Writes a trip, checks P1 for it, and returns its key."""
        key = f"trip-{len(self.witnesses)}"
        self.witnesses[key] = b""

        for _ in range(chunk_count):
            chunk = os.urandom(64 * KIB)
            append_object(self.s3, BUCKET, key, len(self.witnesses[key]), chunk)
            self.witnesses[key] += chunk
        self.check_placement(key)
        return key

    def check_placement(self, key: str) -> list[list[str]]:
        """Returns the targets of each of the object's segments, which must be in three failure domains."""
        segments: list[JsonObject] = self.cluster.locate_object(BUCKET, key)["segments"]
        assert segments
        for segment in segments:
            assert len({replica["failure_domain"] for replica in segment["replicas"]}) >= 3, segment
        return [[replica["target"] for replica in segment["replicas"]] for segment in segments]

    def get_witness_targets(self) -> list[str]:
        """Returns the three targets of one segment of the first witness."""
        return self.check_placement(next(iter(self.witnesses)))[0]

    def check_witnesses(self, gateway_index: int = 0) -> None:
        client = self.create_client(gateway_index)
        for key, content in self.witnesses.items():
            assert read_object(client, BUCKET, key) == content, f"witness {key} has changed"
            self.check_placement(key)


@contextlib.contextmanager
def run_scenario(cluster: Cluster, max_wait_s: float = 10) -> Iterator[Scenario]:
    """At the end, checks the history, all objects of the load, and the witnesses through every gateway."""
    with run_fleet_load(cluster, LOAD_ARGUMENTS, max_wait_s) as load:
        scenario = Scenario(cluster, load)
        scenario.add_witness(chunk_count=16)
        wait_until_healthy(cluster)
        yield scenario
    for gateway_index in range(len(cluster.endpoints)):
        scenario.check_witnesses(gateway_index)
