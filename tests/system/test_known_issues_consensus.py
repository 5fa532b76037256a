"""Open bugs of restored nodes."""

import shutil
import subprocess
import time

import pytest

from harness.backups import Backup


@pytest.mark.xfail(reason="no reachable node or host has a record of the growth", strict=False)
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
    with pytest.raises(AssertionError, match="before the pool grew"):
        cluster.start("host-0")


@pytest.mark.xfail(reason="the host has released it in the abandoned history", strict=False)
def test_a_mounted_host_releases_an_ownership_of_the_backup(start_cluster):
    cluster = start_cluster(nodes=1, metadata_shards=1, chunk_shards=1)
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    with open(local, "wb"):
        cluster.drain(0)
        cluster.kill("node-0")
        backup = Backup(cluster, ["node-0"], is_whole_machine=True)
        cluster.start("node-0")
    remote.write_bytes(b"abandoned")
    cluster.kill("node-0", "host-1")
    backup.restore()
    cluster.start("node-0", "host-1")
    subprocess.run(["timeout", "-sKILL", "4", "truncate", "-s1", remote], check=True)


@pytest.mark.xfail(reason="node ids skip only after an accepted loss", strict=False)
def test_restore_of_all_machines_repeats_no_node_id(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, metadata_shards=1, chunk_shards=1)
    address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)

    def add_node(name):
        cluster.start("node-0")
        cluster.run_admin("node", "add", f"{name}={address}:18000")
        return cluster.get_status()["nodes"][1]["id"]

    abandoned_id = add_node("abandoned")
    cluster.kill("node-0")
    backup.restore()
    shutil.rmtree(cluster.directory / "config/abandoned")  # The pool directory is restored too.
    assert add_node("present") != abandoned_id
