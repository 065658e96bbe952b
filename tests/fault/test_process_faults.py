"""Killed, paused and restarted processes under load."""

import signal
import time

import pytest
from support.fault_scenario import BUCKET, run_scenario
from support.faults import (
    crash_nodes,
    find_active_controller,
    find_busiest_gateway,
    find_etcd_leader,
    kill_nodes,
    list_names,
    pause_nodes,
    wait_until_healthy,
    wait_until_ranges_leave,
)
from support.process import wait_until
from support.s3 import expect_error

each_fault = pytest.mark.parametrize("inject_fault", [crash_nodes, pause_nodes])
each_replication = pytest.mark.parametrize("replication", ["direct", "relay"])
three_coordinators = pytest.mark.parametrize("coordinators", [3])


def count_fenced_requests(cluster):
    return sum(cluster.sum_metric(name, "zonestore_fenced_appends_total") for name in list_names(cluster, "target"))


def test_killed_gateway(cluster):
    with run_scenario(cluster) as scenario:
        gateway = find_busiest_gateway(cluster)
        with crash_nodes(cluster, [gateway]):
            wait_until_ranges_leave(cluster, gateway)
            scenario.load.wait_until_steady()


@each_replication
def test_targets_reject_resumed_gateway(cluster):
    with run_scenario(cluster) as scenario:
        gateway = find_busiest_gateway(cluster)
        with pause_nodes(cluster, [gateway]):
            wait_until_ranges_leave(cluster, gateway)
            scenario.load.wait_until_steady()
            fenced_count = count_fenced_requests(cluster)
            # Without the controller and etcd, only the targets can stop the previous owner.
            with pause_nodes(cluster, list_names(cluster, "controller") + list_names(cluster, "etcd")):
                cluster.signal_node(gateway, signal.SIGCONT)
                wait_until(lambda: count_fenced_requests(cluster) > fenced_count, "a target rejects the gateway")


@each_fault
@each_replication
def test_two_failed_targets(cluster, inject_fault):
    with run_scenario(cluster) as scenario:
        targets = scenario.get_witness_targets()[:2]
        with inject_fault(cluster, targets):
            for replica_targets in scenario.check_placement(scenario.add_witness()):
                assert set(replica_targets).isdisjoint(targets)
            scenario.check_witnesses()
            scenario.load.wait_until_steady()
        wait_until_healthy(cluster)


@each_fault
@three_coordinators
def test_gateway_two_targets_controller_and_etcd_leader_fail_at_once(cluster, inject_fault):
    with run_scenario(cluster) as scenario:
        gateway = find_busiest_gateway(cluster)
        others = [*scenario.get_witness_targets()[:2], find_active_controller(cluster), find_etcd_leader(cluster)]
        with inject_fault(cluster, [gateway, *others]):
            scenario.load.wait_until_steady()
            wait_until_ranges_leave(cluster, gateway)
        wait_until_healthy(cluster)


@three_coordinators
def test_reads_continue_without_etcd_quorum(cluster):
    with run_scenario(cluster, max_wait_s=0) as scenario, crash_nodes(cluster, list_names(cluster, "etcd")[:2]):
        time.sleep(5)
        for key, content in scenario.witnesses.items():
            assert scenario.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read() == content


def test_all_gateways_killed(cluster):
    with run_scenario(cluster), crash_nodes(cluster, list_names(cluster, "gateway")):
        pass


def test_cluster_up_after_every_process_is_killed(cluster):
    with run_scenario(cluster, max_wait_s=0) as scenario:
        for _ in range(2):
            kill_nodes(cluster, list_names(cluster))
            cluster.start()
            scenario.load.wait_until_steady()
        wait_until_healthy(cluster)


def test_writes_are_refused_with_two_failure_domains(cluster):
    with (
        run_scenario(cluster, max_wait_s=0) as scenario,
        crash_nodes(cluster, list_names(cluster, "target")[2:]),
        expect_error(503, "SlowDown"),
    ):
        scenario.create_client(0, attempt_count=1).put_object(Bucket=BUCKET, Key="refused", Body=b"two copies")


@three_coordinators
def test_rolling_restart(cluster):
    with run_scenario(cluster):
        for name in list_names(cluster):
            cluster.signal_node(name, signal.SIGTERM)
            cluster.start_node(name)
            wait_until_healthy(cluster)
