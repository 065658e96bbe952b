"""Sends one request to one gateway, and reduces the response to the fields of the history."""

import base64
import hashlib
import hmac
import http.client
import time
import zlib
from dataclasses import dataclass, field
from email.utils import parsedate_to_datetime
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

from audit.history import STATUS_NO_RESPONSE, STATUS_NOT_SENT, Request, Response, get_content

METHODS = {
    **dict.fromkeys(("create_bucket", "put", "append", "upload_part", "set_hold", "lift_hold", "put_tags"), "PUT"),
    **dict.fromkeys(("create_upload", "complete_upload"), "POST"),
    **dict.fromkeys(("get", "list"), "GET"),
    "head": "HEAD",
    "delete": "DELETE",
}
FIXED_BODIES = {
    "set_hold": b"<LegalHold><Status>ON</Status></LegalHold>",
    "lift_hold": b"<LegalHold><Status>OFF</Status></LegalHold>",
    "put_tags": b"<Tagging><TagSet><Tag><Key>label</Key><Value>night</Value></Tag></TagSet></Tagging>",
}


@dataclass(frozen=True)
class Store:
    endpoints: list[str]
    bucket: str
    access_key_id: str
    secret_access_key: str = field(repr=False)


def build_query(request: Request) -> str:
    parameters: dict[str, dict[str, object]] = {
        "list": {"list-type": 2, "max-keys": request.length, "start-after": request.key},
        "create_upload": {"uploads": ""},
        "upload_part": {"partNumber": request.part_number, "uploadId": request.upload_id},
        "complete_upload": {"uploadId": request.upload_id},
        "set_hold": {"legal-hold": ""},
        "lift_hold": {"legal-hold": ""},
        "put_tags": {"tagging": ""},
    }
    return urlencode(parameters.get(request.operation, {}), quote_via=quote)


def build_body(request: Request) -> bytes:
    if request.operation in FIXED_BODIES:
        return FIXED_BODIES[request.operation]
    if request.operation == "complete_upload":
        parts = "".join(
            f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
            for number, etag in enumerate(request.part_etags, 1)
        )
        return f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
    return bytes(get_content(request.content_id, request.length)) if METHODS[request.operation] == "PUT" else b""


def build_headers(request: Request) -> dict[str, str]:
    headers = {}
    if request.operation == "append":
        headers["x-amz-write-offset-bytes"] = str(request.offset)
    if request.operation == "get" and request.length:
        headers["range"] = f"bytes={request.offset}-{request.offset + request.length - 1}"
    if request.if_match:
        headers["if-match"] = f'"{request.if_match}"'
    if request.if_none_match:
        headers["if-none-match"] = "*"
    if request.is_final:
        headers["x-zonestore-final"] = "true"
    if request.has_wrong_checksum:
        headers["content-md5"] = base64.b64encode(bytes(16)).decode()
    return headers


def sign_headers(store: Store, method: str, path: str, query: str, headers: dict[str, str]) -> None:
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers.update({"x-amz-date": timestamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"})
    names = ";".join(sorted(headers))
    lines = [f"{name}:{value}" for name, value in sorted(headers.items())]
    digest = hashlib.sha256("\n".join([method, path, query, *lines, "", names, "UNSIGNED-PAYLOAD"]).encode())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    signature = f"AWS4{store.secret_access_key}".encode()
    for message in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{digest.hexdigest()}"):
        signature = hmac.digest(signature, message.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={store.access_key_id}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    )


def parse_document(body: bytes, response: Response) -> None:
    document = ElementTree.fromstring(body)
    response.error_code = document.findtext("{*}Code", "")
    response.message = document.findtext("{*}Message", "")
    response.upload_id = document.findtext("{*}UploadId", "")
    response.etag = document.findtext("{*}ETag", "").strip('"')
    response.is_truncated = document.findtext("{*}IsTruncated") == "true"
    response.entries = [
        (entry.findtext("{*}Key", ""), int(entry.findtext("{*}Size", "")), entry.findtext("{*}ETag", "").strip('"'))
        for entry in document.findall("{*}Contents")
    ]


def read_response(request: Request, reply: http.client.HTTPResponse) -> Response:
    response = Response(
        reply.status,
        etag=reply.getheader("etag", "").strip('"'),
        offset_error=reply.getheader("x-zonestore-offset-error", ""),
        is_final=reply.getheader("x-zonestore-final") == "true",
        is_held=reply.getheader("x-amz-object-lock-legal-hold") == "ON",
        has_retry_after="retry-after" in reply.headers,
    )
    if request.operation not in ("get", "head") or reply.status >= 300:
        if size := reply.getheader("x-amz-object-size"):
            response.size = int(size)
        if body := reply.read():
            parse_document(body, response)
        return response

    response.size = int(reply.getheader("content-range", reply.headers["content-length"]).rpartition("/")[2])
    response.modified_unix_s = parsedate_to_datetime(reply.headers["last-modified"]).timestamp()
    expected_length = reply.length
    try:
        while block := reply.read(1 << 18):
            response.body_length += len(block)
            response.body_crc32 = zlib.crc32(block, response.body_crc32)
    except OSError as error:
        response.message = repr(error)
    response.is_interrupted = response.body_length != expected_length
    return response


class GatewayConnection:
    def __init__(self, store: Store, endpoint: str, timeout_s: float) -> None:
        self.store = store
        self.host = urlsplit(endpoint).netloc
        self.connection = http.client.HTTPConnection(self.host, timeout=timeout_s)

    def send_request(self, request: Request) -> Response:
        method, query = METHODS[request.operation], build_query(request)
        path = f"/{self.store.bucket}/{'' if request.operation == 'list' else quote(request.key)}"
        headers = {"host": self.host, **build_headers(request)}
        sign_headers(self.store, method, path, query, headers)
        failure_status = STATUS_NOT_SENT
        try:
            if self.connection.sock is None:
                self.connection.connect()
            failure_status = STATUS_NO_RESPONSE
            self.connection.request(method, f"{path}?{query}" if query else path, build_body(request), headers)
            response = read_response(request, self.connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            response = Response(failure_status, message=repr(error))
        if response.is_retryable:
            self.connection.close()
        return response
