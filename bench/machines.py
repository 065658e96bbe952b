#!/usr/bin/env python3
"""Runs one machine's part of a benchmark cluster. Run each step on every machine with your own remote execution tool.

The cluster uses plaintext, so it belongs on an isolated network. machine_run.py runs all steps in order, and
machine_report.py evaluates the output directories.
"""

import argparse
import contextlib
import fcntl
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import asdict, dataclass, fields
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import JsonObject
from support.process import BINARY, GENERATOR, REPOSITORY_ROOT, supports_thread_ports

SECRET_KEYS = ("cluster_secret", "access_key_id", "secret_access_key")
PORTS = {"gateway": (7100, 7011), "target": (7002, 7012), "controller": (7003, 7013)}
FAULT_INTERVAL_S = 20


@dataclass
class RooflineServer:
    role: str
    mode: str
    port: int
    next_hop: str | None = None


ROOFLINE_SERVERS = {
    "sink": RooflineServer("target", "sink", 7201),
    "read-sink": RooflineServer("target", "read-sink", 7202),
    "relay": RooflineServer("gateway", "relay", 7203, "sink"),
    "read-relay": RooflineServer("gateway", "read-relay", 7204, "read-sink"),
    "forward": RooflineServer("gateway", "forward", 7205, "relay"),
    "replica": RooflineServer("target", "replica", 7206, "sink"),
    "owner": RooflineServer("gateway", "forward", 7207, "replica"),
}
# The first hops of each phase. `direct` has the hops of random routing and direct replication, and `relayed` those of
# owner routing and relayed replication.
ROOFLINE_PHASES = {
    "reads": ["read-relay"],
    "direct": ["forward"],
    "direct-with-reads": ["forward", "read-relay"],
    "relayed": ["owner"],
    "relayed-with-reads": ["owner", "read-relay"],
}


@dataclass
class Fault:
    roles: tuple[str, ...]
    signal_number: int
    machine_count: int | None  # None for all.
    duration_s: float | None  # Until the restart or resumption. None if the machine is destroyed.
    max_boot_delay_s: float = 0
    is_failure_domain: bool = False  # The machines are those of the first failure domain.


FAULTS = {
    "kill-gateway": Fault(("gateway",), signal.SIGKILL, 1, 8),
    "pause-gateway": Fault(("gateway",), signal.SIGSTOP, 1, 8),
    "kill-8-gateways": Fault(("gateway",), signal.SIGKILL, 8, 8),
    "pause-8-gateways": Fault(("gateway",), signal.SIGSTOP, 8, 8),
    "restart-all-gateways": Fault(("gateway",), signal.SIGKILL, None, 0),
    "kill-2-targets": Fault(("target",), signal.SIGKILL, 2, 8),
    "pause-2-targets": Fault(("target",), signal.SIGSTOP, 2, 8),
    "pause-failure-domain": Fault(("target",), signal.SIGSTOP, None, 25, is_failure_domain=True),
    "kill-all-servers": Fault((*PORTS, "etcd"), signal.SIGKILL, None, 0, max_boot_delay_s=20),
    "destroy-target": Fault(("target",), signal.SIGKILL, 1, None),
    "destroy-2-targets": Fault(("target",), signal.SIGKILL, 2, None),
}


@dataclass
class Layout:
    host: str
    listen_host: str
    etcd_hosts: list[str]
    controller_hosts: list[str]
    gateway_hosts: list[str]
    target_hosts: list[str]
    client_hosts: list[str]
    failure_domains: int
    drives: int
    drive_mib: int
    keepalive: bool
    config_path: str
    data_directory: str
    output_directory: str
    secrets: dict[str, str]

    def list_local_roles(self) -> list[str]:
        return [role for role in PORTS if self.host in getattr(self, f"{role}_hosts")]

    def list_peer_hosts(self) -> list[str]:
        if self.host in self.client_hosts[1:]:
            return self.gateway_hosts
        clients = self.client_hosts if self.host in self.gateway_hosts else self.client_hosts[:1]
        return sorted({*self.etcd_hosts, *self.controller_hosts, *self.gateway_hosts, *self.target_hosts, *clients})

    def list_drive_paths(self) -> list[str]:
        return [f"{self.data_directory}/drive-{index}" for index in range(self.drives)]

    def get_state_path(self, name: str) -> Path:
        return Path(self.config_path).with_name(name)

    def get_s3_environment(self) -> dict[str, str]:
        credentials = {f"AWS_{key.upper()}": self.secrets[key] for key in ("access_key_id", "secret_access_key")}
        return os.environ | credentials | {"AWS_EC2_METADATA_DISABLED": "true"}


