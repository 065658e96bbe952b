"""Bodies that are hashed on worker threads, and copies that the targets make."""

import base64
import hashlib
import io
import random
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from boto3.s3.transfer import TransferConfig
from support.faults import list_names
from support.raw_http import RawClient
from support.s3 import KIB, MIB, append_object, read_object

CONTENT = random.randbytes(11 * MIB + 123)


def encode_digest(digest):
    return base64.b64encode(digest).decode()


def count_copied_bytes(cluster):
    names = list_names(cluster, "gateway")
    return sum(cluster.sum_metric(name, "zonestore_object_copy_bytes_total") for name in names)


def store_source(s3, bucket, kind):
    if kind == "put":
        s3.put_object(Bucket=bucket, Key="source", Body=CONTENT, ChecksumAlgorithm="CRC32")
    elif kind == "multipart":
        config = TransferConfig(multipart_threshold=1, multipart_chunksize=5 * MIB)
        s3.upload_fileobj(io.BytesIO(CONTENT), bucket, "source", {"ChecksumAlgorithm": "CRC32"}, Config=config)
    else:
        for offset in range(0, len(CONTENT), 200 * KIB):
            body = CONTENT[offset : offset + 200 * KIB]
            append_object(s3, bucket, "source", offset, body, ChecksumAlgorithm="CRC32")


@pytest.mark.parametrize("kind", ["put", "multipart", "trip"])
def test_targets_copy_an_object_with_its_digests(s3, shared_cluster, bucket, kind):
    store_source(s3, bucket, kind)
    expected_checksums = {"CRC32": zlib.crc32(CONTENT).to_bytes(4), "SHA256": hashlib.sha256(CONTENT).digest()}
    previous_bytes = count_copied_bytes(shared_cluster)
    for algorithm, checksum in expected_checksums.items():
        response = s3.copy_object(
            Bucket=bucket, Key=algorithm, CopySource=f"{bucket}/source", ChecksumAlgorithm=algorithm
        )["CopyObjectResult"]
        assert response["ETag"] == f'"{hashlib.md5(CONTENT).hexdigest()}"'
        assert response[f"Checksum{algorithm}"] == encode_digest(checksum)
    assert count_copied_bytes(shared_cluster) - previous_bytes >= len(CONTENT)
    s3.delete_object(Bucket=bucket, Key="source")
    for key in expected_checksums:
        append_object(s3, bucket, key, len(CONTENT), b"more")
        assert read_object(s3, bucket, key) == CONTENT + b"more"


def test_targets_copy_parts_that_divide_chunks(s3, shared_cluster, bucket):
    store_source(s3, bucket, "trip")
    upload = {"Bucket": bucket, "Key": "copy"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    previous_bytes = count_copied_bytes(shared_cluster)
    parts = []
    for number, (start, end) in enumerate([(1, 5 * MIB + 7), (5 * MIB + 7, len(CONTENT) - 1)], 1):
        etag = s3.upload_part_copy(
            **upload, PartNumber=number, CopySource=f"{bucket}/source", CopySourceRange=f"bytes={start}-{end - 1}"
        )["CopyPartResult"]["ETag"]
        assert etag == f'"{hashlib.md5(CONTENT[start:end]).hexdigest()}"'
        parts.append({"PartNumber": number, "ETag": etag})
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert count_copied_bytes(shared_cluster) - previous_bytes >= 5 * MIB
    assert read_object(s3, bucket, "copy") == CONTENT[1:-1]


def test_concurrent_large_bodies_get_their_own_digests(shared_cluster, bucket):
    client = RawClient(shared_cluster.endpoints[0], shared_cluster.credentials)

    def put_twice(index):
        body = CONTENT[index : index + random.randrange(256 * KIB, 3 * MIB)]
        digest = hashlib.sha256(body)
        headers = {"X-Amz-Content-SHA256": digest.hexdigest(), "x-amz-checksum-sha256": encode_digest(digest.digest())}
        response = client.send_request("PUT", f"/{bucket}/{index}", headers, body)
        assert response.headers["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'
        damaged = client.send_request("PUT", f"/{bucket}/damaged-{index}", headers, body[:-1] + bytes([body[-1] ^ 1]))
        assert damaged.error == (400, "XAmzContentSHA256Mismatch")

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(put_twice, range(24)))
