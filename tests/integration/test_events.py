"""Event notifications, `zonestore webhook` and `zonestore bucket set --close-after`."""

import datetime
import io
import json
import signal
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

import pytest
import requests
from support.full_cluster import SHAPE, fill_cluster_completely
from support.operations import connect_client, list_problem_codes
from support.ports import reserve_port_block
from support.previous_release import OLDEST_RELEASE, run_previous_cluster
from support.process import BINARY, REPOSITORY_ROOT, run_command, run_failing_command, wait_until
from support.raw_http import RawClient
from support.relay import run_relay
from support.s3 import MIB, append_object, expect_error, list_keys, make_client_environment
from support.webhook import Receiver, get_key, make_rule, put_rules, run_receiver

OFFSET = "x-amz-write-offset-bytes"
FINAL = "x-zonestore-final"
DROPPED = "zonestore:EventsDropped"


@pytest.fixture
def receiver():
    with run_receiver(Receiver()) as running:
        yield running


@pytest.fixture
def subscriber(shared_cluster, s3, bucket, receiver):
    """Receives all events of `bucket`."""
    receiver.register(shared_cluster)
    put_rules(s3, bucket, make_rule(receiver.name))
    return receiver


def subscribe_new_bucket(cluster, receiver):
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    receiver.register(cluster)
    put_rules(client, "trips", make_rule(receiver.name))
    return client


def get_refusal(cluster, *arguments):
    return run_failing_command(BINARY, *arguments, "--dir", cluster.directory)


def get_backlog(cluster, receiver):
    backlogs = [backlog for backlog in cluster.get_status()["event_backlogs"] if backlog["webhook"] == receiver.name]
    return backlogs[0] if backlogs else {"event_count": 0, "has_dropped_events": False, "error": None}


def is_closed(client, bucket, key):
    return FINAL in client.head_object(Bucket=bucket, Key=key)["ResponseMetadata"]["HTTPHeaders"]


def is_covered(records, key):
    intervals = [record["dropped"] for record in records if record["eventName"] == DROPPED]
    return any(interval["firstKey"] <= key <= interval["lastKey"] for interval in intervals)


def test_trip_has_events_for_its_first_and_its_closing_append_only(shared_cluster, s3, bucket, subscriber):
    key = 'vehicle 1/"trip"+\n%41é'
    first = append_object(s3, bucket, key, 0, b"a")
    append_object(s3, bucket, key, 0, b"a")
    append_object(s3, bucket, key, 1, b"b")
    s3.put_object_tagging(Bucket=bucket, Key=key, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    closer = connect_client(shared_cluster)
    closer.meta.events.register("before-sign.s3", lambda request, **_: request.headers.add_header(FINAL, "true"))
    for _ in range(2):
        closing = append_object(closer, bucket, key, 2, b"c")
    for _ in range(2):
        s3.delete_object(Bucket=bucket, Key=key)
    s3.put_object(Bucket=bucket, Key=key)
    names = ["ObjectCreated:Append", "ObjectClosed:Append", "ObjectRemoved:Delete", "ObjectCreated:Put"]
    assert subscriber.wait_for_events(4) == [(name, key) for name in names]
    objects = [record["s3"]["object"] for record in subscriber.records]
    assert [(fields["size"], f'"{fields["eTag"]}"') for fields in objects[:2]] == [
        (1, first["ETag"]),
        (3, closing["ETag"]),
    ]
    sequencers = [fields["sequencer"] for fields in objects]
    assert sequencers == sorted(set(sequencers))
    assert subscriber.records[0]["s3"]["bucket"]["name"] == bucket
    assert abs(datetime.datetime.fromisoformat(subscriber.records[0]["eventTime"]).timestamp() - time.time()) < 60


def test_each_way_to_create_an_object_has_its_name_and_etag(shared_cluster, s3, raw_client, bucket, subscriber):
    s3.put_object(Bucket=bucket, Key="put", Body=bytes(3 * MIB))
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/put")
    s3.upload_fileobj(io.BytesIO(bytes(9 * MIB)), bucket, "multipart")
    form = s3.generate_presigned_post(bucket, "post")
    requests.post(form["url"], form["fields"], files={"file": b"x"}, timeout=60).raise_for_status()
    raw_client.send_request("PUT", f"/{bucket}/trip", {OFFSET: "0", FINAL: "true"}, b"a")
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "trip"}]})
    shared_cluster.run_command("deleted", "restore", bucket, "trip")
    raw_client.send_request("PUT", f"/{bucket}/closed", {"If-None-Match": "*", FINAL: "true"}, b"a")
    assert sorted(subscriber.wait_for_events(10), key=lambda event: event[1]) == [
        ("ObjectCreated:Put", "closed"),
        ("ObjectClosed:Put", "closed"),
        ("ObjectCreated:Copy", "copy"),
        ("ObjectCreated:CompleteMultipartUpload", "multipart"),
        ("ObjectCreated:Post", "post"),
        ("ObjectCreated:Put", "put"),
        ("ObjectCreated:Append", "trip"),
        ("ObjectClosed:Append", "trip"),
        ("ObjectRemoved:Delete", "trip"),
        ("ObjectCreated:Restore", "trip"),
    ]
    for record in subscriber.records:
        head = s3.head_object(Bucket=bucket, Key=get_key(record))
        fields = record["s3"]["object"]
        assert (fields["size"], f'"{fields["eTag"]}"') == (head["ContentLength"], head["ETag"])


