"""Prints this machine's cumulative CPU, network and node counters as lines of JSON, for machines.py."""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import random
import re
import socket
import threading
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

SAMPLE_INTERVAL_S = 3
KEEPALIVE_INTERVAL_S = 15
KEEPALIVE_PORT = 7200
# The groups of a match form the name of a counter, which is summed over all other labels.
METRIC_PATTERNS = (
    r'(write_stage_seconds)_total{stage="(\w+)"',
    r's3_request_(seconds_sum|seconds_count){operation="(AppendObject|PutObject|GetObject)"',
    r"(s3_read_bytes|s3_written_bytes|chunk_cache_hit_bytes|drive_written_bytes|drive_read_bytes)_total",
    r"target_(free_zones)",  # The only gauge.
    r"(write_throttle_seconds|read_throttle_seconds|drive_flush_seconds)_(?:total|sum)",
    r'events_total{event="(log|root|reader|relay|allocator|target_monitor|write_queue)\.(\w+)"',
)


def send_keepalives(hosts: list[str]) -> None:
    addresses = [socket.gethostbyname(host) for host in random.sample(hosts, len(hosts))]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        # Binding the port prevents an ICMP reply to each peer's datagram.
        sender.bind(("", KEEPALIVE_PORT))
        for address in itertools.cycle(addresses):
            with contextlib.suppress(OSError):
                sender.sendto(b"", (address, KEEPALIVE_PORT))
            time.sleep(KEEPALIVE_INTERVAL_S / len(addresses))


def read_process_ticks(pid_file: Path) -> list[int]:
    """Returns the user and the system time."""
    try:
        return list(map(int, Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().split()[13:15]))
    except (OSError, ValueError):
        return [0, 0]


def fetch_metrics(url: str) -> dict[str, float]:
    with urllib.request.urlopen(url, timeout=SAMPLE_INTERVAL_S) as response:
        text = response.read().decode()
    counters: dict[str, float] = defaultdict(float)
    for pattern in METRIC_PATTERNS:
        for *words, value in re.findall(rf"^zonestore_{pattern}.* (\S+)$", text, re.MULTILINE):
            counters[".".join(words)] += float(value) / (10**6 if words[0].endswith("bytes") else 1)
    return {name.replace("bytes", "mb"): round(value, 1) for name, value in counters.items()}


def read_counters(pid_files: list[Path]) -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    process_ticks = list(map(read_process_ticks, pid_files))
    ticks = {
        "busy_s": user + nice + system + irq + softirq,
        "idle_s": idle,
        "iowait_s": iowait,
        "steal_s": steal,
        "process_user_s": sum(row[0] for row in process_ticks),
        "process_system_s": sum(row[1] for row in process_ticks),
    }
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names, values, strict=True))
    counters = {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *columns = line.replace(":", " ").split()
        if interface != "lo" and int(columns[0]) > 0:
            counters[f"{interface}_mb"] = (int(columns[0]) + int(columns[8])) // 10**6
            counters[f"{interface}_packets"] = int(columns[1]) + int(columns[9])
    return counters | {"retransmits": int(tcp["RetransSegs"])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", required=True)
    parser.add_argument("--pid-files", nargs="*", type=Path, default=[], help="the processes to measure")
    parser.add_argument("--keepalive-hosts", nargs="*", default=[], help="each gets a datagram every 15 s")
    parser.add_argument("--metrics-url", help="of the node on this machine")
    arguments = parser.parse_args()
    if arguments.keepalive_hosts:
        threading.Thread(target=send_keepalives, args=[arguments.keepalive_hosts], daemon=True).start()
    metrics: dict[str, float] = {}
    while True:
        if arguments.metrics_url:
            with contextlib.suppress(OSError, http.client.HTTPException):  # A fault has stopped the node.
                metrics = fetch_metrics(arguments.metrics_url)
        sample = {"unix_s": round(time.time(), 2), "role": arguments.role} | read_counters(arguments.pid_files)
        print(json.dumps(sample | metrics), flush=True)
        time.sleep(SAMPLE_INTERVAL_S)


if __name__ == "__main__":
    main()
