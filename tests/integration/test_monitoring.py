"""The status page in a browser, the cluster's metrics and the alert rules."""

import re

import requests
from support.fault_scenario import CLUSTER_SHAPE, LOAD_ARGUMENTS
from support.faults import crash_nodes, kill_nodes
from support.fleet_load import run_fleet_load
from support.operations import SMALL_SHAPE
from support.process import BINARY, REPOSITORY_ROOT, run_command, run_daemon, wait_until

RULES_PATH = REPOSITORY_ROOT / "packaging/prometheus/alerts.yml"


def open_status_page(browser, cluster):
    password = cluster.read_description()["status_password"]
    browser.get(cluster.get_node("controller-0")["status_url"].replace("//", f"//operator:{password}@"))


def get_text(browser, element_id):
    return browser.find_element("id", element_id).text


def wait_for_text(browser, element_id, pattern):
    wait_until(lambda: re.search(pattern, get_text(browser, element_id)), f"#{element_id} matches {pattern}")


def test_status_page_needs_the_password_and_is_read_only(shared_cluster):
    url = shared_cluster.get_node("controller-0")["status_url"]
    password = shared_cluster.read_description()["status_password"]
    for path in ("/", "/snapshot.json", "/usage.json"):
        for credentials in (None, ("operator", ""), ("operator", password[:-1]), (password, "")):
            assert requests.get(url + path, auth=credentials, timeout=60).status_code == 401
        assert requests.get(url + path, auth=("operator", password), timeout=60).status_code == 200
        assert requests.post(url + path, auth=("operator", password), timeout=60).status_code == 405


def test_status_page_follows_load_and_failures(start_cluster, browser):
    cluster = start_cluster(**CLUSTER_SHAPE)
    open_status_page(browser, cluster)
    wait_for_text(browser, "health", "^ok$")
    with run_fleet_load(cluster, LOAD_ARGUMENTS):
        wait_for_text(browser, "operations", r"AppendObject [1-9][\d,.]* [\d,.]+ ms [\d,.]+ ms")
        wait_for_text(browser, "summary", r"[1-9][\d.]* zones reset/s")
        assert get_text(browser, "buckets") == ""
        browser.find_element("id", "count-usage").click()
        wait_for_text(browser, "buckets", r"\n[\w-]+ [1-9][\d,]* [1-9][\d,.]* MiB 0 B 0 B")
        wait_for_text(browser, "ranges", r"serving gateway-\d")
    assert len(re.findall(r"target-\d up \d+\.\d+\.\d+ domain-\d .* 2 healthy", get_text(browser, "targets"))) == 6
    assert len(re.findall(r"gateway-\d up", get_text(browser, "gateways"))) == 3

    kill_nodes(cluster, ["target-4"])
    wait_for_text(browser, "problems", r"target-4 .* is down\nStart it")
    wait_for_text(browser, "health", "^degraded$")
    assert browser.get_log("browser") == []
    with crash_nodes(cluster, ["controller-0"]):
        wait_for_text(browser, "connection-error", "does not answer")
        assert get_text(browser, "health") == "unknown"
    wait_for_text(browser, "connection-error", "^$")


def test_status_page_shows_markup_as_text(start_cluster, browser):
    cluster = start_cluster(**SMALL_SHAPE)
    name = '<em class="rack">A & B</em>'
    flags = [f"--name={name}", f"--failure-domain={name}", "--backend=memory", "--drives=a", "--drive-size=256MiB"]
    flags += ["--listen=127.0.0.1:0", "--metrics-listen=127.0.0.1:0", f"--config={cluster.directory}/cluster.toml"]
    open_status_page(browser, cluster)
    with run_daemon(cluster.directory / "logs/added.log", BINARY, "target", *flags):
        wait_for_text(browser, "targets", re.escape(name) + r" up [\d.]+ " + re.escape('<emclass="rack">a&b</em>'))
    wait_for_text(browser, "problems", re.escape(name))
    assert browser.find_elements("tag name", "em") == []


def test_cluster_metrics_follow_the_status(start_cluster):
    cluster = start_cluster(**SMALL_SHAPE)

    def read_gauge(name, **labels):
        return cluster.sum_metric("controller-0", f"zonestore_cluster_{name}", **labels)

    with crash_nodes(cluster, ["target-0"]):
        wait_until(lambda: read_gauge("problems", code="target_down") == 1, "the problem is exported")
        assert read_gauge("health", state="unavailable") == read_gauge("health") == 1
    wait_until(lambda: read_gauge("problems") == 0, "no problem is exported")
    assert read_gauge("capacity_bytes") == cluster.get_status()["capacity_bytes"]


def test_each_alert_fires_on_its_fault_only():
    test_path = RULES_PATH.with_stem("alerts_test")
    assert "SUCCESS" in run_command("promtool", "check", "rules", RULES_PATH)
    assert "SUCCESS" in run_command("promtool", "test", "rules", test_path)
    alerts, tested_alerts = (set(re.findall(r"ZoneStore\w+", path.read_text())) for path in (RULES_PATH, test_path))
    assert alerts == tested_alerts


def test_alerts_and_documentation_name_existing_metrics():
    source = "".join(path.read_text() for path in REPOSITORY_ROOT.glob("src/**/*.cc"))
    pages = [REPOSITORY_ROOT / "docs" / name for name in ("monitoring.md", "troubleshooting.md")]
    text = "".join(path.read_text() for path in (RULES_PATH, *pages))
    names = {name.removesuffix("_bucket") for name in re.findall(r"zonestore_\w+", text)}
    assert names
    assert [name for name in names if not re.search(rf"{name}\b", source)] == []
