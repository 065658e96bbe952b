"""The bulk loader and the failover benchmark, at a small size."""

import json
import sys

from support.process import REPOSITORY_ROOT, run_command


def test_bulk_loaded_objects_are_served_after_failover():
    sizes = ["--objects=60000", "--trips=200", "--ranges=2", "--segments-per-range=2", "--tail-records=0", "--rate=200"]
    shape = ["--survivors=1", "--threads=2", "--targets=3", "--loaders=2", "--faults=kill"]
    output = run_command(sys.executable, REPOSITORY_ROOT / "bench/large_failover.py", *sizes, *shape)
    result = json.loads(output.splitlines()[-1])
    assert result["object_count"] == 60_200
    assert result["appends_per_s"] > 0
