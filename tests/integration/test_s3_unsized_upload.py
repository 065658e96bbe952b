"""Uploads like those of `ffmpeg -method PUT`: presigned, chunked, and closed without reading the response."""

import contextlib
import random
import socket
import time
from urllib.parse import urlsplit

import pytest
from support.full_cluster import connect_without_retries
from support.process import wait_until
from support.proxy import run_proxy
from support.raw_http import read_response
from support.s3 import KIB, MIB, create_client, expect_error, list_keys, read_object
from support.signing_clock import use_signing_clock

CHUNK_SIZE = 32 * KIB


def start_upload(s3, bucket, content, is_complete=True, user_agent="other"):
    url = urlsplit(s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "video"}))
    chunks = [content[offset : offset + CHUNK_SIZE] for offset in range(0, len(content), CHUNK_SIZE)]
    body = b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks + [b""] * is_complete)
    head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nTransfer-Encoding: chunked\r\n"
    head += f"User-Agent: {user_agent}\r\n\r\n"
    connection = socket.create_connection((url.hostname, url.port), timeout=60)
    connection.sendall(head.encode() + body)
    return connection


def upload_and_half_close(s3, bucket, content, is_complete=True):
    with start_upload(s3, bucket, content, is_complete) as connection:
        connection.shutdown(socket.SHUT_WR)  # The gateway sees the same as after a close.
        return read_response(connection).status


@pytest.mark.parametrize("size", [0, 137_616, 1152 * KIB, 1152 * KIB + 1, 9 * MIB])
def test_complete_upload_of_a_new_key_is_stored_after_its_close(s3, bucket, size):
    content = random.randbytes(size)
    start_upload(s3, bucket, content).close()
    wait_until(lambda: list_keys(s3, bucket), "the upload is stored", timeout_s=10)
    assert read_object(s3, bucket, "video") == content


@pytest.mark.parametrize("size", [KIB, 9 * MIB])
def test_truncated_upload_is_not_stored(s3, bucket, size):
    assert upload_and_half_close(s3, bucket, bytes(size), is_complete=False) == 400
    assert list_keys(s3, bucket) == []


def test_upload_counts_toward_a_quota_while_it_is_received(shared_cluster, s3, bucket):
    shared_cluster.run_command("quota", "set", bucket, "--prefix", "", "--max-bytes", "20MiB")

    def get_reserved_bytes():
        return shared_cluster.run_json_command("usage", bucket)["reserved_bytes"]

    with start_upload(s3, bucket, bytes(15 * MIB), is_complete=False):
        wait_until(lambda: get_reserved_bytes() > 12 * MIB, "the received bytes are reserved", timeout_s=10)
        # The refusal is not final, because the reservation could be that of this request's earlier attempt.
        with expect_error(503, "SlowDown"):
            connect_without_retries(shared_cluster).put_object(Bucket=bucket, Key="other", Body=bytes(8 * MIB))
    s3.put_object(Bucket=bucket, Key="other", Body=bytes(8 * MIB))
    assert get_reserved_bytes() == 0
    with start_upload(s3, bucket, bytes(13 * MIB)) as connection:
        assert read_response(connection).status == 403


def test_closed_upload_undoes_nothing(s3, bucket):
    s3.put_object(Bucket=bucket, Key="video", Body=b"later")
    assert upload_and_half_close(s3, bucket, b"late") == 503
    assert read_object(s3, bucket, "video") == b"later"
    s3.delete_object(Bucket=bucket, Key="video")
    assert upload_and_half_close(s3, bucket, b"late") == 503
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("proxy", [None, "haproxy", "nginx"])
def test_ffmpeg_replaces_only_an_object_that_precedes_its_url(shared_cluster, s3, bucket, tmp_path, proxy):
    with run_proxy(proxy, tmp_path, shared_cluster.endpoints) if proxy else contextlib.nullcontext() as url:
        signer = create_client(url or shared_cluster.endpoints[0], shared_cluster.credentials)
        s3.put_object(Bucket=bucket, Key="video", Body=b"earlier")
        for clock_offset_s in -5, 60:
            with use_signing_clock(lambda offset_s=clock_offset_s: time.time() + offset_s):
                connection = start_upload(signer, bucket, b"late", user_agent="Lavf/61.7.100")
            with connection:
                assert read_response(connection).status == 503
        assert read_object(s3, bucket, "video") == b"earlier"

        time.sleep(1)  # A signing time has whole seconds.
        with start_upload(signer, bucket, b"video", user_agent="Lavf/61.7.100") as connection:
            if proxy != "haproxy":  # It drops a request whose close precedes its own connection to a gateway.
                connection.shutdown(socket.SHUT_WR)
            wait_until(lambda: read_object(s3, bucket, "video") == b"video", "the upload is stored", timeout_s=10)


def test_ffmpeg_replaces_an_object_with_a_url_that_is_dated_just_after_its_first_byte(s3, bucket):
    s3.put_object(Bucket=bucket, Key="video", Body=b"earlier")
    with use_signing_clock(lambda: time.time() + 1):
        connection = start_upload(s3, bucket, b"video", user_agent="Lavf/61.7.100")
    with connection:
        assert read_response(connection).status == 200
