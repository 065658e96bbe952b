#!/usr/bin/env python3
"""Runs the controller and etcd with production's counts of members and ranges, which are stubs. See docs/scale.md."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from rig_cluster import PROGRAM, RigCluster
from support.ports import reserve_port_block
from support.process import run_command

GATEWAYS = [f"stub-gateway-{index}" for index in range(48)]
DOMAINS = [f"stub-domain-{index}" for index in range(8)]
PHASE_DURATION_S = 12
# The processes that each phase kills, and those that it then starts.
PHASES: dict[str, tuple[list[str], list[str]]] = {
    "first-start": ([], ["controller", *GATEWAYS, *DOMAINS]),
    "steady": ([], []),
    "one-gateway": (GATEWAYS[:1], GATEWAYS[:1]),
    "all-gateways": (GATEWAYS, GATEWAYS),
    "controller": (["controller"], ["controller"]),
}


class StubCluster(RigCluster):
    def make_node_command(self, name: str) -> list[str]:
        if name == "etcd":
            return super().make_node_command(name)
        command, _, index = (name, "", "0") if name == "controller" else name.rpartition("-")
        return [str(PROGRAM), command, self.get_config_flag(), f"--index={index}"]


def measure_phases(cluster: StubCluster) -> None:
    cluster.start_nodes(["etcd"])
    cluster.create_cluster()
    run_command(PROGRAM, "stub-roots", cluster.get_config_flag())
    for name, (killed_names, started_names) in PHASES.items():
        start_time = time.monotonic()
        cluster.stop_nodes(killed_names)
        cluster.start_nodes(started_names)
        time.sleep(PHASE_DURATION_S)
        result = {"phase": name, **cluster.summarize_iterations(start_time)}
        start_time = time.monotonic()
        status = cluster.wait_until_healthy()
        result |= {"node_count": len(status["nodes"]), "range_count": len(status["ranges"])}
        print(json.dumps(result | {"status": cluster.summarize_iterations(start_time)}), flush=True)


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="controller-rig-"))
    print(f"logs: {directory}", file=sys.stderr)
    with reserve_port_block() as base_port:
        shape = argparse.Namespace(gateways=0, triples=0, threads=1, cluster_tls_file=None)
        cluster = StubCluster(directory, base_port, shape)
        try:
            measure_phases(cluster)
        finally:
            cluster.stop_nodes(list(cluster.processes))
            shutil.rmtree(directory / "etcd")


if __name__ == "__main__":
    main()
