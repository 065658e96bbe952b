"""Rows that measure other stores, with the same generator and on the same cores."""

import bisect
import contextlib
import tempfile
import time
from collections.abc import Iterator

from support.cluster import JsonObject
from support.process import REPOSITORY_ROOT, run_command, wait_until

from suite.request_rows import describe_rate, list_object_workloads
from suite.results import CPU_US, Figure
from suite.testbed import Store, Testbed, list_phases, read_cpu_seconds

# The peers load a few thousand objects per second, so they get far fewer objects than ZoneStore.
OBJECT_COUNT = 10_000


@contextlib.contextmanager
def run_peer(name: str) -> Iterator[tuple[Store, list[int]]]:
    """Installs and starts a peer with its data in memory, and yields it with its process ids."""
    script = REPOSITORY_ROOT / f"bench/peers/{name}.sh"
    run_command(script, "install", timeout_s=900)
    with tempfile.TemporaryDirectory(prefix=f"{name}-", dir="/dev/shm") as directory:
        try:
            variables = dict(line.split("=", 1) for line in run_command(script, "start", directory).splitlines())
            options = {"endpoints": variables.pop("ENDPOINTS"), "attempt_timeout": 60, "no_audit": True}
            yield Store(options, variables), [int(pid) for pid in run_command(script, "pids", directory).split()]
        finally:
            run_command(script, "stop", directory)


def run_sampled_load(
    testbed: Testbed, store: Store, pids: list[int], workload: str, options: JsonObject
) -> tuple[JsonObject, float]:
    """Returns the measure phase and the CPU seconds of `pids` during it, from samples 50 ms apart."""
    samples: list[tuple[float, float]] = []
    with testbed.start_load(store, workload, **options) as load:

        def take_sample() -> bool:
            has_exited = load.process.poll() is not None
            samples.append((time.time(), read_cpu_seconds(pids)))
            return has_exited

        wait_until(take_sample, f"workload={workload} ends", testbed.timeout_s)
        [phase] = list_phases(load.wait_for_report())
    # Both samples lie inside the phase, so the sampling error favors the peer.
    first = bisect.bisect(samples, (phase["start_unix_s"], 0))
    last = bisect.bisect(samples, (phase["start_unix_s"] + phase["duration_s"], 0)) - 1
    return phase, samples[last][1] - samples[first][1]


def measure_peer(testbed: Testbed, name: str) -> list[Figure]:
    figures = []
    with run_peer(name) as (store, pids):
        for figure_name, workload, options in list_object_workloads(OBJECT_COUNT, OBJECT_COUNT):
            figures.append(describe_rate(figure_name, *run_sampled_load(testbed, store, pids, workload, options)))
        write = describe_rate("64 KiB PUT", *run_sampled_load(testbed, store, pids, "put", {"object_size": "64KiB"}))
    return [Figure(write.name, 1e6 / write.value, CPU_US, detail=write.detail), *figures]
