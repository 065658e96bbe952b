#!/usr/bin/env python3
"""Runs one machine's part of a benchmark cluster. Run each step on every machine with your own remote execution tool.

The cluster uses plaintext, so it belongs on an isolated network.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter
from dataclasses import asdict, dataclass, fields
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import JsonObject
from support.process import BINARY, REPOSITORY_ROOT

SECRET_KEYS = ("cluster_secret", "access_key_id", "secret_access_key")
PORTS = {"gateway": (7100, 7011), "target": (7002, 7012), "controller": (7003, 7013)}


@dataclass
class Layout:
    host: str
    controller_hosts: list[str]
    gateway_hosts: list[str]
    target_hosts: list[str]
    client_hosts: list[str]
    config_path: str
    data_directory: str
    output_directory: str
    secrets: dict[str, str]

    def list_local_roles(self) -> list[str]:
        return [role for role in PORTS if self.host in getattr(self, f"{role}_hosts")]

    def get_s3_environment(self) -> dict[str, str]:
        credentials = {f"AWS_{key.upper()}": self.secrets[key] for key in ("access_key_id", "secret_access_key")}
        return os.environ | credentials | {"AWS_EC2_METADATA_DISABLED": "true"}


def format_urls(hosts: list[str], port: int, path: str = "") -> str:
    return ",".join(f"http://{host}:{port}{path}" for host in hosts)


def format_config(layout: Layout, arguments: argparse.Namespace) -> str:
    settings: JsonObject = {"etcd_endpoints": format_urls(layout.controller_hosts, 2379).split(",")}
    settings |= layout.secrets | {"allow_plaintext": ["cluster", "etcd", "s3"], "gateway.s3_listen": "0.0.0.0:9000"}
    for role in layout.list_local_roles():
        settings |= {
            f"{role}.name": f"{role}-{layout.host}",
            f"{role}.advertise_host": layout.host,
            f"{role}.listen": f"0.0.0.0:{PORTS[role][0]}",
            f"{role}.metrics_listen": f"0.0.0.0:{PORTS[role][1]}",
        }
    if layout.host in layout.target_hosts:
        settings["target.failure_domain"] = f"rack-{layout.target_hosts.index(layout.host) % arguments.failure_domains}"
        settings["target.drives"] = [f"{layout.data_directory}/drive-{index}" for index in range(arguments.drives)]
    return "\n".join([*(f"{key} = {json.dumps(value)}" for key, value in settings.items()), *arguments.settings, ""])


def configure_machine(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    arguments.config_path = str(arguments.directory.resolve() / "zonestore.toml")
    arguments.secrets = {key: os.environ[f"ZONESTORE_{key.upper()}"] for key in SECRET_KEYS}
    layout = Layout(**{field.name: getattr(arguments, field.name) for field in fields(Layout)})
    for directory in (layout.data_directory, layout.output_directory):
        Path(directory).mkdir(parents=True, exist_ok=True)
    Path(layout.config_path).write_text(format_config(layout, arguments))
    (arguments.directory / "layout.json").write_text(json.dumps(asdict(layout)))


def start_daemon(layout: Layout, name: str, command: list[str]) -> None:
    """The lock makes a second start of a running daemon do nothing."""
    lock_path = Path(layout.config_path).with_name(f"{name}.lock")
    with Path(layout.output_directory, f"{name}.log").open("a") as log:
        subprocess.Popen(
            ["flock", "--nonblock", "--no-fork", lock_path, *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def start_nodes(layout: Layout, _options: list[str]) -> None:
    if layout.host in layout.controller_hosts:
        options = {
            "name": layout.host,
            "data-dir": f"{layout.data_directory}/etcd",
            "listen-client-urls": "http://0.0.0.0:2379",
            "listen-peer-urls": "http://0.0.0.0:2380",
            "advertise-client-urls": f"http://{layout.host}:2379",
            "initial-advertise-peer-urls": f"http://{layout.host}:2380",
            "initial-cluster": ",".join(f"{host}=http://{host}:2380" for host in layout.controller_hosts),
            "auto-compaction-retention": "1m",
            "pre-vote": "true",
        }
        start_daemon(layout, "etcd", ["etcd", *(f"--{name}={value}" for name, value in options.items())])
    for role in layout.list_local_roles():
        start_daemon(layout, role, [str(BINARY), role, "--config", layout.config_path])


def run_load(layout: Layout, options: list[str]) -> None:
    command = [str(BINARY), "bench", *options, f"--endpoints={format_urls(layout.gateway_hosts, 9000)}"]
    command += [
        f"--client-index={layout.client_hosts.index(layout.host)}",
        f"--client-count={len(layout.client_hosts)}",
    ]
    if layout.host == layout.client_hosts[0]:
        command.append(f"--metrics-urls={format_urls(layout.target_hosts, PORTS['target'][1], '/metrics')}")
    os.execve(BINARY, command, layout.get_s3_environment())


def run_audit(layout: Layout, options: list[str]) -> None:
    command = [sys.executable, "-m", "audit", *options, f"--endpoints={format_urls(layout.gateway_hosts, 9000)}"]
    command.append(f"--locate-command={BINARY} locate --config {layout.config_path}")
    os.execve(sys.executable, command, layout.get_s3_environment() | {"PYTHONPATH": str(REPOSITORY_ROOT / "tests")})


def format_status(status: JsonObject) -> str:
    loads: Counter[str] = Counter()
    for entry in status["ranges"]:
        loads[entry["owner"]] += entry["load"]
    return (
        f"health={status['health']} fill={status['fill']:.3f} "
        f"free={status['free_bytes'] / max(status['capacity_bytes'], 1):.3f} "
        f"under_replicated={status['under_replicated_segments']} failovers={status['failover_count']} "
        f"changes={status['planned_change_count']} ranges={len(status['ranges'])} owners={len(loads)} "
        f"busiest_to_mean={max(loads.values(), default=0) * len(loads) / max(loads.total(), 1):.2f} "
        f"problems={','.join(sorted({problem['code'] for problem in status['problems']}))}"
    )


def watch_status(layout: Layout, options: list[str]) -> None:
    deadline = time.monotonic() + float(options[0] if options else 1)
    while time.monotonic() < deadline:
        command = [str(BINARY), "status", "--json", "--config", layout.config_path]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        summary = format_status(json.loads(result.stdout)) if result.stdout else result.stderr.strip()
        print(f"{time.time():.0f} {summary}", flush=True)
        time.sleep(1)


def print_timeline(_layout: Layout, options: list[str]) -> None:
    report = json.loads(Path(options[0]).read_text())
    interval_s = report["timeline_interval_s"]
    for phase in report["phases"]:
        for index, interval in enumerate(phase["timeline"] if phase["name"] == "measure" else []):
            print(
                f"{phase['start_unix_s'] + index * interval_s:.0f} rate={interval['count'] / interval_s:.0f} "
                f"longest_wait_s={interval['longest_wait_us'] / 1e6:.2f} retries={interval['retry_count']} "
                f"errors={interval['error_count']}"
            )


STEPS = {
    "start": (start_nodes, "start those of this machine's nodes that are not running"),
    "load": (run_load, "run this client's share of `zonestore bench OPTIONS`"),
    "audit": (run_audit, "run `python3 -m audit OPTIONS` on the cluster"),
    "watch": (watch_status, "print a line of status every second, for OPTIONS seconds"),
    "timeline": (print_timeline, "print the timeline of the JSON report OPTIONS"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds this machine's configuration")
    steps = parser.add_subparsers(dest="step", required=True)
    configure = steps.add_parser("configure", help="write the configuration, with the secrets in ZONESTORE_* variables")
    configure.add_argument("--host", required=True, help="this machine")
    for role in (*PORTS, "client"):
        configure.add_argument(f"--{role}-hosts", nargs="+", required=True)
    configure.add_argument("--data-directory", required=True)
    configure.add_argument("--output-directory", required=True, help="for logs")
    configure.add_argument("--failure-domains", type=int, default=8)
    configure.add_argument("--drives", type=int, default=12, help="per target")
    configure.add_argument("--settings", nargs="*", default=[], help="lines of TOML, such as gateway.threads=2")
    for name, (_, description) in STEPS.items():
        steps.add_parser(name, help=description).add_argument("options", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if arguments.step == "configure":
        configure_machine(arguments)
    else:
        layout = Layout(**json.loads((arguments.directory / "layout.json").read_text()))
        STEPS[arguments.step][0](layout, arguments.options)


if __name__ == "__main__":
    main()
