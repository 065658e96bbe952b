from concurrent.futures import ThreadPoolExecutor

import pytest
from support.s3 import MIB, append_object, create_client, expect_error, list_keys, read_object

HOLD_HEADER = "x-amz-object-lock-legal-hold"
HOLD_TAGS = {"TagSet": [{"Key": "zonestore-hold", "Value": "incident"}]}
HOLD_REQUESTS = {
    "operation": ("put_object_legal_hold", {"LegalHold": {"Status": "ON"}}),
    "tagging": ("put_object_tagging", {"Tagging": HOLD_TAGS}),
    "put_header": ("put_object", {"Body": b"ab", "ObjectLockLegalHoldStatus": "ON"}),
    "put_tag": ("put_object", {"Body": b"ab", "Tagging": "zonestore-hold=incident"}),
    "repeated_append": ("put_object", {"Body": b"a", "WriteOffsetBytes": 0, "ObjectLockLegalHoldStatus": "ON"}),
    "append_header": ("put_object", {"Body": b"b", "WriteOffsetBytes": 1, "ObjectLockLegalHoldStatus": "ON"}),
}


def get_hold_status(client, **name):
    return client.get_object_legal_hold(**name)["LegalHold"]["Status"]


@pytest.mark.parametrize(("method", "hold_arguments"), HOLD_REQUESTS.values(), ids=HOLD_REQUESTS)
def test_hold_blocks_removal_until_it_is_lifted(s3, bucket, method, hold_arguments):
    trip = {"Bucket": bucket, "Key": "trip"}
    append_object(s3, bucket, "trip", 0, b"a")
    upload = {"UploadId": s3.create_multipart_upload(**trip)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**trip, **upload, PartNumber=1, Body=b"x")["ETag"]}]
    assert get_hold_status(s3, **trip) == "OFF"
    getattr(s3, method)(**trip, **hold_arguments)

    for tags in (None, {"TagSet": [{"Key": "label", "Value": "night"}]}, HOLD_TAGS):
        if tags:
            s3.delete_object_tagging(**trip)
            s3.put_object_tagging(**trip, Tagging=tags)
        content = read_object(s3, bucket, "trip")
        append_object(s3, bucket, "trip", len(content), b"c")
        for operation, arguments in [
            (s3.delete_object, {}),
            (s3.put_object, {}),
            (s3.put_object, {"Body": bytes(2 * MIB)}),
            (s3.copy_object, {"CopySource": trip, "MetadataDirective": "REPLACE", "TaggingDirective": "REPLACE"}),
            (s3.complete_multipart_upload, upload | {"MultipartUpload": {"Parts": parts}}),
        ]:
            with expect_error(403, "AccessDenied"):
                operation(**trip, **arguments)
        [error] = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "trip"}]})["Errors"]
        assert error["Code"] == "AccessDenied"
        assert read_object(s3, bucket, "trip") == content + b"c"
        assert get_hold_status(s3, **trip) == s3.head_object(**trip)["ObjectLockLegalHoldStatus"] == "ON"

    s3.put_object_legal_hold(**trip, LegalHold={"Status": "OFF"})
    assert s3.get_object_tagging(**trip)["TagSet"] == []
    s3.delete_object(**trip)
    assert list_keys(s3, bucket) == []
    with expect_error(404, "NoSuchKey"):
        s3.put_object_legal_hold(**trip, LegalHold={"Status": "ON"})


def test_copy_is_held_only_on_request(s3, bucket):
    s3.put_object(Bucket=bucket, Key="trip", ObjectLockLegalHoldStatus="ON")
    for arguments, expected in [({}, "OFF"), ({"ObjectLockLegalHoldStatus": "ON"}, "ON")]:
        s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/trip", **arguments)
        assert get_hold_status(s3, Bucket=bucket, Key="copy") == expected


def test_only_hold_action_changes_hold(s3, shared_cluster, bucket):
    writer, custodian = (
        create_client(shared_cluster.endpoints[1], shared_cluster.issue_credentials(bucket, "vehicle/", actions))
        for actions in ("read,list,append,write,delete", "hold")
    )
    trip = {"Bucket": bucket, "Key": "vehicle/trip"}
    with expect_error(403, "AccessDenied"):
        writer.put_object(**trip, ObjectLockLegalHoldStatus="ON")
    writer.put_object(**trip)
    for status in ("ON", "OFF"):
        with expect_error(403, "AccessDenied"):
            writer.put_object_legal_hold(**trip, LegalHold={"Status": status})
        custodian.put_object_legal_hold(**trip, LegalHold={"Status": status})
        with expect_error(400, "MalformedXML"):
            s3.put_object_legal_hold(**trip, LegalHold={"Status": "on"})
        assert get_hold_status(writer, **trip) == get_hold_status(custodian, **trip) == status


def test_concurrent_puts_do_not_replace_held_object(s3, raw_client, bucket):
    def put_byte(value):
        return raw_client.send_request("PUT", f"/{bucket}/{value // 16}", {HOLD_HEADER: "ON"}, bytes([value])).status

    with ThreadPoolExecutor(16) as executor:
        stored_values = [value for value, status in enumerate(executor.map(put_byte, range(256))) if status == 200]
    assert [read_object(s3, bucket, str(index))[0] for index in range(16)] == stored_values
