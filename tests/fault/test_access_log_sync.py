"""The access log reaches the disk, and not only the page cache."""

import os
import re
from pathlib import Path

import pytest
from support.operations import SMALL_SHAPE
from support.process import run_daemon, wait_until
from support.raw_http import RawClient


@pytest.mark.skipif(os.geteuid() != 0, reason="strace requires root")
def test_line_of_the_access_log_is_synchronized(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_SHAPE | {"gateways": 1})
    pid = cluster.get_node("gateway-0")["pid"]
    trace_path = tmp_path / "trace.log"
    options = ["-f", "-y", f"--attach={pid}", "--trace=write,fdatasync", "--string-limit=1000"]
    with run_daemon(trace_path, "strace", *options) as tracer:
        wait_until(
            lambda: all(
                f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")
            ),
            "strace has every thread",
        )
        assert RawClient(cluster.endpoints[0], cluster.credentials).send_request("HEAD", "/trips/marker").status == 404
        pattern = re.compile(r"key=marker .*fdatasync\(\d+<[^>]*gateway-0-access\.log>", re.DOTALL)
        wait_until(lambda: pattern.search(trace_path.read_text()), "the line is synchronized")
