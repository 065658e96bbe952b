"""Each kind of mutation, delayed at each point, does not undo a later one although its client's close never arrives."""

import contextlib
import hashlib
import http.client
import re
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.faults import list_names, pause_nodes, wait_until_healthy
from support.known_issues import expect_failure
from support.operations import SMALL_SHAPE, connect_client
from support.proxy import run_proxy
from support.raw_http import RawClient, read_response
from support.s3 import MIB, read_object

BUCKET = "trips"
SHAPE = SMALL_SHAPE | {"backend": "memory", "drive_size": "256MiB"}
ROUTES = ["http", "https", "haproxy", "nginx"]
CLIENT_TIMEOUT_S = 0.5
# A mutation is protected if it begins over 1 s after the client's close.
OVERTAKING_DELAY_S = CLIENT_TIMEOUT_S + 1.5
MIN_RECOGNIZABLE_DELAY_S = 2.6
TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>%s</Value></Tag></TagSet></Tagging>"
LIFECYCLE = (
    b"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>%d</Days></Expiration></Rule>"
    b"</LifecycleConfiguration>"
)
PART_LIST = (
    b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
    % hashlib.md5(b"first").hexdigest().encode()
)
APPEND = {"x-amz-write-offset-bytes": "0"}

# A request is a method, a target, headers and a body.
PUT_OBJECT = ("PUT", "{object}", {}, b"later")
PUT_PART = ("PUT", "{upload}&partNumber=2", {}, b"later")
PUT_LIFECYCLE = ("PUT", "{bucket}?lifecycle", {}, LIFECYCLE % 2)
# The late request, the later one that it would undo, and the target of a GET that shows their effects.
MUTATIONS = {
    "put": (("PUT", "{object}", {}, b"late"), PUT_OBJECT, "{object}"),
    "delete": (("DELETE", "{object}", {}, b""), PUT_OBJECT, "{object}"),
    "copy": (("PUT", "{object}", {"x-amz-copy-source": f"{BUCKET}/source"}, b""), PUT_OBJECT, "{object}"),
    "first-append": (("PUT", "{object}-new", APPEND, b"late"), ("DELETE", "{object}-new", {}, b""), "{object}-new"),
    "tags": (
        ("PUT", "{object}?tagging", {}, TAGS % b"late"),
        ("PUT", "{object}?tagging", {}, TAGS % b"later"),
        "{object}?tagging",
    ),
    "part": (("PUT", "{upload}&partNumber=2", {}, b"late"), PUT_PART, "{upload}"),
    "abort": (("DELETE", "{upload}", {}, b""), PUT_PART, "{upload}"),
    "complete": (("POST", "{upload}", {}, PART_LIST), PUT_PART, "{upload}"),
    "bucket-settings": (("PUT", "{bucket}?lifecycle", {}, LIFECYCLE % 1), PUT_LIFECYCLE, "{bucket}?lifecycle"),
    "bucket-deletion": (("DELETE", "{bucket}", {}, b""), PUT_LIFECYCLE, "{bucket}?lifecycle"),
}
# How many bytes of the request arrive in time. A negative number counts from its end.
PROMPT_BYTE_COUNTS = {"start": 0, "head": 100, "body": -1}


class Client(RawClient):
    def __init__(self, cluster, url):
        super().__init__(url, cluster.credentials)
        self.tls = ssl.create_default_context(cafile=cluster.read_description().get("ca_file"))

    def open_connection(self):
        connection = super().open_connection()
        is_encrypted = self.url.scheme == "https"
        return self.tls.wrap_socket(connection, server_hostname=self.url.hostname) if is_encrypted else connection

    def format_request(self, method, target, headers, body):
        return self.format_head(method, target, headers | {"Content-Length": str(len(body))}) + body

    def send_until_definite(self, method, target, headers=None, body=b""):
        responses = (self.send_request(method, target, headers, body) for _ in range(5))
        return next(response for response in responses if response.status != 503)

    def read_state(self, target):
        response = self.send_until_definite("GET", target)
        return response.body if response.status == 200 else response.error


