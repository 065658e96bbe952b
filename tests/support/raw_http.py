"""Signed HTTP requests that an SDK would not send."""

import http.client
import socket
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import urlsplit
from xml.etree import ElementTree

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.s3 import REGION


@dataclass
class RawResponse:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def error(self) -> tuple[int, str | None]:
        return self.status, ElementTree.fromstring(self.body).findtext("Code") if self.body else None


def read_response(connection: socket.socket, method: str = "GET") -> RawResponse:
    with http.client.HTTPResponse(connection, method=method) as response:
        response.begin()
        return RawResponse(response.status, response.headers, response.read())


class RawClient:
    def __init__(self, endpoint: str, credentials: Mapping[str, str]) -> None:
        self.url = urlsplit(endpoint)
        self.signer = SigV4Auth(
            Credentials(credentials["access_key_id"], credentials["secret_access_key"]), "s3", REGION
        )

    def open_connection(self) -> socket.socket:
        return socket.create_connection((self.url.hostname, self.url.port or 80), timeout=60)

    def format_head(self, method: str, target: str, headers: Mapping[str, str]) -> bytes:
        defaults = {"Host": self.url.netloc, "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
        request = AWSRequest(method, self.url.geturl() + target, defaults | dict(headers))
        self.signer.add_auth(request)
        lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in request.headers.items())]
        return "\r\n".join([*lines, "", ""]).encode()

    def start_request(self, method: str, target: str, headers: Mapping[str, str]) -> socket.socket:
        """Sends the request head on a new connection."""
        connection = self.open_connection()
        connection.sendall(self.format_head(method, target, headers))
        return connection

    def send_request(
        self, method: str, target: str, headers: Mapping[str, str] | None = None, body: bytes = b""
    ) -> RawResponse:
        all_headers = dict(headers or {})
        if "Transfer-Encoding" not in all_headers:
            all_headers.setdefault("Content-Length", str(len(body)))
        with self.start_request(method, target, all_headers) as connection:
            connection.sendall(body)
            return read_response(connection, method)
