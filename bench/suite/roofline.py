"""Measures R, the server CPU per append of bench/roofline.cc."""

import contextlib
import os
import socket
import subprocess

from support.ports import is_listening, reserve_port_block
from support.process import REPOSITORY_ROOT, run_command, wait_until

from suite.testbed import read_cpu_seconds

ROOFLINE = REPOSITORY_ROOT / "build/release/bin/roofline"
CONNECTION_COUNT = 32
PIPELINE_DEPTH = 1
DURATION_S = 2


def wait_for_listener(port: int) -> None:
    wait_until(lambda: is_listening(port), f"the roofline listens on port {port}")


def measure_roofline_us(congestion_control: str | None = None) -> float:
    """Runs the source, the relay and three sinks on this process's cores. The source's CPU time does not count."""
    environment = dict(os.environ)
    if congestion_control:
        environment["ROOFLINE_CONGESTION_CONTROL"] = congestion_control
    with reserve_port_block() as relay_port, contextlib.ExitStack() as stack:
        sink_ports = [relay_port + index for index in (1, 2, 3)]
        commands = [["sink", str(port)] for port in sink_ports]
        commands.append(["relay", str(relay_port), *(f"127.0.0.1:{port}" for port in sink_ports)])
        pids = []
        for command in commands:
            process = stack.enter_context(subprocess.Popen([ROOFLINE, *command], env=environment))
            stack.callback(process.kill)
            pids.append(process.pid)
        for port in (*sink_ports, relay_port):
            wait_for_listener(port)
        start_cpu_s = read_cpu_seconds(pids)
        source = [ROOFLINE, "source", CONNECTION_COUNT, PIPELINE_DEPTH, DURATION_S, f"127.0.0.1:{relay_port}"]
        append_count = int(run_command(*source, environment=environment).split()[0])
        return (read_cpu_seconds(pids) - start_cpu_s) * 1e6 / append_count


def measure_rooflines_us() -> dict[str, float]:
    """Returns the cost with the host's default congestion control and, if this user may select it, with CUBIC."""
    costs_us = {"default": measure_roofline_us()}
    with contextlib.suppress(PermissionError), socket.socket() as probe:
        probe.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        costs_us["cubic"] = measure_roofline_us("cubic")
    return costs_us
