"""Faults at 85% fill, where GC runs continuously and few zones are free."""

import pytest
from support.faults import crash_nodes, find_busiest_gateway, kill_nodes, pause_nodes, wait_until_ranges_leave
from support.fleet_load import run_fleet_load
from support.process import wait_until

CLUSTER_SHAPE = {"gateways": 3, "targets": 8, "drives": 1, "drive_size": "256MiB", "zone_size": "1MiB"}
LOAD_ARGUMENTS = ["--fill=0.85", "--warmup=1", "--threads=1", "--connections=16"]


@pytest.mark.parametrize("backend", ["file", "memory"])
def test_gateway_faults(start_cluster, backend):
    """The load is a closed loop, so GC is saturated on any machine."""
    cluster = start_cluster(**CLUSTER_SHAPE, backend=backend)
    with run_fleet_load(cluster, LOAD_ARGUMENTS) as load:
        for inject_fault in (crash_nodes, pause_nodes) * 2:
            gateway = find_busiest_gateway(cluster)
            with inject_fault(cluster, [gateway]):
                wait_until_ranges_leave(cluster, gateway)
            load.wait_until_steady()


def test_ingest_continues_after_one_of_eight_domains_is_lost(start_cluster):
    """Neither repair nor garbage may take the space that ingest needs.

    New data has three copies and replaces data that has two, so a full turnover would fill the survivors to 97%. This
    load replaces about a sixth of the data, with 64 chunks per zone as in the benchmark.
    """
    cluster = start_cluster(**CLUSTER_SHAPE, backend="memory")
    arguments = [*LOAD_ARGUMENTS, "--rate=150", "--chunk-size=16KiB", "--max-object-size=16KiB"]
    with run_fleet_load(cluster, arguments) as load:
        kill_nodes(cluster, ["target-0"])
        wait_until(lambda: "capacity_missing" in str(cluster.get_status()["problems"]), "status reports the capacity")
        load.wait_until_steady()
        load.wait_until_steady(duration_s=20, timeout_s=120)