def test_expiration_has_its_own_event(s3, bucket, subscriber):
    s3.put_object(Bucket=bucket, Key="old")
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule]})
    assert subscriber.wait_for_events(2)[1] == ("LifecycleExpiration:Delete", "old")


def test_rules_select_events_and_a_failing_webhook_delays_no_other(shared_cluster, s3, bucket, receiver):
    assert "QueueConfigurations" not in s3.get_bucket_notification_configuration(Bucket=bucket)
    with run_receiver(Receiver()) as failing:
        failing.status = HTTPStatus.SERVICE_UNAVAILABLE
        for destination in (receiver, failing):
            destination.register(shared_cluster)
        rules = [
            make_rule(receiver.name, ["s3:ObjectCreated:Put"], prefix="a/", suffix=".ts") | {"Id": '<"é\\>'},
            make_rule(failing.name, ["s3:ObjectRemoved:*"]) | {"Id": "removals"},
        ]
        put_rules(s3, bucket, *rules)
        assert s3.get_bucket_notification_configuration(Bucket=bucket)["QueueConfigurations"] == rules
        for key in ("b/1.ts", "a/1.mp4", "a/1.ts"):
            s3.put_object(Bucket=bucket, Key=key)
            s3.delete_object(Bucket=bucket, Key=key)
        assert receiver.wait_for_events(1) == [("ObjectCreated:Put", "a/1.ts")]
        assert receiver.records[0]["s3"]["configurationId"] == rules[0]["Id"]

        # The events outlive their rules and their bucket.
        put_rules(s3, bucket)
        s3.put_object(Bucket=bucket, Key="later")
        s3.delete_object(Bucket=bucket, Key="later")
        s3.delete_bucket(Bucket=bucket)
        failing.status = HTTPStatus.OK
        assert [key for _, key in failing.wait_for_events(3)] == ["b/1.ts", "a/1.mp4", "a/1.ts"]
        assert failing.records[0]["s3"]["bucket"]["name"] == bucket


def test_filter_values_are_url_encoded(s3, bucket, subscriber):
    for value in ("*.ts", "100%", "%zz", "%FF"):
        with expect_error(400, "InvalidArgument" if value != "%FF" else "InvalidURI"):
            put_rules(s3, bucket, make_rule(subscriber.name, suffix=value))
    rule = make_rule(subscriber.name, prefix="date%3D1/fleet+a/", suffix="%2B%2A") | {"Id": "encoded"}
    put_rules(s3, bucket, rule)
    assert s3.get_bucket_notification_configuration(Bucket=bucket)["QueueConfigurations"] == [rule]
    for key in ("date%3D1/fleet+a/%2B%2A", "date=1/fleet a/+*"):
        s3.put_object(Bucket=bucket, Key=key)
    assert subscriber.wait_for_events(1) == [("ObjectCreated:Put", "date=1/fleet a/+*")]


