#!/usr/bin/env python3
"""Times S3 operations that the fleet workload does not use, each on a new local cluster, and verifies their results."""

import argparse
import contextlib
import http.client
import os
import random
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster, run_cluster
from support.s3 import ISOLATION_VARIABLES, KIB, MIB, append_object, create_client, list_keys, read_object
from support.sts import assume_role, create_sts_client, make_policy

BUCKET = "features"


class Session:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.s3 = create_client(cluster.endpoints[0], cluster.credentials, max_pool_connections=64, read_timeout=300)
        self.s3.create_bucket(Bucket=BUCKET)

    def read_gateway_cpu_s(self) -> float:
        paths = [Path(f"/proc/{node['pid']}/stat") for node in self.cluster.list_nodes("gateway")]
        return sum(int(ticks) for path in paths for ticks in path.read_text().split()[13:15]) / os.sysconf("SC_CLK_TCK")

    def time_calls(
        self, name: str, call: Callable[[Any], Any], inputs: Sequence[Any], thread_count: int = 1
    ) -> list[Any]:
        """Calls `call` on each of `inputs`, prints a table row, and returns the results."""
        durations_ms: list[float] = []

        def time_call(value: Any) -> Any:
            start = time.monotonic()
            result = call(value)
            durations_ms.append(1000 * (time.monotonic() - start))
            return result

        start, start_cpu_s = time.monotonic(), self.read_gateway_cpu_s()
        with ThreadPoolExecutor(thread_count) as pool:
            results = list(map(time_call, inputs) if thread_count == 1 else pool.map(time_call, inputs))
        rate = len(inputs) / (time.monotonic() - start)
        cpu_ms = 1000 * (self.read_gateway_cpu_s() - start_cpu_s) / len(inputs)
        latencies = f"{statistics.median(durations_ms):.2f} | {max(durations_ms):.0f}"
        print(f"| {name} | {len(inputs)} | {rate:.1f} | {latencies} | {cpu_ms:.3f} |", flush=True)
        return results

    def time_appends(self, key: str, size: int, indexes: range) -> None:
        body = random.Random(size).randbytes(size)
        name = f"Appends {indexes.start + 1} to {indexes.stop} of {size} bytes"
        self.time_calls(name, lambda index: append_object(self.s3, BUCKET, key, index * size, body), indexes)
        assert read_object(self.s3, BUCKET, key) == body * indexes.stop


def measure_append_sizes(session: Session) -> None:
    for size, count in [(1, 1000), (MIB, 200), (100 * MIB, 3)]:
        session.time_appends(f"trip-{size}", size, range(count))


def measure_long_trip(session: Session) -> None:
    for start in range(0, 100_000, 20_000):
        session.time_appends("trip", KIB, range(start, start + 20_000))


def measure_copy(session: Session) -> None:
    s3, body = session.s3, random.randbytes(MIB) * 1024
    [source] = session.time_calls("PUT of 1 GiB", lambda key: s3.put_object(Bucket=BUCKET, Key=key, Body=body), "a")
    copies = session.time_calls(
        "CopyObject of 1 GiB", lambda key: s3.copy_object(Bucket=BUCKET, Key=key, CopySource=f"{BUCKET}/a"), "bbb"
    )
    assert {copy["CopyObjectResult"]["ETag"] for copy in copies} == {source["ETag"]}


def measure_multipart(session: Session) -> None:
    """10,000 parts of the minimum size need 147 GiB of drives, so most parts are tiny and Complete discards them."""
    s3 = session.s3
    upload = {"Bucket": BUCKET, "Key": "parts"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    s3.put_object(Bucket=BUCKET, Key="source", Body=b"a")
    body = random.randbytes(5 * MIB)

    def copy_part(number: int) -> None:
        s3.upload_part_copy(**upload, PartNumber=number, CopySource=f"{BUCKET}/source")

    def upload_part(number: int, content: bytes = b"a") -> dict[str, Any]:
        return {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]}

    parts = session.time_calls("UploadPart of 5 MiB", lambda number: upload_part(number, body), range(1, 301))
    session.time_calls("UploadPartCopy 301 to 500", copy_part, range(301, 501))
    session.time_calls("UploadPart 501 to 5,000", upload_part, range(501, 5001))
    session.time_calls("UploadPart 5,001 to 9,800", upload_part, range(5001, 9801))
    session.time_calls("UploadPartCopy 9,801 to 10,000", copy_part, range(9801, 10001))
    pages = session.time_calls(
        "ListParts", lambda marker: s3.list_parts(**upload, PartNumberMarker=marker), range(0, 10000, 1000)
    )
    assert [part["PartNumber"] for page in pages for part in page["Parts"]] == list(range(1, 10001))
    session.time_calls(
        "Complete, 300 of 10,000 parts",
        lambda listed: s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed}),
        [parts],
    )
    assert read_object(s3, BUCKET, "parts", PartNumber=len(parts)) == body


