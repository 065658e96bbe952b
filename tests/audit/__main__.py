"""Records what concurrent S3 clients send and receive, and checks the record against docs/promises.md."""

import argparse
import os
import shlex
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.checker import Outage, check_history, compute_wait_s
from audit.history import Request, format_attempt, load_history
from audit.recorder import Recorder
from audit.s3_protocol import Store
from audit.workload import Workload, read_back_objects, run_clients

MAX_PRINTED_VIOLATIONS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="run the clients, with the credentials in the AWS_* variables")
    read_back = commands.add_parser("read-back", help="read and locate every key of the history")
    check = commands.add_parser("check", help="exit with status 1 if the history violates a promise")
    for command in (record, read_back, check):
        command.add_argument("history_directory", type=Path)
    for command in (record, read_back):
        command.add_argument("--endpoints", required=True, help="http URLs of all gateways, separated by commas")
        command.add_argument("--bucket", required=True, help="a bucket that only this history uses")
        command.add_argument("--locate-command", required=True, help="such as 'zonestore locate --dir DIR'")
        command.add_argument("--threads", type=int, default=12, help="clients per process")
    record.add_argument("--processes", type=int, default=4)
    record.add_argument("--duration", type=float, default=60, help="in seconds")
    read_back.set_defaults(processes=1, duration=0)
    check.add_argument(
        "--outage", nargs=2, type=float, action="append", default=[], metavar="UNIX_TIME", help=Outage.__doc__
    )
    check.add_argument(
        "--allow-delayed-requests",
        action="store_true",
        help="a proxy may deliver a request after its timeout",
    )
    return parser.parse_args()


def report_violations(history_directory: Path, outages: list[Outage], allows_delayed_requests: bool) -> int:
    history = load_history(history_directory)
    if not history:
        sys.exit(f"history_directory={history_directory} contains no attempts")
    statuses = Counter((attempt.request.operation, attempt.response.status) for attempt in history)
    for operation in sorted({operation for operation, _ in statuses}):
        print(operation, {status: count for (name, status), count in sorted(statuses.items()) if name == operation})
    counts: Counter[str] = Counter()
    for violation in check_history(history, outages, allows_delayed_requests):
        counts[violation.check] += 1
        if counts[violation.check] <= MAX_PRINTED_VIOLATIONS:
            print(f"{violation.check}: {violation.description}\n  {format_attempt(violation.attempt)}")
    longest_wait_s = max(compute_wait_s(attempt, outages) for attempt in history)
    print(f"attempt_count={len(history)} longest_wait_s={longest_wait_s:.2f} violations={dict(counts)}")
    return 1 if counts else 0


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.history_directory
    if arguments.command == "check":
        return report_violations(
            directory, [Outage(*interval) for interval in arguments.outage], arguments.allow_delayed_requests
        )
    credentials = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    store = Store(arguments.endpoints.split(","), arguments.bucket, *credentials)
    locate_command = shlex.split(arguments.locate_command)
    workload = Workload(
        store, directory, locate_command, arguments.processes, arguments.threads, time.monotonic(), arguments.duration
    )
    if arguments.command == "read-back":
        read_back_objects(workload)
        return 0
    directory.mkdir(parents=True, exist_ok=True)
    response = Recorder(store, directory).execute_request(Request("create_bucket", ""))
    if response.status != 200:
        sys.exit(f"cannot create bucket={store.bucket}: status={response.status} {response.message}")
    with ProcessPoolExecutor(workload.process_count) as executor:
        list(executor.map(run_clients, [workload] * workload.process_count))
    return 0


if __name__ == "__main__":
    sys.exit(main())