def test_recreated_bucket_delivers_its_events_after_those_of_its_predecessors(shared_cluster, s3, bucket, subscriber):
    subscriber.status = HTTPStatus.SERVICE_UNAVAILABLE
    for _ in range(2):
        s3.put_object(Bucket=bucket, Key="a")
        s3.delete_object(Bucket=bucket, Key="a")
        s3.delete_bucket(Bucket=bucket)
        s3.create_bucket(Bucket=bucket)
        put_rules(s3, bucket, make_rule(subscriber.name))
    time.sleep(2)  # The earlier backlogs then wait for their next attempt.
    subscriber.status = HTTPStatus.OK
    s3.put_object(Bucket=bucket, Key="a")
    subscriber.wait_for_events(5)
    sequencers = [record["s3"]["object"]["sequencer"] for record in subscriber.list_unique_records()]
    assert sequencers == sorted(sequencers)


def test_replaced_url_gets_no_later_event(shared_cluster, s3, bucket, subscriber):
    with run_receiver(Receiver(secret=subscriber.secret)) as successor:
        s3.put_object(Bucket=bucket, Key="before")
        shared_cluster.run_command("webhook", "add", subscriber.name, successor.url, "--replace")
        s3.put_object(Bucket=bucket, Key="after")
        wait_until(lambda: "after" in map(get_key, subscriber.records + successor.records), "the event arrives")
    assert "after" not in map(get_key, subscriber.records)


def test_bad_configuration_changes_nothing(shared_cluster, s3, bucket, subscriber):
    name = subscriber.name
    stored = s3.get_bucket_notification_configuration(Bucket=bucket)["QueueConfigurations"]
    for rules in (
        [make_rule("unknown")],
        [make_rule(name) | {"QueueArn": "arn:aws:sqs:us-east-1:1:queue"}],
        [make_rule(name, ["s3:ObjectTagging:*"])],
        [make_rule(name, infix="a")],
        [make_rule(name, prefix="a"), make_rule(name, ["s3:ObjectClosed:Append"], prefix="ab", suffix="c")],
        [make_rule(name, prefix=prefix) | {"Id": "same"} for prefix in "ab"],
        [make_rule(name, prefix=f"{index}/") for index in range(101)],
    ):
        with expect_error(400, "InvalidArgument"):
            put_rules(s3, bucket, *rules)
    with expect_error(501, "NotImplemented"):
        s3.put_bucket_notification_configuration(
            Bucket=bucket, NotificationConfiguration={"TopicConfigurations": [{"TopicArn": "a", "Events": ["b"]}]}
        )
    scoped = RawClient(shared_cluster.endpoints[0], shared_cluster.issue_credentials(bucket, "a/", "read,list,write"))
    assert scoped.send_request("PUT", f"/{bucket}?notification", body=b"<NotificationConfiguration/>").status == 403
    assert s3.get_bucket_notification_configuration(Bucket=bucket)["QueueConfigurations"] == stored


