"""The processes of production_rig.py: the product's gateways and controller, and targets on synthetic drives."""

import argparse
import contextlib
import json
import os
import re
import secrets
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import JsonObject, format_flags, sum_metric
from support.ports import reserve_port_block
from support.process import BINARY, run_command, wait_until

PROGRAM = BINARY.with_name("production_rig")
ITERATION_PATTERN = re.compile(
    r"long iteration: thread=(?!synthetic).* monotonic_s=([\d.]+) cpu_ms=([\d.]+) page_faults=(\d+)"
)
MAX_ITERATION_MS = 5
TIMEOUT_S = 600
LOADER_COUNT = 8
# Production's 400,000 appends/s and 30 GB/s of reads, for 3 of its 320 targets.
APPEND_RATE_PER_TRIPLE = 3750
READ_RATE_PER_TRIPLE = 281e6


class RigCluster:
    def __init__(self, directory: Path, base_port: int, arguments: argparse.Namespace) -> None:
        self.directory = directory
        self.arguments = arguments
        self.gateways = [f"gateway-{index}" for index in range(arguments.gateways)]
        self.targets = [f"target-{index}" for index in range(3 * arguments.triples)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.next_port = base_port
        self.etcd_url, self.etcd_peer_url = (f"http://{self.allocate_address()}" for _ in range(2))
        self.s3_addresses = {name: self.allocate_address() for name in self.gateways}
        self.metrics_addresses = {
            name: self.allocate_address() for name in ["controller", *self.gateways, *self.targets]
        }
        self.write_configs()

    def allocate_address(self, port_count: int = 1) -> str:
        self.next_port += port_count
        return f"127.0.0.1:{self.next_port - port_count}"

    def write_configs(self) -> None:
        def format_table(table: JsonObject) -> str:
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

        common: JsonObject = {
            key: secrets.token_hex(16) for key in ("cluster_secret", "access_key_id", "secret_access_key")
        }
        common["etcd_endpoints"] = [self.etcd_url]
        if pem_path := self.arguments.cluster_tls_file:
            common |= {f"cluster_{name}_file": str(pem_path) for name in ("certificate", "private_key", "ca")}
        for name, metrics_address in self.metrics_addresses.items():
            table: JsonObject = {
                "name": name,
                "listen": self.allocate_address(self.arguments.threads),
                "metrics_listen": metrics_address,
            }
            if name in self.gateways:
                table |= {"threads": self.arguments.threads, "s3_listen": self.s3_addresses[name]}
            elif name in self.targets:
                table |= {
                    "threads": self.arguments.target_threads,
                    "failure_domain": name,
                    "drives": [str(self.directory / name)],
                }
            role = name.partition("-")[0]
            (self.directory / f"{name}.toml").write_text(f"{format_table(common)}[{role}]\n{format_table(table)}")

    def get_config_flag(self, name: str = "controller") -> str:
        return f"--config={self.directory / name}.toml"

    def make_rig_command(self, command: str, name: str = "controller") -> list[str]:
        arguments = self.arguments
        names = (
            "drives",
            "zones",
            "active_zones",
            "zone_size",
            "zone_format",
            "ranges",
            "vehicles_per_range",
            "chunks_per_trip",
        )
        options = {name: getattr(arguments, name) for name in names}
        options |= {"targets": len(self.targets), "aged_zones": arguments.zones - arguments.free_zones}
        segment_count = options["aged_zones"] * arguments.drives * arguments.triples
        options["segments_per_range"] = int(
            segment_count / max(arguments.ranges_per_triple * arguments.triples, arguments.ranges)
        )
        if arguments.code:
            options["zero_content"] = True
        if name in self.targets:
            options["index"] = self.targets.index(name)
        return [str(PROGRAM), command, self.get_config_flag(name), "--fixed-ranges", *format_flags(options)]

    def make_node_command(self, name: str) -> list[str]:
        if name != "etcd":
            return self.make_rig_command(name.partition("-")[0], name)
        options = dict.fromkeys(["listen_client_urls", "advertise_client_urls"], self.etcd_url)
        options |= dict.fromkeys(["listen_peer_urls", "initial_advertise_peer_urls"], self.etcd_peer_url)
        options |= {"initial_cluster": f"default={self.etcd_peer_url}", "data_dir": str(self.directory / "etcd")}
        return ["etcd", "--auto-compaction-retention=1m", *format_flags(options)]

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            with (self.directory / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(self.make_node_command(name), stdout=log, stderr=log)

    def stop_nodes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def create_cluster(self) -> None:
        run_command(BINARY, "init", self.get_config_flag())

    def set_code(self, code: str) -> None:
        run_command(BINARY, "coding", code, self.get_config_flag())

    def count_survivor_bytes(self) -> float:
        return self.sum_target_metric("zonestore_drive_written_bytes_total", kind="survivor")

    def convert_data(self) -> None:
        def is_converted() -> bool:
            initial_bytes = self.count_survivor_bytes()
            time.sleep(5)
            return self.count_survivor_bytes() == initial_bytes

        self.wait_until_balanced()
        self.set_code(self.arguments.code)
        wait_until(is_converted, "GC has stopped", 10 * TIMEOUT_S)

    def get_status(self) -> JsonObject:
        status: JsonObject = json.loads(run_command(BINARY, "status", "--json", self.get_config_flag()))
        return status

    def declare_lost(self, name: str) -> None:
        def is_down() -> bool:
            return any(node["name"] == name and node["state"] == "down" for node in self.get_status()["nodes"])

        wait_until(is_down, f"{name} is down", TIMEOUT_S)
        run_command(BINARY, "declare-lost", name, self.get_config_flag())

    def wait_for_nodes(self, names: list[str]) -> None:
        def are_up() -> bool:
            nodes = [node for node in self.get_status()["nodes"] if node["role"] == "gateway" or node["drives"]]
            return {node["name"] for node in nodes if node["state"] == "up"} >= set(names)

        wait_until(are_up, f"{names} are up", TIMEOUT_S)

    def wait_until_healthy(self) -> JsonObject:
        status: JsonObject = {}

        def is_healthy() -> bool:
            exited_names = [name for name, process in self.processes.items() if process.poll() is not None]
            assert not exited_names, f"{exited_names} have exited"
            status.update(self.get_status())
            return status["health"] == "ok" and all(entry["is_index_loaded"] for entry in status["ranges"])

        wait_until(is_healthy, "health is ok and every index is loaded", TIMEOUT_S)
        return status

    def wait_until_balanced(self) -> None:
        """A range that moves loads its index again, which is not part of any scenario."""

        def is_balanced() -> bool:
            change_count = self.wait_until_healthy()["planned_change_count"]
            time.sleep(1.5)
            return bool(self.get_status()["planned_change_count"] == change_count)

        wait_until(is_balanced, "no range moves", TIMEOUT_S)

    def create_aged_cluster(self) -> None:
        self.start_nodes(["etcd"])
        self.create_cluster()
        self.start_nodes(["controller", *self.targets])
        self.wait_for_nodes(self.targets)
        self.stop_nodes(["controller", *self.targets])
        for name in self.targets:
            run_command(*self.make_rig_command("age", name))
        self.start_nodes(["controller", *self.targets, *self.gateways])
        self.wait_for_nodes(self.targets + self.gateways)
        command = [*self.make_rig_command("load"), f"--loaders={LOADER_COUNT}"]
        with ThreadPoolExecutor(LOADER_COUNT) as pool:
            list(
                pool.map(
                    lambda index: run_command(*command, f"--index={index}", timeout_s=TIMEOUT_S), range(LOADER_COUNT)
                )
            )

        def count_serving_ranges() -> int:
            return sum(
                entry["state"] == "serving" and entry["object_count"] > 0 for entry in self.get_status()["ranges"]
            )

        # Ranges without a previous owner would all go to the first thread that starts.
        wait_until(lambda: count_serving_ranges() >= self.arguments.ranges, "every range has an owner", TIMEOUT_S)
        if self.arguments.code:
            self.convert_data()
        self.stop_nodes(list(self.processes))

    def reopen_aged_zones(self) -> None:
        """Removes the footers that stopped targets have written to the active aged zones."""
        for path in self.directory.glob("target-*/drive-*/[0-9]*"):
            if int(path.name) >= self.arguments.zones:
                path.unlink()

    @contextlib.contextmanager
    def run_traffic(self, *flags: str) -> Iterator[JsonObject]:
        """Yields once the load has started. Leaving the context waits for its end, and fills in the result."""
        endpoints = [f"--endpoint=http://{address}" for address in self.s3_addresses.values()]
        result: JsonObject = {}
        command = [*self.make_rig_command("traffic"), *endpoints, *flags]
        with (
            (self.directory / "traffic.log").open("a") as log,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process,
        ):
            assert process.stdout
            assert process.stdout.readline(), "the traffic did not start; see traffic.log"
            yield result
            assert process.wait() == 0, "the traffic failed; see traffic.log"
            result.update(json.load(process.stdout))

    @contextlib.contextmanager
    def run_main_job(self, duration_s: float) -> Iterator[JsonObject]:
        """Like run_traffic, with the result of the appends. Readers have a process of their own."""
        scale = self.arguments.load * self.arguments.triples
        with (
            self.run_traffic(f"--duration={duration_s}", f"--append-rate={scale * APPEND_RATE_PER_TRIPLE}") as result,
            self.run_traffic(f"--duration={duration_s}", f"--read-rate={scale * READ_RATE_PER_TRIPLE}") as reads,
        ):
            yield result
        result["served_bytes"] = reads["served_bytes"]

    def rebuild_etcd(self) -> JsonObject:
        start_time = time.monotonic()
        command = [str(BINARY), "rebuild", self.get_config_flag(), f"--targets={len(self.targets)}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            _, status, usage = os.wait4(process.pid, 0)
        assert status == 0, "the rebuild failed"
        return {
            "rebuild_s": round(time.monotonic() - start_time, 1),
            "rebuild_cpu_s": round(usage.ru_utime + usage.ru_stime, 2),
            "rebuild_resident_mib": usage.ru_maxrss >> 10,
            "read_mb_per_target": self.count_read_megabytes(),
        }

    def count_read_megabytes(self) -> int:
        """Returns what a target has read since its start, on average and without scrubbing."""
        scrubbed_bytes = self.sum_target_metric("zonestore_scrubbed_bytes_total")
        return round(
            (self.sum_target_metric("zonestore_drive_read_bytes_total") - scrubbed_bytes) / 1e6 / len(self.targets)
        )

    def sum_target_metric(self, metric_name: str, **labels: str) -> float:
        return sum(
            sum_metric(f"http://{self.metrics_addresses[name]}/metrics", metric_name, **labels) for name in self.targets
        )

    def read_cpu_seconds(self) -> dict[str, float]:
        """Returns the CPU time of each role, without that of the synthetic drives."""
        seconds: dict[str, float] = defaultdict(float)
        for name, process in self.processes.items():
            for path in Path(f"/proc/{process.pid}/task").glob("*/stat"):
                thread_name, _, fields = path.read_text().rpartition(")")
                if "synthetic" not in thread_name:
                    role = "target connections" if "rpc-" in thread_name else name.partition("-")[0]
                    seconds[role] += sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
        return seconds

    def read_resident_bytes(self, name: str) -> int:
        return int(Path(f"/proc/{self.processes[name].pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    def summarize_iterations(self, start_time: float) -> JsonObject:
        """Covers the event loop iterations since `start_time`. A role is omitted if none took 2 ms."""
        iterations = defaultdict(list)
        for name in self.metrics_addresses:
            for end_time, cpu_ms, fault_count in ITERATION_PATTERN.findall(self.read_log(name)):
                if float(end_time) >= start_time:
                    iterations[name.partition("-")[0]].append((float(cpu_ms), int(fault_count)))
        return {
            f"{role}_iterations": {
                "longest_ms": max(values)[0],
                "longest_without_page_fault_ms": max((cpu_ms for cpu_ms, count in values if count == 0), default=None),
                "long_count": sum(cpu_ms > MAX_ITERATION_MS for cpu_ms, _ in values),
            }
            for role, values in iterations.items()
        }

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()


def copy_data(source_directory: Path, destination_directory: Path) -> None:
    for path in filter(Path.is_dir, source_directory.iterdir()):
        shutil.copytree(path, destination_directory / path.name)


@contextlib.contextmanager
def run_rig_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[RigCluster]:
    """Yields a cluster with aged drives. At the end it deletes the data, and keeps the logs."""
    with reserve_port_block() as base_port:
        rig = RigCluster(directory, base_port, arguments)
        try:
            if arguments.image and arguments.image.exists():
                copy_data(arguments.image, directory)
            else:
                rig.create_aged_cluster()
                if arguments.image:
                    copy_data(directory, arguments.image)
            rig.start_nodes(["etcd", "controller", *rig.gateways, *rig.targets])
            yield rig
        finally:
            rig.stop_nodes(list(rig.processes))
            for path in filter(Path.is_dir, directory.iterdir()):
                shutil.rmtree(path)
