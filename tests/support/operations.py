"""Shared functions for the tests of commands and operating procedures."""

from typing import Any

import requests

from support.cluster import Cluster, JsonObject
from support.s3 import create_client

SMALL_SHAPE = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "128MiB", "zone_size": "1MiB"}
SHORT_FLEET_RUN = [
    *("bench", "fleet", "--live-bytes=8MiB", "--warmup=0", "--duration=2", "--rate=200", "--threads=2"),
    *("--connections=8", "--request-timeout=120"),
]


def connect_client(cluster: Cluster, gateway_index: int = 0, attempt_count: int = 10) -> Any:
    return create_client(
        cluster.endpoints[gateway_index],
        cluster.credentials,
        verify=cluster.read_description().get("ca_file"),
        retries={"mode": "standard", "total_max_attempts": attempt_count},
    )


def fetch_probe(node: JsonObject, path: str) -> requests.Response:
    """Requests `path` from the node's metrics listener."""
    return requests.get(node["metrics_url"].removesuffix("/metrics") + path, timeout=60)


def get_node_statuses(cluster: Cluster) -> dict[str, JsonObject]:
    return {node["name"]: node for node in cluster.get_status()["nodes"]}


def list_problem_codes(cluster: Cluster) -> list[str]:
    return [problem["code"] for problem in cluster.get_status()["problems"]]
