"""With the proxy configurations of docs/load-balancer.md, no mutation executes late or twice, and no request stalls."""

import contextlib
import hashlib
import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from support.faults import kill_nodes, pause_nodes, start_nodes, wait_until_healthy
from support.operations import SMALL_SHAPE, connect_client
from support.process import wait_until
from support.proxy import run_proxy, start_proxy
from support.raw_http import RawClient, read_response
from support.s3 import KIB, MIB, list_keys, read_object

BUCKET = "trips"
PROXIES = ["haproxy", "nginx"]
CLIENT_TIMEOUT_S = 0.5
# An abandoned mutation may still execute for 1 s.
DELAY_AFTER_CLOSE_S = 1.5
MIN_CLOSE_WAIT_S = 0.25


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE | {"backend": "memory", "drive_size": "256MiB"})
    wait_until_healthy(cluster)
    assert RawClient(cluster.endpoints[0], cluster.credentials).send_request("PUT", f"/{BUCKET}").status == 200
    return cluster


@pytest.fixture
def s3(cluster):
    return connect_client(cluster)


def list_gateway_sockets(endpoint):
    """Returns the TCP state and the unread byte count of each connection that the gateway has not closed."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    sockets = [
        (row[3], int(row[4].split(":")[1], 16)) for row in rows if row[1].endswith(f":{urlsplit(endpoint).port:04X}")
    ]
    established, close_wait = "01", "08"
    return [(state, unread_bytes) for state, unread_bytes in sockets if state in (established, close_wait)]


def wait_until_requests_end(cluster, s3):
    s3.close()
    wait_until(lambda: not list_gateway_sockets(cluster.endpoints[0]), "gateway-0 has closed its connections")


def wait_until_stopped(pid):
    wait_until(
        lambda: all("\nState:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")),
        f"all threads of pid={pid} have stopped",
    )


def pause_proxy(process):
    process.send_signal(signal.SIGSTOP)
    wait_until_stopped(process.pid)


def resume_proxy(process, connections):
    """Returns once the proxy has answered or closed all `connections`."""
    process.send_signal(signal.SIGCONT)
    for connection in connections:
        with connection, contextlib.suppress(ConnectionResetError):
            connection.recv(1)


def delete_keys(s3, keys):
    for key in keys:
        s3.delete_object(Bucket=BUCKET, Key=str(key))


def count_requests(cluster, operation):
    return cluster.sum_metric("gateway-0", "zonestore_s3_requests_total", operation=operation)


@pytest.mark.parametrize("proxy", PROXIES)
def test_abandoned_copy_does_not_execute(cluster, s3, tmp_path, proxy):
    s3.put_object(Bucket=BUCKET, Key="source", Body=bytes(4 * MIB))
    with run_proxy(proxy, tmp_path, cluster.endpoints[:1]) as url:
        client = RawClient(url, cluster.credentials)
        with pause_nodes(cluster, ["target-0"]):
            with client.start_request("PUT", f"/{BUCKET}/copy", {"x-amz-copy-source": f"/{BUCKET}/source"}):
                wait_until(lambda: list_gateway_sockets(cluster.endpoints[0]), "the proxy has connected")
                time.sleep(CLIENT_TIMEOUT_S)
            time.sleep(DELAY_AFTER_CLOSE_S)
        wait_until(lambda: count_requests(cluster, "CopyObject") == 1, "the copy has ended")
    assert list_keys(s3, BUCKET) == ["source"]


@pytest.mark.parametrize("proxy", [None, *PROXIES])
def test_abandoned_large_puts_do_not_execute(cluster, s3, tmp_path, proxy):
    """The gateway reads nothing while a target is paused, so each close is queued behind its body.

    No mutation can succeed during the pause, so the deletions that the PUTs would undo precede it.
    """
    sizes = [size_kib * KIB for size_kib in (1200, 1500, 2000, 2500, 3000, 3500, 4000, 5000, 6000, 8000)]
    delete_keys(s3, sizes)
    s3.close()
    endpoint = cluster.endpoints[0]
    with run_proxy(proxy, tmp_path, [endpoint]) if proxy else contextlib.nullcontext(endpoint) as url:
        client = RawClient(url, cluster.credentials)

        def abandon_put(size):
            with client.start_request("PUT", f"/{BUCKET}/{size}", {"Content-Length": str(size)}) as connection:
                connection.settimeout(CLIENT_TIMEOUT_S)
                with contextlib.suppress(TimeoutError):
                    connection.sendall(bytes(size))
                    connection.recv(1)

        with pause_nodes(cluster, ["target-0"]), ThreadPoolExecutor(len(sizes)) as executor:
            list(executor.map(abandon_put, sizes))
            time.sleep(DELAY_AFTER_CLOSE_S)
        # nginx drops a body that it has not received completely.
        wait_until(
            lambda: count_requests(cluster, "PutObject") == len(sizes) or not list_gateway_sockets(endpoint),
            "the PUTs have ended",
        )
    assert list_keys(s3, BUCKET) == []


@pytest.mark.parametrize("proxy", PROXIES)
def test_paused_proxy_does_not_forward_abandoned_mutations(cluster, s3, tmp_path, proxy):
    s3.put_object(Bucket=BUCKET, Key="kept", Body=b"old")
    with start_proxy(proxy, tmp_path, cluster.endpoints[:1]) as (url, process):
        client = RawClient(url, cluster.credentials)
        used_connections = [client.start_request("HEAD", f"/{BUCKET}", {}) for _ in range(2)]
        assert [read_response(connection, "HEAD").status for connection in used_connections] == [200, 200]
        pause_proxy(process)
        requests = [
            client.format_head("PUT", f"/{BUCKET}/late", {"Content-Length": "4"}) + b"late",
            client.format_head("DELETE", f"/{BUCKET}/kept", {}),
        ]
        connections = used_connections + [client.open_connection() for _ in requests]
        for connection, request in zip(connections, 2 * requests, strict=True):
            connection.sendall(request)
            connection.shutdown(socket.SHUT_WR)  # The proxy sees the same as after a close.
        time.sleep(DELAY_AFTER_CLOSE_S)
        s3.put_object(Bucket=BUCKET, Key="kept", Body=b"new")
        delete_keys(s3, ["late"])
        resume_proxy(process, connections)
    wait_until_requests_end(cluster, s3)
    assert list_keys(s3, BUCKET) == ["kept"]
    assert read_object(s3, BUCKET, "kept") == b"new"


@pytest.mark.parametrize("proxy", PROXIES)
def test_paused_proxy_does_not_forward_abandoned_appends(cluster, s3, tmp_path, proxy):
    with start_proxy(proxy, tmp_path, cluster.endpoints[:1]) as (url, process):
        client = RawClient(url, cluster.credentials)
        connections = {size: client.open_connection() for size in range(64 * KIB, 513 * KIB, 32 * KIB)}
        pause_proxy(process)
        for size, connection in connections.items():
            headers = {"x-amz-write-offset-bytes": "0", "Content-Length": str(size)}
            connection.sendall(client.format_head("PUT", f"/{BUCKET}/{size}", headers) + bytes(size))
            connection.shutdown(socket.SHUT_WR)
        time.sleep(DELAY_AFTER_CLOSE_S)
        delete_keys(s3, connections)
        resume_proxy(process, connections.values())
    wait_until_requests_end(cluster, s3)
    assert list_keys(s3, BUCKET) == []


@pytest.mark.parametrize(("proxy", "idle_s"), [(None, 1), ("haproxy", 0), ("nginx", 0)])
def test_delayed_mutation_is_refused_after_any_earlier_request(cluster, s3, tmp_path, proxy, idle_s):
    """A proxy's connection carries the requests of other clients, so it need not have been idle."""
    endpoint = cluster.endpoints[0]
    with run_proxy(proxy, tmp_path, [endpoint]) if proxy else contextlib.nullcontext(endpoint) as url:
        client = RawClient(url, cluster.credentials)
        delayed_head = client.format_head("HEAD", f"/{BUCKET}", {})
        delayed_delete = client.format_head("DELETE", f"/{BUCKET}/key", {})
        time.sleep(DELAY_AFTER_CLOSE_S)
        with client.open_connection() as connection:
            for earlier_request in (delayed_head, client.format_head("HEAD", f"/{BUCKET}", {})):
                connection.sendall(earlier_request)
                assert read_response(connection, "HEAD").status == 200
                s3.put_object(Bucket=BUCKET, Key="key", Body=b"new")
                time.sleep(idle_s)
                connection.sendall(delayed_delete)
                assert read_response(connection).status == 503
    assert list_keys(s3, BUCKET) == ["key"]


