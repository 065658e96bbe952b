"""The .deb and the tarball, unpacked outside the checkout."""

import contextlib
import json
import os
import re
import shutil
from pathlib import Path

import pytest
import support.cluster
from support.operations import SHORT_FLEET_RUN, SMALL_SHAPE
from support.ports import reserve_port_block
from support.process import REPOSITORY_ROOT, run_command, run_daemon, wait_until
from support.s3 import make_client_environment


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    # Workers must not run the build tool concurrently.
    run_command("flock", REPOSITORY_ROOT / "packaging", REPOSITORY_ROOT / "scripts/package", directory, timeout_s=800)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield tmp_path
    support.cluster.Cluster(tmp_path, base_port=0).delete_data()


def test_deb_runs_fleet_as_a_deployment(package_directory, directory):
    """Runs the command of each systemd unit with the packaged configuration file, edited as in docs/deployment.md."""
    [deb_path] = package_directory.glob("*.deb")
    assert "libisal2" in run_command("dpkg-deb", "--field", deb_path, "Depends")
    run_command("dpkg-deb", "--extract", deb_path, directory)
    assert (directory / "usr/share/doc/zonestore/examples/vehicle_uploader.py").exists()
    binary = directory / "usr/bin/zonestore"
    secret = os.urandom(16).hex()
    config_path = directory / "zonestore.toml"

    with reserve_port_block() as port, contextlib.ExitStack() as stack:
        etcd_url, peer_url, s3_url = (f"http://127.0.0.1:{port + index}" for index in range(3))
        text = (directory / "usr/share/zonestore/zonestore.toml").read_text()
        text = re.sub(r'#(\w+) = ""', rf'\1 = "{secret}"', text).replace("/var/log/zonestore", str(directory))
        text = re.sub(r':7\d{3}"', ':0"', text).replace(':2379"', f':{port}"').replace(':9000"', f':{port + 2}"')
        config_path.write_text(text)

        def start_service(role, *flags):
            unit = (directory / f"usr/lib/systemd/system/zonestore-{role}.service").read_text()
            arguments = re.search("ExecStart=zonestore (.*) /etc/zonestore/zonestore.toml", unit)[1].split()
            return stack.enter_context(run_daemon(directory / f"{role}.log", binary, *arguments, config_path, *flags))

        etcd_flags = [f"--listen-client-urls={etcd_url}", f"--advertise-client-urls={etcd_url}"]
        etcd_flags += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        etcd_flags += [f"--initial-cluster=default={peer_url}", f"--data-dir={directory}/etcd"]
        stack.enter_context(run_daemon(directory / "etcd.log", "etcd", *etcd_flags))
        services = [start_service("controller")]
        for name in ("a", "b", "c"):
            flags = [
                f"--name={name}",
                f"--failure-domain={name}",
                f"--drives={directory / name}",
                "--drive-size=512MiB",
            ]
            services.append(start_service("target", *flags))
        services.append(start_service("gateway"))

        run_command(binary, "init", "--config", config_path)
        status_command = [binary, "status", "--json", "--config", config_path]
        wait_until(lambda: json.loads(run_command(*status_command))["health"] == "ok", "health is ok")
        environment = make_client_environment(s3_url, {"access_key_id": secret, "secret_access_key": secret})
        assert "PASSED" in run_command(binary, *SHORT_FLEET_RUN, "--endpoints", s3_url, environment=environment)
        for service in reversed(services):
            service.terminate()
            assert service.wait(timeout=30) == 0


def test_tarball_runs_fleet_with_only_the_system_c_library(package_directory, directory, monkeypatch):
    [tarball_path] = package_directory.glob("*.tar.gz")
    root = directory / "another name"
    root.mkdir(parents=True)
    run_command("tar", "--extract", "--file", tarball_path, "--directory", root, "--strip-components=1")
    monkeypatch.setattr(support.cluster, "BINARY", root / "bin/zonestore")
    monkeypatch.setenv("PATH", str(root / "bin"))
    with support.cluster.run_cluster(directory / "cluster", **SMALL_SHAPE) as cluster:
        assert "PASSED" in cluster.run_command(*SHORT_FLEET_RUN)
        mappings = "".join(Path(f"/proc/{node['pid']}/maps").read_text() for node in cluster.list_nodes())
    assert set(re.findall(r" /usr/\S+/(lib[^/.]+)\.so", mappings)) == {"libc", "libm"}
