"""A body of tiny chunks is decoded in many steps, and stored unchanged."""

import random

import pytest
from support.s3 import read_object


def encode_chunks(content, chunk_size):
    chunks = [content[offset : offset + chunk_size] for offset in range(0, len(content), chunk_size)]
    return b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in [*chunks, b""])


@pytest.mark.parametrize(("aws_chunk_size", "http_chunk_size"), [(1, None), (None, 1), (3, 7), (1, 10_000)])
def test_body_of_tiny_chunks_is_stored_unchanged(s3, raw_client, bucket, aws_chunk_size, http_chunk_size):
    body = content = random.Random(1).randbytes(200_000)
    headers = {}
    if aws_chunk_size:
        headers["X-Amz-Content-SHA256"] = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
        headers["x-amz-decoded-content-length"] = str(len(content))
        body = encode_chunks(body, aws_chunk_size)
    if http_chunk_size:
        headers["Transfer-Encoding"] = "chunked"
        body = encode_chunks(body, http_chunk_size)
    assert raw_client.send_request("PUT", f"/{bucket}/key", headers, body).status == 200
    assert read_object(s3, bucket, "key") == content