def test_late_body_does_not_replace_a_later_put(cluster, s3):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    with client.start_request("PUT", f"/{BUCKET}/key", {"Content-Length": "4"}) as connection:
        time.sleep(DELAY_AFTER_CLOSE_S)
        s3.put_object(Bucket=BUCKET, Key="key", Body=b"new")
        connection.sendall(b"late")
        assert read_response(connection).status == 503
    assert read_object(s3, BUCKET, "key") == b"new"


@pytest.mark.parametrize("proxy", PROXIES)
def test_request_of_killed_gateway_is_not_sent_again(cluster, s3, tmp_path, proxy):
    min_signed_request_bytes = 300  # A health check is shorter.
    with run_proxy(proxy, tmp_path, cluster.endpoints) as url:
        client = RawClient(url, cluster.credentials)
        cluster.signal_node("gateway-1", signal.SIGSTOP)
        wait_until_stopped(cluster.get_node("gateway-1")["pid"])
        connections = [client.start_request("DELETE", f"/{BUCKET}/{index}", {}) for index in range(2)]
        wait_until(
            lambda: any(size > min_signed_request_bytes for _, size in list_gateway_sockets(cluster.endpoints[1])),
            "a request has reached gateway-1",
        )
        kill_nodes(cluster, ["gateway-1"])
        statuses = []
        for connection in connections:
            with connection:
                statuses.append(read_response(connection).status)
    assert statuses.count(502) == 1