def start_bucket_cluster(start_cluster, **options):
    cluster = start_cluster(**SHAPE | options)
    wait_until_healthy(cluster)
    s3 = connect_client(cluster)
    s3.create_bucket(Bucket=BUCKET)
    s3.put_object(Bucket=BUCKET, Key="source", Body=b"copied")
    return cluster


def open_route(cluster, route, directory):
    if route in ("http", "https"):
        return contextlib.nullcontext(cluster.endpoints[0])
    return run_proxy(route, directory, cluster.endpoints)


def read_final_status(connection):
    """A slow copy that fails has sent status 200, and closes its connection."""
    try:
        return read_response(connection).status
    except (http.client.IncompleteRead, ConnectionResetError):
        return 503


def create_targets(client, kind, name):
    targets = {"object": f"/{BUCKET}/{name}", "bucket": f"/{name}"}
    if kind.startswith("bucket"):
        assert client.send_until_definite("PUT", targets["bucket"]).status in (200, 409)
    elif MUTATIONS[kind][1] == PUT_PART:
        document = client.send_until_definite("POST", targets["object"] + "?uploads").body.decode()
        targets["upload"] = targets["object"] + "?uploadId=" + re.search(r"<UploadId>(\w+)<", document)[1]
        assert client.send_until_definite("PUT", targets["upload"] + "&partNumber=1", body=b"first").status == 200
    else:
        assert client.send_until_definite("PUT", targets["object"], body=b"first").status == 200
    return targets


def run_case(client, late_client, targets, kind, point, is_overtaken):
    """Returns whether the late request succeeded, and whether it had an effect."""
    late, later = ((method, target.format(**targets), *rest) for method, target, *rest in MUTATIONS[kind][:2])
    state_target = MUTATIONS[kind][2].format(**targets)
    with late_client.open_connection() as connection:
        # On a direct connection, this makes the request's first byte look prompt.
        connection.sendall(late_client.format_head("GET", f"/{BUCKET}/source", {}))
        assert read_response(connection).status == 200
        request = late_client.format_request(*late)
        connection.sendall(request[: PROMPT_BYTE_COUNTS[point]])
        time.sleep(OVERTAKING_DELAY_S)
        if is_overtaken:
            assert client.send_until_definite(*later).status in (200, 204)
        state = client.read_state(state_target)
        time.sleep(MIN_RECOGNIZABLE_DELAY_S - OVERTAKING_DELAY_S)
        connection.sendall(request[PROMPT_BYTE_COUNTS[point] :])
        status = read_final_status(connection)
    assert status in (200, 204, 503)
    return status != 503, client.read_state(state_target) != state


@pytest.mark.parametrize("route", ROUTES)
def test_delayed_mutation_executes_only_if_it_undoes_nothing(start_cluster, tmp_path, route):
    cluster = start_bucket_cluster(start_cluster, **{"tls": True} if route == "https" else {})
    client = Client(cluster, cluster.endpoints[1])
    cases = {
        f"{kind}-{point}-{'overtaken' if is_overtaken else 'alone'}": (kind, point, is_overtaken)
        for kind, (late, _, _) in MUTATIONS.items()
        for point in PROMPT_BYTE_COUNTS
        for is_overtaken in (True, False)
        if point != "body" or late[3]
    }
    with open_route(cluster, route, tmp_path) as url, ThreadPoolExecutor(len(cases)) as executor:
        late_client = Client(cluster, url)
        all_targets = list(executor.map(lambda name: create_targets(client, cases[name][0], name), cases))
        time.sleep(1)  # A signing time has whole seconds.
        futures = {
            name: executor.submit(run_case, client, late_client, targets, *case)
            for (name, case), targets in zip(cases.items(), all_targets, strict=True)
        }
        results = {name: future.result() for name, future in futures.items()}
    assert results == {name: (not is_overtaken,) * 2 for name, (_, _, is_overtaken) in cases.items()}


