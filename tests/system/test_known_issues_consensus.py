"""Open bugs of restored nodes."""

import os
import shutil
import time

import pytest

from harness.backups import Backup
from harness.known_issues import expect_known_issue


def test_first_machine_from_before_the_growth_serves_no_host_of_that_time(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=1, chunk_shards=1)
    cluster.kill("host-0", "node-0")
    backup = Backup(cluster, ["node-0", "host-0"], is_whole_machine=True)
    cluster.up(nodes=3)
    cluster.collect_garbage()
    cluster.kill("host-0", "node-*")
    backup.restore()
    cluster.start("node-0")
    time.sleep(3)
    with expect_known_issue(
        "no reachable node or host has a record of the growth", raises=pytest.fail.Exception
    ):
        with pytest.raises(AssertionError, match="before the pool grew"):
            cluster.start("host-0")


def test_a_mounted_host_releases_an_ownership_of_the_backup(start_cluster):
    cluster = start_cluster(nodes=1, metadata_shards=1, chunk_shards=1, write_wait="3s")
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    with open(local, "wb"):
        cluster.drain(0)
        cluster.kill("node-0")
        backup = Backup(cluster, ["node-0"], is_whole_machine=True)
        cluster.start("node-0")
    remote.write_bytes(b"abandoned")
    cluster.run_cluster_command("stop", "host-1")
    cluster.kill("node-0")
    backup.restore()
    cluster.start("node-0", "host-1")
    with expect_known_issue(
        "the host has released it in the abandoned history", raises=OSError, match="busy"
    ):
        os.truncate(remote, 1)


def test_restore_of_all_machines_repeats_no_node_id(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, metadata_shards=1, chunk_shards=1)
    address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)

    def add_node(name):
        cluster.start("node-0")
        cluster.run_admin("node", "add", f"{name}={address}:18000")
        return cluster.get_status()["nodes"][1]["id"]

    admin_config = cluster.admin_config.read_text()
    abandoned_id = add_node("abandoned")
    cluster.kill("node-0")
    backup.restore()
    shutil.rmtree(cluster.directory / "config/abandoned")  # The pool directory is restored too.
    cluster.admin_config.write_text(admin_config)
    present_id = add_node("present")
    with expect_known_issue("node ids skip only after an accepted loss"):
        assert present_id != abandoned_id
