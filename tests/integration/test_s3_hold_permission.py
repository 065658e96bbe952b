"""A legal hold needs the action `hold`, and applies only to the object for which it was requested."""

import pytest
import requests
from support.raw_http import read_response
from support.s3 import MIB, append_object, create_client, expect_error, list_keys

TAG = "zonestore-hold=1"
TAG_SET = {"TagSet": [{"Key": "zonestore-hold", "Value": "1"}]}


@pytest.fixture
def writer(shared_cluster, bucket):
    return create_client(shared_cluster.endpoints[0], shared_cluster.issue_credentials(bucket, "a/", "read,write"))


def get_hold_status(s3, bucket, key):
    return s3.get_object_legal_hold(Bucket=bucket, Key=key)["LegalHold"]["Status"]


def test_tag_sets_no_hold_without_the_action(s3, writer, bucket):
    s3.put_object(Bucket=bucket, Key="a/held", Tagging=TAG)
    s3.put_object(Bucket=bucket, Key="a/key", Body=b"a")
    for operation, arguments in [
        (writer.put_object, {"Tagging": TAG}),
        (writer.put_object, {"Tagging": TAG, "WriteOffsetBytes": 1, "Body": b"b"}),
        (writer.put_object_tagging, {"Tagging": TAG_SET}),
        (writer.create_multipart_upload, {"Tagging": TAG}),
        (writer.copy_object, {"CopySource": f"{bucket}/a/held"}),
    ]:
        with expect_error(403, "AccessDenied"):
            operation(Bucket=bucket, Key="a/key", **arguments)
    fields = {"tagging": "<Tagging><TagSet><Tag><Key>zonestore-hold</Key><Value/></Tag></TagSet></Tagging>"}
    form = writer.generate_presigned_post(bucket, "a/key", dict(fields), [fields])
    response = requests.post(form["url"], data=form["fields"], files={"file": b"b"}, timeout=60)
    assert (response.status_code, "legal holds" in response.text) == (403, True)
    assert get_hold_status(s3, bucket, "a/key") == "OFF"

    writer.put_object_tagging(Bucket=bucket, Key="a/held", Tagging=TAG_SET)
    writer.copy_object(Bucket=bucket, Key="a/copy", CopySource=f"{bucket}/a/held", TaggingDirective="REPLACE")
    assert list_keys(s3, bucket) == ["a/copy", "a/held", "a/key"]


def test_repeated_append_does_not_hold_the_object_that_replaced_its_trip(s3, raw_client, bucket):
    body = bytes(2 * MIB)
    append_object(s3, bucket, "trip", 0, body)
    headers = {"x-amz-write-offset-bytes": "0", "x-amz-object-lock-legal-hold": "ON", "Expect": "100-continue"}
    with raw_client.start_request("PUT", f"/{bucket}/trip", headers | {"Content-Length": str(len(body))}) as connection:
        # The gateway asks for the body once it has read the first stored bytes to compare it with.
        assert connection.recv(4096).startswith(b"HTTP/1.1 100")
        s3.put_object(Bucket=bucket, Key="trip", Body=b"other")
        connection.sendall(body)
        assert read_response(connection).status == 503
    assert get_hold_status(s3, bucket, "trip") == "OFF"
