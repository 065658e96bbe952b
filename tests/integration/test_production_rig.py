"""The rig with synthetic drives: production's zones of 1 GiB, but few of them."""

import json
import sys

from support.process import REPOSITORY_ROOT, run_command


def test_drive_reads_do_not_grow_with_the_zone_size():
    sizes = ["--drives=2", "--zones=200", "--free-zones=40", "--ranges=2", "--ranges-per-triple=2", "--threads=1"]
    load = ["--vehicles-per-range=1000", "--chunks-per-trip=700", "--load=0.02", "--target-threads=2"]
    scenarios = ["--scenarios", "cold-reads", "power-cut", "failover", "rebuild"]
    output = run_command(sys.executable, REPOSITORY_ROOT / "bench/production_rig.py", *sizes, *load, *scenarios)
    results = {result["scenario"]: result for result in map(json.loads, output.splitlines())}
    assert 1 < results["cold-reads"]["one_chunk"] <= 1.25
    assert 1 < results["cold-reads"]["whole_trips"] <= 1.15
    assert results["failover"]["append_count"] > 0
    # Searching for, or reading, the footers of all 320 zones of a target would take over 600 MB.
    assert results["power-cut"]["read_mb_per_target"] < 200
    assert results["rebuild"]["read_mb_per_target"] < 200