def format_urls(hosts: list[str], port: int, path: str = "") -> str:
    return ",".join(f"http://{host}:{port}{path}" for host in hosts)


def format_config(layout: Layout, arguments: argparse.Namespace) -> str:
    settings: JsonObject = {"etcd_endpoints": format_urls(layout.etcd_hosts, 2379).split(",")}
    settings |= layout.secrets | {"allow_plaintext": ["cluster", "etcd", "s3"]}
    settings["gateway.s3_listen"] = f"{layout.listen_host}:9000"
    if supports_thread_ports():
        settings["gateway.s3_thread_port"] = 9001
    for role in layout.list_local_roles():
        settings |= {
            f"{role}.name": f"{role}-{layout.host}",
            f"{role}.advertise_host": layout.host,
            f"{role}.listen": f"{layout.listen_host}:{PORTS[role][0]}",
            f"{role}.metrics_listen": f"{layout.listen_host}:{PORTS[role][1]}",
        }
    if layout.host in layout.target_hosts:
        settings["target.failure_domain"] = f"rack-{layout.target_hosts.index(layout.host) % layout.failure_domains}"
        settings |= {"target.drives": layout.list_drive_paths(), "target.drive_size": f"{layout.drive_mib}MiB"}
    return "\n".join([*(f"{key} = {json.dumps(value)}" for key, value in settings.items()), *arguments.settings, ""])


def configure_machine(arguments: argparse.Namespace) -> Layout:
    arguments.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    arguments.config_path = str(arguments.directory.resolve() / "zonestore.toml")
    arguments.secrets = {key: os.environ[f"ZONESTORE_{key.upper()}"] for key in SECRET_KEYS}
    arguments.etcd_hosts = arguments.etcd_hosts or arguments.controller_hosts
    layout = Layout(**{field.name: getattr(arguments, field.name) for field in fields(Layout)})
    for directory in (layout.data_directory, layout.output_directory):
        Path(directory).mkdir(parents=True, exist_ok=True)
    Path(layout.config_path).write_text(format_config(layout, arguments))
    (arguments.directory / "layout.json").write_text(json.dumps(asdict(layout)))
    start_monitor(layout)
    return layout


def sleep_until(unix_s: float) -> None:
    time.sleep(max(unix_s - time.time(), 0))


def start_daemon(layout: Layout, name: str, command: list[str]) -> None:
    """Does nothing if the daemon is running. A daemon holds the lock of its pid file until it exits."""
    with layout.get_state_path(f"{name}.pid").open("a") as pid_file, contextlib.suppress(BlockingIOError):
        fcntl.flock(pid_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with Path(layout.output_directory, f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[pid_file.fileno()],
                env=layout.get_s3_environment(),
            )
        pid_file.truncate(0)
        pid_file.write(str(process.pid))


def signal_daemon(layout: Layout, name: str, signal_number: int) -> None:
    path = layout.get_state_path(f"{name}.pid")
    with path.open("a") as pid_file:
        try:
            fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            os.kill(int(path.read_text()), signal_number)


def wait_for_daemon(layout: Layout, name: str) -> None:
    with layout.get_state_path(f"{name}.pid").open("a") as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_SH)
        # A child that another thread has just forked would keep the lock until its exec, and prevent the next start.
        fcntl.flock(pid_file, fcntl.LOCK_UN)


def kill_daemon(layout: Layout, name: str) -> None:
    signal_daemon(layout, name, signal.SIGKILL)
    wait_for_daemon(layout, name)


def start_monitor(layout: Layout) -> None:
    command = [sys.executable, str(Path(__file__).with_name("machine_monitor.py"))]
    roles = [role for role in (*PORTS, "etcd", "client") if layout.host in getattr(layout, f"{role}_hosts")]
    command.append(f"--role={'+'.join(roles) or 'other'}")
    command += ["--pid-files", *(str(layout.get_state_path(f"{role}.pid")) for role in roles)]
    if node_roles := layout.list_local_roles():
        command.append(f"--metrics-url={format_urls([layout.host], PORTS[node_roles[0]][1], '/metrics')}")
    command += ["--keepalive-hosts", *(layout.list_peer_hosts() if layout.keepalive else [])]
    start_daemon(layout, "usage", command)


