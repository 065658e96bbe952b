"""x-zonestore-generation, and the condition that names it."""

import re

import pytest
from support.raw_http import RawClient, read_response
from support.s3 import MIB, list_keys, read_object

GENERATION = "x-zonestore-generation"
CONDITION = "x-zonestore-if-generation-match"
TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>new</Value></Tag></TagSet></Tagging>"


@pytest.fixture(params=[0, -1])
def send(request, shared_cluster, bucket):
    """Sends through the key's owner, and through another gateway."""
    client = RawClient(shared_cluster.endpoints[request.param], shared_cluster.credentials)

    def send_request(method, query="", body=b"", generation=None, offset=None, **headers):
        if generation is not None:
            headers[CONDITION] = generation
        if offset is not None:
            headers["x-amz-write-offset-bytes"] = str(offset)
        return client.send_request(method, f"/{bucket}/key{query}", headers, body)

    return send_request


def format_hold(status):
    return f"<LegalHold><Status>{status}</Status></LegalHold>".encode()


def get_result(response):
    assert GENERATION in response.headers
    return response.status, response.headers[GENERATION]


def test_generation_changes_with_each_mutation(send):
    status, missing = get_result(send("HEAD"))
    assert (status, get_result(send("GET"))) == (404, (404, missing))
    status, created = get_result(send("PUT", body=b"a", offset=0, generation=missing))
    assert status == 200
    status, appended = get_result(send("PUT", body=b"b", offset=1, generation=created))
    assert (status, get_result(send("HEAD"))) == (200, (200, appended))
    status, tagged = get_result(send("PUT", "?tagging", TAGS, generation=appended))
    assert status == 200
    responses = [
        send("GET"),
        send("GET", "?tagging"),
        send("GET", Range="bytes=9-"),
        send("GET", **{"If-Match": "other"}),
        send("PUT", body=b"c", offset=9),
        send("PUT", body=b"c", offset=0, generation=created),
    ]
    assert list(map(get_result, responses)) == [(status, tagged) for status in (200, 200, 416, 412, 400, 400)]
    status, replaced = get_result(send("PUT", body=b"ab", generation=tagged))
    assert (status, get_result(send("HEAD"))) == (200, (200, replaced))
    status, deleted = get_result(send("DELETE", generation=replaced))
    assert (status, get_result(send("HEAD"))) == (204, (404, deleted))
    assert len({missing, created, appended, tagged, replaced, deleted}) == 6


@pytest.mark.parametrize("change", ["append", "close", "tags", "hold"])
def test_only_appends_may_name_a_generation_from_before_a_change(send, change):
    created = send("PUT", body=b"a", offset=0).headers[GENERATION]
    changes = {
        "append": lambda: send("PUT", body=b"b", offset=1, generation=created),
        "close": lambda: send("PUT", offset=1, generation=created, **{"x-zonestore-final": "true"}),
        "tags": lambda: send("PUT", "?tagging", TAGS, generation=created),
        "hold": lambda: send("PUT", "?legal-hold", format_hold("ON"), generation=created),
    }
    status, current = get_result(changes[change]())
    assert status == 200
    responses = [
        send("PUT", body=b"late", generation=created),
        send("DELETE", "?tagging", generation=created),
        send("PUT", "?legal-hold", format_hold("OFF"), generation=created),
        send("DELETE", generation=created),
    ]
    assert list(map(get_result, responses)) == [(412, current)] * len(responses)
    size = int(send("HEAD").headers["Content-Length"])
    assert send("PUT", body=b"c", offset=size, generation=created).status == (409 if change == "close" else 200)


def test_generation_does_not_return_with_an_earlier_hold(send):
    send("PUT", body=b"a", offset=0)
    generations = [
        send("PUT", "?legal-hold", format_hold(value)).headers[GENERATION] for value in ("ON", "OFF", "ON", "ON")
    ]
    assert len(set(generations)) == len(generations)


