"""The rows of bench/compare that have their own client or their own way to start a cluster, at a small size."""

import json
import os
import sys

import pytest
from support.process import BINARY, REPOSITORY_ROOT, run_command

SMALL_SHAPE = ["--server-cores=1", "--drive-mib=128", "--duration=0.5", "--fleet=fill=0.05", "--fleet=warmup=0"]

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the generator needs its own core")


def measure_row(row, output_directory):
    """Returns the figures by name, after checking that the first one is printed last."""
    variables = {"PYTHONPATH": f"{REPOSITORY_ROOT}/bench:{REPOSITORY_ROOT}/tests", "ZONESTORE_GENERATOR": str(BINARY)}
    command = [sys.executable, "-m", "suite", row, "--no-roofline", f"--output={output_directory}", *SMALL_SHAPE]
    output = run_command(*command, environment=os.environ | variables)
    figures = json.loads((output_directory / "results.json").read_text())[row]["figures"]
    assert output.splitlines()[-1].startswith(f"result {row} {figures[0]['value']:.2f} ")
    return {figure["name"]: figure["value"] for figure in figures}


@pytest.mark.parametrize(("row", "name"), [("multipart", "upload with 16 streams"), ("copy", "CopyObject")])
def test_large_body_row_verifies_its_objects(row, name, tmp_path):
    assert measure_row(row, tmp_path)[name] > 0


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")
def test_link_row_counts_traffic_and_leaves_no_link(tmp_path):
    figures = measure_row("link-limited", tmp_path)
    assert figures["chunks in per append"] > 1
    assert figures["chunks out per append"] > 1
    assert "10.200.0.1/" not in run_command("ip", "address")