@pytest.mark.parametrize("proxy", PROXIES)
def test_paused_gateway_delays_appends_for_under_10_s(cluster, tmp_path, proxy):
    with run_proxy(proxy, tmp_path, cluster.endpoints) as url, ThreadPoolExecutor(4) as executor:
        client = RawClient(url, cluster.credentials)

        def append_until_stored(index):
            request = ("PUT", f"/{BUCKET}/trip-{index}", {"x-amz-write-offset-bytes": "0"}, b"chunk")
            wait_until(lambda: client.send_request(*request).status == 200, "the append succeeds")

        with pause_nodes(cluster, ["gateway-1"]):
            start_time = time.monotonic()
            list(executor.map(append_until_stored, range(4)))
            assert time.monotonic() - start_time < 10


@pytest.mark.parametrize("proxy", PROXIES)
def test_largest_heads_pass(cluster, tmp_path, proxy):
    metadata = {f"{index:03}": "v" for index in range(200)}
    with run_proxy(proxy, tmp_path, cluster.endpoints) as url:
        client = RawClient(url, cluster.credentials)
        headers = {f"x-amz-meta-{name}": value for name, value in metadata.items()} | {"Cache-Control": "c" * 3000}
        assert client.send_request("PUT", f"/{BUCKET}/clip", headers).status == 200
        target = f"/{BUCKET}/clip?response-content-language={'l' * 30_000}"
        with client.start_request("GET", target, {}) as connection, connection.makefile("rb") as stream:
            assert stream.readline().startswith(b"HTTP/1.1 200")
            lines = list(iter(stream.readline, b"\r\n"))
    assert sum(line.startswith(b"x-amz-meta-") for line in lines) == len(metadata)
    assert sum(map(len, lines)) > 33_000


def test_nginx_serves_after_every_gateway_has_failed(cluster, tmp_path):
    with run_proxy("nginx", tmp_path, cluster.endpoints) as url:
        client = RawClient(url, cluster.credentials)
        with pause_nodes(cluster, ["gateway-0", "gateway-1"]), ThreadPoolExecutor(2) as executor:
            responses = executor.map(lambda _: client.send_request("HEAD", f"/{BUCKET}"), range(2))
            assert [response.status for response in responses] == [504, 504]
        assert client.send_request("GET", "/").status != 502


def test_request_whose_close_a_relay_withholds_does_not_execute(cluster, s3):
    """The test is the relay: it delivers a request late, and the client's close later still."""
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    request = client.format_head("DELETE", f"/{BUCKET}/kept", {})
    time.sleep(DELAY_AFTER_CLOSE_S)
    s3.put_object(Bucket=BUCKET, Key="kept", Body=b"new")
    with client.open_connection() as connection:
        connection.sendall(request)
        read_response(connection)
    assert list_keys(s3, BUCKET) == ["kept"]


TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>old</Value></Tag></TagSet></Tagging>"
PUT_REQUEST = ("PUT", "", {}, b"body")
DELETE_REQUEST = ("DELETE", "", {}, b"")
APPEND_REQUEST = ("PUT", "", {"x-amz-write-offset-bytes": "0"}, b"chunk")
BODY_CONDITION = {"If-Match": hashlib.md5(b"body").hexdigest()}


def measure_request_seconds(client, key, request):
    method, query, headers, body = request
    start_time = time.monotonic()
    assert client.send_request(method, f"/{BUCKET}/{key}{query}", headers, body).status in (200, 204)
    return time.monotonic() - start_time


def expect_refusal_after_close(client, method, target, headers, body):
    start_time = time.monotonic()
    with client.start_request(method, target, headers | {"Content-Length": str(len(body))}) as connection:
        connection.sendall(body)
        time.sleep(MIN_CLOSE_WAIT_S / 4)
        connection.shutdown(socket.SHUT_WR)
        is_close_late = time.monotonic() - start_time > MIN_CLOSE_WAIT_S
        assert read_response(connection).status == 503 or is_close_late