@pytest.mark.parametrize("route", ROUTES)
def test_slow_copy_does_not_undo_a_later_write(start_cluster, tmp_path, route):
    cluster = start_bucket_cluster(start_cluster, gateways=1, **{"tls": True} if route == "https" else {})
    s3, client = connect_client(cluster), Client(cluster, cluster.endpoints[0])
    s3.put_object(Bucket=BUCKET, Key="large", Body=bytes(16 * MIB))
    with open_route(cluster, route, tmp_path) as url, contextlib.ExitStack() as stack:
        late_client = Client(cluster, url)
        copying, writing = (stack.enter_context(each.open_connection()) for each in (late_client, client))
        with pause_nodes(cluster, list_names(cluster, "target")):
            headers = {"x-amz-copy-source": f"{BUCKET}/large"}
            copying.sendall(late_client.format_request("PUT", f"/{BUCKET}/key", headers, b""))
            time.sleep(CLIENT_TIMEOUT_S + 1)
            writing.sendall(client.format_request("PUT", f"/{BUCKET}/key", {}, b"later"))
            time.sleep(0.1)
        assert [read_final_status(connection) for connection in (writing, copying)] == [200, 503]
    assert read_object(s3, BUCKET, "key") == b"later"


class RecreatedBucketError(AssertionError):
    pass


@expect_failure(RecreatedBucketError, "late-requests-that-remain")
def test_late_creation_does_not_undo_the_deletion_of_a_bucket(start_cluster):
    cluster = start_bucket_cluster(start_cluster)
    client = Client(cluster, cluster.endpoints[0])
    request = client.format_request("PUT", "/late", {}, b"")
    with client.open_connection() as connection:
        connection.sendall(request[: PROMPT_BYTE_COUNTS["head"]])
        time.sleep(MIN_RECOGNIZABLE_DELAY_S)
        assert [client.send_until_definite(method, "/late").status for method in ("PUT", "DELETE")] == [200, 204]
        connection.sendall(request[PROMPT_BYTE_COUNTS["head"] :])
        read_response(connection)
    if client.send_until_definite("HEAD", "/late").status == 200:
        raise RecreatedBucketError


def test_slow_writers_that_begin_together_all_succeed(start_cluster):
    cluster = start_bucket_cluster(start_cluster)
    client = Client(cluster, cluster.endpoints[0])
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(client.start_request("PUT", f"/{BUCKET}/key", {"Content-Length": "1"})) for _ in "abc"
        ]
        time.sleep(OVERTAKING_DELAY_S)
        for connection in reversed(connections):
            connection.sendall(b"a")
            assert read_response(connection).status == 200


def test_close_notify_without_a_fin_counts_as_a_close(start_cluster):
    cluster = start_bucket_cluster(start_cluster, tls=True)
    s3, client = connect_client(cluster), Client(cluster, cluster.endpoints[0])
    for method, body in ("PUT", b"late"), ("DELETE", b""):
        with client.open_connection() as connection:
            with pause_nodes(cluster, ["gateway-0"]):
                connection.sendall(client.format_request(method, f"/{BUCKET}/source", {}, body))
                connection.setblocking(False)
                with pytest.raises(ssl.SSLWantReadError):
                    connection.unwrap()
            connection.settimeout(60)
            assert read_response(connection).status == 503
    assert read_object(s3, BUCKET, "source") == b"copied"


def test_request_that_is_pipelined_over_tls_survives_the_search_for_a_close(start_cluster):
    cluster = start_bucket_cluster(start_cluster, tls=True)
    client = Client(cluster, cluster.endpoints[0])
    body = bytes(range(256)) * 1024
    with client.open_connection() as connection, connection.makefile("rb") as responses:
        connection.sendall(client.format_request("DELETE", f"/{BUCKET}/source", {}, b""))
        time.sleep(0.1)  # The DELETE then waits for the close.
        connection.sendall(client.format_request("PUT", f"/{BUCKET}/key", {"Connection": "close"}, body))
        assert re.findall(rb"HTTP/1.1 (\d+)", responses.read()) == [b"204", b"200"]
    assert read_object(connect_client(cluster), BUCKET, "key") == body
