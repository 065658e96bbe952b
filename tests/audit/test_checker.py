"""Each check accepts correct histories and rejects a history that violates its promise."""

import zlib

import pytest

from audit import checker
from audit.history import STATUS_NO_RESPONSE, Attempt, Request, Response, format_attempt, get_content, load_history

KEY = "key"
FIRST, SECOND = (1000, 10), (2000, 20)  # Content id and length.
MISSING = Response(404, "NoSuchKey")
UNKNOWN = Response(503, has_retry_after=True)
DELETE = Request("delete", KEY), Response(204)
GET_MISSING = Request("get", KEY), MISSING
REPLICAS = [("t1", "d1"), ("t2", "d2"), ("t3", "d3")]


def make_put(body, etag, response=None, **fields):
    return Request("put", KEY, *body, expected_etag=etag, **fields), response or Response(200, etag=etag)


def make_append(body, offset, etag, response=None, **fields):
    return Request("append", KEY, *body, offset, **fields), response or Response(200, size=offset + body[1], etag=etag)


def make_get(bodies, etag, **fields):
    content = b"".join(get_content(*body) for body in bodies)
    fields |= {"size": len(content), "body_length": len(content), "body_crc32": zlib.crc32(content)}
    return Request("get", KEY), Response(200, etag=etag, **fields)


def make_range_read(offset, returned_body, size, etag, if_match=""):
    _, response = make_get([returned_body], etag)
    response.status, response.size = 206, size
    return Request("get", KEY, offset=offset, length=returned_body[1], if_match=if_match), response


def make_list(*entries, is_truncated=False):
    return Request("list", "", length=10), Response(200, entries=list(entries), is_truncated=is_truncated)


def make_locate(replicas):
    return Request("locate", KEY), Response(200, segments=[replicas])


def make_sequential_history(exchanges):
    return [Attempt(*exchange, start_s=index, end_s=index + 0.5) for index, exchange in enumerate(exchanges)]


PUT_FIRST, PUT_SECOND = make_put(FIRST, "a"), make_put(SECOND, "b")
APPEND_FIRST, APPEND_SECOND = make_append(FIRST, 0, "a"), make_append(SECOND, 10, "b")
REPEAT_PREFIX = make_append((1000, 9), 0, "p")
GET_FIRST, GET_SECOND = make_get([FIRST], "a"), make_get([SECOND], "b")
PUT_UNKNOWN = make_put(SECOND, "b", UNKNOWN)
CONFLICT = Response(400, "InvalidWriteOffset", offset_error="conflict", size=10)
CLOSE_FIRST = make_append((0, 0), 10, "a", is_final=True)
SET_HOLD, LIFT_HOLD, PUT_TAGS = ((Request(name, KEY), Response(200)) for name in ("set_hold", "lift_hold", "put_tags"))
DELETE_DENIED = Request("delete", KEY), Response(403, "AccessDenied")
TRIP, OTHER_TRIP = [PUT_FIRST, APPEND_SECOND], [PUT_SECOND, make_append(FIRST, 20, "c")]
APPENDS_REFUSED = Request("get", KEY, offset=10, length=5, if_match="a"), Response(412, "PreconditionFailed")
UPLOAD_REFUSED = Request("get", KEY, offset=9, length=5, if_match="a"), Response(412, "PreconditionFailed")

