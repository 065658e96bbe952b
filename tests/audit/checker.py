"""Checks a history against the promises of docs/promises.md."""

import bisect
import dataclasses
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from audit.history import MUTATIONS, Attempt, Request, Response
from audit.linearizability import compute_documented_deadline, compute_retry_deadlines, find_impossible_attempt

MAX_WAIT_S = 10.0
MAX_BACKDATING_S = 3.0  # Last-Modified is truncated to seconds, and may be early by the delay of two heartbeats.
REPLICA_COUNT = 3
KEY_OPERATIONS = (*MUTATIONS, "get", "head")
MODEL_ERRORS = {
    400: "InvalidWriteOffset",
    403: "AccessDenied",
    404: "NoSuchKey",
    409: "ObjectNotAppendable",
    412: "PreconditionFailed",
    416: "InvalidRange",
}


class Violation(NamedTuple):
    check: str
    description: str
    attempt: Attempt


class Outage(NamedTuple):
    """An interval with more failures than availability is promised for. Waits count from its end."""

    start_unix_s: float
    end_unix_s: float


def is_model_response(attempt: Attempt) -> bool:
    response = attempt.response
    if attempt.request.operation == "head":
        return response.status in (200, 404)
    return response.status in (200, 204, 206) or MODEL_ERRORS.get(response.status) == response.error_code


def select_successes(history: list[Attempt], operation: str) -> list[Attempt]:
    return [item for item in history if item.request.operation == operation and item.response.status == 200]


def group_by_key(history: list[Attempt]) -> dict[str, list[Attempt]]:
    """Returns the attempts that observe or may change each key. A LIST page reads every key in its interval."""
    groups = defaultdict(list)
    for attempt in history:
        request = attempt.request
        may_apply = request.operation in MUTATIONS and attempt.response.is_outcome_unknown
        is_relevant = may_apply or (request.operation in KEY_OPERATIONS and is_model_response(attempt))
        if is_relevant and not request.has_wrong_checksum:
            groups[request.key].append(attempt)
    pages = select_successes(history, "list")
    keys = sorted({*groups, *(entry[0] for page in pages for entry in page.response.entries)})
    for page in pages:
        listed = {key: Response(200, size=size, etag=etag) for key, size, etag in page.response.entries}
        end_index = bisect.bisect(keys, max(listed, default="")) if page.response.is_truncated else len(keys)
        for key in keys[bisect.bisect(keys, page.request.key) : end_index]:
            response = listed.get(key) or Response(404)
            groups[key].append(dataclasses.replace(page, request=Request("list_entry", key), response=response))
    return groups


def check_linearizability(history: list[Attempt], allows_delayed_requests: bool = False) -> Iterator[Violation]:
    for attempts in group_by_key(history).values():
        deadlines = [compute_documented_deadline(attempt, allows_delayed_requests) for attempt in attempts]
        if result := find_impossible_attempt(attempts, deadlines):
            attempt, states = result
            expected = {(state.size, state.writes[-1].etag) if state.writes else "missing" for state in states}
            yield Violation("linearizability", f"no order explains the response; sizes and ETags: {expected}", attempt)
        elif not allows_delayed_requests and (
            result := find_impossible_attempt(attempts, compute_retry_deadlines(attempts))
        ):
            yield Violation("late_attempt", "an attempt took effect after the response to its retry", result[0])


def is_status_allowed(attempt: Attempt) -> bool:
    request, response = attempt.request, attempt.response
    if response.is_retryable:
        return response.status != 503 or response.has_retry_after
    if request.has_wrong_checksum:
        return response.error_code in ("BadDigest", *MODEL_ERRORS.values())
    if request.operation == "complete_upload" and response.error_code == "NoSuchUpload":
        return attempt.retry_count > 0  # An earlier attempt completed it, and the object has changed since.
    return is_model_response(attempt) if request.operation in KEY_OPERATIONS else response.status == 200


