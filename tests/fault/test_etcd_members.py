"""A range's owner is killed under load while one etcd member is slow, lossy or cut off in one direction."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from support.fault_scenario import run_scenario
from support.faults import (
    crash_nodes,
    find_busiest_gateway,
    find_etcd_leader,
    list_names,
    wait_until_healthy,
    wait_until_ranges_leave,
)
from support.operations import list_problem_codes
from support.process import wait_until

pytestmark = pytest.mark.parametrize("coordinators", [3])

# Below etcd's election timeout of 1 s, so etcd keeps its leader.
SYNC_DELAY_US = 600_000


@contextlib.contextmanager
def delay_syncs(cluster, name):
    if os.geteuid() != 0:
        pytest.skip("strace requires root")
    pid = cluster.get_node(name)["pid"]
    command = ["strace", "-f", "-qq", f"--output={os.devnull}", f"--attach={pid}", "--trace=fsync,fdatasync"]
    with subprocess.Popen([*command, f"--inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]) as tracer:
        try:
            wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in Path(f"/proc/{pid}/status").read_text(), "strace runs")
            yield
        finally:
            tracer.terminate()


def fail_over_gateway(scenario, gateway):
    with crash_nodes(scenario.cluster, [gateway]):
        scenario.load.wait_until_steady()
        wait_until_ranges_leave(scenario.cluster, gateway)


def test_leader_with_slow_syncs(cluster):
    with run_scenario(cluster) as scenario:
        gateway, member = find_busiest_gateway(cluster), find_etcd_leader(cluster)
        with delay_syncs(cluster, member):
            fail_over_gateway(scenario, gateway)
            wait_until(lambda: "etcd_member_slow" in list_problem_codes(cluster), "the status has etcd_member_slow")
            assert find_etcd_leader(cluster) != member
        wait_until_healthy(cluster)


@pytest.mark.parametrize(
    "condition", ["numgen random mod 100 < 30", "meta length > 1400", ""], ids=["lossy", "large_packets", "all_packets"]
)
def test_leader_that_misses_packets(partitionable_cluster, condition):
    cluster = partitionable_cluster
    with run_scenario(cluster) as scenario:
        gateway, member = find_busiest_gateway(cluster), find_etcd_leader(cluster)
        other_names = [name for name in list_names(cluster) if name != member]
        with cluster.drop_packets(other_names, [member], one_way=True, condition=condition):
            fail_over_gateway(scenario, gateway)