VALID_HISTORIES = {
    "ETag of two trips refused": [*TRIP, DELETE, *OTHER_TRIP, *TRIP, APPENDS_REFUSED],
    "ETag of an upload refused for its appends": [*TRIP, APPENDS_REFUSED],
    "repeated close": [APPEND_FIRST, CLOSE_FIRST, CLOSE_FIRST, make_get([FIRST], "a", is_final=True)],
    "hold until lifted": [APPEND_FIRST, SET_HOLD, PUT_TAGS, APPEND_SECOND, DELETE_DENIED, LIFT_HOLD, DELETE],
    "hold reported": [PUT_FIRST, SET_HOLD, make_get([FIRST], "a", is_held=True)],
    "retried append": [APPEND_FIRST, APPEND_SECOND, APPEND_FIRST, make_get([FIRST, SECOND], "b")],
    "conflicting append": [APPEND_FIRST, make_append(SECOND, 0, "", CONFLICT)],
    "unknown write applied late": [PUT_UNKNOWN, PUT_FIRST, GET_FIRST, GET_SECOND],
    "unknown write never applied": [PUT_UNKNOWN, GET_MISSING],
    "range with an earlier ETag": [APPEND_FIRST, APPEND_SECOND, make_range_read(12, (2002, 5), 30, "b", "a")],
    "range with the ETag of a repeated prefix": [APPEND_FIRST, REPEAT_PREFIX, make_range_read(0, FIRST, 10, "a", "p")],
    "key after a truncated page": [PUT_FIRST, make_list(is_truncated=True)],
}
INVALID_HISTORIES = {
    "ETag of two trips refused within its upload": [*TRIP, *TRIP, UPLOAD_REFUSED],
    "ETag of an append refused": [APPEND_FIRST, APPEND_SECOND, APPENDS_REFUSED],
    "ETag of an upload without appends refused": [PUT_FIRST, APPENDS_REFUSED],
    "append after an empty final one": [APPEND_FIRST, CLOSE_FIRST, APPEND_SECOND],
    "closed trip reported as open": [APPEND_FIRST, CLOSE_FIRST, GET_FIRST],
    "close below the size": [APPEND_FIRST, APPEND_SECOND, CLOSE_FIRST],
    "held object deleted": [PUT_FIRST, SET_HOLD, DELETE],
    "held object replaced": [PUT_FIRST, SET_HOLD, PUT_SECOND],
    "hold lifted by tags": [PUT_FIRST, SET_HOLD, PUT_TAGS, GET_FIRST],
    "hold lifted by an append": [APPEND_FIRST, SET_HOLD, APPEND_SECOND, DELETE],
    "lifted hold still applies": [PUT_FIRST, SET_HOLD, LIFT_HOLD, DELETE_DENIED],
    "lost object": [PUT_FIRST, GET_MISSING],
    "lost append": [APPEND_FIRST, APPEND_SECOND, GET_FIRST],
    "stale read": [PUT_FIRST, PUT_SECOND, GET_FIRST],
    "read after delete": [PUT_FIRST, DELETE, GET_FIRST],
    "wrong bytes": [PUT_FIRST, make_get([(1001, 10)], "a")],
    "wrong range": [PUT_FIRST, make_range_read(2, (1003, 5), 10, "a")],
    "reordered appends": [APPEND_FIRST, APPEND_SECOND, make_get([SECOND, FIRST], "b")],
    "duplicated append": [APPEND_FIRST, APPEND_FIRST, make_get([FIRST, FIRST], "a")],
    "retry with another ETag": [APPEND_FIRST, make_append(FIRST, 0, "b")],
    "retry rejected": [APPEND_FIRST, make_append(FIRST, 0, "", CONFLICT)],
    "append with a gap": [APPEND_FIRST, make_append(SECOND, 11, "b")],
    "two appends at one offset": [APPEND_FIRST, make_append(SECOND, 0, "b")],
    "append after the final one": [make_append(FIRST, 0, "a", is_final=True), APPEND_SECOND],
    "append after a final retry": [APPEND_FIRST, make_append(FIRST, 0, "a", is_final=True), APPEND_SECOND],
    "ignored If-Match": [PUT_FIRST, make_put(SECOND, "b", if_match="other")],
    "ignored If-None-Match": [PUT_FIRST, make_put(SECOND, "b", if_none_match=True)],
    "refused write applied": [make_put(FIRST, "a", Response(507)), GET_FIRST],
    "range with an ETag that no response had": [APPEND_FIRST, REPEAT_PREFIX, make_range_read(0, FIRST, 10, "a", "q")],
    "two ETags for one prefix": [APPEND_FIRST, REPEAT_PREFIX, make_append((1000, 9), 0, "q")],
    "shed write applied": [make_put(FIRST, "a", Response(503, message="the gateway is overloaded")), GET_FIRST],
    "unknown write applied twice": [PUT_UNKNOWN, GET_SECOND, DELETE, GET_SECOND],
    "unknown write applied after a much later one": [PUT_UNKNOWN, GET_MISSING, PUT_FIRST, GET_SECOND],
    "unknown write undone": [PUT_FIRST, PUT_UNKNOWN, GET_SECOND, GET_FIRST],
    "LIST omits a key": [PUT_FIRST, make_list()],
    "LIST has a stale size": [APPEND_FIRST, APPEND_SECOND, make_list((KEY, 10, "a"))],
    "LIST has an unwritten key": [make_list((KEY, 10, "a"))],
}


