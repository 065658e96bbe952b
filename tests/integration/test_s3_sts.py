"""AssumeRole with boto3 and the AWS CLI, the revocation of sessions, and what the access log says about them."""

import json
import signal
import subprocess
import time

import boto3
import pytest
import requests
from botocore.auth import SigV4Auth, SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support.process import wait_until
from support.s3 import (
    REGION,
    append_object,
    create_client,
    expect_error,
    list_keys,
    make_client_environment,
    read_object,
)
from support.sts import ROLE_ARN, assume_role, create_sts_client, make_policy

SHAPE = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "256MiB"}


@pytest.fixture
def sts(shared_cluster):
    return create_sts_client(shared_cluster.endpoints[0], shared_cluster.credentials)


def make_signed_form(cluster, body, signer_class=SigV4Auth, service="sts", path="/"):
    credentials = Credentials(cluster.credentials["access_key_id"], cluster.credentials["secret_access_key"])
    request = AWSRequest("POST", cluster.endpoints[0] + path, data=body)
    signer_class(credentials, service, REGION).add_auth(request)
    return request


def is_accepted(endpoint, credentials, bucket):
    url = create_client(endpoint, credentials).generate_presigned_url("head_bucket", {"Bucket": bucket})
    status = requests.head(url, timeout=60).status_code
    assert status in {200, 403}
    return status == 200


def test_credentials_allow_only_the_policy(shared_cluster, sts, s3, bucket):
    credentials = assume_role(sts, "vehicle-1", make_policy(bucket, "1/", "zonestore:AppendObject", "s3:ListBucket"))
    vehicle = create_client(shared_cluster.endpoints[-1], credentials)
    append_object(vehicle, bucket, "1/trip", 0, b"chunk")
    assert read_object(s3, bucket, "1/trip") == b"chunk"
    assert list_keys(vehicle, bucket, Prefix="1/") == ["1/trip"]
    for call in (
        lambda: append_object(vehicle, bucket, "12/trip", 0, b"chunk"),
        lambda: list_keys(vehicle, bucket),
        lambda: read_object(vehicle, bucket, "1/trip"),
        lambda: vehicle.put_object(Bucket=bucket, Key="1/trip", Body=b""),
        lambda: vehicle.delete_object(Bucket=bucket, Key="1/trip"),
    ):
        with expect_error(403, "AccessDenied"):
            call()


def test_temporary_credentials_cannot_issue_more(shared_cluster, sts, bucket):
    policy = make_policy(bucket, "", "s3:GetObject")
    for credentials in (assume_role(sts, "job", policy), shared_cluster.issue_credentials(bucket, "a/", "read")):
        with expect_error(403, "AccessDenied"):
            assume_role(create_sts_client(shared_cluster.endpoints[0], credentials), "job", policy)


def test_credentials_expire_after_the_duration(shared_cluster, bucket):
    sts = create_sts_client(shared_cluster.endpoints[0], shared_cluster.credentials, parameter_validation=False)
    arguments = {"RoleArn": ROLE_ARN, "RoleSessionName": "job", "Policy": make_policy(bucket, "", "s3:GetObject")}
    for duration, expected_s in [({}, 3600), ({"DurationSeconds": 30 * 86400}, 30 * 86400)]:
        start_s = int(time.time())
        expiration_s = sts.assume_role(**arguments, **duration)["Credentials"]["Expiration"].timestamp()
        assert start_s <= expiration_s - expected_s <= time.time()
    client = create_client(shared_cluster.endpoints[0], assume_role(sts, "job", arguments["Policy"], DurationSeconds=1))
    time.sleep(1)
    with expect_error(400, "ExpiredToken"):
        read_object(client, bucket, "key")


