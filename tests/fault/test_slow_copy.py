"""A copy that takes longer than a client's timeout for an idle connection."""

import select

import pytest
from support.faults import list_names, pause_nodes, wait_until_healthy
from support.operations import SMALL_SHAPE
from support.raw_http import RawClient

PYARROW_TIMEOUT_S = 3


class IdleConnectionError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=IdleConnectionError, reason="journal/bugs/pyarrow-copy-times-out.md")
def test_slow_copy_sends_a_byte_within_pyarrows_timeout(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)
    wait_until_healthy(cluster)
    client = RawClient(cluster.endpoints[0], cluster.credentials)
    assert client.send_request("PUT", "/trips").status == 200
    assert client.send_request("PUT", "/trips/source", {}, b"body").status == 200
    headers = {"x-amz-copy-source": "trips/source", "Content-Length": "0"}
    with (
        pause_nodes(cluster, list_names(cluster, "target")),
        client.start_request("PUT", "/trips/copy", headers) as connection,
    ):
        if not select.select([connection], [], [], PYARROW_TIMEOUT_S)[0]:
            raise IdleConnectionError
