"""Rows that measure trip reads, small objects and many connections."""

from collections.abc import Iterator

from support.cluster import JsonObject

from suite.latency_rows import compare_latency, count_failovers
from suite.results import CPU_US, PER_CORE, Figure
from suite.testbed import Testbed, get_cpu_us, list_phases

CHUNK_BYTES = 64 << 10
VEHICLE_COUNT = 15_000
APPEND_INTERVAL_S = 5


def measure_trip_reads(testbed: Testbed) -> list[Figure]:
    chunk_count = testbed.scale_count(2**30 // CHUNK_BYTES)
    with testbed.run_cluster() as cluster:
        [phase] = list_phases(
            testbed.run_load(cluster, "trip-read", trips=8, trip_size=chunk_count * CHUNK_BYTES, no_audit=True)
        )
    first_byte_ms = phase["operations"]["trip_read"]["first_byte_ms"]
    generator_load = f"generator at {phase['client_cpu_seconds'] / phase['duration_s']:.0%} of a core"
    return [
        Figure("one stream", phase["read_bytes_per_second"] / 1e9, "GB/s", minimum=2, detail=generator_load),
        Figure("64 KiB read", get_cpu_us(phase) / chunk_count, CPU_US, maximum=0.6),
        Figure("median first byte", first_byte_ms["p50"], "ms", maximum=10, detail=f"max {first_byte_ms['max']:.1f}"),
    ]


def list_object_workloads(object_count: int, listed_count: int) -> Iterator[tuple[str, str, JsonObject]]:
    """Yields the figure name, workload and options of each operation that is compared with the peers."""
    yield "4 KiB GET", "get", {"objects": object_count}
    yield "HEAD", "head", {"objects": object_count}
    yield "DELETE", "delete", {"objects": object_count}
    yield "4 KiB PUT", "put", {}
    yield "LIST of 1,000", "list", {"objects": listed_count, "object_size": 64, "no_audit": True}


def describe_rate(name: str, phase: JsonObject, cpu_seconds: float) -> Figure:
    return Figure(
        name, phase["rate"] * phase["issue_duration_s"] / cpu_seconds, PER_CORE, detail=f"{phase['rate']:,.0f}/s"
    )


def measure_objects(testbed: Testbed, workloads: tuple[str, ...]) -> list[Figure]:
    figures = []
    with testbed.run_cluster() as cluster:
        for name, workload, options in list_object_workloads(*map(testbed.scale_count, (300_000, 10_000_000))):
            if workload in workloads:
                [phase] = list_phases(
                    testbed.run_load(cluster, workload, connections=512, attempt_timeout=10, **options)
                )
                figures.append(describe_rate(name, phase, sum(phase["server"]["cpu_seconds"].values())))
    return figures


def measure_connections(testbed: Testbed) -> list[Figure]:
    """The reference run sends the same rate to the same gateway over few connections, with no slow client."""
    count = testbed.scale_count(VEHICLE_COUNT)
    reference_count = count // 30
    rate = round(count / APPEND_INTERVAL_S)
    reference_options = {"vehicles": reference_count, "stalled_readers": 0, "slow_senders": 0, "rate": f"{rate},{rate}"}
    with testbed.run_cluster() as cluster:
        options = {"endpoints": cluster.endpoints[0], "duration": 2 * APPEND_INTERVAL_S, "no_audit": True}
        # A new cluster splits its ranges in the first phase, which raises that phase's p99.
        _, reference = list_phases(testbed.run_load(cluster, "vehicles", **reference_options, **options))
        idle, loaded = testbed.run_load(cluster, "vehicles", vehicles=count, rate=rate, **options)["phases"]
    reference_kib, idle_kib, loaded_kib = (
        phase["server"]["resident_bytes"]["gateway"] / 1024 for phase in (reference, idle, loaded)
    )
    detail = f"slow clients add {(loaded_kib - idle_kib) / 1024:.0f} MiB"
    return [
        Figure("idle connection", (idle_kib - reference_kib) / (count - reference_count), "KiB", 16, detail=detail),
        compare_latency(
            f"p99, {count:,} / {reference_count} vehicles",
            loaded["latency_ms"]["p99"],
            reference["latency_ms"]["p99"],
            1.2,
        ),
    ]


def measure_tls_reconnects(testbed: Testbed) -> list[Figure]:
    """In the fill phase, every vehicle starts a full handshake and one append at the same time."""
    count = testbed.scale_count(VEHICLE_COUNT)
    options = {"vehicles": count, "connections": count, "attempt_timeout": 30, "duration": 0.1}
    with testbed.run_cluster(tls=True) as cluster:
        testbed.run_load(cluster, "vehicles", vehicles=count // 30, rate=count / APPEND_INTERVAL_S)  # Splits ranges.
        [phase] = list_phases(testbed.run_load(cluster, "vehicles", stalled_read_size=1, **options), "fill")
        failovers = count_failovers(cluster)
    detail = f"median {phase['latency_ms']['p50'] / 1000:.1f} s, {phase['retry_count']:,} retries"
    return [
        Figure(f"{count:,} handshakes and appends", phase["latency_ms"]["max"] / 1000, "s", detail=detail),
        Figure("handshake and append", get_cpu_us(phase), CPU_US),
        failovers,
    ]
