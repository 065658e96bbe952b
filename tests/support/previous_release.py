"""Runs nodes of the previous release, whose binary `scripts/test` builds from the repository's history."""

import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

from support.cluster import Cluster, format_flags
from support.ports import reserve_port_block
from support.process import REPOSITORY_ROOT, run_command

PREVIOUS_RELEASE = "0.3.0"
PREVIOUS_BINARY = Path(
    os.environ.get("ZONESTORE_PREVIOUS_BINARY", REPOSITORY_ROOT / f"build/zonestore-{PREVIOUS_RELEASE}")
).resolve()


def run_cluster_command(binary: Path, cluster: Cluster, *arguments: object) -> str:
    return run_command(binary, *arguments, "--dir", cluster.directory)


@contextlib.contextmanager
def run_previous_cluster(directory: Path, **options: object) -> Iterator[Cluster]:
    """Like run_cluster. The nodes run PREVIOUS_BINARY, and the methods of the result run the current binary."""
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        cluster = Cluster(directory, base_port)
        stack.callback(cluster.delete_data)
        stack.callback(cluster.stop)
        run_cluster_command(
            PREVIOUS_BINARY, cluster, "cluster", "up", *format_flags(options | {"base_port": base_port})
        )
        yield cluster


def restart_node(cluster: Cluster, name: str, binary: Path, signal_number: int = signal.SIGTERM) -> None:
    cluster.signal_node(name, signal_number)
    run_cluster_command(binary, cluster, "cluster", "start", name)
