#!/usr/bin/env python3
"""Runs the whole benchmark of docs/scale.md on separate machines, with the steps of machines.py.

Start `run` once on every machine, with the same options apart from --host and the same ZONESTORE_* secrets. Afterwards
collect the output directories for machine_report.py. `rehearse` does all of that on this machine's loopback addresses.
"""

import argparse
import contextlib
import functools
import json
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import machines
from machine_barrier import Barrier
from machines import Layout
from support.process import BINARY

PARTS = ("roofline", "owner", "random", "open-trips", "reads", "faults", "coded")
FAULT_NAMES = (
    "kill-gateway",
    "pause-gateway",
    "restart-all-gateways",
    "pause-failure-domain",
    "kill-all-servers",
    "destroy-2-targets",
)
FAULT_LOAD_SHARE = 0.7  # Of the peak with owner routing.
HEALTH_TIMEOUT_S = 120
ROOFLINE_START_DELAY_S = 10  # Until the slowest machine listens.
MAX_LOAD_DURATION_S = 3600


class MachineRun:
    """One machine's part. Every machine passes the same sequence of barriers."""

    def __init__(self, layout: Layout, options: argparse.Namespace) -> None:
        self.layout = layout
        self.options = options
        self.is_client = layout.host in layout.client_hosts
        self.is_leader = layout.host == layout.client_hosts[0]
        hosts = {host for role in (*machines.PORTS, "etcd", "client") for host in getattr(layout, f"{role}_hosts")}
        self.barrier = Barrier(layout.client_hosts[0], layout.listen_host if self.is_leader else None, len(hosts))
        self.peak_rate: float = options.peak_rate

    def run_part(self, name: str) -> None:
        if self.is_leader:
            print(time.strftime("%H:%M:%S"), name, flush=True)
        if name == "roofline":
            start_at = self.barrier.wait_for_all().start_unix_s + ROOFLINE_START_DELAY_S
            machines.run_roofline(self.layout, argparse.Namespace(start_at=start_at, seconds=self.options.roofline))
            return
        # A killed target must keep its data.
        backend = "file" if name == "faults" else self.options.backend
        settings = [*self.options.settings, f'target.backend="{backend}"']
        Path(self.layout.config_path).write_text(
            machines.format_config(self.layout, argparse.Namespace(settings=settings))
        )
        with self.run_new_cluster():
            if name == "open-trips":
                self.measure_load(self.run_open_trips)
            elif name == "reads":
                for routing in ("keep-alive", "random"):
                    self.measure_load(functools.partial(self.run_reads, routing))
            elif name == "faults":
                self.run_faults(name, self.options.faults, capacity_factor=1)
            elif name == "coded":
                if self.is_leader:
                    command = [BINARY, "coding", self.options.coding, "--config", self.layout.config_path]
                    subprocess.run(command, check=True)
                self.run_faults(name, ["destroy-target"], capacity_factor=2)
            else:
                self.measure_peak(routing=name)

    @contextlib.contextmanager
    def run_new_cluster(self) -> Iterator[None]:
        """The leader records the status meanwhile."""
        machines.erase_machine(self.layout, self.options)
        self.barrier.wait_for_all()
        machines.start_nodes(self.layout)
        self.barrier.wait_for_all()
        ended = threading.Event()
        if self.is_leader:
            machines.create_cluster(self.layout, self.options)
            machines.wait_until_healthy(self.layout, argparse.Namespace(seconds=HEALTH_TIMEOUT_S))
            threading.Thread(target=machines.record_statuses, args=[self.layout, ended.is_set], daemon=True).start()
        self.barrier.wait_for_all()
        yield
        self.barrier.wait_for_all()
        ended.set()

    def run_main_job(self, name: str, options: list[str], capacity_factor: int = 1) -> None:
        if self.is_client:
            options = [*self.options.load_options.split(), *options]
            machines.run_main_job(self.layout, argparse.Namespace(name=name, options=options), capacity_factor)

    @contextlib.contextmanager
    def keep_load_running(self, run_load: Callable[[list[str]], None]) -> Iterator[float]:
        """Yields the time from which all generators are in the phase `measure`. They stay in it until the exit."""
        log_path = Path(self.layout.output_directory, "client.log")
        log_size = log_path.stat().st_size if log_path.exists() else 0
        load = ThreadPoolExecutor(1).submit(run_load, [f"--duration={MAX_LOAD_DURATION_S}"])
        while not load.done() and not (log_path.exists() and b"measure " in log_path.read_bytes()[log_size:]):
            time.sleep(1)
        yield self.barrier.wait_for_all().start_unix_s
        machines.signal_daemon(self.layout, "client", signal.SIGINT)
        load.result()

    def measure_load(self, run_load: Callable[[list[str]], None]) -> None:
        with self.keep_load_running(run_load) as start_unix_s:
            machines.sleep_until(start_unix_s + self.options.duration)

    def measure_peak(self, routing: str) -> None:
        options = [f"--routing={routing}", f"--warmup={self.options.warmup}"]
        self.measure_load(lambda duration: self.run_main_job(routing, options + duration))
        rate = 0
        if self.is_client:
            report = json.loads(Path(self.layout.output_directory, f"{routing}.json").read_text())
            timeline = next(phase["timeline"] for phase in report["phases"] if phase["name"] == "measure")
            intervals = timeline[-round(self.options.duration / report["timeline_interval_s"]) - 1 : -1]
            rate = sum(interval["count"] for interval in intervals) / self.options.duration
        total_rate = self.barrier.wait_for_all(rate).total
        if routing == "owner":
            self.peak_rate = self.peak_rate or total_rate

    def run_open_trips(self, duration: list[str]) -> None:
        if not self.is_client:
            return
        rate = self.options.trip_rate * len(self.layout.gateway_hosts)
        options = ["--threads=1", "--connections=512", f"--rate={rate}", *duration]
        machines.run_open_trips(
            self.layout,
            argparse.Namespace(
                name="open-trips", chunk_kib=self.options.chunk_kib, vehicles=self.options.vehicles, options=options
            ),
        )

    def run_reads(self, routing: str, duration: list[str]) -> None:
        if self.is_client:
            options = ["trip-read", "--attempt-timeout=5", f"--routing={routing}", *self.options.read_options.split()]
            machines.run_load(self.layout, f"reads-{routing}", options + duration)

    def run_faults(self, name: str, fault_names: list[str], capacity_factor: int) -> None:
        options = ["--routing=owner", "--warmup=0", "--max-connections=512"]
        options.append(f"--rate={FAULT_LOAD_SHARE * self.peak_rate:.0f}")
        with self.keep_load_running(lambda duration: self.run_main_job(name, options + duration, capacity_factor)):
            for seed, fault_name in enumerate(fault_names):
                start_unix_s = self.barrier.wait_for_all().start_unix_s + self.options.pause
                machines.inject_fault(self.layout, fault_name, seed, start_unix_s)
            # The last fault destroys targets, whose repair starts after the restart grace period.
            machines.sleep_until(self.barrier.wait_for_all().start_unix_s + self.options.repair)


