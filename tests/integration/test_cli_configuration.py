"""Configuration files and invalid command lines."""

import os
import re
import socket
import subprocess

import pytest
from support.process import BINARY, REPOSITORY_ROOT, run_command, run_failing_command

SAMPLE_PATH = REPOSITORY_ROOT / "packaging/zonestore.toml"
pytestmark = pytest.mark.sanitized


def test_sample_file_has_a_valid_value_for_every_flag(tmp_path):
    text = re.sub(r"^#(?=\w)", "", SAMPLE_PATH.read_text(), flags=re.MULTILINE)
    path = tmp_path / "uncommented.toml"
    for name in ("cluster", "s3"):
        run_command(BINARY, "certificate", "create", "--dir", tmp_path, "--name", name, "*.example.com", "::1")
    path.write_text(text.replace('""', '"sixteen-characters"').replace("/etc/zonestore", str(tmp_path)))
    output = run_command(BINARY, "check-config", path)
    assert "sixteen-characters" not in output
    keys = set(re.findall(r"(\w+) = ", output))
    for role in ("controller", "gateway", "target"):
        flags = re.findall(r"--([\w-]+)", run_command(BINARY, role, "--help"))
        assert {flag.replace("-", "_") for flag in flags} - keys == {"config", "help"}


@pytest.mark.parametrize(
    ("role", "text", "missing_keys"),
    [
        ("controller", "", ["cluster_secret"]),
        ("gateway", 'access_key_id = "admin"', ["cluster_secret, secret_access_key"]),
        ("target", 'cluster_secret = "sixteen-characters"', ["failure_domain, drives"]),
        ("controller", 'cluster_secret = "sixteen-characters"', []),
    ],
)
def test_check_config_warns_about_missing_required_keys(tmp_path, role, text, missing_keys):
    path = tmp_path / "incomplete.toml"
    path.write_text(text)
    result = subprocess.run([BINARY, "check-config", path, "--role", role], capture_output=True, text=True, check=True)
    assert re.findall(rf"warning: a {role} does not start .* sets (.*)", result.stderr) == missing_keys


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    path = tmp_path / "windows.toml"
    path.write_text(SAMPLE_PATH.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert run_command(BINARY, "check-config", path) == run_command(BINARY, "check-config", SAMPLE_PATH)


@pytest.mark.parametrize("size", ["0", "0MiB", "0.0 GB"])
def test_zero_size_is_accepted_with_any_unit(tmp_path, size):
    path = tmp_path / "zero.toml"
    path.write_text(f'[gateway]\nchunk_cache_size = "{size}"')
    assert f"gateway.chunk_cache_size = {size}" in run_command(BINARY, "check-config", path)


@pytest.mark.parametrize(
    ("text", "expected_error"),
    [
        ("[gateway]\nthread = 2", "line 2: gateway.thread: unknown key"),
        ("\n\n[gateways]", "line 3: gateways: unknown table"),
        ("[gateway]\nthreads = 0", 'line 2: gateway.threads: expected an integer from 1 to 256, but found "0"'),
        ("[gateway]\nthreads = true", "line 2: gateway.threads: expected"),
        ('[gateway]\nlisten = "localhost"', "line 2: gateway.listen: expected HOST:PORT"),
        ('[gateway]\nsmall_body_budget = "1KiB"', "line 2: gateway.small_body_budget: expected at least"),
        ('[target]\n\ndrive_size = "1,5GiB"', "line 3: target.drive_size: expected a size"),
        ('[target]\nzone_size = "0MiB"', "line 2: target.zone_size: expected at least 1"),
        ('[gateway]\nchunk_cache_size = "-1MiB"', "line 2: gateway.chunk_cache_size: expected a size"),
        ('[gateway]\nchunk_cache_size = "1XiB"', "line 2: gateway.chunk_cache_size: expected a size"),
        ("[target]\nblock_size = 1000", "line 2: target.block_size: expected 512 or 4096"),
        ('[target]\ndrives = ["a", "a"]', "line 2: target.drives: expected one or more distinct"),
        ('etcd_endpoints = ["localhost:2379"]', "line 1: etcd_endpoints: expected a list of http://"),
        ('allow_plaintext = ["all"]', "line 1: allow_plaintext: expected one of: cluster, etcd, s3"),
        ('[gateway]\ntrusted_proxies = ["10.0.0.0/33"]', "line 2: gateway.trusted_proxies: expected a list of IP"),
        ("etcd_endpoints = []", "line 1: etcd_endpoints: expected one or more"),
        ('log_level = "info"\nlog_level = "debug"', "line 2: "),
        ('cluster_secret = "hunter2"', "line 1: cluster_secret: expected at least 16 characters"),
        ("\ncluster_secret = hunter2", "line 2: "),
    ],
)
def test_configuration_error_names_its_line(tmp_path, text, expected_error):
    path = tmp_path / "wrong.toml"
    path.write_text(text)
    for command in (["check-config"], ["gateway", "--config"]):
        error = run_failing_command(BINARY, *command, path)
        assert error.startswith(f"zonestore: {path}: {expected_error}")
        assert "hunter2" not in error


@pytest.mark.parametrize(
    ("role", "text", "expected_error"),
    [
        ("gateway", '[gateway]\ncertificate_file = "absent.crt"\nprivate_key_file = "absent.key"', "absent.crt"),
        ("target", '[target]\ndrive_size = "1GiB"\nzone_size = "2GiB"', "are not usable"),
        ("gateway", "[gateway]\nthreads = 2\ns3_thread_port = 8999", "needs the ports up to 9000"),
        ("gateway", "[gateway]\nthreads = 2\ns3_thread_port = 65535", "needs the ports up to 65536"),
    ],
)
def test_check_config_finds_what_would_stop_a_node(tmp_path, role, text, expected_error):
    path = tmp_path / "wrong.toml"
    path.write_text(text)
    assert expected_error in run_failing_command(BINARY, "check-config", path)
    assert expected_error in run_failing_command(BINARY, "check-config", path, "--role", role)
    run_command(BINARY, "check-config", path, "--role", "controller")


@pytest.mark.parametrize(
    ("role", "text", "traffic"),
    [
        ("gateway", '[gateway]\ns3_listen = "0.0.0.0:0"', "s3"),
        ("gateway", '[gateway]\nlisten = "[::]:0"', "cluster"),
        ("target", '[target]\nlisten = "0.0.0.0:0"', "cluster"),
        ("controller", '[controller]\nstatus_listen = "0.0.0.0:0"\nstatus_password = "sixteen-characters"', "cluster"),
        ("controller", 'etcd_endpoints = ["http://127.0.0.1.invalid:2379"]', "etcd"),
    ],
)
def test_plaintext_beyond_loopback_needs_a_setting(tmp_path, role, text, traffic):
    path = tmp_path / "plaintext.toml"
    path.write_text(text)  # Without a cluster secret, no node could open a socket.
    for command in (["check-config"], [role, "--config"]):
        assert f'add "{traffic}" to allow_plaintext' in run_failing_command(BINARY, *command, path)
    path.write_text(f'allow_plaintext = ["{traffic}"]\n{text}')
    run_command(BINARY, "check-config", path)


def test_certificate_command_never_replaces_the_authority(tmp_path):
    command = [BINARY, "certificate", "create", "--dir", tmp_path, "localhost"]
    run_command(*command)
    authority = (tmp_path / "ca.crt").read_text()
    run_command(*command)
    assert (tmp_path / "ca.crt").read_text() == authority
    assert {path.stat().st_mode & 0o777 for path in tmp_path.glob("*.key")} == {0o600}
    (tmp_path / "ca.key").unlink()
    contents = {path: path.read_text() for path in tmp_path.iterdir()}
    assert "only one of ca.crt and ca.key" in run_failing_command(*command)
    assert {path: path.read_text() for path in tmp_path.iterdir()} == contents


def test_line_ending_in_secret_is_reported():
    error = run_failing_command(
        BINARY, "gateway", environment=os.environ | {"ZONESTORE_CLUSTER_SECRET": "sixteen-characters\r"}
    )
    assert "ZONESTORE_CLUSTER_SECRET starts or ends with white space" in error


def test_invalid_secret_in_environment_is_named():
    error = run_failing_command(BINARY, "gateway", environment=os.environ | {"ZONESTORE_CLUSTER_SECRET": "hunter2"})
    assert error == "zonestore: ZONESTORE_CLUSTER_SECRET: expected at least 16 characters\n"


@pytest.mark.parametrize(
    ("command_line", "expected_error"),
    [
        ("", "subcommand is required"),
        ("cluster up", "--dir is required"),
        ("cluster up --dir d --targets 2", "--targets"),
        ("cluster up --dir d --failure-domains 7", "--failure-domains 7 exceeds --targets 6"),
        ("cluster up --dir d --drive-size large", "expected a size"),
        ("cluster up --dir d --drive-size 4MiB", "are not usable"),
        ("cluster up --dir d --drives 1 --zone-size 128MiB", "zone_count=8 in all, but it needs at least 16"),
        ("cluster up --dir d --zone-size 0MiB", "expected at least 1 byte"),
        ("cluster up --dir d --backend tape", "--backend"),
        ("cluster down --dir d", "d has no cluster.json"),
        ("certificate create --dir d store:9000", "expected a DNS name or an IP address"),
        ("certificate create --dir d 10.0.0.256", "expected a DNS name or an IP address"),
        ("certificate create --dir d --name ca store", "other than ca"),
        ("status", "--dir or --config is required"),
        ("status --dir d", "d/cluster.toml"),
        ("check-config .", "found a directory"),
        ("target --drives a", "requires --failure-domain"),
        ("gateway", "requires access_key_id"),
        ("gateway --threads many", "--threads many: expected an integer"),
        ("gateway --cluster-secret x", "not expected"),
        ("controller", "cluster_secret is required"),
    ],
)
def test_invalid_command_line_changes_nothing(tmp_path, monkeypatch, command_line, expected_error):
    monkeypatch.chdir(tmp_path)
    assert expected_error in run_failing_command(BINARY, *command_line.split())
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


def test_occupied_port_is_reported(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        error = run_failing_command(BINARY, "cluster", "up", "--dir", tmp_path, "--base-port", port)
    assert str(port) in error
    assert "choose another --base-port" in error