def test_webhook_commands_refuse_bad_input(shared_cluster, bucket, subscriber, tmp_path):
    (tmp_path / "text").write_text("not a certificate")
    for arguments, message in [
        (["a b", subscriber.url], "letters, digits"),
        (["new", "ftp://127.0.0.1/"], "URL is http"),
        (["new", "http://user:password@127.0.0.1/"], "URL is http"),
        (["new", "http://127.0.0.1/a\r\nHeader: b"], "URL is http"),
        (["new", "https://127.0.0.1/", "--ca-file", tmp_path / "text"], "PEM format"),
        (["new", subscriber.url, "--secret-file", tmp_path / "text"], "whsec_"),
        ([subscriber.name, subscriber.url], "already exists"),
    ]:
        assert message in get_refusal(shared_cluster, "webhook", "add", *arguments)
    assert "does not exist" in get_refusal(shared_cluster, "webhook", "remove", "new")
    assert bucket in get_refusal(shared_cluster, "webhook", "remove", subscriber.name)
    assert "duration" in get_refusal(shared_cluster, "bucket", "set", bucket, "--close-after", "5")
    assert "--max-event-backlog" in get_refusal(shared_cluster, "bucket", "set", bucket, "--max-event-backlog", "0")
    listing = shared_cluster.run_command("webhook", "list", "--json")
    assert {row["name"]: row["url"] for row in json.loads(listing)}[subscriber.name] == subscriber.url
    assert subscriber.secret not in listing


def test_removal_of_a_webhook_discards_its_backlog(shared_cluster, s3, bucket, subscriber):
    subscriber.status = HTTPStatus.FOUND
    s3.put_object(Bucket=bucket, Key="a")
    wait_until(lambda: "status=302" in (get_backlog(shared_cluster, subscriber)["error"] or ""), "the delivery fails")
    put_rules(s3, bucket)
    time.sleep(2)  # The next attempt then follows both commands.
    shared_cluster.run_command("webhook", "remove", subscriber.name)
    assert subscriber.name not in shared_cluster.run_command("webhook", "list")
    subscriber.register(shared_cluster)
    subscriber.status = HTTPStatus.OK
    wait_until(lambda: get_backlog(shared_cluster, subscriber)["event_count"] == 0, "the backlog is empty")
    assert subscriber.records == []


def test_surplus_response_acknowledges_no_later_batch(shared_cluster, s3, bucket, subscriber):
    subscriber.raw_response = 2 * b"HTTP/1.1 200\r\nContent-Length: 0\r\n\r\n"
    s3.put_object(Bucket=bucket, Key="a")
    subscriber.wait_for_events(1)
    subscriber.status = HTTPStatus.INTERNAL_SERVER_ERROR
    s3.put_object(Bucket=bucket, Key="b")
    wait_until(lambda: "status=500" in (get_backlog(shared_cluster, subscriber)["error"] or ""), "the delivery fails")
    subscriber.status = HTTPStatus.OK
    subscriber.wait_for_events(2)
    assert [get_key(record) for record in subscriber.records] == ["a", "b"]


def test_https_receiver_needs_a_trusted_certificate_for_its_name(shared_cluster, s3, bucket, tmp_path):
    run_command(BINARY, "certificate", "create", "127.0.0.1", "--dir", tmp_path, "--name", "receiver")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "receiver.crt", tmp_path / "receiver.key")
    receiver = Receiver()
    receiver.use_tls(tls)
    with run_receiver(receiver):

        def wait_for_error(text):
            wait_until(lambda: text in (get_backlog(shared_cluster, receiver)["error"] or ""), f"the error has {text}")

        receiver.register(shared_cluster)
        secret = receiver.secret
        put_rules(s3, bucket, make_rule(receiver.name))
        s3.put_object(Bucket=bucket, Key="a")
        wait_for_error("issuer")
        options = ["--replace", "--ca-file", tmp_path / "ca.crt"]
        shared_cluster.run_command(
            "webhook", "add", receiver.name, receiver.url.replace("127.0.0.1", "localhost"), *options
        )
        wait_for_error("mismatch")
        assert receiver.records == []
        receiver.register(shared_cluster, "--replace")
        assert receiver.secret == secret
        assert receiver.wait_for_events(1) == [("ObjectCreated:Put", "a")]


