"""A refused or interrupted write leaves no trace in dates and reservations."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.faults import crash_nodes, find_busiest_gateway, list_names, wait_until_healthy
from support.known_issues import expect_failure
from support.operations import SMALL_SHAPE, connect_client
from support.process import wait_until
from support.raw_http import RawClient, read_response
from support.s3 import MIB, append_object

BUCKET = "trips"
SHAPE = SMALL_SHAPE | {"backend": "memory", "drive_size": "256MiB"}
OFFSET = "x-amz-write-offset-bytes"


class ReservationError(AssertionError):
    pass


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SHAPE)
    connect_client(cluster).create_bucket(Bucket=BUCKET)
    return cluster


def get_reserved_bytes(cluster):
    return cluster.run_json_command("usage", BUCKET)["reserved_bytes"]


def test_refused_append_keeps_the_date_under_a_new_owner(cluster):
    append_object(connect_client(cluster), BUCKET, "trip", 0, b"a" * 3 * MIB)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    date = client.send_request("HEAD", f"/{BUCKET}/trip").headers["Last-Modified"]
    time.sleep(2)  # A date has a resolution of 1 s.
    with crash_nodes(cluster, list_names(cluster, "gateway")):
        pass
    wait_until_healthy(cluster)
    for endpoint in cluster.endpoints:
        client = RawClient(endpoint, cluster.credentials)
        for offset, size in [((3 * MIB) - 10, 10), (0, 2 * MIB), (MIB, 2 * MIB)]:
            assert client.send_request("PUT", f"/{BUCKET}/trip", {OFFSET: str(offset)}, b"b" * size).status == 400
    assert client.send_request("HEAD", f"/{BUCKET}/trip").headers["Last-Modified"] == date


def test_one_of_two_growing_bodies_succeeds_and_neither_keeps_its_reservation(cluster):
    cluster.run_command("quota", "set", BUCKET, "--prefix", "", "--max-bytes", "18MiB")
    client = RawClient(cluster.endpoints[0], cluster.credentials)

    def send_chunks(connection, chunk_count, is_last):
        with contextlib.suppress(OSError):  # The gateway may answer before the end of the body.
            for _ in range(chunk_count):
                connection.sendall(b"%x\r\n%b\r\n" % (MIB, bytes(MIB)))
            if is_last:
                connection.sendall(b"0\r\n\r\n")

    def finish_upload(connection):
        send_chunks(connection, 6, is_last=True)
        return read_response(connection).status

    headers = {"Transfer-Encoding": "chunked"}
    with (
        client.start_request("PUT", f"/{BUCKET}/first", headers) as first,
        client.start_request("PUT", f"/{BUCKET}/second", headers) as second,
        ThreadPoolExecutor() as executor,
    ):
        for connection in (first, second):
            send_chunks(connection, 9, is_last=False)
        wait_until(lambda: get_reserved_bytes(cluster) > 12 * MIB, "both bodies are staged")
        assert sorted(executor.map(finish_upload, (first, second))) == [200, 503]
    assert get_reserved_bytes(cluster) == 0


@pytest.mark.parametrize(
    "signal_number",
    [
        signal.SIGTERM,
        pytest.param(signal.SIGKILL, marks=expect_failure(ReservationError, "failed-upload-keeps-reservation")),
    ],
)
def test_stopped_gateway_releases_its_reservations(cluster, signal_number):
    connect_client(cluster).put_object(Bucket=BUCKET, Key="other")
    names = list_names(cluster, "gateway")
    index = next(index for index, name in enumerate(names) if name != find_busiest_gateway(cluster))
    client = RawClient(cluster.endpoints[index], cluster.credentials)
    with client.start_request("PUT", f"/{BUCKET}/key", {"Content-Length": str(8 * MIB)}) as connection:
        connection.sendall(bytes(4 * MIB))
        wait_until(lambda: get_reserved_bytes(cluster) == 8 * MIB, "the body is staged")
        cluster.signal_node(names[index], signal_number)
    cluster.start_node(names[index])
    wait_until_healthy(cluster)
    if reserved_bytes := get_reserved_bytes(cluster):
        raise ReservationError(f"reserved_bytes={reserved_bytes}, expected 0")
