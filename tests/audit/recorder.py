"""A client that retries through all gateways and records every attempt."""

import json
import random
import subprocess
import time
import uuid
from pathlib import Path

from audit.history import STATUS_NO_RESPONSE, Attempt, Request, Response, format_attempt
from audit.s3_protocol import GatewayConnection, Store

SHORT_TIMEOUT_S = 1.5
LONG_TIMEOUT_S = 30.0
RETRY_LIMIT_S = 60.0


class Recorder:
    """Not thread-safe.

    With `has_long_timeout`, it receives what a paused or partitioned gateway answers after its ranges have moved.
    Its waits then depend on the length of the fault, and are not recorded.
    """

    def __init__(self, store: Store, history_directory: Path, has_long_timeout: bool = False) -> None:
        timeout_s = LONG_TIMEOUT_S if has_long_timeout else SHORT_TIMEOUT_S
        self.bucket = store.bucket
        self.connections = [GatewayConnection(store, endpoint, timeout_s) for endpoint in store.endpoints]
        self.has_long_timeout = has_long_timeout
        self.path = history_directory / f"{uuid.uuid4().hex}.jsonl"

    def record_attempt(self, attempt: Attempt) -> None:
        with self.path.open("a") as file:
            print(format_attempt(attempt), file=file)

    def execute_request(self, request: Request) -> Response:
        connections = random.sample(self.connections, len(self.connections))
        first_start_s = time.monotonic()
        request_id = random.getrandbits(63)
        retry_count = 0
        while True:
            connection = connections[retry_count % len(connections)]
            start_s = time.monotonic()
            response = connection.send_request(request)
            attempt = Attempt(request, response, start_s, time.monotonic(), time.time(), connection.host, retry_count)
            attempt.request_id = request_id
            is_last = not response.is_retryable or attempt.end_s - first_start_s > RETRY_LIMIT_S
            if is_last and not self.has_long_timeout:
                attempt.wait_s = attempt.end_s - first_start_s
            self.record_attempt(attempt)
            if is_last:
                return response
            retry_count += 1
            time.sleep(min(0.02 * retry_count, 0.25))

    def locate_object(self, locate_command: list[str], key: str) -> None:
        start_s = time.monotonic()
        result = subprocess.run([*locate_command, "--json", self.bucket, key], capture_output=True, text=True)
        response = Response(STATUS_NO_RESPONSE if result.returncode else 200, message=result.stderr)
        if response.status == 200:
            response.segments = [
                [(replica["target"], replica["failure_domain"]) for replica in segment["replicas"]]
                for segment in json.loads(result.stdout)["segments"]
            ]
        self.record_attempt(Attempt(Request("locate", key), response, start_s, time.monotonic(), time.time()))
