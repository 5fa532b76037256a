"""`status`, `top`, `info`, the metrics in a real Prometheus, and the web page in a real browser."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.commands import REPOSITORY, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.writer import write_continuously

ALERT_RULES_PATH = REPOSITORY / "packaging/prometheus-alerts.yml"


@pytest.fixture
def cluster(start_cluster):
    """Holds two copies of one 4 MiB file."""
    cluster = start_cluster(http=True)
    for index in (0, 1):
        write_file(cluster.get_mount(index) / f"copy-{index}", generate_bytes(4 * MIB))
        cluster.drain(index)
    cluster.collect_garbage()
    return cluster


def test_status_and_info_account_for_duplicates(cluster):
    status = cluster.get_status()
    assert status["health"] == "ok"
    assert (status["logical_bytes"], status["distinct_bytes"]) == (8 * MIB, 4 * MIB)
    assert status["stored_bytes"] == pytest.approx(12 * MIB, rel=0.01)
    report = cluster.query_admin("info", cluster.get_mount(1) / "copy-0")
    assert report["path"] == "/copy-0"
    assert len(report["extents"]) == status["chunk_count"]
    for extent in report["extents"]:
        assert (extent["reference_count"], len(extent["replicas"])) == (2, 3)


def test_status_of_a_stopped_pool_is_unavailable(cluster):
    cluster.kill("node-*")
    result = cluster.run_admin("status", "--json", check=False)
    assert (result.returncode, json.loads(result.stdout)["health"]) == (1, "unavailable")


def test_top_shows_which_host_writes_and_which_reads(cluster, mounts):
    with write_continuously(*mounts):
        sample = cluster.query_admin("top", "--count=1", "--interval=2s")
    hosts = {host["name"]: host for host in sample["hosts"]}
    assert hosts["host-0"]["written_bytes_per_second"] > 0
    assert hosts["host-1"]["written_bytes_per_second"] == 0
    assert hosts["host-1"]["read_bytes_per_second"] > 0


@pytest.fixture
def query_prometheus(cluster, tmp_path):
    """Returns a function that evaluates an expression in a Prometheus that scrapes `cluster`."""
    addresses = [target["http_address"] for target in cluster.list_targets().values()]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERT_RULES_PATH)],
        "scrape_configs": [
            {"job_name": job, "metrics_path": path, "static_configs": [{"targets": targets}]}
            for job, path, targets in (
                ("hivefs", "/metrics", addresses),
                ("hivefs-pool", "/metrics/pool", addresses[:2]),
            )
        ],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    address = addresses[0].partition(":")[0] + ":19090"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def query(expression):
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}"
        with contextlib.suppress(OSError), opener.open(url, timeout=10) as response:
            return [float(series["value"][1]) for series in json.load(response)["data"]["result"]]
        return []

    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    command = ["prometheus", *flags, f"--web.listen-address={address}"]
    with subprocess.Popen(command, cwd=tmp_path) as process:
        yield query
        process.kill()


def test_prometheus_scrapes_every_metric_of_the_alert_rules(cluster, query_prometheus):
    wait_until(lambda: query_prometheus("up") == [1] * 7, timeout=60)
    assert query_prometheus("hivefs_pool_distinct_bytes") == [4 * MIB] * 2
    assert query_prometheus("hivefs_mount_written_bytes_total") == [4 * MIB] * 2
    for name in re.findall(r"hivefs_\w+", ALERT_RULES_PATH.read_text()):
        assert query_prometheus(name), name
    alerts = 'ALERTS{alertname=~"HivefsNodeDown|HivefsPoolDegraded"}'
    assert query_prometheus(alerts) == []
    cluster.kill("node-2")
    wait_until(lambda: query_prometheus(alerts) == [1, 1])


def test_mounts_and_nodes_export_latencies_and_errors(cluster, mounts, query_prometheus):
    (mounts[0] / "parent/child").mkdir(parents=True)
    for _ in range(3):
        with pytest.raises(OSError, match="not empty"):
            (mounts[0] / "parent").rmdir()
    assert cluster.run_admin("node", "remove", "node-0", check=False).returncode == 1
    for subsystem, operation, error, count in (
        ("mount", "rmdir", "ENOTEMPTY", 3),
        ("node", "control.RemoveNode", "failed_precondition", 1),
    ):
        prefix, label = f"hivefs_{subsystem}_request", f'operation="{operation}"'
        errors = f'{prefix}_errors_total{{{label},error="{error}"}} == {count}'
        wait_until(lambda errors=errors: query_prometheus(errors), 60, errors)
        buckets = f"sum by (le) ({prefix}_duration_seconds_bucket{{{label}}})"
        (median_seconds,) = query_prometheus(f"histogram_quantile(0.5, {buckets})")
        assert 0 < median_seconds < 30


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = "headless disable-gpu disable-quic no-first-run disable-background-networking"
    for flag in [*flags.split(), "disable-component-update", f"user-data-dir={tmp_path}/browser"]:
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def test_web_page_shows_savings_load_and_failures(cluster, mounts, browser):
    def get_text(element_id):
        return browser.find_element(By.ID, element_id).text

    browser.get("http://" + cluster.list_targets()["node-0"]["http_address"])
    wait_until(lambda: get_text("health") == "ok")
    assert "2.00x" in get_text("space")
    with write_continuously(*mounts):
        wait_until(lambda: re.search(r"written [\d.]+ .iB/s", get_text("throughput")))
    with open(mounts[0] / "<i>name", "w"):
        wait_until(lambda: "/<i>name" in get_text("hosts"))
    cluster.kill("node-2")
    wait_until(lambda: get_text("health") == "degraded" and "node-2" in get_text("warnings"))
    assert browser.get_log("browser") == []


def test_the_failed_disks_metric_counts_an_unwritable_disk(start_cluster):
    cluster = start_cluster(fault_injection=True, http=True, hosts=1)
    cluster.run_cluster_command("disk-fault", "node-1", write_error=1, path=".chunks")
    write_file(cluster.get_mount(0) / "file", generate_bytes(4 * MIB))
    url = f"http://{cluster.list_targets()['node-1']['http_address']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    wait_until(lambda: b"hivefs_node_failed_disks 1" in opener.open(url, timeout=30).read())
