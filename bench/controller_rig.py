#!/usr/bin/env python3
"""Times the recovery of a real controller and etcd whose gateways, targets and ranges are stubs. See docs/scale.md."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from rig_cluster import PROGRAM, RigCluster
from support.cluster import JsonObject
from support.ports import reserve_port_block
from support.process import run_command, wait_until

DOMAIN_COUNT = 16
TARGETS_PER_PROCESS = 10
RANGES_PER_GATEWAY = 48
STATUS_INTERVAL_S = 0.25


class StubCluster(RigCluster):
    def __init__(self, directory: Path, base_port: int, options: argparse.Namespace) -> None:
        super().__init__(
            directory, base_port, argparse.Namespace(gateways=0, triples=0, threads=1, cluster_tls_file=None)
        )
        self.options = options
        self.stub_gateways = [f"stub-gateway-{index}" for index in range(options.gateways)]
        self.stub_targets = [f"stub-domain-{index}" for index in range(options.targets // TARGETS_PER_PROCESS)]

    def make_node_command(self, name: str) -> list[str]:
        # In a real cluster, no member competes with the controller and etcd for a processor.
        is_server = name in ("controller", "etcd")
        cores = self.options.server_cores if is_server else os.sched_getaffinity(0) - set(self.options.server_cores)
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        if name == "etcd":
            return [*prefix, *super().make_node_command(name)]
        command, _, index = (name, "", "0") if name == "controller" else name.rpartition("-")
        flags = [self.get_config_flag(), f"--index={index}", f"--count={TARGETS_PER_PROCESS}"]
        return [*prefix, str(PROGRAM), command, *flags]

    def add_nodes(self, names: list[str]) -> None:
        self.start_nodes(names)
        node_count: int = sum(
            TARGETS_PER_PROCESS if name in self.stub_targets else name in self.stub_gateways for name in self.processes
        )

        def are_up() -> bool:
            return [node["state"] for node in self.get_status()["nodes"]].count("up") == node_count

        wait_until(are_up, f"node_count={node_count} nodes are up", self.options.timeout)

    def restart_nodes(self, names: list[str]) -> None:
        self.stop_nodes(names)
        self.start_nodes(names)

    def pause_nodes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def measure_phase(self, name: str, start_phase: Callable[[], None], expected_down_count: int = 0) -> None:
        """The phase has recovered when every range serves, and exactly the expected number of nodes is not up."""
        node_count = len(self.stub_gateways) + TARGETS_PER_PROCESS * len(self.stub_targets)
        start_time = time.monotonic()
        start_phase()
        result: JsonObject = {"phase": name, "start_s": round(time.monotonic() - start_time, 1), "recovery_s": None}
        while result["recovery_s"] is None and time.monotonic() - start_time < self.options.timeout:
            time.sleep(STATUS_INTERVAL_S)
            status = self.get_status()
            up_count = sum(node["state"] == "up" for node in status["nodes"])
            serving_count = sum(entry["state"] == "serving" for entry in status["ranges"])
            result |= {"up_count": up_count, "serving_count": serving_count}
            result |= {key: status[key] for key in ("failover_count", "planned_change_count")}
            if self.options.trace:
                codes = sorted({problem["code"] for problem in status["problems"]})
                print(f"{time.monotonic() - start_time:.1f} {up_count=} {serving_count=} {codes}", file=sys.stderr)
            is_serving = serving_count == len(status["ranges"]) and (
                expected_down_count > 0 or status["health"] == "ok"
            )
            if is_serving and up_count == node_count - expected_down_count:
                result["recovery_s"] = round(time.monotonic() - start_time, 1)
        print(json.dumps(result | self.summarize_iterations(start_time)), flush=True)
        if result["recovery_s"] is None:
            sys.exit(f"phase={name} has not recovered within timeout={self.options.timeout} s")
        time.sleep(self.options.settle)

    def measure_steady_state(self) -> None:
        start_time, start_seconds = time.monotonic(), self.read_cpu_seconds()
        time.sleep(self.options.settle)
        cores = {
            f"{role}_cores": round((seconds - start_seconds[role]) / (time.monotonic() - start_time), 2)
            for role, seconds in self.read_cpu_seconds().items()
        }
        socket_count = len(list(Path(f"/proc/{self.processes['controller'].pid}/fd").iterdir()))
        result = {"phase": "steady", **cores, "controller_socket_count": socket_count}
        print(json.dumps(result | self.summarize_iterations(start_time)), flush=True)


def measure_phases(cluster: StubCluster) -> None:
    gateways, targets = cluster.stub_gateways, cluster.stub_targets
    rack = targets[::DOMAIN_COUNT]
    cluster.start_nodes(["etcd"])
    cluster.create_cluster()
    cluster.start_nodes(["controller"])
    for index in range(DOMAIN_COUNT):
        cluster.add_nodes([*targets[index::DOMAIN_COUNT], *gateways[index::DOMAIN_COUNT]])
    cluster.stop_nodes(["controller"])
    run_command(PROGRAM, "stub-roots", cluster.get_config_flag(), f"--count={RANGES_PER_GATEWAY * len(gateways)}")
    cluster.measure_phase("first-assignment", lambda: cluster.start_nodes(["controller"]))
    cluster.measure_steady_state()
    cluster.measure_phase("paused-gateway", lambda: cluster.pause_nodes(gateways[:1]), expected_down_count=1)
    cluster.measure_phase("gateway-returns", lambda: cluster.restart_nodes(gateways[:1]))
    cluster.measure_phase("lost-rack", lambda: cluster.pause_nodes(rack), TARGETS_PER_PROCESS * len(rack))
    cluster.measure_phase("rack-returns", lambda: cluster.restart_nodes(rack))
    cluster.measure_phase("new-controller", lambda: cluster.restart_nodes(["controller"]))
    cluster.measure_phase("all-gateways", lambda: cluster.restart_nodes(gateways))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--gateways", type=int, default=48, help=f"each has 16 threads and {RANGES_PER_GATEWAY} ranges")
    parser.add_argument("--targets", type=int, default=320, help=f"a multiple of {TARGETS_PER_PROCESS}")
    parser.add_argument("--timeout", type=float, default=60, help="seconds for each recovery")
    parser.add_argument("--settle", type=float, default=12, help="seconds between phases")
    cores = sorted(os.sched_getaffinity(0))
    parser.add_argument(
        "--server-cores",
        type=int,
        nargs="+",
        default=cores[: max(1, len(cores) // 4)],
        help="for the controller and etcd",
    )
    parser.add_argument("--trace", action="store_true", help="print each status during a recovery")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="controller-rig-"))
    print(f"logs: {directory}", file=sys.stderr)
    with reserve_port_block() as base_port:
        cluster = StubCluster(directory, base_port, options)
        try:
            measure_phases(cluster)
        finally:
            cluster.stop_nodes(list(cluster.processes))
            shutil.rmtree(directory / "etcd")


if __name__ == "__main__":
    main()