@pytest.mark.parametrize("name", [*VALID_HISTORIES, *INVALID_HISTORIES])
def test_linearizability(name):
    history = make_sequential_history((VALID_HISTORIES | INVALID_HISTORIES)[name])
    assert len(list(checker.check_linearizability(history))) == (name in INVALID_HISTORIES)


@pytest.mark.parametrize(("status", "violation_count"), [(STATUS_NO_RESPONSE, 0), (503, 1)])
def test_only_an_unanswered_request_may_be_delayed_in_transit(status, violation_count):
    history = make_sequential_history([make_put(SECOND, "b", Response(status)), GET_MISSING, DELETE, GET_SECOND])
    assert len(list(checker.check_linearizability(history))) == 1
    assert len(list(checker.check_linearizability(history, allows_delayed_requests=True))) == violation_count


@pytest.mark.parametrize("body", [SECOND, (0, 2 << 20)])
def test_attempt_has_no_effect_after_the_response_to_its_retry(body):
    unanswered = make_put(body, "b", Response(STATUS_NO_RESPONSE))
    exchanges = [unanswered, make_put(body, "b"), DELETE, make_get([body], "b")]
    history = [Attempt(*exchange, index / 10, index / 10 + 0.05) for index, exchange in enumerate(exchanges)]
    assert list(checker.check_linearizability(history)) == []
    history[0].request_id = history[1].request_id = 1
    assert [violation.check for violation in checker.check_linearizability(history)] == ["late_attempt"]


@pytest.mark.parametrize(("reads", "violation_count"), [([GET_FIRST, GET_SECOND], 0), ([GET_SECOND, GET_FIRST], 1)])
def test_concurrent_write_takes_effect_at_one_instant(reads, violation_count):
    history = [*make_sequential_history([PUT_FIRST, *reads]), Attempt(*PUT_SECOND, start_s=0.7, end_s=9)]
    assert len(list(checker.check_linearizability(history))) == violation_count


@pytest.mark.parametrize(
    ("expected_checks", "exchanges"),
    [
        ([], [PUT_FIRST, GET_FIRST, make_locate(REPLICAS)]),
        (["placement"], [make_locate([*REPLICAS[:2], ("t3", "d2")])]),
        (["read_back"], [PUT_FIRST]),
        (["read_back"], [PUT_FIRST, GET_FIRST]),
        (["read_back"], [PUT_FIRST, (Request("get", KEY), UNKNOWN), make_locate(REPLICAS)]),
        (["status"], [(Request("get", KEY), Response(500))]),
        (["status"], [(Request("get", KEY), Response(503))]),
        (["status"], [(Request("get", KEY), Response(404, "NoSuchBucket"))]),
        (["status"], [make_put(FIRST, "a", has_wrong_checksum=True), GET_MISSING]),
        (["list_page"], [PUT_FIRST, make_list((KEY, 10, "a"), (KEY, 10, "a")), DELETE, GET_MISSING]),
        (["etag"], [PUT_FIRST, GET_FIRST, make_put(SECOND, "a"), make_get([SECOND], "a"), DELETE, GET_MISSING]),
    ],
)
def test_other_checks(expected_checks, exchanges):
    violations = checker.check_history(make_sequential_history(exchanges))
    assert [violation.check for violation in violations] == expected_checks


@pytest.mark.parametrize(("outage", "violation_count"), [((80, 89), 1), ((80, 91), 0), ((101, 110), 1)])
def test_wait_counts_from_the_end_of_an_outage(outage, violation_count):
    history = [Attempt(*GET_MISSING, start_s=0, end_s=1, end_unix_s=100, wait_s=25)]
    assert len(checker.check_history(history, [checker.Outage(*outage)])) == violation_count


@pytest.mark.parametrize(("read_start_s", "modified_unix_s", "violation_count"), [(6, 99, 0), (6, 96, 1), (4, 96, 0)])
def test_object_is_not_dated_before_an_acknowledged_put(read_start_s, modified_unix_s, violation_count):
    put = Attempt(*PUT_FIRST, start_s=0, end_s=5, end_unix_s=105)
    read = Attempt(*make_get([FIRST], "a", modified_unix_s=modified_unix_s), start_s=read_start_s, end_s=7)
    assert len(list(checker.check_dates([put, read]))) == violation_count


def test_history_file_preserves_attempts(tmp_path):
    history = make_sequential_history([APPEND_SECOND, GET_FIRST])
    (tmp_path / "client.jsonl").write_text("\n".join(map(format_attempt, history)))
    assert load_history(tmp_path) == history
