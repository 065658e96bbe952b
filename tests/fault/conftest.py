import os

import pytest
from support.fault_scenario import CLUSTER_SHAPE
from support.partitions import run_partitionable_cluster


@pytest.fixture
def coordinators():
    """The number of etcd members and controllers. A test overrides it by parametrization."""
    return 1


@pytest.fixture
def replication():
    """A test overrides it by parametrization."""
    return "relay"


@pytest.fixture
def cluster(start_cluster, coordinators, replication):
    cluster = start_cluster(**CLUSTER_SHAPE, coordinators=coordinators, replication=replication)
    cluster.configure_gateways("chunk_cache_size", 0)  # A cached chunk would hide the loss of its replicas.
    return cluster


@pytest.fixture
def partitionable_cluster(tmp_path, coordinators, replication):
    if os.geteuid() != 0:
        pytest.skip("network namespaces require root")
    shape = CLUSTER_SHAPE | {"coordinators": coordinators, "replication": replication}
    with run_partitionable_cluster(tmp_path, **shape) as cluster:
        yield cluster
