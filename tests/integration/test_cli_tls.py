"""TLS for S3, between nodes and to etcd."""

import random
import shutil
import signal
import ssl
import time
import urllib.request

import pytest
import requests
from support.faults import crash_nodes, wait_until_healthy
from support.operations import SHORT_FLEET_RUN, SMALL_SHAPE, connect_client
from support.process import run_command, wait_until
from support.s3 import create_client

pytestmark = pytest.mark.sanitized


def fetch_certificate(cluster, address):
    port = int(address.rpartition(":")[2])
    return ssl.get_server_certificate(("127.0.0.1", port), ca_certs=cluster.read_description()["ca_file"])


def get_remaining_days(cluster):
    expiration = cluster.sum_metric("gateway-0", "zonestore_certificate_expiration_timestamp_seconds")
    return round((expiration - time.time()) / 86400)


def renew_certificate(path):
    authority = ["-CA", path.with_name("ca.crt"), "-CAkey", path.with_name("ca.key")]
    subject = ["-key", path.with_suffix(".key"), "-subj=/CN=renewed", "-addext=subjectAltName=IP:127.0.0.1"]
    certificate = run_command("openssl", "req", "-x509", *subject, *authority)
    assert certificate != path.read_text()
    path.write_text(certificate)
    return certificate


def test_each_tls_version_transfers_an_object(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, tls=True)
    ca_file = cluster.read_description()["ca_file"]
    client = create_client(cluster.endpoints[0], cluster.credentials, ca_file)
    client.create_bucket(Bucket="trips")
    for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        context = ssl.create_default_context(cafile=ca_file)
        context.maximum_version = version
        body = random.randbytes(100_000)
        for method, sent, expected in [("PUT", body, b""), ("GET", None, body)]:
            url = client.generate_presigned_url(f"{method.lower()}_object", {"Bucket": "trips", "Key": "trip"})
            with urllib.request.urlopen(urllib.request.Request(url, sent, method=method), context=context) as response:
                assert response.read() == expected


def test_fleet_runs_with_every_connection_encrypted(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, threads=2, coordinators=3, tls=True, cluster_tls=True)
    with crash_nodes(cluster, ["etcd-1"]):
        assert "PASSED" in cluster.run_command(*SHORT_FLEET_RUN)
    wait_until_healthy(cluster)
    certificate_path = cluster.directory / "tls/cluster.crt"
    addresses = [node["address"] for node in cluster.list_nodes() if node["role"] != "etcd"]
    for address in [*addresses, cluster.get_node("controller-0")["status_url"]]:
        assert fetch_certificate(cluster, address) == certificate_path.read_text()

    etcd_url = cluster.get_node("etcd-1")["client_url"] + "/version"
    options = {"verify": cluster.read_description()["ca_file"], "timeout": 60}
    assert requests.get(etcd_url, cert=(certificate_path, certificate_path.with_suffix(".key")), **options).ok
    with pytest.raises(requests.ConnectionError):
        requests.get(etcd_url, **options)


def test_controller_exports_the_expiration_of_the_certificate_that_etcd_presents(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE, cluster_tls=True)
    path = cluster.directory / "tls/cluster.crt"
    config_path = cluster.directory / "config/controller-0.toml"
    with crash_nodes(cluster, ["etcd-0", "controller-0"]):
        # Only the controller keeps the certificate with ten years left.
        own_path = shutil.copy(path, path.with_name("controller.crt"))
        config_path.write_text(config_path.read_text().replace(str(path), str(own_path)))
        renew_certificate(path)

    def get_days(name):
        return round((cluster.sum_metric("controller-0", f"{name}_expiration_timestamp_seconds") - time.time()) / 86400)

    wait_until(lambda: get_days("zonestore_etcd_certificate") == 30, "the metric shows the certificate of etcd")
    assert get_days("zonestore_certificate") == 3650


@pytest.mark.parametrize(("certificate_name", "address_field"), [("s3", "endpoint"), ("cluster", "address")])
def test_sighup_reloads_only_a_valid_certificate(start_cluster, certificate_name, address_field):
    cluster = start_cluster(**SMALL_SHAPE, threads=2, tls=True, cluster_tls=certificate_name == "cluster")
    address = cluster.get_node("gateway-0")[address_field]
    client = connect_client(cluster)
    client.create_bucket(Bucket="trips")

    path = cluster.directory / f"tls/{certificate_name}.crt"
    certificate = renew_certificate(path)
    assert get_remaining_days(cluster) == 3650
    cluster.signal_node("gateway-0", signal.SIGHUP)
    wait_until(lambda: fetch_certificate(cluster, address) == certificate, "the new certificate is in use")
    wait_until(lambda: get_remaining_days(cluster) == 30, "the metric shows the new certificate")

    path.write_text(certificate[:100])
    cluster.signal_node("gateway-0", signal.SIGHUP)
    log_path = cluster.directory / "logs/gateway-0.log"
    wait_until(lambda: "the previous certificate stays in use" in log_path.read_text(), "the reload fails")
    assert fetch_certificate(cluster, address) == certificate
    client.put_object(Bucket="trips", Key="trip", Body=b"footage")