def start_nodes(layout: Layout) -> None:
    start_monitor(layout)
    if layout.host in layout.etcd_hosts:
        options = {
            "name": layout.host,
            "data-dir": f"{layout.data_directory}/etcd",
            "listen-client-urls": f"http://{layout.listen_host}:2379",
            "listen-peer-urls": f"http://{layout.listen_host}:2380",
            "advertise-client-urls": f"http://{layout.host}:2379",
            "initial-advertise-peer-urls": f"http://{layout.host}:2380",
            "initial-cluster": ",".join(f"{host}=http://{host}:2380" for host in layout.etcd_hosts),
            "auto-compaction-retention": "1m",
            "pre-vote": "true",
            "logger": "zap",  # With its default logger, etcd 3.4.23 can panic after a stall.
        }
        start_daemon(layout, "etcd", ["etcd", *(f"--{name}={value}" for name, value in options.items())])
    for role in layout.list_local_roles():
        start_daemon(layout, role, [str(BINARY), role, "--config", layout.config_path])


def record_event(layout: Layout, name: str) -> None:
    with Path(layout.output_directory, "events.log").open("a") as log:
        print(json.dumps({"unix_s": time.time(), "name": name}), file=log)


def boot_machine(layout: Layout, arguments: argparse.Namespace) -> None:
    time.sleep(random.uniform(0, arguments.max_delay))
    start_nodes(layout)
    if arguments.max_delay > 0:
        record_event(layout, "boot")


def create_cluster(layout: Layout, _arguments: argparse.Namespace) -> None:
    subprocess.run([BINARY, "init", "--config", layout.config_path], check=True)


def erase_machine(layout: Layout, _arguments: argparse.Namespace) -> None:
    for name in (*PORTS, "etcd"):
        kill_daemon(layout, name)
    shutil.rmtree(f"{layout.data_directory}/etcd", ignore_errors=True)
    for path in layout.list_drive_paths():
        Path(path).unlink(missing_ok=True)


def inject_fault(layout: Layout, name: str, seed: int, start_unix_s: float) -> None:
    fault = FAULTS[name]
    hosts = sorted({host for role in fault.roles for host in getattr(layout, f"{role}_hosts")})
    if fault.is_failure_domain:
        hosts = layout.target_hosts[:: layout.failure_domains]
    # Every machine draws the same victims.
    if layout.host not in random.Random(seed).sample(hosts, fault.machine_count or len(hosts)):
        return
    sleep_until(start_unix_s)
    record_event(layout, name)
    for role in fault.roles:
        signal_daemon(layout, role, fault.signal_number)
    if fault.duration_s is None:
        return
    time.sleep(fault.duration_s)
    for role in fault.roles:
        if fault.signal_number == signal.SIGSTOP:
            signal_daemon(layout, role, signal.SIGCONT)
        else:
            wait_for_daemon(layout, role)
    if fault.signal_number == signal.SIGKILL:
        boot_machine(layout, argparse.Namespace(max_delay=fault.max_boot_delay_s))


def inject_faults(layout: Layout, arguments: argparse.Namespace) -> None:
    for index, name in enumerate(arguments.faults):
        inject_fault(layout, name, index, arguments.start_at + index * FAULT_INTERVAL_S)


def run_load(layout: Layout, name: str, options: list[str]) -> None:
    command = [str(GENERATOR), "bench", *options, f"--endpoints={format_urls(layout.gateway_hosts, 9000)}"]
    command += [
        f"--client-index={layout.client_hosts.index(layout.host)}",
        f"--client-count={len(layout.client_hosts)}",
        f"--output={layout.output_directory}/{name}.json",
    ]
    if layout.host == layout.client_hosts[0]:
        command.append(f"--metrics-urls={format_urls(layout.target_hosts, PORTS['target'][1], '/metrics')}")
    wait_for_daemon(layout, "client")
    start_daemon(layout, "client", command)
    wait_for_daemon(layout, "client")


def run_main_job(layout: Layout, arguments: argparse.Namespace, capacity_factor: int = 1) -> None:
    history_path = layout.get_state_path(f"{arguments.name}.history")
    capacity_mib = capacity_factor * len(layout.target_hosts) * layout.drives * layout.drive_mib
    options = [f"--capacity={capacity_mib}MiB", f"--open-trips={capacity_mib // 20}", f"--history={history_path}"]
    options += ["--attempt-timeout=2", "--request-timeout=150"]
    run_load(layout, arguments.name, ["fleet", *options, *arguments.options])
    with Path(layout.output_directory, f"{arguments.name}.check").open("w") as output:
        # The report has the waits, by fault, and counts a request without a response as an error.
        command = [str(GENERATOR), "bench", "check", "--json", "--max-wait=0", str(history_path)]
        subprocess.run(command, stdout=output, check=True)


