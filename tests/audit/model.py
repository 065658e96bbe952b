"""The sequential specification of one key, as docs/s3-api.md states it."""

import bisect
import functools
import itertools
import zlib
from collections.abc import Iterator
from typing import NamedTuple

from audit.history import Request, Response, get_content


class Write(NamedTuple):
    content_id: int
    length: int
    etag: str  # Of the object after this write. An append's ETag is opaque, and empty until a response shows it.


class State(NamedTuple):
    writes: tuple[Write, ...] = ()  # Empty if the key is missing.
    is_final: bool = False
    is_held: bool = False
    upload: Write | None = None  # The PUT or multipart upload that created the object, if one did.

    @property
    def size(self) -> int:
        return sum(write.length for write in self.writes)


class Outcome(NamedTuple):
    """The state after a request, and what its response must contain."""

    state: State
    status: int
    size: int | None = None
    etag_index: int | None = None  # The index of the write whose ETag the response has.
    offset_error: str = ""


def iterate_content(state: State, offset: int, length: int) -> Iterator[memoryview]:
    for write in state.writes:
        if offset < write.length and offset + length > 0:
            yield get_content(write.content_id, write.length)[max(offset, 0) : offset + length]
        offset -= write.length


@functools.lru_cache(maxsize=4096)
def compute_crc32(state: State, offset: int, length: int) -> int:
    return functools.reduce(lambda crc, block: zlib.crc32(block, crc), iterate_content(state, offset, length), 0)


def find_failed_condition(state: State, request: Request) -> Outcome | None:
    if not state.writes:
        return Outcome(state, 404) if request.if_match else None
    if request.if_none_match or request.if_match not in ("", state.writes[-1].etag):
        return Outcome(state, 412)
    return None


def find_replacement_failure(state: State, request: Request) -> Outcome | None:
    return find_failed_condition(state, request) or (Outcome(state, 403) if state.is_held else None)


def split_write(state: State, end: int) -> tuple[State, int]:
    """Returns equal content with a write that ends at offset `end`, and that write's index."""
    ends = list(itertools.accumulate(write.length for write in state.writes))
    index = bisect.bisect_left(ends, end)
    if suffix_length := ends[index] - end:
        write = state.writes[index]
        prefix = Write(write.content_id, write.length - suffix_length, "")
        suffix = Write(write.content_id + prefix.length, suffix_length, write.etag)
        state = state._replace(writes=(*state.writes[:index], prefix, suffix, *state.writes[index + 1 :]))
    return state, index


def predict_append_below_size(state: State, request: Request) -> Outcome:
    stored = b"".join(iterate_content(state, request.offset, request.length))
    if stored != bytes(get_content(request.content_id, len(stored))):
        return Outcome(state, 400, state.size, offset_error="conflict")
    if len(stored) < request.length or not request.length:
        return Outcome(state, 400, state.size, offset_error="overlap")
    end = request.offset + request.length
    state, index = split_write(state, end)
    is_final = state.is_final or (request.is_final and end == state.size)
    return Outcome(state._replace(is_final=is_final), 200, end, index)


def predict_append(state: State, request: Request) -> Outcome:
    if request.offset < state.size:
        return predict_append_below_size(state, request)
    if state.is_final and (request.offset, request.length) == (state.size, 0):
        return Outcome(state, 200, state.size, len(state.writes) - 1)
    if failure := find_failed_condition(state, request):
        return failure
    if state.is_final:
        return Outcome(state, 409)
    if request.offset > state.size:
        return Outcome(state, 400, state.size, offset_error="gap") if state.writes else Outcome(state, 404)
    if request.length or not state.writes:
        state = state._replace(writes=(*state.writes, Write(request.content_id, request.length, "")))
    return Outcome(state._replace(is_final=request.is_final), 200, state.size, len(state.writes) - 1)


def predict_read(state: State, request: Request) -> Outcome:
    if not state.writes:
        return Outcome(state, 404)
    is_ranged = request.length > 0
    matching_writes = state.writes if is_ranged else state.writes[-1:]
    if request.if_match and all(write.etag != request.if_match for write in matching_writes):
        return Outcome(state, 412)
    if is_ranged and request.offset >= state.size:
        return Outcome(state, 416)
    return Outcome(state, 206 if is_ranged else 200, state.size, len(state.writes) - 1)


def predict_outcome(state: State, request: Request) -> Outcome:
    if request.operation == "append":
        return predict_append(state, request)
    if request.operation == "delete":
        return (find_replacement_failure(state, request) if state.writes else None) or Outcome(State(), 204)
    if request.operation in ("put", "complete_upload"):
        upload = Write(request.content_id, request.length, request.expected_etag)
        replaced = State(writes=(upload,), upload=upload)
        return find_replacement_failure(state, request) or Outcome(replaced, 200, etag_index=0)
    if request.operation in ("set_hold", "lift_hold", "put_tags"):
        is_held = state.is_held if request.operation == "put_tags" else request.operation == "set_hold"
        return Outcome(state._replace(is_held=is_held), 200) if state.writes else Outcome(state, 404)
    return predict_read(state, request)


def is_read_correct(state: State, request: Request, response: Response) -> bool:
    if (response.is_final, response.is_held) != (state.is_final, state.is_held):
        return False
    if request.operation == "head":
        return True
    expected_length = min(request.length or state.size, state.size - request.offset)
    if response.body_length != expected_length and not response.is_interrupted:
        return False
    return response.body_crc32 == compute_crc32(state, request.offset, response.body_length)


def has_ambiguous_etag(state: State, request: Request) -> bool:
    """Whether a GET of only appended bytes names the MD5 of the upload. A gateway of 0.3.0 may answer it, too."""
    return (
        request.operation == "get"
        and request.length > 0
        and state.upload is not None
        and request.if_match == state.upload.etag
        and state.size > state.upload.length
        and request.offset >= state.upload.length
    )


def apply_request(state: State, request: Request, response: Response) -> State | None:
    """Returns the state after `request`, or None if `response` is impossible in `state`."""
    outcome = predict_outcome(state, request)
    state = outcome.state
    if response.is_outcome_unknown or (response.status == 412 and has_ambiguous_etag(state, request)):
        return state
    if (response.status, response.offset_error) != (outcome.status, outcome.offset_error):
        return None
    if outcome.size not in (None, response.size):
        return None
    index = outcome.etag_index
    if index is None:
        return state
    if not response.etag or state.writes[index].etag not in ("", response.etag):
        return None
    if request.operation in ("get", "head") and not is_read_correct(state, request, response):
        return None
    observed = state.writes[index]._replace(etag=response.etag)
    return state._replace(writes=(*state.writes[:index], observed, *state.writes[index + 1 :]))
