"""Shows where the machines' time went, from the samples of machine_monitor.py."""

import bisect
import itertools
import statistics
from collections import Counter, defaultdict

from support.cluster import JsonObject

REPLICA_COUNT = 3
STAGES = ("admission", "ordering", "replication", "unlogged")

Rates = dict[str, float]


def compute_rates(samples: list[JsonObject], start_unix_s: float, end_unix_s: float) -> Rates:
    """Returns each counter's increase per second, or nothing if the window has fewer than two samples."""
    times = [sample["unix_s"] for sample in samples]
    samples = samples[bisect.bisect(times, start_unix_s) : bisect.bisect(times, end_unix_s)]
    rates: Rates = defaultdict(float)
    for earlier, later in itertools.pairwise(samples):
        for name in later.keys() - {"role", "unix_s", "free_zones"}:
            # A restart resets the counters of a process.
            increase = max(later[name] - earlier.get(name, 0), 0)
            rates[name] += increase / (samples[-1]["unix_s"] - samples[0]["unix_s"])
    return rates


def average_rates(machines: list[Rates]) -> Rates:
    names = sorted({name for rates in machines for name in rates})
    return defaultdict(float, {name: statistics.fmean(rates[name] for rates in machines) for name in names})


def compute_load(rates: Rates) -> float:
    """The share of the cores' time that was not idle."""
    used_s = rates["busy_s"] + rates["steal_s"] + rates["iowait_s"]
    return used_s / max(used_s + rates["idle_s"], 1e-9)


def format_time_shares(rates: Rates) -> str:
    """`kernel` is mostly socket calls, and `other` is the time of other processes, such as a network tunnel."""
    seconds = {"compute": rates["process_user_s"], "kernel": rates["process_system_s"]}
    seconds["other"] = rates["busy_s"] - sum(seconds.values())
    seconds |= {"disk": rates["iowait_s"], "stolen": rates["steal_s"], "idle": rates["idle_s"]}
    return " ".join(f"{name}={value / max(sum(seconds.values()), 1e-9):.0%}" for name, value in seconds.items())


def format_request_times(rates: Rates) -> str:
    """`outside_owner` is the arrival of the body, the wait for a grant, and forwarding."""
    write_rate = max(rates["seconds_count.AppendObject"] + rates["seconds_count.PutObject"], 1e-9)
    write_s = (rates["seconds_sum.AppendObject"] + rates["seconds_sum.PutObject"]) / write_rate
    stages = {stage: rates[f"write_stage_seconds.{stage}"] / write_rate for stage in STAGES}
    stages["outside_owner"] = write_s - sum(stages.values())
    stages["get"] = rates["seconds_sum.GetObject"] / max(rates["seconds_count.GetObject"], 1e-9)
    return "mean ms: " + " ".join(f"{name}={1e3 * value:.1f}" for name, value in stages.items())


def print_group(label: str, machines: list[Rates], has_all_counters: bool) -> None:
    rates = average_rates(machines)
    print(f"    {label} ({len(machines)}): {format_time_shares(rates)}")
    if rates["s3_written_mb"] + rates["s3_read_mb"] > 0:
        print(f"        {format_request_times(rates)}")
    names = [name for name in rates if (has_all_counters and not name.endswith("_s")) or name.endswith("_mb")]
    print("        per second: " + " ".join(f"{name}={rates[name]:.3g}" for name in names if rates[name] >= 0.05))


def print_usage(
    usages: dict[str, list[JsonObject]], start_unix_s: float, end_unix_s: float, clients_by_end: list[str]
) -> None:
    """Prints the mean of each role's machines, and of its slowest tenth."""
    by_role: dict[str, dict[str, Rates]] = defaultdict(dict)
    totals: Counter[str] = Counter()
    for host, samples in usages.items():
        if rates := compute_rates(samples, start_unix_s, end_unix_s):
            by_role[samples[0]["role"]][host] = rates
            totals.update(rates)
    if totals["s3_written_mb"] > 0:
        print(f"    write_amplification={totals['drive_written_mb'] / totals['s3_written_mb'] / REPLICA_COUNT:.2f}")
    free_zone_counts = sorted(
        sample["free_zones"]
        for samples in usages.values()
        for sample in samples
        if start_unix_s <= sample["unix_s"] < end_unix_s and "free_zones" in sample
    )
    if len(free_zone_counts) > 1:
        print(f"    deciles of a target's free zones: {statistics.quantiles(free_zone_counts, n=10)}")
    for role, machines in sorted(by_role.items()):
        print_group(role, list(machines.values()), has_all_counters=True)
        if role == "client":
            label, ranked = "the last to end", [machines[host] for host in clients_by_end if host in machines]
        elif role == "gateway":
            label = "with the longest requests"
            ranked = sorted(
                machines.values(), key=lambda rates: rates["seconds_sum.AppendObject"] + rates["seconds_sum.GetObject"]
            )
        else:
            label, ranked = "the least idle", sorted(machines.values(), key=compute_load)
        print_group(f"  {label}", ranked[-max(len(ranked) // 10, 1) :], has_all_counters=False)
