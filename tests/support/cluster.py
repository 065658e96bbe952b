"""A local cluster of real processes, controlled through the zonestore command."""

import contextlib
import json
import os
import signal
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.ports import reserve_port_block
from support.process import BINARY, run_command, wait_until

JsonObject = dict[str, Any]


def is_process_running(pid: int) -> bool:
    """A process releases its ports and files only when its last thread has exited."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status


def format_flags(options: JsonObject) -> list[str]:
    """The option drive_size="1GiB" becomes --drive-size=1GiB, and True becomes a bare flag."""
    return [f"--{name.replace('_', '-')}{'' if value is True else f'={value}'}" for name, value in options.items()]


def sum_metric(url: str, metric_name: str, **labels: str) -> float:
    """Returns the sum of the series of `metric_name` that have all `labels`."""
    with urllib.request.urlopen(url, timeout=30) as response:
        samples = [line.rpartition(" ") for line in response.read().decode().splitlines()]
    pairs = [f'{name}="{value}"' for name, value in labels.items()]
    return sum(
        float(value)
        for series, _, value in samples
        if series.partition("{")[0] == metric_name and all(pair in series for pair in pairs)
    )


class Cluster:
    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.base_port = base_port

    def run_command(self, *arguments: object) -> str:
        return run_command(BINARY, *arguments, "--dir", self.directory)

    def run_json_command(self, *arguments: object) -> JsonObject:
        output: JsonObject = json.loads(self.run_command(*arguments, "--json"))
        return output

    def start(self, **options: object) -> None:
        self.run_command("cluster", "up", *format_flags(options))

    def stop(self) -> None:
        self.run_command("cluster", "down")

    def read_description(self) -> JsonObject:
        description: JsonObject = json.loads((self.directory / "cluster.json").read_text())
        return description

    @property
    def endpoints(self) -> list[str]:
        return list(self.read_description()["endpoints"])

    @property
    def credentials(self) -> dict[str, str]:
        description = self.read_description()
        return {name: description[name] for name in ("access_key_id", "secret_access_key")}

    def list_nodes(self, role: str | None = None) -> list[JsonObject]:
        return [node for node in self.read_description()["nodes"] if role in (None, node["role"])]

    def get_node(self, name: str) -> JsonObject:
        return next(node for node in self.list_nodes() if node["name"] == name)

    def start_node(self, name: str) -> None:
        self.run_command("cluster", "start", name)

    def signal_node(self, name: str, signal_number: int) -> None:
        """With SIGKILL or SIGTERM, returns once the process has exited."""
        pid = self.get_node(name)["pid"]
        if not pid:
            raise ProcessLookupError(f"node {name} is not running")
        os.kill(pid, signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            wait_until(lambda: not is_process_running(pid), f"node {name} exits")

    def configure_gateways(self, key: str, value: object) -> None:
        """Restarts each gateway with another setting in its [gateway] section."""
        for gateway in self.list_nodes("gateway"):
            path = self.directory / "config" / f"{gateway['name']}.toml"
            path.write_text(path.read_text().replace("[gateway]", f"[gateway]\n{key} = {json.dumps(value)}"))
            self.signal_node(gateway["name"], signal.SIGTERM)
            self.start_node(gateway["name"])

    def get_status(self) -> JsonObject:
        return self.run_json_command("status")

    def locate_object(self, bucket: str, key: str) -> JsonObject:
        return self.run_json_command("locate", bucket, key)

    def issue_credentials(self, bucket: str, prefix: str, actions: str) -> JsonObject:
        scope = [f"--bucket={bucket}", f"--prefix={prefix}", f"--actions={actions}", "--expires-in=1h"]
        return self.run_json_command("credential", "issue", *scope)

    def sum_metric(self, node_name: str, metric_name: str, **labels: str) -> float:
        return sum_metric(self.get_node(node_name)["metrics_url"], metric_name, **labels)

    def delete_data(self) -> None:
        """Frees the disk space of a stopped cluster, and keeps its logs."""
        for path in list(self.directory.rglob("*")):
            if path.is_file() and path.suffix != ".log":
                path.unlink()


@contextlib.contextmanager
def run_cluster_at_port(directory: Path, base_port: int, **options: object) -> Iterator[Cluster]:
    """Starts a cluster with the `options` of Cluster.start, and removes it at the end."""
    cluster = Cluster(directory, base_port)
    try:
        cluster.start(base_port=base_port, **options)
        yield cluster
    finally:
        if (directory / "cluster.json").exists():
            cluster.stop()
        cluster.delete_data()


@contextlib.contextmanager
def run_cluster(directory: Path, **options: object) -> Iterator[Cluster]:
    """Calls run_cluster_at_port with a free block of ports, and a zone size that is independent of the shape."""
    options = {"zone_size": "4MiB"} | options
    with reserve_port_block() as base_port, run_cluster_at_port(directory, base_port, **options) as cluster:
        yield cluster