@pytest.mark.sanitized
def test_backlog_and_webhook_survive_a_failover_and_a_rebuild(start_cluster, receiver):
    cluster = start_cluster(gateways=2, targets=3, drives=1, drive_size="256MiB")
    client = subscribe_new_bucket(cluster, receiver)
    receiver.status = HTTPStatus.INTERNAL_SERVER_ERROR
    cluster.run_command("bucket", "set", "trips", "--max-event-backlog", "050")
    keys = [f"trip-{index:02}" for index in range(60)]
    for key in keys[:40]:
        client.put_object(Bucket="trips", Key=key)
    owner = cluster.locate_object("trips", keys[0])["owner"]
    cluster.signal_node(owner, signal.SIGKILL)
    cluster.start_node(owner)
    wait_until(lambda: "events_delayed" in list_problem_codes(cluster), "the status shows the delay")
    wait_until(lambda: get_backlog(cluster, receiver)["event_count"] == 40, "the status shows the backlog")
    controller = cluster.list_nodes("controller")[0]["name"]
    wait_until(
        lambda: cluster.sum_metric(controller, "zonestore_event_backlog", bucket="trips") == 40, "it is exported"
    )
    for key in keys[40:]:
        client.put_object(Bucket="trips", Key=key)
    wait_until(lambda: "events_dropped" in list_problem_codes(cluster), "the status shows the loss")

    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    receiver.status = HTTPStatus.OK
    events = receiver.wait_for_events(51)
    assert events == [("ObjectCreated:Put", key) for key in keys[:50]] + [(DROPPED, keys[50])]
    dropped = receiver.list_unique_records()[-1]["dropped"]
    assert (dropped["firstKey"], dropped["lastKey"]) == (keys[50], keys[59])
    assert dropped["firstEventTime"] < dropped["lastEventTime"]
    wait_until(lambda: cluster.get_status()["event_backlogs"] == [], "the backlog is empty")
    wait_until(lambda: cluster.sum_metric(controller, "zonestore_event_backlog") == 0, "the gauge returns to 0")


def test_full_cluster_deletes_while_the_receiver_is_down(start_cluster, receiver):
    cluster = start_cluster(**SHAPE)
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    keys = [f"{index:04}" + "x" * 900 for index in range(1500)]
    raw_client = RawClient(cluster.endpoints[0], cluster.credentials)
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda key: raw_client.send_request("PUT", f"/trips/{key}").status, keys)) == {200}
    receiver.status = HTTPStatus.INTERNAL_SERVER_ERROR
    receiver.register(cluster)
    put_rules(client, "trips", make_rule(receiver.name, ["s3:ObjectRemoved:*"]))
    fill_cluster_completely(cluster, "trips")
    keys += list_keys(client, "trips", Prefix="filler-")
    for start in range(0, len(keys), 100):
        objects = [{"Key": key} for key in keys[start : start + 100]]
        assert "Errors" not in client.delete_objects(Bucket="trips", Delete={"Objects": objects})
    receiver.status = HTTPStatus.OK
    wait_until(lambda: any(record["eventName"] == DROPPED for record in receiver.records), "the summary arrives")
    wait_until(lambda: cluster.get_status()["event_backlogs"] == [], "the backlog is empty")
    delivered_keys = {get_key(record) for record in receiver.records}
    assert [key for key in keys if key not in delivered_keys and not is_covered(receiver.records, key)] == []


def test_close_after_closes_only_idle_trips(shared_cluster, s3, bucket, subscriber):
    etag = append_object(s3, bucket, "idle", 0, b"a")["ETag"]
    s3.put_object(Bucket=bucket, Key="upload", Body=b"a")
    shared_cluster.run_command("bucket", "set", bucket, "--close-after", "4s")
    size = 0

    def append_and_check():
        nonlocal size
        append_object(s3, bucket, "active", size, b"a")
        size += 1
        return is_closed(s3, bucket, "idle")

    wait_until(append_and_check, "the idle trip is closed")
    shared_cluster.run_command("bucket", "set", bucket, "--close-after", "0s")
    assert subscriber.wait_for_events(4)[3] == ("ObjectClosed:Timeout", "idle")
    assert not is_closed(s3, bucket, "active")
    assert not is_closed(s3, bucket, "upload")
    assert append_object(s3, bucket, "idle", 0, b"a")["ETag"] == etag
    with expect_error(409, "ObjectNotAppendable"):
        append_object(s3, bucket, "idle", 1, b"b")