@pytest.mark.parametrize(
    ("arguments", "code"),
    [
        ({"Policy": make_policy("trips", "vehicle-1", "s3:GetObject")}, "MalformedPolicyDocument"),
        ({"Policy": "<é&"}, "MalformedPolicyDocument"),
        ({"Policy": None}, "ValidationError"),
        ({"Policy": " " * 30_000}, "ValidationError"),
        ({"RoleSessionName": "a/b"}, "ValidationError"),
        ({"DurationSeconds": 30 * 86400 + 1}, "ValidationError"),
        ({"PolicyArns": [{"arn": "arn:aws:iam::aws:policy/ReadOnlyAccess"}]}, "ValidationError"),
        ({"SerialNumber": "123456789", "TokenCode": "123456"}, "ValidationError"),
    ],
)
def test_bad_input_is_refused(sts, arguments, code):
    valid = {"RoleArn": ROLE_ARN, "RoleSessionName": "job", "Policy": make_policy("trips", "", "s3:GetObject")}
    with expect_error(400, code):
        sts.assume_role(**{name: value for name, value in (valid | arguments).items() if value is not None})


def test_other_actions_are_refused(sts):
    with expect_error(400, "InvalidAction"):
        sts.get_session_token()


def test_signature_covers_the_policy_and_the_service(shared_cluster):
    def make_body(prefix):
        return {
            "Action": "AssumeRole",
            "RoleSessionName": "job",
            "Policy": make_policy("trips", prefix, "s3:GetObject"),
        }

    def send_form(request, body):
        return requests.post(request.url, body, headers=dict(request.headers), timeout=60)

    narrow, wide = (AWSRequest("POST", "http://host", data=make_body(prefix)).body for prefix in ("1/", ""))
    assert send_form(make_signed_form(shared_cluster, narrow), narrow).status_code == 200
    assert "SignatureDoesNotMatch" in send_form(make_signed_form(shared_cluster, narrow), wide).text
    assert "SignatureDoesNotMatch" in send_form(make_signed_form(shared_cluster, b"", SigV4QueryAuth), wide).text
    assert send_form(make_signed_form(shared_cluster, narrow, service="s3"), narrow).status_code == 400
    assert send_form(make_signed_form(shared_cluster, b"", path="/trips/key?uploads"), b"").status_code == 400


def test_aws_cli_reads_a_policy_file(shared_cluster, s3, bucket, tmp_path):
    policy_path = tmp_path / "policy.json"
    text = json.dumps(json.loads(make_policy(bucket, "a b/", "s3:GetObject")), indent=2)
    policy_path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    command = ["aws", "sts", "assume-role", f"--role-arn={ROLE_ARN}", "--role-session-name=me@example.com"]
    environment = make_client_environment(shared_cluster.endpoints[0], shared_cluster.credentials)
    output = subprocess.check_output([*command, f"--policy=file://{policy_path}", "--output=json"], env=environment)
    issued = json.loads(output)["Credentials"]
    session = boto3.Session(issued["AccessKeyId"], issued["SecretAccessKey"], issued["SessionToken"], REGION)
    s3.put_object(Bucket=bucket, Key="a b/key", Body=b"content")
    assert read_object(session.client("s3", endpoint_url=shared_cluster.endpoints[0]), bucket, "a b/key") == b"content"


def test_revocation_covers_earlier_credentials_of_the_session_and_survives_a_rebuild(start_cluster):
    cluster = start_cluster(**SHAPE)
    create_client(cluster.endpoints[0], cluster.credentials).create_bucket(Bucket="trips")
    clients = [create_sts_client(endpoint, cluster.credentials) for endpoint in cluster.endpoints]
    policy = make_policy("trips", "", "s3:GetObject")

    def issue_at_each_gateway(session_name="vehicle-1"):
        return [assume_role(client, session_name, policy) for client in clients]

    def list_outcomes(issued):
        return {is_accepted(endpoint, credentials, "trips") for endpoint in cluster.endpoints for credentials in issued}

    revoked, valid, other = [], issue_at_each_gateway(), issue_at_each_gateway("vehicle-12")
    for _ in range(2):
        assert list_outcomes(valid) == {True}
        cluster.run_command("credential", "revoke", "--session-name", "vehicle-1")
        revoked, valid = revoked + valid, issue_at_each_gateway()
        assert list_outcomes(revoked) == {False}
    assert "session name=vehicle-1" in cluster.run_command("credential", "list-revoked")

    for node in cluster.list_nodes():
        cluster.signal_node(node["name"], signal.SIGKILL)
    cluster.start(empty_etcd=True)
    cluster.run_command("rebuild")
    cluster.run_command("key", "enable", cluster.credentials["access_key_id"])
    assert (list_outcomes(revoked), list_outcomes(valid + other)) == ({False}, {True})
    cluster.run_command("credential", "revoke", "--session-name", "vehicle-1")
    assert (list_outcomes(valid), list_outcomes(other)) == ({False}, {True})


