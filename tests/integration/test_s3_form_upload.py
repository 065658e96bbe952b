"""Browser form uploads (POST Object)."""

import base64
import hashlib
import json
import random
import socket
from urllib.parse import urlsplit
from xml.etree import ElementTree

import pytest
import requests
from botocore.awsrequest import AWSRequest
from support.raw_http import read_response
from support.s3 import KIB, MIB, compute_checksum, create_client, list_keys, read_object
from urllib3 import encode_multipart_formdata

PIECE_SIZE = 1152 * KIB  # A larger file is staged before its size is known.
BOUNDARY = "boundary"
CONTENT_TYPE = f"multipart/form-data; boundary={BOUNDARY}"


def sign_form(client, bucket, fields=None, conditions=(), key="key", **arguments):
    """Returns a form whose policy has a condition for each of `fields`."""
    fields = dict(fields or {})
    all_conditions = [*conditions, *({name: value} for name, value in fields.items())]
    return client.generate_presigned_post(bucket, key, fields, all_conditions, **arguments)


def encode_form(fields, content):
    """Like a browser, it sends the submit button after the file. A field whose value is None is omitted."""
    parts = [(name, value) for name, value in fields.items() if value is not None]
    parts += [("file", ("C:\\clips\\a; b.mp4", content)), ("submit", "Upload")]
    return encode_multipart_formdata(parts, BOUNDARY)[0]


def post_form(form, changed_fields=None, content=b"content", headers=None):
    body = encode_form(form["fields"] | (changed_fields or {}), content)
    all_headers = {"Content-Type": CONTENT_TYPE} | (headers or {})
    return requests.post(form["url"], body, headers=all_headers, allow_redirects=False)


def get_error(response):
    return response.status_code, ElementTree.fromstring(response.content).findtext("Code")


