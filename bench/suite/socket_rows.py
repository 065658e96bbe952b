"""A row that counts the sockets of a cluster with many gateway threads."""

import contextlib
import time
from collections import Counter
from pathlib import Path

from support.cluster import Cluster

from suite.fleet_rows import describe_cpu, scale_rates
from suite.results import Figure
from suite.testbed import Testbed, join_values, list_phases

SHAPE = {"gateways": 16, "threads": 8, "targets": 96, "drives": 1}
# In the first phase GC recovers from the saturating warm-up. 0 is a closed loop.
RATES_PER_CORE = (250, 250, 0)
MIN_PHASE_DURATION_S = 15  # Longer than the lifetime of an idle connection.


def count_sockets(cluster: Cluster) -> Counter[str]:
    counts: Counter[str] = Counter()
    for node in cluster.list_nodes():
        for path in Path(f"/proc/{node['pid']}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                counts[node["role"]] += path.readlink().name.startswith("socket:")
    return counts


def measure_many_threads(testbed: Testbed) -> list[Figure]:
    rates = scale_rates(RATES_PER_CORE)
    duration_s = max(testbed.duration_s, MIN_PHASE_DURATION_S)
    samples: list[tuple[float, Counter[str]]] = []
    with (
        testbed.run_cluster(**SHAPE, drive_size=testbed.capacity_bytes // SHAPE["targets"]) as cluster,
        testbed.start_load(cluster, "fleet", rate=join_values(rates), duration=duration_s, connections=256) as load,
    ):
        load.wait_for_measure_phase()
        while load.process.poll() is None:
            samples.append((time.time(), count_sockets(cluster)))
            time.sleep(2)
        report = load.wait_for_report()
    figures = []
    for name, phase in zip(("open loop", "closed loop"), list_phases(report)[1:], strict=True):
        start_s = phase["start_unix_s"]
        counts = max((row for unix_s, row in samples if 0 <= unix_s - start_s < duration_s), key=Counter.total)
        detail = ", ".join(f"{role} {count:,}" for role, count in sorted(counts.items()))
        figures += [Figure(f"sockets, {name}", counts.total(), detail=detail), describe_cpu(f"append, {name}", phase)]
    return figures