def run_open_trips(layout: Layout, arguments: argparse.Namespace) -> None:
    """A trip has 7 to 14 chunks, so about 90% of the vehicles have an open one."""
    vehicle_count = arguments.vehicles * len(layout.gateway_hosts)
    options = ["fleet", "--appends-only", "--routing=owner", "--warmup=0", "--open-share=0.9", "--no-audit"]
    options += [f"--open-trips={vehicle_count}", f"--live-bytes={6 * vehicle_count * arguments.chunk_kib}KiB"]
    options += [f"--chunk-size={arguments.chunk_kib}KiB", "--attempt-timeout=5"]
    run_load(layout, arguments.name, [*options, *arguments.options])


def list_roofline_peers(layout: Layout, sender_role: str, server_name: str) -> list[str]:
    """Rotates the list by this machine's index, so that all peers get equally many connections."""
    server = ROOFLINE_SERVERS[server_name]
    hosts, senders = (getattr(layout, f"{role}_hosts") for role in (server.role, sender_role))
    offset = senders.index(layout.host) * len(hosts) // len(senders) + 1
    return [f"{host}:{server.port}" for host in hosts[offset:] + hosts[:offset]]


def run_roofline(layout: Layout, arguments: argparse.Namespace) -> None:
    program = str(GENERATOR.with_name("roofline"))
    os.environ.update(ROOFLINE_LISTEN_HOST=layout.listen_host, ROOFLINE_CONGESTION_CONTROL="cubic")
    servers = {name: server for name, server in ROOFLINE_SERVERS.items() if server.role in layout.list_local_roles()}
    for name, server in servers.items():
        peers = list_roofline_peers(layout, server.role, server.next_hop) if server.next_hop else []
        start_daemon(layout, name, [program, server.mode, str(server.port), *peers])
    period_s = arguments.seconds + 2
    for index, (phase, first_hops) in enumerate(ROOFLINE_PHASES.items()):
        sleep_until(arguments.start_at + index * period_s)
        for first_hop in first_hops if layout.host in layout.client_hosts else []:
            mode = "read-source" if first_hop == "read-relay" else "source"
            command = [program, mode, "48", "4", str(arguments.seconds)]
            start_daemon(layout, f"roofline-{phase}-{mode}", command + list_roofline_peers(layout, "client", first_hop))
    sleep_until(arguments.start_at + len(ROOFLINE_PHASES) * period_s)
    for name in servers:
        kill_daemon(layout, name)


def run_audit(layout: Layout, arguments: argparse.Namespace) -> None:
    command = [sys.executable, "-m", "audit", *arguments.options]
    command.append(f"--endpoints={format_urls(layout.gateway_hosts, 9000)}")
    command.append(f"--locate-command={BINARY} locate --config {layout.config_path}")
    os.execve(sys.executable, command, layout.get_s3_environment() | {"PYTHONPATH": str(REPOSITORY_ROOT / "tests")})


def summarize_status(status: JsonObject) -> JsonObject:
    loads: Counter[str] = Counter()
    for entry in status["ranges"]:
        loads[entry["owner"]] += entry["load"]
    return {
        "health": status["health"],
        "fill": round(status["fill"], 3),
        "free": round(status["free_bytes"] / max(status["capacity_bytes"], 1), 3),
        "under_replicated": status["under_replicated_segments"],
        "term": status["controller_term"],
        "failovers": status["failover_count"],
        "changes": status["planned_change_count"],
        "nodes_up": sum(node["state"] == "up" for node in status["nodes"]),
        "objects": sum(entry["object_count"] for entry in status["ranges"]),
        "ranges": len(status["ranges"]),
        "owners": len(loads),
        "busiest_to_mean": round(max(loads.values(), default=0) * len(loads) / max(loads.total(), 1), 2),
        "problems": sorted({problem["code"] for problem in status["problems"]}),
    }