@pytest.mark.parametrize("size", [0, 1, PIECE_SIZE - 1, PIECE_SIZE, PIECE_SIZE + 1, 2 * PIECE_SIZE, 9 * MIB])
def test_file_is_stored_without_later_fields(s3, bucket, size):
    partial_delimiter = f"\r\n--{BOUNDARY[:-1]}!".encode()
    content = b"".join(partial_delimiter + random.randbytes(999) for _ in range(size // 999 + 1))[:size]
    response = post_form(sign_form(s3, bucket, conditions=[["content-length-range", size, size]]), content=content)
    assert (response.status_code, response.headers["ETag"]) == (204, f'"{hashlib.md5(content).hexdigest()}"')
    assert read_object(s3, bucket, "key") == content


def test_delimiter_is_found_across_reads(s3, bucket):
    form = sign_form(s3, bucket)
    content = random.randbytes(24 * KIB)
    chunks = (bytes([byte]) for byte in encode_form(form["fields"], content))
    assert requests.post(form["url"], chunks, headers={"Content-Type": CONTENT_TYPE}).status_code == 204
    assert read_object(s3, bucket, "key") == content


def test_fields_become_key_metadata_tags_and_checksum(s3, bucket):
    fields = {
        "acl": "private",
        "Content-Type": "video/mp4",
        "X-Amz-Meta-Vehicle": "17",
        "tagging": "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>",
        "x-amz-checksum-sha256": compute_checksum("sha256", b"content"),
        "success_action_status": "201",
    }
    form = sign_form(s3, bucket, fields, key="clips/${filename}")
    response = post_form(form, {"x-ignore-note": "unsigned"})
    key = "clips/a; b.mp4"
    assert (response.status_code, ElementTree.fromstring(response.content).findtext("Key")) == (201, key)
    assert response.headers["Location"] == f"{form['url']}/clips/a%3B%20b.mp4"
    head = s3.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
    assert (head["ContentType"], head["Metadata"]) == ("video/mp4", {"vehicle": "17"})
    assert head["ChecksumSHA256"] == fields["x-amz-checksum-sha256"]
    assert s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"] == [{"Key": "a", "Value": "b"}]


def test_redirect_names_the_object(s3, bucket):
    response = post_form(sign_form(s3, bucket, {"success_action_redirect": "https://app.test/done?id=1#top"}))
    query = f"id=1&bucket={bucket}&key=key&etag=%22{hashlib.md5(b'content').hexdigest()}%22"
    assert (response.status_code, response.headers["Location"]) == (303, f"https://app.test/done?{query}#top")


@pytest.mark.parametrize(
    ("arguments", "changed_fields", "expected_error"),
    [
        ({}, {"key": "other"}, (403, "AccessDenied")),
        ({}, {"x-amz-meta-unsigned": "1"}, (403, "AccessDenied")),
        ({}, {"policy": None}, (403, "AccessDenied")),
        ({}, {"policy": "e30="}, (403, "SignatureDoesNotMatch")),
        ({}, {"x-amz-signature": None}, (400, "InvalidArgument")),
        ({}, {"AWSAccessKeyId": "version-2"}, (400, "InvalidRequest")),
        ({}, {"key": None}, (400, "InvalidArgument")),
        ({}, {"x-amz-checksum-crc32": "AAAAAA=="}, (400, "BadDigest")),
        ({}, {"x-ignore-a": "a" * 20 * KIB}, (400, "MaxPostPreDataLengthExceededError")),
        ({"ExpiresIn": -1}, {}, (403, "AccessDenied")),
        ({"conditions": [{"x-amz-meta-required": "1"}]}, {}, (403, "AccessDenied")),
        ({"conditions": [["starts-with", "$content-type", "a/"]]}, {"Content-Type": "a/b, c/d"}, (403, "AccessDenied")),
        ({"conditions": [["content-length-range", 0, 6]]}, {}, (400, "EntityTooLarge")),
        ({"conditions": [["content-length-range", 8, 9]]}, {}, (400, "EntityTooSmall")),
        ({"conditions": [["content-length-range", -1, 9]]}, {}, (400, "InvalidPolicyDocument")),
        ({"conditions": [["ends-with", "$key", "y"]]}, {}, (400, "InvalidPolicyDocument")),
        ({"conditions": [{}]}, {}, (400, "InvalidPolicyDocument")),
        ({"fields": {"Content-MD5": compute_checksum("md5", b"other")}}, {}, (400, "BadDigest")),
        ({"fields": {"acl": "public-read"}}, {}, (501, "NotImplemented")),
        ({"fields": {"x-amz-write-offset-bytes": "0"}}, {}, (400, "InvalidRequest")),
    ],
)
def test_invalid_form_stores_nothing(s3, bucket, arguments, changed_fields, expected_error):
    assert get_error(post_form(sign_form(s3, bucket, **arguments), changed_fields)) == expected_error
    assert list_keys(s3, bucket) == []


def test_policy_needs_expiration_and_bucket_of_url(s3, raw_client, bucket):
    form = sign_form(s3, bucket)
    policy = json.loads(base64.b64decode(form["fields"]["policy"]))
    request = AWSRequest()
    request.context["timestamp"] = form["fields"]["x-amz-date"]

    def post_with_policy(fields, **changes):
        text = base64.b64encode(json.dumps(policy | changes).encode()).decode()
        return post_form(form, fields | {"policy": text, "x-amz-signature": raw_client.signer.signature(text, request)})

    assert post_with_policy({}).status_code == 204
    assert get_error(post_with_policy({}, expiration=None)) == (400, "InvalidPolicyDocument")
    policy["conditions"].remove({"bucket": bucket})
    assert get_error(post_with_policy({})) == (403, "AccessDenied")
    policy["conditions"].append({"bucket": "other"})
    assert get_error(post_with_policy({"bucket": "other"})) == (403, "AccessDenied")


def test_unsigned_headers_can_only_refuse_the_upload(s3, bucket):
    form = sign_form(s3, bucket)
    assert post_form(form, headers={"x-amz-meta-a": "1", "x-amz-tagging": "zonestore-hold=1"}).status_code == 204
    assert get_error(post_form(form, headers={"If-None-Match": "*"})) == (412, "PreconditionFailed")
    assert get_error(post_form(form, headers={"x-amz-write-offset-bytes": "7"})) == (400, "InvalidRequest")
    response = s3.get_object(Bucket=bucket, Key="key")
    assert (response["ContentType"], response["Metadata"], response.get("TagCount")) == (
        "binary/octet-stream",
        {},
        None,
    )


@pytest.mark.parametrize(
    ("actions", "key", "status"), [("write", "a/key", 204), ("write", "ab/key", 403), ("append,read", "a/key", 403)]
)
def test_scoped_credentials_apply_as_for_put(s3, shared_cluster, bucket, actions, key, status):
    client = create_client(shared_cluster.endpoints[0], shared_cluster.issue_credentials(bucket, "a/", actions))
    assert post_form(sign_form(client, bucket, key=key)).status_code == status
    assert list_keys(s3, bucket) == ([key] if status == 204 else [])


@pytest.mark.parametrize("size", [7, 3 * MIB])
@pytest.mark.parametrize(("missing_size", "code"), [(0, "MalformedPOSTRequest"), (1, "IncompleteBody")])
def test_truncated_file_is_not_stored(s3, bucket, size, missing_size, code):
    form = sign_form(s3, bucket)
    body = encode_form(form["fields"], bytes(size))
    body = body[: body.rindex(0)]
    url = urlsplit(form["url"])
    head = f"POST {url.path} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Type: {CONTENT_TYPE}\r\n"
    head += f"Content-Length: {len(body) + missing_size}"
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(f"{head}\r\n\r\n".encode() + body)
        connection.shutdown(socket.SHUT_WR)
        assert read_response(connection).error == (400, code)
    assert list_keys(s3, bucket) == []
