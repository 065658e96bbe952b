"""Prints this machine's cumulative CPU and network counters as a line of JSON every two seconds, for machines.py."""

import argparse
import contextlib
import itertools
import json
import os
import random
import socket
import threading
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 2
KEEPALIVE_INTERVAL_S = 15
KEEPALIVE_PORT = 7200


def send_keepalives(hosts: list[str]) -> None:
    addresses = [socket.gethostbyname(host) for host in random.sample(hosts, len(hosts))]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        # Binding the port prevents an ICMP reply to each peer's datagram.
        sender.bind(("", KEEPALIVE_PORT))
        for address in itertools.cycle(addresses):
            with contextlib.suppress(OSError):
                sender.sendto(b"", (address, KEEPALIVE_PORT))
            time.sleep(KEEPALIVE_INTERVAL_S / len(addresses))


def read_process_ticks(pid_file: Path) -> int:
    try:
        columns = Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().split()
    except (OSError, ValueError):
        return 0
    user, system = map(int, columns[13:15])
    return user + system


def read_counters(pid_files: list[Path]) -> dict[str, float]:
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {
        "busy_s": user + nice + system + irq + softirq,
        "steal_s": steal,
        "process_s": sum(map(read_process_ticks, pid_files)),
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
    arguments = parser.parse_args()
    if arguments.keepalive_hosts:
        threading.Thread(target=send_keepalives, args=[arguments.keepalive_hosts], daemon=True).start()
    while True:
        sample = {"unix_s": round(time.time(), 2), "role": arguments.role} | read_counters(arguments.pid_files)
        print(json.dumps(sample), flush=True)
        time.sleep(SAMPLE_INTERVAL_S)


if __name__ == "__main__":
    main()
