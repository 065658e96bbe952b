#!/usr/bin/env python3
"""Downloads a trip with parallel ranged GETs, even while a vehicle is appending to it.

The result is the trip as it was at the start. If the trip is overwritten or deleted meanwhile, the download fails and
leaves no file. A request that fails at one gateway is repeated at another.
The credentials and the default endpoint come from the AWS_* environment variables.
"""

import argparse
import itertools
import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import urllib3
from botocore import exceptions
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

RANGE_SIZE = 8 * 1024 * 1024
MAX_ATTEMPT_COUNT = 20
CONNECT_TIMEOUT_S = 2
# Longer than a gateway holds a request during a failover, and than a proxy waits for a paused gateway.
READ_TIMEOUT_S = 6
FAILED_ENDPOINT_BACKOFF_S = 30
RETRYABLE_STATUSES = (500, 502, 503, 504)
TRANSFER_ERRORS = (
    exceptions.ConnectionError,
    exceptions.HTTPClientError,
    exceptions.IncompleteReadError,
    urllib3.exceptions.HTTPError,
)


class GatewayPool:
    """Spreads requests over the clients' endpoints. boto3's own retries neither change endpoints nor cover a body."""

    def __init__(self, clients: list[Any]) -> None:
        self.clients = clients
        self.backoff_end_times = [0.0] * len(clients)
        self.request_numbers = itertools.count()

    def select_client_index(self) -> int:
        end_times = self.backoff_end_times.copy()  # Other threads change the list.
        available_time = max(time.monotonic(), min(end_times))
        indexes = [index for index, end_time in enumerate(end_times) if end_time <= available_time]
        return indexes[next(self.request_numbers) % len(indexes)]

    def run_request(self, send_request: Callable[[Any], Any]) -> Any:
        attempt_count = 0
        while True:
            attempt_count += 1
            index = self.select_client_index()
            try:
                return send_request(self.clients[index])
            except ClientError as error:
                status = error.response["ResponseMetadata"]["HTTPStatusCode"]
                if status not in RETRYABLE_STATUSES or attempt_count == MAX_ATTEMPT_COUNT:
                    raise
            except TRANSFER_ERRORS:
                if attempt_count == MAX_ATTEMPT_COUNT:
                    raise
                self.backoff_end_times[index] = time.monotonic() + FAILED_ENDPOINT_BACKOFF_S
            time.sleep(random.uniform(0, min(0.1 * 2**attempt_count, 4)))


def download_trip(clients: list[Any], bucket: str, key: str, path: Path, thread_count: int) -> None:
    gateways = GatewayPool(clients)
    head = gateways.run_request(lambda client: client.head_object(Bucket=bucket, Key=key))
    size = head["ContentLength"]
    path.touch()

    def download_range(offset: int) -> None:
        byte_range = f"bytes={offset}-{min(offset + RANGE_SIZE, size) - 1}"
        # In a ranged GET, an ETag keeps matching after later appends.
        arguments = {"Bucket": bucket, "Key": key, "Range": byte_range, "IfMatch": head["ETag"]}
        content = gateways.run_request(lambda client: client.get_object(**arguments)["Body"].read())
        with path.open("r+b") as output:
            output.seek(offset)
            output.write(content)

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(download_range, range(0, size, RANGE_SIZE)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bucket")
    parser.add_argument("key")
    parser.add_argument("output", type=Path)
    parser.add_argument("--endpoint", action="append", help="a gateway URL; repeat it to use several gateways")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    config = Config(
        max_pool_connections=arguments.threads,
        connect_timeout=CONNECT_TIMEOUT_S,
        read_timeout=READ_TIMEOUT_S,
        retries={"mode": "standard", "total_max_attempts": 1},
    )
    clients = [boto3.client("s3", endpoint_url=endpoint, config=config) for endpoint in arguments.endpoint or [None]]
    try:
        with tempfile.TemporaryDirectory(dir=arguments.output.parent) as temporary_directory:
            partial_path = Path(temporary_directory) / "partial"
            download_trip(clients, arguments.bucket, arguments.key, partial_path, arguments.threads)
            partial_path.replace(arguments.output)
    except (BotoCoreError, ClientError, OSError, *TRANSFER_ERRORS) as error:
        raise SystemExit(f"cannot download {arguments.bucket}/{arguments.key}: {error}") from error


if __name__ == "__main__":
    main()
