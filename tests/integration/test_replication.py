"""The setting [gateway] replication, on a running cluster."""

import os

from support.faults import list_names
from support.process import BINARY, run_failing_command
from support.s3 import KIB, append_object, create_client, read_object

CHUNK_BYTES = 64 * KIB
CHUNK_COUNT = 200


def count_relayed_bytes(cluster):
    return sum(cluster.sum_metric(name, "zonestore_relayed_bytes_total") for name in list_names(cluster, "target"))


def measure_relayed_share(cluster, key):
    client = create_client(cluster.endpoints[0], cluster.credentials)
    content = os.urandom(CHUNK_COUNT * CHUNK_BYTES)
    initial_bytes = count_relayed_bytes(cluster)
    for offset in range(0, len(content), CHUNK_BYTES):
        append_object(client, "trips", key, offset, content[offset : offset + CHUNK_BYTES])
    assert read_object(client, "trips", key) == content
    return (count_relayed_bytes(cluster) - initial_bytes) / len(content)


def test_cluster_up_sets_and_changes_the_replication(start_cluster):
    cluster = start_cluster(gateways=2, targets=3, drives=1, drive_size="256MiB", zone_size="4MiB")
    create_client(cluster.endpoints[0], cluster.credentials).create_bucket(Bucket="trips")
    assert measure_relayed_share(cluster, "default") == 0

    cluster.start(replication="relay")
    assert 0.8 < measure_relayed_share(cluster, "relayed") <= 1

    cluster.stop()
    cluster.start(replication="direct")
    assert measure_relayed_share(cluster, "direct") == 0

    assert "direct,relay" in run_failing_command(BINARY, "cluster", "up", "--dir", cluster.directory, "--replication=x")