def measure_listing(session: Session) -> None:
    s3 = session.s3
    load_flags = ["--objects=1000000", "--object-size=16", "--duration=1", "--threads=2", "--no-audit"]
    session.cluster.run_command("bench", "head", f"--bucket={BUCKET}", *load_flags)
    session.time_calls(
        "LIST of 1,000,000 keys with a delimiter", lambda _: s3.list_objects_v2(Bucket=BUCKET, Delimiter="/"), range(50)
    )
    # botocore needs minutes to parse a million entries.
    pages: list[list[str]] = []
    with contextlib.closing(http.client.HTTPConnection(urlsplit(s3.meta.endpoint_url).netloc)) as connection:
        while not pages or pages[-1]:
            parameters = {"Bucket": BUCKET, "StartAfter": pages[-1][-1] if pages else ""}
            connection.request("GET", s3.generate_presigned_url("list_objects_v2", parameters))
            pages.append(re.findall("<Key>([^<]*)", connection.getresponse().read().decode()))
    assert sum(map(len, pages)) == 1_000_000

    def delete_keys(keys: list[str]) -> None:
        request = {"Objects": [{"Key": key} for key in keys], "Quiet": True}
        assert "Errors" not in s3.delete_objects(Bucket=BUCKET, Delete=request)

    session.time_calls("DeleteObjects of 1,000 keys", delete_keys, pages[:-1])
    assert not any(session.time_calls("LIST after deleting them all", lambda _: list_keys(s3, BUCKET), range(50)))


def measure_buckets(session: Session) -> None:
    s3, names = session.s3, [f"bucket-{index:04}" for index in range(3000)]
    session.time_calls("CreateBucket, 8 clients", lambda name: s3.create_bucket(Bucket=name), names, 8)
    session.time_calls("HeadBucket", lambda name: s3.head_bucket(Bucket=name), names[:200])
    listings = session.time_calls("ListBuckets", lambda _: s3.list_buckets(), range(5))
    assert [bucket["Name"] for bucket in listings[0]["Buckets"]] == [*names, BUCKET]
    session.time_calls("An idle second with 3,000 buckets", time.sleep, [1] * 6)
    session.time_calls("DeleteBucket, 8 clients", lambda name: s3.delete_bucket(Bucket=name), names, 8)
    assert len(s3.list_buckets()["Buckets"]) == 1


def measure_hot_key(session: Session) -> None:
    url = session.s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "hot"})
    bodies = [random.randbytes(4 * KIB) for _ in range(64)]

    def overwrite_key(body: bytes) -> None:
        with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
            for _ in range(200):
                connection.request("PUT", url, body)
                response = connection.getresponse()
                assert (response.status, response.read()) == (200, b"")

    session.time_calls("200 overwrites of one key, 64 clients", overwrite_key, bodies, len(bodies))
    assert read_object(session.s3, BUCKET, "hot") in bodies


def measure_sts(session: Session) -> None:
    """boto3 issues only some hundred requests per second, so the last rows repeat signed requests over plain HTTP."""
    cluster = session.cluster
    sts = create_sts_client(cluster.endpoints[0], cluster.credentials)
    requests: list[Any] = []
    sts.meta.events.register("before-send", lambda request, **_: requests.append(request))

    def issue_credentials(prefix: str) -> dict[str, str]:
        return assume_role(sts, "vehicle", make_policy(BUCKET, prefix, "zonestore:AppendObject"))

    issued = session.time_calls("AssumeRole with boto3", issue_credentials, [f"{index}/" for index in range(1000)])
    append_object(create_client(cluster.endpoints[1], issued[7]), BUCKET, "7/trip", 0, b"a")
    issue_credentials("é" * 500 + "/")

    def repeat_request(request: Any) -> None:
        with contextlib.closing(http.client.HTTPConnection(urlsplit(request.url).netloc)) as connection:
            for _ in range(1000):
                connection.request("POST", "/", request.body.encode(), dict(request.headers))
                assert b"<SessionToken>" in connection.getresponse().read()

    session.time_calls("1,000 AssumeRole, 4 clients", repeat_request, requests[:100], 4)
    session.time_calls("1,000 AssumeRole for a prefix of 1,001 bytes", repeat_request, requests[-1:] * 20, 4)


MEASUREMENTS = {
    "append-sizes": measure_append_sizes,
    "long-trip": measure_long_trip,
    "copy": measure_copy,
    "multipart": measure_multipart,
    "listing": measure_listing,
    "buckets": measure_buckets,
    "hot-key": measure_hot_key,
    "sts": measure_sts,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS))
    parser.add_argument("--backend", choices=["memory", "file"], default="memory")
    arguments = parser.parse_args()
    os.environ.update(ISOLATION_VARIABLES)
    shape = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "4GiB", "backend": arguments.backend}
    print("| Call | Count | Calls/s | Median ms | Maximum ms | Gateway CPU ms per call |\n" + "| --- " * 6 + "|")
    for name in arguments.only:
        with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), **shape) as cluster:
            MEASUREMENTS[name](Session(cluster))


if __name__ == "__main__":
    main()
