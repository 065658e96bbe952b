"""The setting [gateway] batching, on a running cluster."""

from support.faults import list_names


def count_batched_writes(cluster):
    names = list_names(cluster, "gateway")
    return sum(cluster.sum_metric(name, "zonestore_gateway_batched_writes_total") for name in names)


def run_puts(cluster, *options):
    cluster.run_command("bench", "put", "--object-size=1KiB", "--duration=4.5", "--no-audit", *options)


def test_gateway_batches_an_open_loop_unless_that_is_off(start_cluster):
    cluster = start_cluster(gateways=1, threads=1, targets=3, drives=1, drive_size="256MiB", backend="memory")
    run_puts(cluster, "--connections=1")
    assert count_batched_writes(cluster) == 0
    run_puts(cluster, "--rate=1500")
    assert count_batched_writes(cluster) > 0

    cluster.configure_gateways("batching", "off")
    run_puts(cluster, "--rate=1500")
    assert count_batched_writes(cluster) == 0