def fetch_status(layout: Layout) -> JsonObject:
    command = [str(BINARY), "status", "--json", "--config", layout.config_path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        return {"health": "unknown", "problems": [result.stderr.strip()]}
    return summarize_status(json.loads(result.stdout))


def record_statuses(layout: Layout, is_done: Callable[[], bool]) -> None:
    with Path(layout.output_directory, "status.log").open("a") as log:
        while not is_done():
            print(json.dumps(fetch_status(layout) | {"unix_s": round(time.time(), 1)}), file=log, flush=True)
            time.sleep(1)


def watch_status(layout: Layout, arguments: argparse.Namespace) -> None:
    deadline = time.monotonic() + arguments.seconds
    record_statuses(layout, lambda: time.monotonic() > deadline)


def wait_until_healthy(layout: Layout, arguments: argparse.Namespace) -> None:
    deadline = time.monotonic() + arguments.seconds
    node_count = len(layout.gateway_hosts) + len(layout.target_hosts)
    while (status := fetch_status(layout))["health"] != "ok" or status["nodes_up"] < node_count:
        if time.monotonic() > deadline:
            sys.exit(f"node_count={node_count} nodes are not healthy after seconds={arguments.seconds}: {status}")
        time.sleep(1)


PARAMETERS: dict[str, JsonObject] = {
    "name": {"help": "identifies the load or fault in the report"},
    "faults": {"nargs": "+", "choices": FAULTS},
    "options": {"nargs": argparse.REMAINDER},
    "--seconds": {"type": int, "default": 8, "help": "the duration or timeout"},
    "--start-at": {"type": float, "default": 0, "help": "Unix time"},
    "--max-delay": {"type": float, "default": 0, "help": "first wait for a random time of up to this many seconds"},
    "--chunk-kib": {"type": int, "default": 2, "help": "of the appends to open trips"},
    "--vehicles": {"type": int, "default": 50_000, "help": "per gateway"},
}
STEPS: dict[str, tuple[Callable[[Layout, argparse.Namespace], None], str, str]] = {
    "start": (boot_machine, "--max-delay", "start those of this machine's nodes that are not running"),
    "init": (create_cluster, "", "create the cluster, on one machine, after the first start or an erase"),
    "erase": (erase_machine, "", "kill this machine's nodes and delete their data"),
    "wait": (wait_until_healthy, "--seconds", "wait until every node is up and the health is ok"),
    "watch": (watch_status, "--seconds", "record the status every second, on one machine that does not fail"),
    "roofline": (run_roofline, "--start-at --seconds", "measure bare TCP over the hops of appends and reads"),
    "main-job": (run_main_job, "name options", "run this client's share of `bench fleet`, and check its history"),
    "open-trips": (
        run_open_trips,
        "--chunk-kib --vehicles name options",
        "append to production's number of trips per gateway",
    ),
    "load": (
        lambda layout, arguments: run_load(layout, arguments.name, arguments.options),
        "name options",
        "run this client's share of `zonestore bench OPTIONS`",
    ),
    "finish": (lambda layout, _: signal_daemon(layout, "client", signal.SIGINT), "", "skip to the load's final reads"),
    "audit": (run_audit, "options", "run `python3 -m audit OPTIONS` on the cluster"),
    "faults": (inject_faults, "--start-at faults", f"inject one fault every {FAULT_INTERVAL_S} s"),
    "mark": (lambda layout, arguments: record_event(layout, arguments.name), "name", "record another fault's start"),
}


def add_layout_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host", required=True, help="this machine")
    parser.add_argument("--listen-host", default="0.0.0.0")
    for role in (*PORTS, "client"):
        parser.add_argument(f"--{role}-hosts", nargs="+", required=True)
    parser.add_argument("--etcd-hosts", nargs="+", help="by default the controller hosts")
    parser.add_argument("--data-directory", required=True)
    parser.add_argument("--output-directory", required=True, help="for logs and reports")
    parser.add_argument("--failure-domains", type=int, default=16)
    parser.add_argument("--drives", type=int, default=12, help="per target")
    parser.add_argument("--drive-mib", type=int, default=128)
    parser.add_argument("--keepalive", action="store_true", help="for networks that close idle tunnels")
    parser.add_argument("--settings", nargs="*", default=[], help="lines of TOML, such as gateway.threads=2")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds this machine's configuration and histories")
    steps = parser.add_subparsers(dest="step", required=True)
    configure = steps.add_parser("configure", help="write the configuration, with the secrets in ZONESTORE_* variables")
    add_layout_arguments(configure)
    for name, (_, parameters, description) in STEPS.items():
        step = steps.add_parser(name, help=description)
        for parameter in parameters.split():
            step.add_argument(parameter, **PARAMETERS[parameter])
    arguments = parser.parse_args()
    if arguments.step == "configure":
        configure_machine(arguments)
    else:
        layout = Layout(**json.loads((arguments.directory / "layout.json").read_text()))
        STEPS[arguments.step][0](layout, arguments)


if __name__ == "__main__":
    main()