def test_no_trip_is_idle_while_a_rebuild_has_left_a_key_disabled(start_cluster):
    cluster = start_cluster(gateways=1, targets=3, drives=1, drive_size="256MiB")
    added_id = cluster.run_json_command("key", "add")["access_key_id"]
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")
    append_object(client, "trips", "trip", 0, b"a")
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    cluster.run_command("bucket", "set", "trips", "--close-after", "1s")
    time.sleep(12)  # Two passes.
    assert not is_closed(client, "trips", "trip")
    assert [problem["code"] for problem in cluster.get_status()["problems"] if added_id in problem["description"]] == [
        "keys_disabled"
    ]
    cluster.run_command("key", "remove", added_id)
    wait_until(lambda: is_closed(client, "trips", "trip"), "the trip is closed")
    wait_until(lambda: "keys_disabled" not in list_problem_codes(cluster), "the problem ends")


def test_example_consumer_stores_each_event_once_and_lists_dropped_keys(
    shared_cluster, s3, bucket, subscriber, tmp_path
):
    def read_output():
        return [(row["name"], row["key"]) for row in map(json.loads, (tmp_path / "output").read_text().splitlines())]

    subscriber.status = HTTPStatus.INTERNAL_SERVER_ERROR
    shared_cluster.run_command("bucket", "set", bucket, "--max-event-backlog", 1)
    for key in ("a +", "b", "c"):
        append_object(s3, bucket, key, 0, b"a")
    s3.delete_object(Bucket=bucket, Key="a +")
    environment = make_client_environment(shared_cluster.endpoints[0], shared_cluster.credentials)
    environment["ZONESTORE_WEBHOOK_SECRET"] = subscriber.secret
    with reserve_port_block() as port, (tmp_path / "output").open("w") as output:
        command = [sys.executable, REPOSITORY_ROOT / "examples/event_consumer.py", tmp_path / "db", f"--port={port}"]
        with subprocess.Popen(command, env=environment, stdout=output) as consumer:
            try:
                # The relay loses the first acknowledgement, so the gateway repeats that event.
                lost_responses = []

                def lose_first_response(data):
                    lost_responses.append(data)
                    return len(lost_responses) > 1

                with run_relay(f"http://127.0.0.1:{port}", on_response=lose_first_response) as url:
                    shared_cluster.run_command("webhook", "add", subscriber.name, url, "--replace")
                    wait_until(lambda: len(read_output()) >= 4, "the consumer lists the dropped keys")
                assert len(lost_responses) >= 3
                assert requests.post(f"http://127.0.0.1:{port}", json={"Records": []}, timeout=60).status_code == 401
            finally:
                consumer.kill()
    assert read_output() == [
        ("ObjectCreated:Append", "a +"),
        ("Listed:Open", "b"),
        ("Listed:Open", "c"),
        ("Listed:Missing", "a +"),
    ]


@OLDEST_RELEASE.make_skip_mark()
def test_events_need_the_finalization(tmp_path, receiver):
    with run_previous_cluster(
        OLDEST_RELEASE, tmp_path, gateways=1, targets=3, drives=1, drive_size="256MiB"
    ) as cluster:
        cluster.stop()
        cluster.start()
        client = connect_client(cluster)
        client.create_bucket(Bucket="trips")
        assert "upgrade finalize" in get_refusal(cluster, "webhook", "add", receiver.name, receiver.url)
        assert "upgrade finalize" in get_refusal(cluster, "bucket", "set", "trips", "--close-after", "1h")
        with expect_error(501, "NotImplemented"):
            put_rules(client, "trips", make_rule(receiver.name))
        cluster.run_command("upgrade", "finalize")
        receiver.register(cluster)
        put_rules(client, "trips", make_rule(receiver.name))
        client.put_object(Bucket="trips", Key="a")
        assert receiver.wait_for_events(1) == [("ObjectCreated:Put", "a")]
