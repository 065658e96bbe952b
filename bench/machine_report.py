#!/usr/bin/env python3
"""Evaluates a run of machines.py, from a directory that holds a copy of each machine's output directory."""

import argparse
import itertools
import json
import math
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from machine_usage import print_usage
from support.cluster import JsonObject
from support.process import GENERATOR

READS_PER_APPEND = 1.15
MAX_WAIT_S = 10


def load_records(directory: Path, file_name: str) -> list[list[JsonObject]]:
    """Returns each machine's lines of JSON."""
    return [list(map(json.loads, path.read_text().splitlines())) for path in sorted(directory.glob(f"*/{file_name}"))]


def select_window(records: list[JsonObject], start_unix_s: float, end_unix_s: float) -> list[JsonObject]:
    return [record for record in records if start_unix_s <= record["unix_s"] < end_unix_s]


class Run:
    def __init__(self, directory: Path, name: str) -> None:
        self.report_paths = sorted(directory.glob(f"*/{name}.json"))
        self.reports = list(itertools.chain(*load_records(directory, f"{name}.json")))
        self.checks = list(itertools.chain(*load_records(directory, f"{name}.check")))
        self.usages = {
            path.parent.name: list(map(json.loads, path.read_text().splitlines()))
            for path in directory.glob("*/usage.log")
        }
        self.intervals = [
            interval | {"unix_s": phase["start_unix_s"] + (index + 0.5) * report["timeline_interval_s"]}
            for report in self.reports
            for phase in report["phases"]
            for index, interval in enumerate(phase["timeline"])
        ]
        self.start_unix_s = min(interval["unix_s"] for interval in self.intervals)
        self.end_unix_s = max(interval["unix_s"] for interval in self.intervals)
        self.statuses, self.events = (
            select_window(list(itertools.chain(*load_records(directory, log))), self.start_unix_s, self.end_unix_s)
            for log in ("status.log", "events.log")
        )
        # Each controller term counts its failovers from zero.
        for previous, status in itertools.pairwise(status for status in self.statuses if status.get("term")):
            status["new_failovers"] = status["failovers"] - previous["failovers"] * (status["term"] == previous["term"])

    def format_window(self, start_unix_s: float, end_unix_s: float) -> str:
        """A wait belongs to the window in which it ends."""
        intervals = select_window(self.intervals, start_unix_s, end_unix_s)
        statuses = select_window(self.statuses, start_unix_s, end_unix_s)
        totals: Counter[str] = Counter()
        for interval in intervals:
            totals.update(interval)
        duration_s = max(end_unix_s - start_unix_s, 1)
        return (
            f"at={start_unix_s - self.start_unix_s:.0f}+{duration_s:.0f}s rate={totals['count'] / duration_s:.0f} "
            f"read_mb_s={totals['read_bytes'] / duration_s / 1e6:.0f} "
            f"longest_wait_s={max((interval['longest_wait_us'] for interval in intervals), default=0) / 1e6:.2f} "
            f"retries={totals['retry_count']} errors={totals['error_count']} "
            f"fill={max((status.get('fill', 0) for status in statuses), default=0)} "
            f"failovers={sum(status.get('new_failovers', 0) for status in statuses)} "
            f"health={dict(Counter(status['health'] for status in statuses))} "
            f"problems={dict(Counter(problem for status in statuses for problem in status['problems']))}"
        )

    def print_phases(self) -> None:
        command = [GENERATOR, "bench", "merge", "--json", *self.report_paths]
        merged = json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=False).stdout)
        print(f"generator_count={len(self.reports)} passed={merged['passed']}")
        for index, phase in enumerate(merged["phases"]):
            parts = [report["phases"][index] for report in self.reports]
            starts = [part["start_unix_s"] for part in parts]
            ends = [part["start_unix_s"] + part["duration_s"] for part in parts]
            print(f"{phase['name']}: {self.format_window(min(starts), max(ends))}")
            names = "offered_rate rate unsent_count violation_count write_amplification gc_network_share"
            figures = " ".join(f"{name}={phase[name]:.6g}" for name in names.split() if phase[name] is not None)
            print(f"    {figures} start_skew_s={max(starts) - min(starts):.1f} latency_ms={phase['latency_ms']}")
            if phase["retry_causes"] or phase["messages"]:
                print(f"    retry_causes={phase['retry_causes']} messages={phase['messages'][:3]}")
            start_unix_s = min(starts)
            median_end, most_end = (sorted(ends)[math.ceil(share * len(ends)) - 1] for share in (0.5, 0.9))
            print(
                f"    generators ended after: 50% {median_end - start_unix_s:.1f} s, "
                f"90% {most_end - start_unix_s:.1f} s, all {max(ends) - start_unix_s:.1f} s"
            )
            # Some generators start `measure` while the others are still warming up.
            window = (max(starts), min(ends)) if phase["name"] == "measure" else (start_unix_s, most_end)
            print(f"    {'while all' if phase['name'] == 'measure' else 'until 90% of the'} generators ran: ", end="")
            print(self.format_window(*window))
            hosts_by_end = [path.parent.name for _, path in sorted(zip(ends, self.report_paths, strict=True))]
            print_usage(self.usages, *window, hosts_by_end)

    def print_faults(self) -> None:
        times: dict[str, list[float]] = defaultdict(list)
        for event in sorted(self.events, key=lambda event: event["unix_s"]):
            times[event["name"]].append(event["unix_s"])
        windows = itertools.pairwise([*(row[0] for row in times.values()), self.end_unix_s])
        for (name, row), window in zip(times.items(), windows, strict=True):
            print(f"{name} ({len(row)} events in {row[-1] - row[0]:.1f} s): {self.format_window(*window)}")
            long_waits = [
                interval["unix_s"]
                for interval in select_window(self.intervals, *window)
                if interval["longest_wait_us"] > MAX_WAIT_S * 1e6
            ]
            if long_waits:
                print(f"    waits over {MAX_WAIT_S} s ended {max(long_waits) - row[-1]:.0f} s after the last event")
            print_repair(select_window(self.statuses, *window), row[0])

    def print_checks(self) -> None:
        totals = {name: sum(check[name] for check in self.checks) for name in ("event_count", "violation_count")}
        print(f"checked_history_count={len(self.checks)} {totals}")
        if self.checks and len(self.checks) != len(self.reports):
            print(f"INCOMPLETE: report_count={len(self.reports)} differs from checked_history_count")

    def print_timeline(self, step_s: int) -> None:
        for unix_s in range(int(self.start_unix_s), int(self.end_unix_s) + 1, step_s):
            print(unix_s, self.format_window(unix_s, unix_s + step_s))


