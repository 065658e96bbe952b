"""Objects of the size of a real trip, and clients that stall."""

import contextlib
import hashlib
import random
import re
import time
from pathlib import Path

import pytest
from support.raw_http import RawClient, read_response
from support.s3 import KIB, MIB, append_object, create_client, read_object

BUCKET = "trips"
CHUNK_SIZE = 64 * KIB
CHUNK_COUNT = 32768


@pytest.fixture
def large_cluster(start_cluster):
    cluster = start_cluster(gateways=2, targets=3, drives=1, drive_size="3GiB", backend="memory")
    create_client(cluster.endpoints[0], cluster.credentials).create_bucket(Bucket=BUCKET)
    return cluster


def generate_chunks(digest):
    filler = random.randbytes(CHUNK_SIZE - 4)
    for index in range(CHUNK_COUNT):
        chunk = index.to_bytes(4) + filler
        digest.update(chunk)
        yield chunk


def hash_trip(client):
    digest = hashlib.sha256()
    for chunk in client.get_object(Bucket=BUCKET, Key="trip")["Body"].iter_chunks(MIB):
        digest.update(chunk)
    return digest.digest()


def read_peak_memory_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB


def test_boto3_builds_2_gib_trip_through_alternating_gateways(large_cluster):
    clients = [create_client(endpoint, large_cluster.credentials) for endpoint in large_cluster.endpoints]
    digest = hashlib.sha256()
    for index, chunk in enumerate(generate_chunks(digest)):
        response = append_object(clients[index % 2], BUCKET, "trip", index * CHUNK_SIZE, chunk)
        assert response["Size"] == (index + 1) * CHUNK_SIZE
    assert hash_trip(clients[0]) == digest.digest()


def test_2_gib_put_and_get_need_at_most_32_mib(large_cluster):
    peaks = {node["pid"]: read_peak_memory_bytes(node["pid"]) for node in large_cluster.list_nodes("gateway")}
    digest = hashlib.sha256()
    raw_client = RawClient(large_cluster.endpoints[0], large_cluster.credentials)
    headers = {"Content-Length": str(CHUNK_SIZE * CHUNK_COUNT)}
    with raw_client.start_request("PUT", f"/{BUCKET}/trip", headers) as connection:
        for chunk in generate_chunks(digest):
            connection.sendall(chunk)
        assert read_response(connection).error == (200, None)
    for endpoint in large_cluster.endpoints:
        assert hash_trip(create_client(endpoint, large_cluster.credentials)) == digest.digest()
    growth_mib = [(read_peak_memory_bytes(pid) - peak) / MIB for pid, peak in peaks.items()]
    print(f"peak memory growth of the gateways: {growth_mib} MiB")
    assert max(growth_mib) <= 32


def test_stalled_reader_causes_at_most_768_kib_of_reads(start_cluster):
    reader_count = 32
    cluster = start_cluster(gateways=1, targets=3, drives=1, drive_size="256MiB", backend="memory")
    client = create_client(cluster.endpoints[0], cluster.credentials)
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    client.create_bucket(Bucket=BUCKET)
    client.put_object(Bucket=BUCKET, Key="trip", Body=random.randbytes(48 * MIB))

    def count_read_bytes():
        return sum(
            cluster.sum_metric(node["name"], "zonestore_drive_read_bytes_total")
            - cluster.sum_metric(node["name"], "zonestore_scrubbed_bytes_total")
            for node in cluster.list_nodes("target")
        )

    initial_bytes = count_read_bytes()
    with contextlib.ExitStack() as stack:
        for index in range(reader_count):
            headers = {"Range": f"bytes={index * MIB}-"}  # Distinct offsets miss the chunk cache.
            assert stack.enter_context(raw_client.start_request("GET", f"/{BUCKET}/trip", headers)).recv(1)
        time.sleep(0.5)
        assert (count_read_bytes() - initial_bytes) / reader_count <= 768 * KIB


def test_stalled_clients_do_not_starve_others(start_cluster):
    cluster = start_cluster(gateways=1, targets=3, drives=1, drive_size="256MiB", backend="memory")
    client = create_client(cluster.endpoints[0], cluster.credentials, retries={"max_attempts": 8})
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    client.create_bucket(Bucket=BUCKET)
    content = random.randbytes(32 * MIB)
    client.put_object(Bucket=BUCKET, Key="trip", Body=content)
    with contextlib.ExitStack() as stack:

        def start_stalled_request(method, body_size):
            headers = {"Content-Length": str(body_size)}
            return stack.enter_context(raw_client.start_request(method, f"/{BUCKET}/trip", headers))

        oldest_sender = start_stalled_request("PUT", len(content))
        # Together these exceed the default large_body_budget_bytes. The GETs are last, so that they use up its reserve.
        for arguments in [("PUT", len(content))] * 270 + [("GET", 0)] * 30:
            start_stalled_request(*arguments)
        assert append_object(client, BUCKET, "open", 0, b"a")["ResponseMetadata"]["RetryAttempts"] == 0
        assert read_object(client, BUCKET, "trip") == content
        # An eviction answers SlowDown, whereas the stall timeout would answer RequestTimeout.
        response = read_response(oldest_sender)
        assert (response.error, response.headers["Retry-After"]) == ((503, "SlowDown"), "1")