@pytest.mark.parametrize(
    ("later_request", "delayed_request"),
    [
        (PUT_REQUEST, DELETE_REQUEST),
        (PUT_REQUEST, PUT_REQUEST),
        (DELETE_REQUEST, PUT_REQUEST),
        (APPEND_REQUEST, DELETE_REQUEST),
        (DELETE_REQUEST, APPEND_REQUEST),
        (PUT_REQUEST, ("PUT", "", BODY_CONDITION, b"other")),
        (PUT_REQUEST, ("DELETE", "", BODY_CONDITION, b"")),
        (PUT_REQUEST, ("PUT", "?tagging", {}, TAGS)),
    ],
)
def test_delay_that_a_fast_client_clock_hides_causes_a_wait_for_the_close(cluster, later_request, delayed_request):
    """A request that is as late as its client's clock is ahead has the current time as its signing time."""
    method, query, headers, body = delayed_request
    for index, endpoint in enumerate(cluster.endpoints):
        client = RawClient(endpoint, cluster.credentials)
        if headers == BODY_CONDITION:  # The client of the delayed request has read this ETag.
            for key in f"open-{index}", f"closed-{index}":
                measure_request_seconds(client, key, PUT_REQUEST)
        measure_request_seconds(client, f"open-{index}", later_request)
        assert measure_request_seconds(client, f"open-{index}", delayed_request) > MIN_CLOSE_WAIT_S

        measure_request_seconds(client, f"closed-{index}", later_request)
        expect_refusal_after_close(client, method, f"/{BUCKET}/closed-{index}{query}", headers, body)


LIFECYCLE = (
    b"<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"
    b"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
)


@pytest.mark.parametrize(("method", "query", "body"), [("PUT", "?lifecycle", LIFECYCLE), ("DELETE", "", b"")])
def test_change_of_a_bucket_waits_for_its_close(cluster, method, query, body):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    expect_refusal_after_close(client, method, f"/{BUCKET}{query}", {}, body)


def test_first_append_waits_for_its_close_after_the_deletion_of_a_trip(cluster):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    for request in APPEND_REQUEST, DELETE_REQUEST:
        measure_request_seconds(client, "trip", request)
    time.sleep(1.1)  # The next append is signed later than the deleted trip's.
    method, _, headers, body = APPEND_REQUEST
    expect_refusal_after_close(client, method, f"/{BUCKET}/trip", headers, body)


@pytest.mark.parametrize("has_waits", [True, False])
def test_wait_for_the_close_does_not_starve_conditional_writers(cluster, s3, has_waits):
    """Each writer gets up to 50 attempts. Without waits, one writer makes 50 updates while the others sleep once."""
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    measure_request_seconds(client, "counter", DELETE_REQUEST)
    measure_request_seconds(client, "counter", PUT_REQUEST)
    for _ in range(200 if has_waits else 0):  # After many plain overwrites, the owner knows of no ETag that it is new.
        s3.put_object(Bucket=BUCKET, Key="counter", Body=random.randbytes(16))
    winners, losers = [], []

    def has_attempts_left():
        return len(winners) < 50 if has_waits else max(map(losers.count, range(4))) < 50

    def update_counter(writer):
        while has_attempts_left() and len(set(winners[3:])) < 2:
            headers = {"If-Match": client.send_request("HEAD", f"/{BUCKET}/counter").headers["ETag"]}
            status = client.send_request("PUT", f"/{BUCKET}/counter", headers, random.randbytes(16)).status
            if status == 200:
                winners.append(writer)
            else:
                assert status == 412
                losers.append(writer)
                time.sleep(0.05)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(update_counter, range(4)))
    assert len(set(winners[3:])) >= 2  # The writers start at the same time.
    if has_waits:
        assert cluster.sum_metric("gateway-0", "zonestore_gateway_late_request_waits_total") >= len(winners)


def test_appends_and_new_keys_do_not_wait_for_the_close(cluster):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    puts = [(str(index), PUT_REQUEST) for index in range(20)]
    appends = [("trip", ("PUT", "", {"x-amz-write-offset-bytes": str(index)}, b"x")) for index in range(20)]
    for requests in puts, appends:
        durations = [measure_request_seconds(client, key, request) for key, request in requests]
        assert min(durations[1:]) < MIN_CLOSE_WAIT_S


def test_put_waits_for_its_close_after_a_deletion_at_an_earlier_owner(cluster):
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    keys = [str(index) for index in range(20)]
    for key in keys:
        measure_request_seconds(client, key, DELETE_REQUEST)
    kill_nodes(cluster, ["gateway-0", "gateway-1"])
    start_nodes(cluster, ["gateway-0", "gateway-1"])
    wait_until(lambda: client.send_request("PUT", f"/{BUCKET}/other").status == 200, "the range has a new owner")
    assert all(measure_request_seconds(client, key, PUT_REQUEST) >= MIN_CLOSE_WAIT_S for key in keys)