def print_repair(statuses: list[JsonObject], fault_unix_s: float) -> None:
    counts = {status["unix_s"] - fault_unix_s: status["under_replicated"] for status in statuses if status.get("term")}
    peak_count = max(counts.values(), default=0)
    if peak_count == 0:
        return
    figures = []
    for percent in (5, 50, 90, 98, 100):
        last_s = max(time_s for time_s, count in counts.items() if 100 * count > peak_count * (100 - percent))
        figures.append(f"{percent}%: " + next((f"{time_s:.0f} s" for time_s in counts if time_s > last_s), "never"))
    print(f"    of {peak_count} under-replicated segments, restored after the event: {', '.join(figures)}")


def print_roofline(directory: Path) -> None:
    def sum_rates(name: str) -> int:
        return sum(int(path.read_text().split()[-2]) for path in directory.glob(f"*/roofline-{name}.log"))

    read_rate = sum_rates("reads-read-source")
    print(f"reads: {read_rate} chunks/s")
    for phase in ("direct", "relayed"):
        append_rate = sum_rates(f"{phase}-source")
        # Closed loops cannot hold the main job's ratio, so reads are converted to appends by their separate rates.
        read_cost = append_rate / read_rate
        job_cost = 1 + READS_PER_APPEND * read_cost
        concurrent_rate = sum_rates(f"{phase}-with-reads-source")
        concurrent_rate += round(read_cost * sum_rates(f"{phase}-with-reads-read-source"))
        print(
            f"{phase}: {append_rate} appends/s alone; the main job has {append_rate / job_cost:.0f} appends/s by the "
            f"separate rates, and {concurrent_rate / job_cost:.0f} by the concurrent rates"
        )


def print_report(directory: Path, name: str, timeline_step_s: int | None) -> None:
    print(f"== {name}")
    if name == "roofline":
        print_roofline(directory)
    elif timeline_step_s:
        Run(directory, name).print_timeline(timeline_step_s)
    else:
        run = Run(directory, name)
        run.print_checks()
        run.print_faults()
        run.print_phases()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("names", nargs="*", help="the names of loads, or roofline; by default all")
    parser.add_argument("--timeline", type=int, metavar="SECONDS", help="print a timeline with this step instead")
    arguments = parser.parse_args()
    names = sorted({path.stem for path in arguments.directory.glob("*/*.json")})
    if any(arguments.directory.glob("*/roofline-*.log")):
        names.insert(0, "roofline")
    for name in arguments.names or names:
        print_report(arguments.directory, name, arguments.timeline)


if __name__ == "__main__":
    main()
