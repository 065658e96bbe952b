"""Rows that measure multipart uploads and copies of large objects.

The client signs its own requests, so that it computes no checksum while it is timed. Sockets release the GIL.
"""

import base64
import contextlib
import hashlib
import http.client
import os
import random
import statistics
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

from audit.s3_protocol import Store, sign_headers

from suite.results import Figure
from suite.testbed import Testbed, read_cpu_seconds

PART_BYTES = 8 << 20
OBJECT_BYTES = 1 << 30
STREAM_COUNT = 16
TRIAL_COUNT = 5


class LargeObjectClient:
    """Writes objects that all have the same content. Each request goes to a random gateway, and is not retried."""

    def __init__(self, store: Store, part_count: int, streams: ThreadPoolExecutor, server_pids: list[int]) -> None:
        self.store, self.streams, self.server_pids = store, streams, server_pids
        self.parts = [random.randbytes(PART_BYTES) for _ in range(part_count)]
        self.checksums = [base64.b64encode(zlib.crc32(part).to_bytes(4)).decode() for part in self.parts]
        self.object_bytes = part_count * PART_BYTES
        self.costs_s: list[tuple[float, float]] = []  # The duration and the server CPU time of each trial.

    @contextlib.contextmanager
    def open_response(
        self, method: str, key: str, query: dict[str, object], headers: dict[str, str], body: bytes | list[bytes] = b""
    ) -> Iterator[http.client.HTTPResponse]:
        host = urlsplit(random.choice(self.store.endpoints)).netloc
        path, query_text = f"/{self.store.bucket}/{key}", urlencode(sorted(query.items()), quote_via=quote)
        headers = {"host": host} | headers
        sign_headers(self.store, method, path, query_text, headers)
        with contextlib.closing(http.client.HTTPConnection(host, timeout=120)) as connection:
            connection.request(method, f"{path}?{query_text}" if query else path, body, headers)
            response = connection.getresponse()
            if response.status != 200:
                raise RuntimeError(f"{method} {path} returned status={response.status}: {response.read()!r}")
            yield response

    def fetch_field(
        self, name: str, method: str, key: str, query: dict[str, object], headers: dict[str, str], body: bytes = b""
    ) -> str:
        """Returns the element `name` of the response. A response with status 200 can hold an error instead."""
        with self.open_response(method, key, query, headers, body) as response:
            document = response.read()
        if not (value := ElementTree.fromstring(document).findtext(f"{{*}}{name}")):
            raise RuntimeError(f"the response to {method} key={key} has no {name}: {document!r}")
        return value

    def create_bucket(self) -> None:
        with self.open_response("PUT", "", {}, {}):
            pass

    def put_object(self, key: str) -> None:
        with self.open_response("PUT", key, {}, {"content-length": str(self.object_bytes)}, self.parts):
            pass

    def upload_parts(self, key: str) -> None:
        upload_id = self.fetch_field("UploadId", "POST", key, {"uploads": ""}, {"x-amz-checksum-algorithm": "CRC32"})

        def upload_part(index: int) -> str:
            query = {"partNumber": index + 1, "uploadId": upload_id}
            headers = {"x-amz-checksum-crc32": self.checksums[index]}
            with self.open_response("PUT", key, query, headers, self.parts[index]) as response:
                fields = (
                    f"<ETag>{response.headers['etag']}</ETag><ChecksumCRC32>{self.checksums[index]}</ChecksumCRC32>"
                )
            return f"<Part><PartNumber>{index + 1}</PartNumber>{fields}</Part>"

        parts = "".join(self.streams.map(upload_part, range(len(self.parts))))
        document = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
        self.fetch_field("ETag", "POST", key, {"uploadId": upload_id}, {}, document.encode())

    def copy_object(self, source_key: str, key: str) -> str:
        """Returns the ETag."""
        headers = {"x-amz-copy-source": f"{self.store.bucket}/{source_key}"}
        return self.fetch_field("ETag", "PUT", key, {}, headers).strip('"')

    def verify_object(self, key: str) -> None:
        with self.open_response("GET", key, {}, {}) as response:
            if any(response.read(PART_BYTES) != part for part in self.parts) or response.read():
                raise RuntimeError(f"key={key} does not have the bytes that were written")

    @contextlib.contextmanager
    def time_trial(self) -> Iterator[None]:
        start_s, start_cpu_s = time.monotonic(), read_cpu_seconds(self.server_pids)
        yield
        self.costs_s.append((time.monotonic() - start_s, read_cpu_seconds(self.server_pids) - start_cpu_s))

    def describe_trials(self, name: str) -> list[Figure]:
        rates = [self.object_bytes / duration_s / 1e9 for duration_s, _ in self.costs_s]
        cpu_s = statistics.median(cpu_s for _, cpu_s in self.costs_s)
        return [
            Figure(name, statistics.median(rates), "GB/s", detail=" ".join(f"{rate:.2f}" for rate in rates)),
            Figure("server CPU per GB", cpu_s * 1e9 / self.object_bytes, "s"),
        ]


@contextlib.contextmanager
def run_client(testbed: Testbed) -> Iterator[LargeObjectClient]:
    with testbed.run_cluster() as cluster, contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, testbed.client_cores)
        client = LargeObjectClient(
            Store(cluster.endpoints, "large-bodies", **cluster.credentials),
            max(1, testbed.scale_count(OBJECT_BYTES // PART_BYTES)),
            stack.enter_context(ThreadPoolExecutor(STREAM_COUNT)),
            [node["pid"] for node in cluster.list_nodes()],
        )
        client.create_bucket()
        yield client


def list_trial_keys() -> list[str]:
    return [f"{random.getrandbits(64):016x}/object" for _ in range(TRIAL_COUNT)]


def measure_multipart_upload(testbed: Testbed) -> list[Figure]:
    """One upload at a time, from its creation to its completion."""
    with run_client(testbed) as client:
        for key in list_trial_keys():
            with client.time_trial():
                client.upload_parts(key)
            client.verify_object(key)
    return client.describe_trials(f"upload with {STREAM_COUNT} streams")


def measure_copy(testbed: Testbed) -> list[Figure]:
    with run_client(testbed) as client:
        client.put_object("source")
        expected_etag = hashlib.md5(b"".join(client.parts)).hexdigest()
        for key in list_trial_keys():
            with client.time_trial():
                etag = client.copy_object("source", key)
            if etag != expected_etag:
                raise RuntimeError(f"the copy key={key} has etag={etag}, not {expected_etag}")
            client.verify_object(key)
    return client.describe_trials("CopyObject")
