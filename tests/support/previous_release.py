"""Runs nodes of earlier releases, whose binaries `scripts/test` builds from the repository's history."""

import contextlib
import signal
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.cluster import Cluster, format_flags
from support.ports import reserve_port_block
from support.process import REPOSITORY_ROOT, run_command

CLUSTER_VERSION = 3  # Of the current release.


@dataclass(frozen=True)
class Release:
    name: str
    cluster_version: int

    @property
    def binary(self) -> Path:
        return (REPOSITORY_ROOT / f"build/zonestore-{self.name}").resolve()

    def make_skip_mark(self) -> pytest.MarkDecorator:
        return pytest.mark.skipif(not self.binary.exists(), reason=f"{self.binary} has not been built")


OLDEST_RELEASE = Release("0.3.0", cluster_version=1)  # Of those whose nodes can connect to the current ones.
PREVIOUS_RELEASE = Release("0.4.0", cluster_version=2)
RELEASE_PARAMETERS = [
    pytest.param(release, id=release.name, marks=release.make_skip_mark())
    for release in (OLDEST_RELEASE, PREVIOUS_RELEASE)
]


def run_cluster_command(binary: Path, cluster: Cluster, *arguments: object) -> str:
    return run_command(binary, *arguments, "--dir", cluster.directory)


@contextlib.contextmanager
def run_previous_cluster(release: Release, directory: Path, **options: object) -> Iterator[Cluster]:
    """Like run_cluster. The nodes run the binary of `release`, and the methods of the result run the current one."""
    with reserve_port_block() as base_port, contextlib.ExitStack() as stack:
        cluster = Cluster(directory, base_port)
        stack.callback(cluster.delete_data)
        stack.callback(cluster.stop)
        run_cluster_command(release.binary, cluster, "cluster", "up", *format_flags(options | {"base_port": base_port}))
        yield cluster


def restart_node(cluster: Cluster, name: str, binary: Path, signal_number: int = signal.SIGTERM) -> None:
    cluster.signal_node(name, signal_number)
    run_cluster_command(binary, cluster, "cluster", "start", name)
