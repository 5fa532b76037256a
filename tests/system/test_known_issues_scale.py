"""Open bugs that show only in large pools. These tests need --full-size."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.commands import HIVEFS, run_command, wait_until
from harness.known_issues import expect_known_issue

pytestmark = [pytest.mark.large, pytest.mark.timeout(900)]


@pytest.fixture(autouse=True)
def require_full_size(choose_size):
    if choose_size(True, False):
        pytest.skip("needs --full-size")


def set_memory(cluster, mebibytes):
    cluster.run_cluster_command("stop", "node-*")
    for path in cluster.directory.glob("config/node-*/node.toml"):
        text = re.sub(r"(?m)^memory = .*\n", "", path.read_text())
        path.write_text(text.replace("[node]\n", f'[node]\nmemory = "{mebibytes}MiB"\n'))
    cluster.start("node-*")


def measure_peak_heap(cluster, node, function):
    """Returns the most anonymous memory of `node` during the call, in MiB."""
    status_path = Path(f"/proc/{cluster.list_targets()[node]['pid']}/status")
    peak = 0
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(function)
        while not call.done():
            peak = max(peak, int(re.search(r"RssAnon:\s*(\d+)", status_path.read_text())[1]))
            time.sleep(0.1)
        call.result()
    return peak // 1024


def test_a_returning_node_keeps_its_memory_limit(start_cluster):
    cluster = start_cluster(hosts=1)
    set_memory(cluster, 256)

    def write_chunks(name):
        flags = ["--tiny-chunks", "--file-size=4MiB", "--streams=3", "--directories=32"]
        flags += [f"--config={cluster.get_config_path('host-0')}"]
        flags += [f"--journal={cluster.directory / name}.journal"]
        run_command(HIVEFS.with_name("pool_load"), "write", name, *flags, timeout=400)

    cluster.kill("node-2")
    write_chunks("missed")
    cluster.start("node-2")
    peak = measure_peak_heap(cluster, "node-2", lambda: write_chunks("later"))
    assert peak < 1.5 * 256 + 20  # The index's filters take 2.5 bytes for each chunk.


def test_a_gc_epoch_with_many_shards_keeps_the_memory_limit(start_cluster):
    cluster = start_cluster(hosts=0, chunk_shards=1024, metadata_shards=256, gc_interval="1h")
    set_memory(cluster, 256)
    cluster.wait_until_healthy(300)
    idle_peak = measure_peak_heap(cluster, "node-0", lambda: time.sleep(1))
    peak = measure_peak_heap(cluster, "node-0", cluster.collect_garbage)
    assert peak < idle_peak + 256


def crash_owner(cluster, index):
    """Mounts a new host with a long name, and kills the mount while it owns a file."""
    name = f"host-{index}-".ljust(60, "x")
    cluster.run_admin("host", "add", name)
    config_path = cluster.get_config_path(name)
    config_path.write_text(re.sub(r"(?m)^http_address.*\n", "", config_path.read_text()))
    mount = cluster.directory / f"failed-{index}"
    mount.mkdir()
    flags = [f"--journal={mount}.journal", "--journal-size=2MiB"]
    with cluster.run_mount_process(name, mount, *flags) as process:
        wait_until(mount.is_mount)
        script = 'exec 3>"$0/$3"; "$1" drain "$0" && kill -9 "$2"'
        run_command("sh", "-c", script, mount, HIVEFS, process.pid, index)


def test_snapshots_can_be_listed_after_an_outage_of_many_hosts(start_cluster):
    cluster = start_cluster(hosts=1)
    projects = [f"show-{index}" for index in range(256)]
    for project in projects:
        cluster.run_admin("project", "create", project, f"/{project}")
    for index in range(125):
        crash_owner(cluster, index)
    flags = [f"--project={project}" for project in projects]
    for index in range(32):
        cluster.run_admin("snapshot", "create", f"hourly-{index}", *flags)
    with expect_known_issue("each snapshot lists its absent hosts in one message"):
        cluster.run_admin("snapshot", "list")
