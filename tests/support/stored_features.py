"""The state that only a cluster of version 2 stores: how an archive gets it, and how a test checks it."""

import hashlib
from typing import Any

from support.cluster import Cluster, JsonObject
from support.faults import kill_nodes, start_nodes
from support.operations import connect_client
from support.process import wait_until
from support.raw_http import RawClient
from support.s3 import KIB, MIB, append_object, create_client, expect_error, list_keys, read_object
from support.sts import assume_role, create_sts_client, make_policy
from support.webhook import Receiver, get_key, make_rule, put_rules, run_receiver

BUCKET = "features"
OVERFLOW_BUCKET = "overflow"  # Its backlog exceeds the limit.
CODED_KEY = "coded"
WEBHOOK = "stored"
WEBHOOK_PORT_OFFSET = 190  # Within the cluster's block of ports. Nothing listens there until the check.
QUOTA_BYTES = 100 * KIB
CENTURY = "36500d"
# The key prefix and the revoked session of what is in a checkpoint, and of what is only in the log's tail.
PHASES = [("checkpoint/", "stolen-1"), ("tail/", "stolen-2")]


def list_coded_segments(cluster: Cluster) -> list[JsonObject]:
    segments = cluster.locate_object(BUCKET, CODED_KEY)["segments"]
    return [segment for segment in segments if segment["replicas"][-1]["is_parity"]]


def describe_features(cluster: Cluster) -> JsonObject:
    client, raw_client = connect_client(cluster), RawClient(cluster.endpoints[0], cluster.credentials)
    objects = {}
    for key in list_keys(client, BUCKET):
        response = raw_client.send_request("GET", f"/{BUCKET}/{key}")
        names = ("etag", "last-modified", "x-zonestore-generation", "x-zonestore-final")
        objects[key] = {name: response.headers.get(name) for name in names}
        objects[key]["digest"] = hashlib.sha256(response.body).hexdigest()
    quotas: Any = cluster.run_json_command("quota", "list")
    return {
        "objects": objects,
        "coding": cluster.get_status()["coding"],
        "kept": cluster.run_json_command("deleted", "list", BUCKET),
        "quotas": [[quota["bucket"], quota["prefix"], quota["max_bytes"]] for quota in quotas],
        "usage": [cluster.run_json_command("usage", BUCKET, "--prefix", prefix) for prefix, _ in PHASES],
        "rules": client.get_bucket_notification_configuration(Bucket=BUCKET)["QueueConfigurations"],
    }


