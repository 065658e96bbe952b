"""The record of an audit: one JSON line for each attempt of each request."""

import dataclasses
import functools
import json
import random
from dataclasses import dataclass, field
from pathlib import Path

MAX_BODY_SIZE = 8 << 20
STATUS_NOT_SENT = -1
STATUS_NO_RESPONSE = 0
OVERLOAD_MESSAGE = "is overloaded"  # docs/s3-api.md promises that such a 503 has had no effect.
MUTATIONS = ("put", "append", "delete", "complete_upload", "set_hold", "lift_hold", "put_tags")


@functools.cache
def get_content_pool() -> memoryview:
    return memoryview(random.Random(0).randbytes(2 * MAX_BODY_SIZE))


def get_content(content_id: int, length: int) -> memoryview:
    """Every body is a slice of one pseudorandom string, so two integers record all its bytes."""
    return get_content_pool()[content_id : content_id + length]


@dataclass(slots=True)
class Request:
    operation: str
    key: str  # For LIST, the start-after parameter.
    content_id: int = 0
    length: int = 0  # Of the body or of a GET's range; for LIST, max-keys.
    offset: int = 0  # Of an append or of a GET's range.
    if_match: str = ""
    if_none_match: bool = False
    is_final: bool = False
    has_wrong_checksum: bool = False
    expected_etag: str = ""  # Of a PUT or a completed upload.
    upload_id: str = ""
    part_number: int = 0
    part_etags: list[str] = field(default_factory=list)


@dataclass(slots=True)
class Response:
    status: int
    error_code: str = ""
    message: str = ""
    offset_error: str = ""
    size: int | None = None  # Of the object.
    etag: str = ""
    is_final: bool = False
    is_held: bool = False
    modified_unix_s: float = 0  # GET and HEAD: Last-Modified.
    has_retry_after: bool = False
    body_length: int = 0
    body_crc32: int = 0
    is_interrupted: bool = False  # The connection ended within the body.
    upload_id: str = ""
    entries: list[tuple[str, int, str]] = field(default_factory=list)  # LIST: key, size and ETag.
    is_truncated: bool = False
    segments: list[list[tuple[str, str]]] = field(default_factory=list)  # locate: target and failure domain.

    @property
    def is_retryable(self) -> bool:
        return self.status in (STATUS_NOT_SENT, STATUS_NO_RESPONSE, 503, 507) or self.is_interrupted

    @property
    def is_outcome_unknown(self) -> bool:
        return self.status in (STATUS_NO_RESPONSE, 503) and OVERLOAD_MESSAGE not in self.message


@dataclass(slots=True)
class Attempt:
    request: Request
    response: Response
    start_s: float  # CLOCK_MONOTONIC, which all processes of a machine share.
    end_s: float
    end_unix_s: float = 0
    endpoint: str = ""
    retry_count: int = 0  # Earlier attempts of this request.
    request_id: int = 0  # Shared by the attempts of one request.
    wait_s: float = 0  # On the last attempt of a request with a short timeout: the time since its first attempt.


def format_attempt(attempt: Attempt) -> str:
    def omit_defaults(value: Request | Response | Attempt) -> dict[str, object]:
        pairs = ((entry, getattr(value, entry.name)) for entry in dataclasses.fields(value))
        return {entry.name: item for entry, item in pairs if item not in (entry.default, [])}

    return json.dumps(attempt, default=omit_defaults)


def load_history(directory: Path) -> list[Attempt]:
    history = []
    for path in sorted(directory.glob("*.jsonl")):
        for line in path.read_text().splitlines():
            fields = json.loads(line)
            history.append(Attempt(Request(**fields.pop("request")), Response(**fields.pop("response")), **fields))
    return history
