"""A refused body of over 1 MiB is not read to its end, so the gateway closes the connection."""

import http.client
import time
from urllib.parse import urlsplit

import pytest
from support.proxy import run_proxy
from support.s3 import MIB

BODY_SIZE = 64 * MIB  # Exceeds the socket buffers, so the client notices a close while it sends.
BODY_DELAY_S = 4  # Exceeds kLingerSilenceTimeout.


class LostRefusalError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LostRefusalError, reason="journal/bugs/paused-refused-body-loses-connection.md")
def test_client_that_pauses_before_a_large_body_gets_the_refusal(shared_cluster, bucket, tmp_path):
    with run_proxy("haproxy", tmp_path, shared_cluster.endpoints) as url:
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)
        connection.request("PUT", f"/{bucket}/key", headers={"Content-Length": str(BODY_SIZE)})
        time.sleep(BODY_DELAY_S)
        try:
            connection.send(bytes(BODY_SIZE))
        except (BrokenPipeError, ConnectionResetError) as error:
            raise LostRefusalError from error
        assert b"AccessDenied" in connection.getresponse().read()