class FeatureWriter:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.client = connect_client(cluster)
        self.events: list[list[str]] = []
        self.revoked_credentials: list[JsonObject] = []
        url = f"http://127.0.0.1:{cluster.base_port + WEBHOOK_PORT_OFFSET}/events?source=test"
        self.webhook_secret = cluster.run_json_command("webhook", "add", WEBHOOK, url)["secret"]

    def write_checkpoint_state(self) -> None:
        self.client.create_bucket(Bucket=BUCKET)
        self.cluster.run_command("coding", "2+2")
        content = b"".join(f"{index:07} ".encode() * (8 * KIB) for index in range(4 * MIB // (64 * KIB)))
        self.client.put_object(Bucket=BUCKET, Key=CODED_KEY, Body=content)
        self.cluster.run_command("bucket", "set", BUCKET, "--keep-deleted", CENTURY, "--close-after", CENTURY)
        put_rules(self.client, BUCKET, make_rule(WEBHOOK))
        self.write_each_kind(*PHASES[0])
        self.overflow_backlog()
        wait_until(lambda: list_coded_segments(self.cluster), f"{CODED_KEY} has a coded segment", timeout_s=300)

    def write_tail_state(self) -> JsonObject:
        """Returns the manifest."""
        self.write_each_kind(*PHASES[1])
        assert list_coded_segments(self.cluster)
        return {
            "description": describe_features(self.cluster),
            "events": self.events,
            "webhook_secret": self.webhook_secret,
            "revoked_credentials": self.revoked_credentials,
        }

    def overflow_backlog(self) -> None:
        self.client.create_bucket(Bucket=OVERFLOW_BUCKET)
        self.cluster.run_command("bucket", "set", OVERFLOW_BUCKET, "--max-event-backlog", 1)
        put_rules(self.client, OVERFLOW_BUCKET, make_rule(WEBHOOK))

        def write_and_check() -> bool:
            self.client.put_object(Bucket=OVERFLOW_BUCKET, Key="object")
            return any(backlog["has_dropped_events"] for backlog in self.cluster.get_status()["event_backlogs"])

        wait_until(write_and_check, "an event is dropped")

    def write_each_kind(self, prefix: str, session_name: str) -> None:
        self.cluster.run_command("quota", "set", BUCKET, "--prefix", prefix, "--max-bytes", QUOTA_BYTES)
        for name in ("open", "closed", "deleted", "restored"):
            for offset in range(3):
                append_object(self.client, BUCKET, prefix + name, offset, b"x")
            self.events.append(["ObjectCreated:Append", prefix + name])
        headers = {"x-amz-write-offset-bytes": "3", "x-zonestore-final": "true"}
        raw_client = RawClient(self.cluster.endpoints[0], self.cluster.credentials)
        assert raw_client.send_request("PUT", f"/{BUCKET}/{prefix}closed", headers).status == 200
        self.events.append(["ObjectClosed:Append", prefix + "closed"])
        for name in ("deleted", "restored"):
            self.client.delete_object(Bucket=BUCKET, Key=prefix + name)
            self.events.append(["ObjectRemoved:Delete", prefix + name])
        self.cluster.run_command("deleted", "restore", BUCKET, prefix + "restored")
        self.events.append(["ObjectCreated:Restore", prefix + "restored"])

        sts = create_sts_client(self.cluster.endpoints[0], self.cluster.credentials)
        assume_role(sts, session_name, make_policy(BUCKET, prefix, "s3:GetObject"))
        self.cluster.run_command("credential", "revoke", "--session-name", session_name)
        scope = [f"--bucket={BUCKET}", f"--prefix={prefix}", "--actions=read", "--expires-in=3650d"]
        self.revoked_credentials.append(self.cluster.run_json_command("credential", "issue", *scope))
        self.cluster.run_command("credential", "revoke", self.revoked_credentials[-1]["access_key_id"])


def check_parity(cluster: Cluster, client: Any, expected_digest: str) -> None:
    """Requires: no gateway has cached the object."""
    replicas = list_coded_segments(cluster)[0]["replicas"]
    data_targets = [replica["target"] for replica in replicas if not replica["is_parity"]]
    kill_nodes(cluster, data_targets)
    assert hashlib.sha256(read_object(client, BUCKET, CODED_KEY)).hexdigest() == expected_digest
    start_nodes(cluster, data_targets)


def check_backlogs(cluster: Cluster, manifest: JsonObject) -> None:
    with run_receiver(Receiver(cluster.base_port + WEBHOOK_PORT_OFFSET, manifest["webhook_secret"])) as receiver:

        def has_all_events() -> bool:
            records = list(receiver.records)
            deliveries = {
                (record["eventName"], get_key(record), record["s3"]["object"]["sequencer"])
                for record in records
                if "dropped" not in record and record["s3"]["bucket"]["name"] == BUCKET
            }
            events = sorted([name, key] for name, key, _ in deliveries)
            return events == sorted(manifest["events"]) and any("dropped" in record for record in records)

        wait_until(has_all_events, "the stored events, and the notice of the dropped ones, arrive")


def check_features(cluster: Cluster, manifest: JsonObject) -> None:
    client, expected = connect_client(cluster), manifest["description"]
    check_parity(cluster, client, expected["objects"][CODED_KEY]["digest"])
    assert describe_features(cluster) == expected
    check_backlogs(cluster, manifest)

    revocations = cluster.run_command("credential", "list-revoked")
    for (prefix, session_name), credentials in zip(PHASES, manifest["revoked_credentials"], strict=True):
        assert f"session name={session_name}" in revocations
        with expect_error(403, "InvalidAccessKeyId"):
            create_client(cluster.endpoints[0], credentials).get_object(Bucket=BUCKET, Key=prefix + "open")
        with expect_error(403, "QuotaExceeded"):
            append_object(client, BUCKET, prefix + "open", 3, bytes(QUOTA_BYTES))
        cluster.run_command("deleted", "restore", BUCKET, prefix + "deleted")
        assert read_object(client, BUCKET, prefix + "deleted") == b"xxx"

    # Only the bucket's setting keeps an object that is no trip.
    client.delete_object(Bucket=BUCKET, Key=CODED_KEY)
    kept_objects: Any = cluster.run_json_command("deleted", "list", BUCKET)
    assert [kept["key"] for kept in kept_objects] == [CODED_KEY]
