"""`zonestore quota` and `zonestore usage`."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.faults import crash_nodes
from support.full_cluster import SHAPE, connect_without_retries, fill_cluster_completely
from support.operations import SMALL_SHAPE, connect_client
from support.process import BINARY, run_failing_command
from support.raw_http import RawClient
from support.s3 import KIB, MIB, append_object, expect_error, list_keys, read_object


def set_quota(cluster, bucket, prefix, max_bytes):
    return cluster.run_command("quota", "set", bucket, "--prefix", prefix, "--max-bytes", max_bytes)


def list_quotas(cluster, *bucket):
    return [(row["prefix"], row["max_bytes"]) for row in cluster.run_json_command("quota", "list", *bucket)]


def get_usage(cluster, bucket, prefix=""):
    usage = cluster.run_json_command("usage", bucket, "--prefix", prefix)
    return usage["bytes"], usage["object_count"]


def get_refusal(cluster, *arguments):
    return run_failing_command(BINARY, *arguments, "--dir", cluster.directory)


def expect_refusal():
    return expect_error(403, "QuotaExceeded")


def test_quota_refuses_the_first_byte_beyond_it_and_nothing_else(shared_cluster, s3, raw_client, bucket):
    s3.put_object(Bucket=bucket, Key="a/earlier", Body=bytes(400))
    set_quota(shared_cluster, bucket, "a/", 1000)
    append_object(s3, bucket, "a/trip", 0, b"x" * 600)
    with expect_refusal():
        append_object(s3, bucket, "a/trip", 600, b"y")
    with expect_refusal():
        s3.put_object(Bucket=bucket, Key="a/earlier", Body=bytes(401))
    with expect_refusal():
        s3.copy_object(Bucket=bucket, Key="a/copy", CopySource=f"{bucket}/a/earlier")
    assert read_object(s3, bucket, "a/trip") == b"x" * 600

    append_object(s3, bucket, "a/trip", 0, b"x" * 600)
    s3.put_object(Bucket=bucket, Key="a/earlier", Body=bytes(400))
    s3.put_object(Bucket=bucket, Key="b/other", Body=bytes(5000))
    closing_headers = {"x-amz-write-offset-bytes": "600", "x-zonestore-final": "true"}
    assert raw_client.send_request("PUT", f"/{bucket}/a/trip", closing_headers).status == 200
    assert get_usage(shared_cluster, bucket, "a/") == (1000, 2)
    assert get_usage(shared_cluster, bucket) == (6000, 3)

    # The trip can be restored, but does not count.
    s3.delete_object(Bucket=bucket, Key="a/trip")
    s3.put_object(Bucket=bucket, Key="a/later", Body=bytes(600))
    assert "would exceed max_bytes=1000" in get_refusal(shared_cluster, "deleted", "restore", bucket, "a/trip")


def test_changes_apply_when_their_command_returns(shared_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="first", Body=bytes(2000))
    s3.put_object(Bucket=bucket, Key="second", Body=bytes(2000))
    set_quota(shared_cluster, bucket, "", "1KB")
    with expect_refusal():
        s3.put_object(Bucket=bucket, Key="third", Body=b"x")
    s3.put_object(Bucket=bucket, Key="first", Body=bytes(1000))
    s3.delete_object(Bucket=bucket, Key="second")
    set_quota(shared_cluster, bucket, "", "1KiB")
    s3.put_object(Bucket=bucket, Key="third", Body=bytes(24))
    assert list_quotas(shared_cluster, bucket) == [("", 1024)]
    shared_cluster.run_command("quota", "remove", bucket, "--prefix", "")
    s3.put_object(Bucket=bucket, Key="fourth", Body=bytes(5000))
    assert list_quotas(shared_cluster, bucket) == []


def test_large_bodies_parts_and_kept_objects_count(shared_cluster, s3, bucket):
    set_quota(shared_cluster, bucket, "a/", 20 * MIB)
    upload = {"Bucket": bucket, "Key": "a/upload"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etags = [s3.upload_part(**upload, PartNumber=number, Body=bytes(6 * MIB))["ETag"] for number in (1, 2)]
    body = os.urandom(8 * MIB)
    append_object(s3, bucket, "a/trip", 0, body)
    assert get_usage(shared_cluster, bucket, "a/") == (20 * MIB, 1)
    with expect_refusal():
        s3.upload_part(**upload, PartNumber=3, Body=bytes(2 * MIB))
    append_object(s3, bucket, "a/trip", 0, body)

    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 2, "ETag": etags[1]}]})
    assert get_usage(shared_cluster, bucket, "a/") == (14 * MIB, 2)
    shared_cluster.run_command("bucket", "set", bucket, "--keep-deleted", "1d")
    s3.delete_object(Bucket=bucket, Key="a/upload")
    assert get_usage(shared_cluster, bucket, "a/") == (14 * MIB, 1)
    with expect_refusal():
        s3.put_object(Bucket=bucket, Key="a/large", Body=bytes(7 * MIB))
    shared_cluster.run_command("deleted", "purge", bucket, "a/upload")
    s3.put_object(Bucket=bucket, Key="a/large", Body=bytes(7 * MIB))
    assert get_usage(shared_cluster, bucket) == (15 * MIB, 2)


def test_concurrent_writers_exceed_the_quota_by_at_most_one_allowance_per_range(shared_cluster, s3, bucket):
    set_quota(shared_cluster, bucket, "a/", 10 * MIB)

    def append_until_refused(index):
        client = connect_client(shared_cluster, index % 2)
        size = 0
        with expect_refusal():
            while size < 20 * MIB:
                append_object(client, bucket, f"a/{index}", size, bytes(64 * KIB))
                size += 64 * KIB
        return size

    with ThreadPoolExecutor(8) as executor:
        written_bytes = sum(executor.map(append_until_refused, range(8)))
    assert 10 * MIB <= written_bytes <= (10 + len(shared_cluster.get_status()["ranges"])) * MIB
    assert get_usage(shared_cluster, bucket, "a/") == (written_bytes, 8)


def test_tiny_appends_cannot_grow_without_limit(shared_cluster, s3, bucket):
    """1,000 appends take 2.3 MB per copy. The quota permits 2,000 bytes, and 1 MiB of metadata."""
    set_quota(shared_cluster, bucket, "a/", 2000)
    key = "a/" + os.urandom(511).hex()
    with expect_refusal():
        for offset in range(1000):
            append_object(s3, bucket, key, offset, b"x")


def test_self_copy_keeps_no_overhead_that_the_quota_forgets(start_cluster):
    """A copy looks at its first 128 chunks to decide whether the targets copy each chunk as it is."""
    cluster = start_cluster(**SHAPE)
    s3, bucket, key = connect_client(cluster), "trips", "k" * 1024
    s3.create_bucket(Bucket=bucket)
    content = b""
    for chunk in [os.urandom(20 * KIB) for _ in range(128)] + [os.urandom(1) for _ in range(1500)]:
        append_object(s3, bucket, key, len(content), chunk)
        content += chunk
    earlier_bytes = cluster.sum_metric("target-0", "zonestore_drive_written_bytes_total")
    s3.copy_object(Bucket=bucket, Key=key, CopySource=f"{bucket}/{key}", MetadataDirective="REPLACE")
    copy_bytes = cluster.sum_metric("target-0", "zonestore_drive_written_bytes_total") - earlier_bytes
    assert read_object(s3, bucket, key) == content
    assert len(content) <= copy_bytes < 1.5 * len(content)


def test_ranged_part_copy_merges_the_tiny_chunks_of_its_range(start_cluster):
    """The large chunks after the range must not count towards the mean size of the copied ones."""
    cluster = start_cluster(**SHAPE)
    s3, bucket, key = connect_client(cluster), "trips", "k" * 1024
    s3.create_bucket(Bucket=bucket)
    content = b""
    for chunk in [os.urandom(size) for size in [2 * MIB] + [1] * 400 + [4 * MIB] * 2]:
        append_object(s3, bucket, key, len(content), chunk)
        content += chunk
    length = 2 * MIB + 400
    upload = {"Bucket": bucket, "Key": "c" * 1024}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    earlier_bytes = cluster.sum_metric("target-0", "zonestore_drive_written_bytes_total")
    source = {"CopySource": f"{bucket}/{key}", "CopySourceRange": f"bytes=0-{length - 1}"}
    etag = s3.upload_part_copy(**upload, **source, PartNumber=1)["CopyPartResult"]["ETag"]
    copy_bytes = cluster.sum_metric("target-0", "zonestore_drive_written_bytes_total") - earlier_bytes
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert read_object(s3, bucket, upload["Key"]) == content[:length]
    assert length <= copy_bytes < 1.15 * length


def test_small_appends_count_across_restarts_and_while_their_object_is_kept(start_cluster):
    cluster = start_cluster(**SHAPE)
    s3, bucket, key = connect_client(cluster), "trips", "a/" + "k" * 1022
    s3.create_bucket(Bucket=bucket)
    cluster.run_command("bucket", "set", bucket, "--keep-deleted", "1d")

    def get_metadata_bytes():
        return cluster.run_json_command("usage", bucket)["metadata_bytes"]

    append_object(s3, bucket, key, 0, b"x")
    entry_bytes = get_metadata_bytes()
    append_object(s3, bucket, key, 1, bytes(64 * KIB))
    assert get_metadata_bytes() == entry_bytes
    for index in range(10):
        append_object(s3, bucket, key, 1 + 64 * KIB + index, b"x")
    expected_bytes = entry_bytes + 10 * 2320
    assert get_metadata_bytes() == expected_bytes
    cluster.stop()
    cluster.start()
    assert get_metadata_bytes() == expected_bytes

    s3.delete_object(Bucket=bucket, Key=key)
    assert get_metadata_bytes() == expected_bytes
    cluster.run_command("deleted", "restore", bucket, key)
    assert get_metadata_bytes() >= expected_bytes
    s3.delete_object(Bucket=bucket, Key=key)
    cluster.run_command("deleted", "purge", bucket, key)
    assert get_metadata_bytes() == 0


def test_empty_objects_uploads_and_tags_cannot_grow_without_limit(start_cluster):
    cluster = start_cluster(**SHAPE)  # It has one range.
    s3, raw_client, bucket = connect_client(cluster), RawClient(cluster.endpoints[0], cluster.credentials), "trips"
    s3.create_bucket(Bucket=bucket)
    set_quota(cluster, bucket, "a/", 1000)
    append_object(s3, bucket, "a/trip", 0, b"x")
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="a/upload", ContentType="video/mp4")["UploadId"]
    closing_headers = {"x-amz-write-offset-bytes": "0", "x-zonestore-final": "true"}
    headers = closing_headers | {"content-disposition": "x" * 5000}
    responses = (raw_client.send_request("PUT", f"/{bucket}/a/empty-{index}", headers) for index in range(1000))
    refusal = next(response for response in responses if response.status != 200)
    assert refusal.status == 403
    assert b"of keys and metadata" in refusal.body
    usage = cluster.run_json_command("usage", bucket, "--prefix", "a/")
    assert usage["bytes"] == 1
    assert MIB - 5200 < usage["metadata_bytes"] <= MIB + 1000

    assert (
        raw_client.send_request("PUT", f"/{bucket}/a/trip", closing_headers | {"x-amz-write-offset-bytes": "1"}).status
        == 200
    )
    with expect_refusal():
        s3.create_multipart_upload(Bucket=bucket, Key="a/empty-last", ContentDisposition="x" * 5200)
    tags = {"TagSet": [{"Key": str(index), "Value": "x" * 256} for index in range(10)]}
    with expect_refusal():
        for index in range(3):
            s3.put_object_tagging(Bucket=bucket, Key=f"a/empty-{index}", Tagging=tags)

    s3.abort_multipart_upload(Bucket=bucket, Key="a/upload", UploadId=upload_id)
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in list_keys(s3, bucket)]})
    assert cluster.run_json_command("usage", bucket, "--prefix", "a/")["metadata_bytes"] == 0


def test_bad_input_changes_nothing(shared_cluster, bucket):
    set_quota(shared_cluster, bucket, "fleet/a", "1.5 GB")
    for prefix in ("", "fleet/", "fleet/a/1"):
        refusal = get_refusal(shared_cluster, "quota", "set", bucket, "--prefix", prefix, "--max-bytes", "1")
        assert 'overlaps the quota of prefix="fleet/a"' in refusal
    for size in ("0", "0GB", "-1", "1,5GB", "1.5", "ten", "10 Gi", "10%", "nan", "1e30", "2000PB"):
        refusal = get_refusal(shared_cluster, "quota", "set", bucket, "--prefix", "fleet/a", f"--max-bytes={size}")
        assert f'--max-bytes "{size}": expected' in refusal
    for prefix in ("\ufeffb/", "b/\r", "b\r/", "b/\t", " b/", "b/ ", "b/\u00a0", "b\u200b/", "b\u00ad/", "\u202ab/"):
        refusal = get_refusal(shared_cluster, "quota", "set", bucket, "--prefix", prefix, "--max-bytes", "1")
        assert "invisible character" in refusal
        assert refusal.isascii() or prefix == "b/\u00a0"
    for arguments, expected in (
        (("quota", "set", "absent", "--prefix", "a", "--max-bytes", "1"), "does not exist"),
        (("quota", "set", bucket, "--prefix", "a/*", "--max-bytes", "1"), "no wildcard"),
        (("quota", "set", bucket, "--prefix", "a" * 1025, "--max-bytes", "1"), "no key can start"),
        (("quota", "set", bucket, "--max-bytes", "1"), "--prefix is required"),
        (("quota", "remove", bucket, "--prefix", "fleet/"), "has no quota"),
        (("usage", bucket, "--prefix", "fleet/"), "has no quota"),
        (("usage", "Bad Name"), "not a valid bucket name"),
    ):
        assert expected in get_refusal(shared_cluster, *arguments)
    assert list_quotas(shared_cluster, bucket) == [("fleet/a", 1_500_000_000)]


@pytest.mark.parametrize(("size", "expected"), [("0.29gb", 290_000_000), ("2T", 2 << 40), ("33PB", 33 * 10**15)])
def test_sizes_have_decimal_and_binary_units(shared_cluster, bucket, size, expected):
    set_quota(shared_cluster, bucket, "", size)
    assert list_quotas(shared_cluster, bucket) == [("", expected)]


def test_prefix_stays_text(shared_cluster, s3, bucket):
    prefix = '<a href="x">é & \x1b[31m\n/'
    assert "\x1b" not in set_quota(shared_cluster, bucket, prefix, 1)
    assert "\x1b" not in shared_cluster.run_command("quota", "list")
    assert list_quotas(shared_cluster, bucket) == [(prefix, 1)]
    with expect_refusal():
        s3.put_object(Bucket=bucket, Key=prefix + "key", Body=b"xx")


def test_recreated_bucket_has_no_quota(shared_cluster, s3, bucket):
    set_quota(shared_cluster, bucket, "", 1)
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key="key", Body=b"xx")
    assert bucket not in shared_cluster.run_command("quota", "list")


def test_quota_and_usage_survive_a_failover_and_a_rebuild(start_cluster):
    cluster = start_cluster(**(SMALL_SHAPE | {"gateways": 2, "backend": "file"}))
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    set_quota(cluster, "trips", "a/", 1000)
    append_object(client, "trips", "a/trip", 0, bytes(1000))

    def expect_full_quota(gateway_index):
        with expect_refusal():
            append_object(connect_client(cluster, gateway_index), "trips", "a/trip", 1000, b"x")
        assert get_usage(cluster, "trips", "a/") == get_usage(cluster, "trips") == (1000, 1)

    owner = cluster.locate_object("trips", "a/trip")["owner"]
    with crash_nodes(cluster, [owner]):
        expect_full_quota(gateway_index=int(owner == "gateway-0"))
    cluster.run_command("cluster", "up", "--empty-etcd")
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    expect_full_quota(gateway_index=0)


def test_quota_can_be_set_on_a_full_cluster(start_cluster):
    cluster = start_cluster(**SHAPE)
    client = connect_without_retries(cluster)
    client.create_bucket(Bucket="full")
    fill_cluster_completely(cluster, "full")
    set_quota(cluster, "full", "", "1MB")
    assert list_quotas(cluster) == [("", 1_000_000)]
