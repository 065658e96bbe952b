"""Runs clusters on the server cores, and the load generator on the other cores."""

import contextlib
import csv
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from support.cluster import Cluster, JsonObject, format_flags, run_cluster_at_port
from support.ports import reserve_port_block
from support.process import REPOSITORY_ROOT, wait_until

PORT_COUNT = 600  # Enough for the nodes of the row `wide`.
TIMELINE_INTERVAL_S = 0.1
# ZONESTORE_BINARY selects only the servers, so that two versions receive the same load.
GENERATOR = os.environ.get("ZONESTORE_GENERATOR", REPOSITORY_ROOT / "build/release/bin/zonestore")


@dataclass
class Store:
    """The generator's options and environment variables that select a store."""

    options: JsonObject
    environment: Mapping[str, str]


@dataclass
class Load:
    """A running `zonestore bench`."""

    process: subprocess.Popen[bytes]
    report_path: Path
    log_path: Path
    timeout_s: float

    def wait_for_measure_phase(self) -> None:
        """Also returns if the generator has exited."""
        wait_until(
            lambda: "measure " in self.log_path.read_text() or self.process.poll() is not None,
            f"{self.log_path} shows a measure phase",
            self.timeout_s,
        )

    def wait_for_report(self) -> JsonObject:
        """Raises RuntimeError if a request failed or a response was wrong."""
        wait_until(lambda: self.process.poll() is not None, f"the load of {self.log_path} ends", self.timeout_s)
        if not self.report_path.exists():
            raise RuntimeError(f"the generator wrote no report: {self.log_path.read_text()[-200:]}")
        report: JsonObject = json.loads(self.report_path.read_text())
        if not report["passed"]:
            messages = [f"{phase['name']}: {message}" for phase in report["phases"] for message in phase["messages"]]
            raise RuntimeError(f"{self.log_path.name}: {messages[0]}")
        return report


@dataclass
class Testbed:
    """The resources of one row. This process runs on the server cores, and servers inherit its affinity."""

    client_cores: list[int]
    shape: JsonObject
    cluster_options: JsonObject  # The part of `shape` that the user gave.
    fleet_options: JsonObject
    duration_s: float
    timeout_s: float
    scale: float  # The capacity relative to the benchmark shape. Object counts and sizes follow it.
    peak_rate: float  # Of the main job; 0 if it is not known yet.
    intermediate_fills: list[float]
    fixed_rates: list[float]  # If not empty, they replace the search for a peak rate.
    output_directory: Path
    series_directory: Path

    @property
    def capacity_bytes(self) -> int:
        return int(self.shape["targets"]) * int(self.shape["drives"]) * int(self.shape["drive_size"])

    def scale_count(self, count: int) -> int:
        return round(count * min(self.scale, 1))

    @contextlib.contextmanager
    def create_cluster_directory(self) -> Iterator[Path]:
        """Keeps only the logs afterwards."""
        with tempfile.TemporaryDirectory(prefix="zonestore-compare-") as directory:
            try:
                yield Path(directory)
            finally:
                for logs in Path(directory).glob("logs"):
                    shutil.copytree(logs, self.allocate_path("cluster"))

    @contextlib.contextmanager
    def run_cluster(self, **overrides: object) -> Iterator[Cluster]:
        with (
            self.create_cluster_directory() as directory,
            reserve_port_block(PORT_COUNT) as port,
            run_cluster_at_port(directory, port, **(self.shape | overrides)) as cluster,
        ):
            yield cluster

    def allocate_path(self, name: str) -> Path:
        return self.output_directory / f"{len(list(self.output_directory.iterdir())):02}-{name}"

    @contextlib.contextmanager
    def start_load(self, store: Cluster | Store, workload: str, **options: object) -> Iterator[Load]:
        if isinstance(store, Cluster):
            store = Store({"dir": store.directory}, {})
        if workload == "fleet":
            options = (
                {"capacity": self.capacity_bytes, "threads": len(self.client_cores)} | options | self.fleet_options
            )
        report_path = self.allocate_path(f"{workload}.json")
        log_path = report_path.with_suffix(".log")
        flags = format_flags({"duration": self.duration_s, "output": report_path} | store.options | options)
        command = ["taskset", "-c", join_values(self.client_cores), str(GENERATOR), "bench", workload, *flags]
        with (
            log_path.open("w") as log,
            subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, **store.environment}) as process,
        ):
            try:
                yield Load(process, report_path, log_path, self.timeout_s)
            finally:
                process.kill()

    def run_load(self, store: Cluster | Store, workload: str, **options: object) -> JsonObject:
        with self.start_load(store, workload, **options) as load:
            return load.wait_for_report()

    def run_fleet_on_new_cluster(self, **options: object) -> JsonObject:
        with self.run_cluster() as cluster:
            return self.run_load(cluster, "fleet", **options)

    def write_series(self, name: str, columns: Sequence[str], points: Iterable[Sequence[float]]) -> None:
        """Stores the input of one plot of bench/plot."""
        with (self.series_directory / f"{name}.csv").open("w") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(columns)
            writer.writerows([f"{round(value, 1):g}" for value in point] for point in points)


def join_values(values: Iterable[float]) -> str:
    return ",".join(str(round(value)) for value in values)


def list_phases(report: JsonObject, name: str = "measure") -> list[JsonObject]:
    return [phase for phase in report["phases"] if phase["name"] == name]


def get_timeline_index(phase: JsonObject, unix_s: float) -> int:
    """Requires a timeline with intervals of TIMELINE_INTERVAL_S."""
    return int((unix_s - phase["start_unix_s"]) / TIMELINE_INTERVAL_S)


def get_cpu_us(phase: JsonObject) -> float:
    return float(phase["server_cpu_us_per_operation"]["total"])


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """Returns the user and system time of the processes."""
    rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")
