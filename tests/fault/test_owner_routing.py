"""Appends reach their owner's thread through the HAProxy of docs/load-balancer.md and from the example uploader."""

import contextlib
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from support.faults import kill_nodes, list_names, pause_nodes, wait_until_healthy, wait_until_ranges_leave
from support.operations import SMALL_SHAPE
from support.process import BINARY, REPOSITORY_ROOT, run_command, wait_until
from support.proxy import start_proxy
from support.s3 import KIB, MIB, append_object, create_client, make_client_environment, read_object

BUCKET = "trips"
THREAD_COUNT = 2
MAX_WAIT_S = 10


@pytest.fixture
def cluster(start_cluster):
    shape = {"gateways": 3, "threads": THREAD_COUNT, "backend": "memory", "drive_size": "256MiB", "tls": True}
    cluster = start_cluster(**SMALL_SHAPE | shape)
    wait_until_healthy(cluster)
    connect_directly(cluster).create_bucket(Bucket=BUCKET)
    return cluster


def get_ca_file(cluster):
    return cluster.read_description()["ca_file"]


def connect_directly(cluster):
    return create_client(cluster.endpoints[0], cluster.credentials, verify=get_ca_file(cluster))


def list_thread_addresses(cluster):
    return {
        urlsplit(node["endpoint"]).netloc: [
            f"127.0.0.1:{node['s3_thread_port'] + index}" for index in range(THREAD_COUNT)
        ]
        for node in cluster.list_nodes("gateway")
    }


def count_forwarded_writes(cluster, names=None):
    names = names or list_names(cluster, "gateway")
    return sum(cluster.sum_metric(name, "zonestore_gateway_forwarded_writes_total") for name in names)


class Vehicle:
    """A stock SDK that knows only the proxy."""

    def __init__(self, url, cluster, key):
        self.client = create_client(url, cluster.credentials, retries={"total_max_attempts": 20}, read_timeout=1)
        self.client.meta.events.register_first("needs-retry.s3", self.shorten_backoff)
        self.key = key
        self.content = b""
        self.max_wait_s = 0

    @staticmethod
    def shorten_backoff(response, attempts, **_):
        has_failed = response is None or response[0].status_code >= 500
        return 0.1 if has_failed and attempts < 100 else None

    def append_chunk(self):
        chunk = random.randbytes(4 * KIB)
        start_time = time.monotonic()
        append_object(self.client, BUCKET, self.key, len(self.content), chunk)
        self.max_wait_s = max(self.max_wait_s, time.monotonic() - start_time)
        self.content += chunk

    def append_until(self, stop_event):
        while not stop_event.wait(0.02):
            self.append_chunk()


def wait_until_nothing_is_forwarded(cluster, vehicles, names=None):
    """A new cluster still splits and moves its ranges. Random routing would forward five in six of these appends."""

    def is_nothing_forwarded():
        previous_count = count_forwarded_writes(cluster, names)
        for vehicle in vehicles * 10:
            vehicle.append_chunk()
        return count_forwarded_writes(cluster, names) == previous_count

    wait_until(is_nothing_forwarded, "no gateway thread forwards an append", timeout_s=20)


@pytest.mark.parametrize("fault", ["kill", "pause", "move"])
def test_haproxy_follows_a_trip_to_its_next_owner(cluster, tmp_path, fault):
    threads = list_thread_addresses(cluster)
    with start_proxy("haproxy", tmp_path, cluster.endpoints, get_ca_file(cluster), threads) as (url, _):
        vehicles = [Vehicle(url, cluster, f"vehicle-{index}/trip") for index in range(4)]
        wait_until_nothing_is_forwarded(cluster, vehicles)
        owner = cluster.locate_object(BUCKET, vehicles[0].key)["owner"]
        survivors = [name for name in list_names(cluster, "gateway") if name != owner]
        stop_event = threading.Event()
        with contextlib.ExitStack() as faults:
            with ThreadPoolExecutor(len(vehicles)) as executor:
                appenders = [executor.submit(vehicle.append_until, stop_event) for vehicle in vehicles]
                try:
                    if fault == "kill":
                        kill_nodes(cluster, [owner])
                    elif fault == "pause":
                        faults.enter_context(pause_nodes(cluster, [owner]))
                    else:
                        cluster.signal_node(owner, signal.SIGTERM)
                    wait_until_ranges_leave(cluster, owner)
                finally:
                    stop_event.set()
            for appender in appenders:
                appender.result()
            wait_until_nothing_is_forwarded(cluster, vehicles, survivors)
        print(f"max_wait_s={max(vehicle.max_wait_s for vehicle in vehicles):.1f}")
        for vehicle in vehicles:
            vehicle.append_chunk()
            assert read_object(vehicle.client, BUCKET, vehicle.key) == vehicle.content
            assert vehicle.max_wait_s < MAX_WAIT_S


def test_haproxy_serves_owners_that_it_does_not_list(cluster, tmp_path):
    with start_proxy("haproxy", tmp_path, cluster.endpoints, get_ca_file(cluster)) as (url, _):
        vehicle = Vehicle(url, cluster, "trip")
        for _ in range(20):
            vehicle.append_chunk()
        assert read_object(vehicle.client, BUCKET, vehicle.key) == vehicle.content
    assert count_forwarded_writes(cluster) > 0


def test_uploader_follows_the_owner(cluster, tmp_path):
    recording = tmp_path / "recording"
    recording.write_bytes(random.randbytes(13 * MIB))
    for index, endpoint in enumerate(cluster.endpoints):
        environment = make_client_environment(endpoint, cluster.credentials) | {"AWS_CA_BUNDLE": get_ca_file(cluster)}
        uploader = [sys.executable, REPOSITORY_ROOT / "examples/vehicle_uploader.py", "--follow-owner", "--final"]
        run_command(*uploader, recording, BUCKET, f"trip-{index}", environment=environment)
        assert read_object(connect_directly(cluster), BUCKET, f"trip-{index}") == recording.read_bytes()
    # Without following, two of the three uploads would forward 14 pieces each. A range's move may cause a few.
    assert count_forwarded_writes(cluster) < 14


def test_generator_follows_the_owner(cluster):
    options = [
        "--appends-only",
        "--routing=owner",
        "--open-trips=8",
        "--live-bytes=64MiB",
        "--duration=1",
        "--rate=200",
    ]
    run_command(BINARY, "bench", "fleet", "--dir", cluster.directory, *options)
    append_count = sum(
        cluster.sum_metric(name, "zonestore_s3_requests_total", operation="AppendObject")
        for name in list_names(cluster, "gateway")
    )
    # Following only to the process would forward half. The first append of a trip goes to any thread.
    assert count_forwarded_writes(cluster) < append_count / 4
