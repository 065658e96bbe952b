#!/usr/bin/env python3
"""Downloads a trip with parallel ranged GETs, even while a vehicle is appending to it.

The result is the trip as it was at the start. If the trip is overwritten or deleted meanwhile, the download fails and
leaves no file. The credentials and the default endpoint come from the AWS_* environment variables.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

RANGE_SIZE = 8 * 1024 * 1024


def download_trip(clients: list[Any], bucket: str, key: str, path: Path, thread_count: int) -> None:
    head = clients[0].head_object(Bucket=bucket, Key=key)
    size = head["ContentLength"]
    path.touch()

    def download_range(offset: int) -> None:
        client = clients[offset // RANGE_SIZE % len(clients)]
        byte_range = f"bytes={offset}-{min(offset + RANGE_SIZE, size) - 1}"
        # In a ranged GET, an ETag keeps matching after later appends.
        response = client.get_object(Bucket=bucket, Key=key, Range=byte_range, IfMatch=head["ETag"])
        with path.open("r+b") as output:
            output.seek(offset)
            output.write(response["Body"].read())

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
    config = Config(max_pool_connections=arguments.threads, retries={"mode": "standard", "max_attempts": 10})
    clients = [boto3.client("s3", endpoint_url=endpoint, config=config) for endpoint in arguments.endpoint or [None]]
    try:
        with tempfile.TemporaryDirectory(dir=arguments.output.parent) as temporary_directory:
            partial_path = Path(temporary_directory) / "partial"
            download_trip(clients, arguments.bucket, arguments.key, partial_path, arguments.threads)
            partial_path.replace(arguments.output)
    except (BotoCoreError, ClientError, OSError) as error:
        raise SystemExit(f"cannot download {arguments.bucket}/{arguments.key}: {error}") from error


if __name__ == "__main__":
    main()
