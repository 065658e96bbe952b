"""Fixtures for the tests that run real processes."""

import contextlib
import os
import shutil
import uuid

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from support.cluster import run_cluster
from support.raw_http import RawClient
from support.s3 import ISOLATION_VARIABLES, create_client

CHROMIUM_FLAGS = [
    *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"),
    *("--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--no-proxy-server"),
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


def pytest_configure():
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(ISOLATION_VARIABLES)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Returns a function that starts a cluster for this test alone. It takes the options of Cluster.start."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(tmp_path_factory.mktemp("cluster"), **options))


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """One cluster per pytest worker, for tests that inject no fault."""
    options = {"gateways": 2, "targets": 3, "drives": 1, "drive_size": "768MiB", "backend": "memory"}
    with run_cluster(tmp_path_factory.mktemp("shared_cluster"), **options) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def s3(shared_cluster):
    return create_client(shared_cluster.endpoints[0], shared_cluster.credentials, retries={"mode": "standard"})


@pytest.fixture
def bucket(s3):
    name = f"test-{uuid.uuid4().hex}"
    s3.create_bucket(Bucket=name)
    return name


@pytest.fixture(scope="session")
def raw_client(shared_cluster):
    return RawClient(shared_cluster.endpoints[0], shared_cluster.credentials)


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not on PATH"
    with webdriver.Chrome(options=options, service=Service(driver_path)) as driver:
        yield driver
