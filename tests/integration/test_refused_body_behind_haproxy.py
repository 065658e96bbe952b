"""A refused body of over 1 MiB follows the response, and the gateway discards it before it closes the connection."""

import http.client
import time
from urllib.parse import urlsplit

from support.proxy import run_proxy
from support.s3 import MIB

BODY_SIZE = 64 * MIB  # Exceeds the socket buffers, so the client notices a close while it sends.
BODY_DELAY_S = 4  # Exceeds kLingerSilenceTimeout.


def test_client_that_pauses_before_a_large_body_gets_the_refusal(shared_cluster, bucket, tmp_path):
    with run_proxy("haproxy", tmp_path, shared_cluster.endpoints) as url:
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)
        connection.request("PUT", f"/{bucket}/key", headers={"Content-Length": str(BODY_SIZE)})
        time.sleep(BODY_DELAY_S)
        connection.send(bytes(BODY_SIZE))
        assert b"AccessDenied" in connection.getresponse().read()