@pytest.mark.parametrize("arguments", [(), ("--session-name=",), ("--session-name=a/b",), ("ZT", "--session-name=ab")])
def test_revoke_needs_one_valid_name(shared_cluster, arguments):
    before = shared_cluster.run_command("credential", "list-revoked")
    with pytest.raises(AssertionError, match=r"session.name"):
        shared_cluster.run_command("credential", "revoke", *arguments)
    assert shared_cluster.run_command("credential", "list-revoked") == before


def test_gateway_issues_credentials_without_etcd(start_cluster):
    cluster = start_cluster(**SHAPE)
    sts = create_sts_client(cluster.endpoints[0], cluster.credentials)
    create_client(cluster.endpoints[0], cluster.credentials).create_bucket(Bucket="trips")
    cluster.signal_node("etcd-0", signal.SIGSTOP)
    credentials = assume_role(sts, "job", make_policy("trips", "", "s3:GetObject"))
    cluster.signal_node("etcd-0", signal.SIGCONT)
    assert is_accepted(cluster.endpoints[1], credentials, "trips")


@pytest.mark.parametrize("is_revoked_by_name", [False, True])
def test_access_log_names_the_session_of_revoked_credentials(shared_cluster, sts, bucket, is_revoked_by_name):
    session_name = bucket[:20]
    credentials = assume_role(sts, session_name, make_policy(bucket, "", "s3:GetObject"))
    arguments = ["--session-name", session_name] if is_revoked_by_name else [credentials["access_key_id"]]
    shared_cluster.run_command("credential", "revoke", *arguments)
    gateway = shared_cluster.list_nodes("gateway")[0]
    wait_until(lambda: not is_accepted(gateway["endpoint"], credentials, bucket), "the credentials are refused")
    path = shared_cluster.directory / "logs" / f"{gateway['name']}-access.log"

    def log_refusal(sent_credentials, code):
        with expect_error(403, code) as headers:
            create_client(gateway["endpoint"], sent_credentials).get_object(Bucket=bucket, Key="key")
        field = f"request_id={headers['x-amz-request-id']} "
        wait_until(lambda: field in path.read_text(), f"{path} has the request")
        return next(line for line in path.read_text().splitlines() if field in line)

    assert log_refusal(credentials, "InvalidAccessKeyId").endswith(f" session_name={session_name}")
    assert "session_name" not in log_refusal(credentials | {"secret_access_key": "wrong"}, "SignatureDoesNotMatch")


def test_access_log_has_session_range_and_hold(shared_cluster, sts, bucket):
    policy = make_policy(bucket, "a/", "zonestore:AppendObject", "s3:GetObject", "s3:PutObjectLegalHold")
    credentials = assume_role(sts, "reviewer", policy)
    gateway = shared_cluster.list_nodes("gateway")[0]
    client = create_client(gateway["endpoint"], credentials)
    name = {"Bucket": bucket, "Key": "a/trip"}
    responses = {
        "legal_hold=ON": append_object(client, bucket, "a/trip", 0, b"0123456789", ObjectLockLegalHoldStatus="ON"),
        "range=7-9": client.get_object(**name, Range="bytes=-3"),
        "legal_hold=OFF": client.put_object_legal_hold(**name, LegalHold={"Status": "OFF"}),
    }
    expected_suffixes = {
        f"request_id={response['ResponseMetadata']['RequestId']} ": f" session_name=reviewer {field}"
        for field, response in responses.items()
    }
    expected_suffixes[f" issued_access_key_id={credentials['access_key_id']} "] = f" issued_prefix={bucket}/a/"
    path = shared_cluster.directory / "logs" / f"{gateway['name']}-access.log"
    wait_until(lambda: all(text in path.read_text() for text in expected_suffixes), f"{path} has the requests")
    for text, suffix in expected_suffixes.items():
        [line] = [line for line in path.read_text().splitlines() if text in line]
        assert line.endswith(suffix)
    assert credentials["secret_access_key"] not in path.read_text()