def run_machine(options: argparse.Namespace) -> None:
    if options.peak_rate == 0 and "owner" not in options.parts and {"faults", "coded"} & set(options.parts):
        sys.exit("the parts faults and coded need the part owner, or --peak-rate")
    layout = machines.configure_machine(options)
    try:
        run = MachineRun(layout, options)
        for name in PARTS:
            if name in options.parts:
                run.run_part(name)
        run.barrier.wait_for_all()
        time.sleep(1)  # The leader's process sends the last replies.
    finally:
        machines.erase_machine(layout, options)
        for name in ("client", "usage", *machines.ROOFLINE_SERVERS):
            machines.kill_daemon(layout, name)


def rehearse_run(options: argparse.Namespace, run_options: list[str]) -> None:
    counts = {"controller": 1, "gateway": options.gateways, "target": options.targets, "client": options.clients}
    hosts = {
        role: [f"127.{17 + number}.{index // 200}.{1 + index % 200}" for index in range(count)]
        for number, (role, count) in enumerate(counts.items())
    }
    shared_options = [word for role, row in hosts.items() for word in (f"--{role}-hosts", *row)]
    shared_options += ["--drives=2", "--drive-mib=64", "--settings", 'target.zone_size="1MiB"', "gateway.threads=2"]
    shared_options += ["--duration=5", "--roofline=1", "--pause=8", "--repair=30", "--trip-rate=200", "--vehicles=500"]
    # A higher fill would leave no room for the data of the destroyed targets.
    shared_options.append("--load-options=--threads=1 --connections=16 --fill=0.6")
    shared_options.append("--read-options=--threads=1 --connections=4 --trips=4 --trip-size=8MiB")
    environment = os.environ | {f"ZONESTORE_{key.upper()}": secrets.token_hex(16) for key in machines.SECRET_KEYS}
    directory = options.directory.resolve()
    with contextlib.ExitStack() as stack:
        processes = []
        for host in (host for row in hosts.values() for host in row):
            command = [sys.executable, __file__, "run", str(directory / "state" / host), *shared_options, *run_options]
            command += [f"--host={host}", f"--listen-host={host}", f"--data-directory={directory / 'data' / host}"]
            command.append(f"--output-directory={directory / 'output' / host}")
            processes.append(stack.enter_context(subprocess.Popen(command, env=environment)))
            stack.callback(processes[-1].terminate)
        failure_count = sum(process.wait() != 0 for process in processes)
    if failure_count > 0:
        sys.exit(f"machine_count={failure_count} have failed")
    subprocess.run([sys.executable, Path(__file__).with_name("machine_report.py"), directory / "output"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    run.add_argument("directory", type=Path, help="holds this machine's configuration and histories")
    machines.add_layout_arguments(run)
    run.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS, help="each has a new cluster")
    run.add_argument("--load-options", default="--threads=2 --connections=128", help="of each main job's generator")
    run.add_argument("--read-options", default="--threads=2 --connections=16 --trips=3200 --trip-size=32MiB")
    run.add_argument("--faults", nargs="+", choices=machines.FAULTS, default=FAULT_NAMES, help="of the part faults")
    run.add_argument("--backend", choices=("memory", "file"), default="memory", help="of all parts but faults")
    run.add_argument("--peak-rate", type=float, default=0, help="in place of the result of the part owner")
    run.add_argument("--duration", type=int, default=60, help="seconds per measurement")
    run.add_argument("--warmup", type=float, default=1, help="turnovers of the live bytes before a measurement")
    run.add_argument("--roofline", type=int, default=8, help="seconds per measurement of bare TCP")
    run.add_argument("--pause", type=int, default=30, help="seconds of load before each fault")
    run.add_argument("--repair", type=int, default=90, help="seconds of load after the last fault")
    run.add_argument("--trip-rate", type=int, default=8334, help="appends/s per gateway in the part open-trips")
    run.add_argument("--coding", default="9+3", help="the policy of the part coded")
    for name in ("--chunk-kib", "--vehicles"):
        run.add_argument(name, **machines.PARAMETERS[name])
    rehearse = commands.add_parser("rehearse", help="further options are passed to each `run`")
    rehearse.add_argument("directory", type=Path)
    for name, count in (("--gateways", 3), ("--targets", 32), ("--clients", 2)):
        rehearse.add_argument(name, type=int, default=count)
    options, run_options = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.command == "rehearse":
        rehearse_run(options, run_options)
    else:
        run_machine(parser.parse_args())


if __name__ == "__main__":
    main()
