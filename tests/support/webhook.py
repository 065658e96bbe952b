"""A receiver of events on the loopback interface."""

import base64
import contextlib
import hmac
import json
import ssl
import threading
import uuid
from collections.abc import Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import unquote_plus

from support.cluster import Cluster, JsonObject
from support.process import wait_until

ALL_EVENTS = ["s3:ObjectCreated:*", "s3:ObjectClosed:*", "s3:ObjectRemoved:*", "s3:LifecycleExpiration:*"]


def make_rule(webhook: str, events: list[str] = ALL_EVENTS, **filters: str) -> JsonObject:
    rule: JsonObject = {"QueueArn": f"arn:zonestore:sqs:::{webhook}", "Events": events}
    if filters:
        rule["Filter"] = {"Key": {"FilterRules": [{"Name": name, "Value": value} for name, value in filters.items()]}}
    return rule


def put_rules(client: Any, bucket: str, *rules: JsonObject) -> None:
    client.put_bucket_notification_configuration(
        Bucket=bucket, NotificationConfiguration={"QueueConfigurations": list(rules)}
    )


def get_key(record: JsonObject) -> str:
    return unquote_plus(record["s3"]["object"]["key"])


class Receiver(ThreadingHTTPServer):
    """Stores the records of each request that has a valid signature, while `status` is 200."""

    request_queue_size = 128

    def __init__(self, port: int = 0, secret: str = "") -> None:
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.name = f"hook-{uuid.uuid4().hex}"
        self.url = f"http://127.0.0.1:{self.server_port}/events?source=test"
        self.secret = secret
        self.status = HTTPStatus.OK
        self.raw_response = b""  # If it is set, it replaces that of status 200.
        self.records: list[JsonObject] = []

    def register(self, cluster: Cluster, *options: object) -> None:
        self.secret = cluster.run_json_command("webhook", "add", self.name, self.url, *options)["secret"]

    def add_records(self, records: list[JsonObject]) -> None:
        self.records.extend(records)

    def use_tls(self, context: ssl.SSLContext) -> None:
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = self.url.replace("http", "https", 1)

    def list_unique_records(self) -> list[JsonObject]:
        """In the order of their first delivery."""
        unique: dict[tuple[str, str], JsonObject] = {}
        for record in list(self.records):
            assert unique.setdefault((get_key(record), record["s3"]["object"]["sequencer"]), record) == record
        return list(unique.values())

    def wait_for_events(self, count: int) -> list[tuple[str, str]]:
        wait_until(lambda: len(self.list_unique_records()) >= count, f"{count} events arrive")
        return [(record["eventName"], get_key(record)) for record in self.list_unique_records()]


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Receiver

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        message = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
        digest = hmac.digest(base64.b64decode(self.server.secret.removeprefix("whsec_")), message, "sha256")
        is_signed = self.headers["webhook-signature"] == "v1," + base64.b64encode(digest).decode()
        status = self.server.status if is_signed and self.path == "/events?source=test" else HTTPStatus.UNAUTHORIZED
        if status == HTTPStatus.OK:
            self.server.add_records(json.loads(body)["Records"])
            if self.server.raw_response:
                self.wfile.write(self.server.raw_response)
                return
        self.send_response_only(status)
        self.send_header("Content-Length", "0")
        self.end_headers()


@contextlib.contextmanager
def run_receiver(receiver: Receiver) -> Iterator[Receiver]:
    with receiver:
        threading.Thread(target=receiver.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield receiver
        finally:
            receiver.shutdown()