def test_append_sets_no_hold_that_was_lifted_since_its_generation(send):
    hold = {"x-amz-object-lock-legal-hold": "ON"}
    created = send("PUT", body=b"a", offset=0).headers[GENERATION]
    send("PUT", body=b"b", offset=1)
    assert send("PUT", body=b"c", offset=2, generation=created, **hold).status == 200
    lifted = send("PUT", "?legal-hold", format_hold("OFF")).headers[GENERATION]
    statuses = [send("PUT", body=b"d", offset=3, generation=value, **hold).status for value in (created, lifted)]
    assert statuses == [412, 200]


@pytest.mark.parametrize("endpoint_index", [0, -1])
def test_refusal_of_a_staged_body_has_the_generation(shared_cluster, raw_client, bucket, endpoint_index):
    path, size = f"/{bucket}/key", 24 * MIB
    generation = raw_client.send_request("PUT", path, body=b"old").headers[GENERATION]
    client = RawClient(shared_cluster.endpoints[endpoint_index], shared_cluster.credentials)
    headers = {CONDITION: generation, "Content-Length": str(size)}
    with client.start_request("PUT", path, headers) as connection:
        connection.sendall(bytes(size - 1))  # That exceeds the sockets' buffers, so the staging has begun.
        current = raw_client.send_request("PUT", path, body=b"new").headers[GENERATION]
        connection.sendall(bytes(1))
        assert get_result(read_response(connection)) == (412, current)


def test_mutation_with_another_generation_has_no_effect(send, s3, bucket):
    outdated = send("HEAD").headers[GENERATION]
    current = send("PUT", body=b"kept").headers[GENERATION]
    s3.put_object(Bucket=bucket, Key="source", Body=b"source")
    for generation in outdated, "", "not hexadecimal", current + "0" * 20:
        responses = [
            send("PUT", body=b"other", generation=generation),
            send("PUT", body=bytes(2 * MIB), generation=generation),
            send("PUT", body=b"more", offset=4, generation=generation),
            send("PUT", body=b"lost", offset=0, generation=generation),
            send("PUT", generation=generation, **{"x-amz-copy-source": f"/{bucket}/source"}),
            send("PUT", "?tagging", TAGS, generation=generation),
            send("DELETE", "?tagging", generation=generation),
            send("PUT", "?legal-hold", format_hold("ON"), generation=generation),
            send("DELETE", generation=generation),
        ]
        assert list(map(get_result, responses)) == [(412, current)] * len(responses)
    assert read_object(s3, bucket, "key") == b"kept"
    assert send("DELETE", generation=current).status == 204
    assert [send(method, generation=outdated).status for method in ("PUT", "DELETE")] == [412, 412]


def test_retried_first_append_succeeds_with_the_generation_of_the_missing_key(send):
    missing = send("HEAD").headers[GENERATION]
    first, retry = (get_result(send("PUT", body=b"a", offset=0, generation=missing)) for _ in range(2))
    assert first == retry == get_result(send("HEAD"))


def test_completion_names_the_generation_and_can_be_retried(send, s3, bucket):
    outdated = send("HEAD").headers[GENERATION]
    assert send("POST", "?uploads", generation=outdated).status == 501
    query = "?uploadId=" + re.search(rb"<UploadId>(\w+)<", send("POST", "?uploads").body)[1].decode()
    etag = send("PUT", f"{query}&partNumber=1", b"part").headers["ETag"]
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
    current = send("PUT", body=b"old").headers[GENERATION]
    statuses = [send("POST", query, document, generation=value).status for value in (outdated, current, current)]
    assert statuses == [412, 200, 200]
    assert read_object(s3, bucket, "key") == b"part"


def test_recreated_bucket_has_other_generations(send, s3, bucket):
    missing = send("HEAD").headers[GENERATION]
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    assert send("PUT", body=b"late", generation=missing).status == 412
    assert list_keys(s3, bucket) == []


def test_restore_changes_the_generation(send, shared_cluster, bucket):
    created = send("PUT", body=b"a", offset=0).headers[GENERATION]
    send("DELETE")
    shared_cluster.run_command("deleted", "restore", bucket, "key")
    assert send("HEAD").status == 200
    assert send("DELETE", generation=created).status == 412