def check_statuses(history: list[Attempt]) -> Iterator[Violation]:
    for attempt in history:
        if not is_status_allowed(attempt):
            yield Violation("status", "the status is neither specified for the request nor retryable", attempt)


def check_list_pages(history: list[Attempt]) -> Iterator[Violation]:
    for page in select_successes(history, "list"):
        keys = [page.request.key, *(entry[0] for entry in page.response.entries)]
        if keys != sorted(set(keys)) or len(page.response.entries) > page.request.length:
            yield Violation("list_page", "the keys do not ascend from start-after, or exceed max-keys", page)


def select_full_reads(history: list[Attempt]) -> list[Attempt]:
    return [attempt for attempt in select_successes(history, "get") if not attempt.response.is_interrupted]


def check_etags(history: list[Attempt]) -> Iterator[Violation]:
    checksums: dict[tuple[str, str], int] = {}
    for attempt in select_full_reads(history):
        response = attempt.response
        if checksums.setdefault((attempt.request.key, response.etag), response.body_crc32) != response.body_crc32:
            yield Violation("etag", "the key has had other content with the same ETag", attempt)


def check_dates(history: list[Attempt]) -> Iterator[Violation]:
    """A backdated object would expire early. Requires a correct clock on the recording machine."""
    puts = defaultdict(list)
    for put in select_successes(history, "put"):
        puts[put.request.key].append(put)
    for read in history:
        if read.response.modified_unix_s and any(
            put.end_unix_s - (put.end_s - put.start_s) > read.response.modified_unix_s + MAX_BACKDATING_S
            for put in puts[read.request.key]
            if put.end_s < read.start_s
        ):
            yield Violation("date", "Last-Modified precedes the start of an acknowledged PUT", read)


def check_placement(history: list[Attempt]) -> Iterator[Violation]:
    for attempt in select_successes(history, "locate"):
        for replicas in attempt.response.segments:
            targets, domains = {replica[0] for replica in replicas}, {replica[1] for replica in replicas}
            if min(len(targets), len(domains)) < REPLICA_COUNT:
                yield Violation("placement", f"replicas={replicas} span too few targets or failure domains", attempt)


def check_read_back(history: list[Attempt]) -> Iterator[Violation]:
    """Requires a full read and a placement after each key's last mutation, without which a loss could be missed."""
    history = sorted(history, key=lambda attempt: attempt.end_s)
    mutations = {item.request.key: item for item in history if item.request.operation in MUTATIONS}
    reads = {item.request.key: item for item in history if item.request.operation == "get" and not item.request.length}
    located_s = {item.request.key: item.start_s for item in history if item.response.segments}
    for key, mutation in mutations.items():
        read = reads.get(key)
        if read is None or read.start_s < mutation.end_s or read.response.is_retryable:
            yield Violation("read_back", "the key was not read after its last mutation", read or mutation)
        elif read.response.size and located_s.get(key, 0) < mutation.end_s:
            yield Violation("read_back", "the object was not located after its last mutation", read)


def compute_wait_s(attempt: Attempt, outages: Sequence[Outage]) -> float:
    started_outages = (outage for outage in outages if outage.start_unix_s <= attempt.end_unix_s)
    return min([attempt.wait_s, *(attempt.end_unix_s - outage.end_unix_s for outage in started_outages)])


def check_availability(history: list[Attempt], outages: Sequence[Outage]) -> Iterator[Violation]:
    for attempt in history:
        if (wait_s := compute_wait_s(attempt, outages)) > MAX_WAIT_S:
            yield Violation("availability", f"wait_s={wait_s:.1f} exceeds {MAX_WAIT_S}", attempt)


def check_history(
    history: list[Attempt], outages: Sequence[Outage] = (), allows_delayed_requests: bool = False
) -> list[Violation]:
    checks = (check_statuses, check_list_pages, check_etags, check_dates, check_placement, check_read_back)
    return [
        *check_linearizability(history, allows_delayed_requests),
        *(violation for check in checks for violation in check(history)),
        *check_availability(history, outages),
    ]
