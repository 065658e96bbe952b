"""The command line and JSON output of `zonestore bench`."""

import json

import pytest
from support.process import BINARY, run_command
from support.s3 import make_client_environment

SHORT_RUN = ["--duration=0.3", "--threads=1", "--cleanup", "--json"]


@pytest.mark.parametrize(
    "arguments",
    [
        "fleet --fill=0.02 --warmup=0.5 --vehicle-connections --vehicle-credentials",
        "fleet --fill=0.02 --warmup=0.5 --routing=owner --search-steps=2 --burst-delete-share=0.1",
        "fleet --live-bytes=8MiB --keys=ascending --deletion=random --sign-payloads",
        "list --objects=1000",
        "trip-read --trip-size=4MiB",
        "vehicles --vehicles=200 --append-interval=0.5 --stalled-readers=5 --slow-senders=5",
    ],
)
def test_workload_reports_server_cost(start_cluster, arguments):
    # Other tests' objects in the shared cluster would count toward --fill.
    cluster = start_cluster(gateways=2, targets=3, drives=1, drive_size="768MiB", backend="memory")
    report = json.loads(cluster.run_command("bench", *arguments.split(), *SHORT_RUN))
    assert report["passed"]
    assert report["summary"]["rate"] > 0
    assert report["summary"]["server_cpu_us_per_operation"]["gateway"] > 0


def test_generators_share_a_workload(shared_cluster, bucket, tmp_path):
    endpoints = shared_cluster.endpoints
    command = [BINARY, "bench", "get", f"--endpoints={','.join(endpoints)}", f"--bucket={bucket}", *SHORT_RUN]
    for index in range(2):
        run_command(
            *command,
            *("--objects=101", "--rate=100", "--seed=1", "--client-count=2", f"--client-index={index}"),
            *(f"--output={tmp_path}/{index}.json", f"--history={tmp_path}/{index}.history"),
            environment=make_client_environment(endpoints[0], shared_cluster.credentials),
        )
    merged = json.loads(run_command(BINARY, "bench", "merge", "--json", *tmp_path.glob("*.json")))
    assert merged["summary"]["offered_rate"] == 100
    assert merged["phases"][0]["operations"]["put"]["count"] == 101
    assert json.loads(run_command(BINARY, "bench", "check", "--json", *tmp_path.glob("*.history")))["key_count"] == 101

    history = tmp_path / "0.history"
    history.write_text(history.read_text().partition("\n")[2])
    with pytest.raises(AssertionError, match="stale_read"):
        run_command(BINARY, "bench", "check", history)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("put", "pass --dir, or --endpoints"),
        ("fleet", "--fill needs --dir or --capacity"),
        ("fleet --live-bytes=1MiB --open-trips=1000", "less than two chunks"),
        ("fleet --chunk-size=1", "--chunk-size: Value 1 not in range"),
    ],
)
def test_invalid_arguments(arguments, message):
    with pytest.raises(AssertionError, match=message):
        run_command(BINARY, "bench", *arguments.split())
