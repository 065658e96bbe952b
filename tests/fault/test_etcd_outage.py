"""A target fails while etcd has no majority."""

import time

from support.faults import crash_nodes, list_names, wait_until_healthy
from support.known_issues import expect_failure
from support.operations import SMALL_SHAPE
from support.raw_http import RawClient


class RefusedReadError(Exception):
    pass


@expect_failure(RefusedReadError, "reads-need-etcd-or-three-replicas")
def test_reads_continue_without_etcd_quorum_and_one_of_three_targets(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, coordinators=3)
    wait_until_healthy(cluster)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert client.send_request("PUT", "/trips").status == 200
    assert client.send_request("PUT", "/trips/key", {}, b"body").status == 200
    with crash_nodes(cluster, list_names(cluster, "etcd")[:2]):
        assert client.send_request("GET", "/trips/key").body == b"body"
        with crash_nodes(cluster, list_names(cluster, "target")[:1]):
            time.sleep(2)
            response = client.send_request("GET", "/trips/key")
    if response.status == 503:
        raise RefusedReadError
    assert response.body == b"body"
