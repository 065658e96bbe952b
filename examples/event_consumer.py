#!/usr/bin/env python3
"""Receives the events of buckets, and stores each of them once in the table `events` of an SQLite database.

It also prints each new event as a line of JSON. If a backlog has overflowed, it lists the affected keys, and stores
their current state as the event `Listed:Open`, `Listed:Closed` or `Listed:Missing`. Only that needs AWS_* variables.
The secret that `zonestore webhook add` printed comes from ZONESTORE_WEBHOOK_SECRET.
"""

import argparse
import base64
import contextlib
import hmac
import json
import os
import sqlite3
import sys
import threading
import time
from collections.abc import Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import unquote_plus

import boto3
from botocore.exceptions import BotoCoreError, ClientError

MAX_BODY_SIZE = 1024 * 1024
MAX_SIGNATURE_AGE_S = 300
SCHEMA = """
CREATE TABLE IF NOT EXISTS events (bucket, key, sequencer, name, size, etag, UNIQUE (bucket, key, sequencer));
CREATE TABLE IF NOT EXISTS dropped (bucket, first_key, last_key, sequencer);
"""


class Event(NamedTuple):
    bucket: str
    key: str
    sequencer: str  # It increases with each event of a key, and a repeated delivery has the same one.
    name: str
    size: int
    etag: str


def is_signature_valid(secret: str, headers: Any, body: bytes) -> bool:
    """Implements the check of the Standard Webhooks specification, whose libraries can replace it."""
    timestamp = headers.get("webhook-timestamp", "")
    if not timestamp.isdecimal() or abs(time.time() - int(timestamp)) > MAX_SIGNATURE_AGE_S:
        return False
    message = f"{headers.get('webhook-id')}.{timestamp}.".encode() + body
    digest = hmac.digest(base64.b64decode(secret.removeprefix("whsec_")), message, "sha256")
    return hmac.compare_digest(headers.get("webhook-signature", "").encode(), b"v1," + base64.b64encode(digest))


class EventStore:
    def __init__(self, path: str) -> None:
        self.database = sqlite3.connect(path, check_same_thread=False)
        self.database.execute("PRAGMA journal_mode=WAL")
        self.database.executescript(SCHEMA)
        self.lock = threading.Lock()

    def add_events(self, events: list[Event]) -> None:
        statement = "INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?, ?)"
        with self.lock:
            with self.database:
                new_events = [event for event in events if self.database.execute(statement, event).rowcount > 0]
            print("".join(json.dumps(event._asdict()) + "\n" for event in new_events), end="", flush=True)

    def execute_statement(self, statement: str, *values: object) -> list[Any]:
        with self.lock, self.database:
            return self.database.execute(statement, values).fetchall()

    def add_records(self, records: list[Any]) -> None:
        events = []
        for record in records:
            bucket, fields = record["s3"]["bucket"]["name"], record["s3"]["object"]
            if record["eventName"] == "zonestore:EventsDropped":
                keys = [unquote_plus(record["dropped"][name]) for name in ("firstKey", "lastKey")]
                self.execute_statement("INSERT INTO dropped VALUES (?, ?, ?, ?)", bucket, *keys, fields["sequencer"])
            else:
                key = unquote_plus(fields["key"])
                events.append(
                    Event(bucket, key, fields["sequencer"], record["eventName"], fields["size"], fields["eTag"])
                )
        self.add_events(events)


def list_interval(client: Any, bucket: str, first_key: str, last_key: str) -> Iterator[str]:
    for page in client.get_paginator("list_objects_v2").paginate(Bucket=bucket, StartAfter=first_key[:-1]):
        for entry in page.get("Contents", []):
            if entry["Key"] > last_key:
                return
            if entry["Key"] >= first_key:
                yield entry["Key"]


def read_state(client: Any, bucket: str, key: str, sequencer: str) -> Event:
    try:
        head = client.head_object(Bucket=bucket, Key=key)
    except ClientError as error:
        if error.response["Error"]["Code"] != "404":
            raise
        return Event(bucket, key, sequencer, "Listed:Missing", 0, "")
    name = "Listed:Closed" if "x-zonestore-final" in head["ResponseMetadata"]["HTTPHeaders"] else "Listed:Open"
    return Event(bucket, key, sequencer, name, head["ContentLength"], head["ETag"].strip('"'))


def store_interval(store: EventStore, client: Any, interval: list[str]) -> None:
    bucket, first_key, last_key, sequencer = interval
    with contextlib.suppress(client.exceptions.NoSuchBucket):
        for key in list_interval(client, bucket, first_key, last_key):
            store.add_events([read_state(client, bucket, key, sequencer)])
    # The keys that the listing has not returned. SQLite takes `name` from the row with the maximum.
    query = (
        "SELECT key, name, MAX(sequencer) FROM events WHERE bucket = ? AND key BETWEEN ? AND ? GROUP BY key "
        "HAVING MAX(sequencer) < ?"
    )
    for key, name, _ in store.execute_statement(query, *interval):
        if not name.endswith((":Delete", ":Missing")):
            store.add_events([read_state(client, bucket, key, sequencer)])


def store_dropped_intervals(store: EventStore) -> None:
    """A listing may take hours, so it runs after the response. A restart repeats it."""
    while True:
        for row_id, *interval in store.execute_statement("SELECT rowid, * FROM dropped"):
            try:
                store_interval(store, boto3.client("s3"), interval)
                store.execute_statement("DELETE FROM dropped WHERE rowid = ?", row_id)
            except (BotoCoreError, ClientError) as error:
                print(f"cannot list the keys of dropped events: {error}", file=sys.stderr)
        time.sleep(1)


def serve_events(address: tuple[str, int], secret: str, store: EventStore) -> None:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        timeout = 60

        def do_POST(self) -> None:
            length = self.headers.get("Content-Length", "")
            body = self.rfile.read(int(length)) if length.isdecimal() and int(length) <= MAX_BODY_SIZE else b""
            if not is_signature_valid(secret, self.headers, body):
                self.send_error(HTTPStatus.UNAUTHORIZED)
                return
            # The response follows the commit, because an acknowledged event is not sent again.
            store.add_records(json.loads(body)["Records"])
            self.send_response_only(HTTPStatus.NO_CONTENT)
            self.end_headers()

    ThreadingHTTPServer.request_queue_size = 1024  # Each range connects by itself.
    ThreadingHTTPServer(address, Handler).serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database")
    parser.add_argument("--host", default="127.0.0.1", help="the address to listen on")
    parser.add_argument("--port", type=int, default=8000)
    arguments = parser.parse_args()
    secret = os.environ.get("ZONESTORE_WEBHOOK_SECRET", "")
    if not secret.startswith("whsec_"):
        parser.error("ZONESTORE_WEBHOOK_SECRET must hold the webhook's secret, which starts with whsec_")
    store = EventStore(arguments.database)
    threading.Thread(target=store_dropped_intervals, args=(store,), daemon=True).start()
    serve_events((arguments.host, arguments.port), secret, store)


if __name__ == "__main__":
    main()
