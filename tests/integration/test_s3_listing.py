import itertools
import math

import pytest
from support.s3 import append_object, expect_error, list_keys

KEYS = ["a", "a+b/c", "a/", "a/b", "a/b/c", "a/b/d", "a/c d", "a0", "b/%41", "b/é", "c"]


def compute_expected_listing(prefix, delimiter):
    keys, prefixes = [], set()
    for key in filter(lambda key: key.startswith(prefix), KEYS):
        index = key.find(delimiter, len(prefix)) if delimiter else -1
        if index < 0:
            keys.append(key)
        else:
            prefixes.add(key[: index + len(delimiter)])
    return keys, sorted(prefixes)


@pytest.mark.parametrize(
    ("operation", "field"),
    [
        ("list_objects", "Contents"),
        ("list_objects_v2", "Contents"),
        ("list_object_versions", "Versions"),
        ("list_multipart_uploads", "Uploads"),
    ],
)
def test_pages_match_model(s3, bucket, operation, field):
    create_entry = s3.create_multipart_upload if field == "Uploads" else s3.put_object
    for key in KEYS:
        create_entry(Bucket=bucket, Key=key)
    for prefix, delimiter, page_size in itertools.product(["", "a", "a/", "a+", "z"], ["", "/", "b/"], [1, 2, 1000]):
        arguments = {"Prefix": prefix, "Delimiter": delimiter, "PaginationConfig": {"PageSize": page_size}}
        pages = list(s3.get_paginator(operation).paginate(Bucket=bucket, **arguments))
        keys = [entry["Key"] for page in pages for entry in page.get(field, [])]
        prefixes = [entry["Prefix"] for page in pages for entry in page.get("CommonPrefixes", [])]
        assert (keys, prefixes) == compute_expected_listing(prefix, delimiter), arguments
        assert len(pages) == max(1, math.ceil(len(keys + prefixes) / page_size)), arguments


def test_entry_agrees_with_head(s3, bucket):
    s3.put_object(Bucket=bucket, Key="key", Body=b"abc")
    head = s3.head_object(Bucket=bucket, Key="key")
    [entry] = s3.list_objects_v2(Bucket=bucket)["Contents"]
    assert (entry["ETag"], entry["Size"], entry["LastModified"]) == (head["ETag"], 3, head["LastModified"])
    assert "Owner" not in entry
    assert "Owner" in s3.list_objects_v2(Bucket=bucket, FetchOwner=True)["Contents"][0]


def test_parameters(s3, bucket):
    for key in ("a/1", "a/2", "b"):
        s3.put_object(Bucket=bucket, Key=key)
    assert list_keys(s3, bucket, StartAfter="a/1") == ["a/2", "b"]
    assert list_keys(s3, bucket, StartAfter="z", Prefix="a") == []
    response = s3.list_objects_v2(Bucket=bucket, MaxKeys=0)
    assert (response["KeyCount"], response["IsTruncated"]) == (0, False)
    assert s3.list_objects(Bucket=bucket, Prefix="\n")["Prefix"] == "\n"
    for arguments in ({"MaxKeys": -1}, {"ContinuationToken": "invalid"}, {"EncodingType": "other"}):
        with expect_error(400, "InvalidArgument"):
            list_keys(s3, bucket, **arguments)


def test_uploads_of_one_key_span_pages(s3, bucket):
    ids = [s3.create_multipart_upload(Bucket=bucket, Key="key")["UploadId"] for _ in range(3)]
    pages = s3.get_paginator("list_multipart_uploads").paginate(Bucket=bucket, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Uploads[].UploadId")) == ids


def test_listing_and_bucket_deletion_continue_after_many_deleted_trips(s3, bucket):
    # More than the owner skips in one request.
    deleted = [{"Key": f"b/{index:04}"} for index in range(4200)]
    kept_keys = ["a", "b/4095-kept", "b/4096-kept", "c/d"]
    for key in [entry["Key"] for entry in deleted] + kept_keys:
        append_object(s3, bucket, key, 0, b"a")
    for start in range(0, len(deleted), 1000):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": deleted[start : start + 1000]})
    assert list_keys(s3, bucket) == kept_keys
    s3.delete_object(Bucket=bucket, Key="b/4095-kept")
    assert s3.list_objects_v2(Bucket=bucket, Delimiter="/")["CommonPrefixes"] == [{"Prefix": "b/"}, {"Prefix": "c/"}]
    for key in ("a", "c/d"):
        s3.delete_object(Bucket=bucket, Key=key)
    with expect_error(409, "BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    assert list_keys(s3, bucket) == ["b/4096-kept"]
    s3.delete_object(Bucket=bucket, Key="b/4096-kept")
    s3.delete_bucket(Bucket=bucket)
    with expect_error(404, "NoSuchBucket"):
        list_keys(s3, bucket)
