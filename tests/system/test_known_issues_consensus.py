"""Open bugs of restored nodes."""

import time

import pytest

from harness.backups import Backup


@pytest.mark.xfail(reason="it cannot be told from a pool of one node that restarts", strict=False)
def test_first_machine_from_before_the_growth_waits_for_the_other_nodes(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=1, chunk_shards=1)
    cluster.kill("host-0", "node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.up(nodes=3)
    cluster.collect_garbage()
    cluster.kill("host-0", "node-*")
    backup.restore()
    cluster.start("node-0")
    time.sleep(3)
    assert cluster.get_status()["health"] != "ok"


@pytest.mark.xfail(reason="no node knows that later numbers were allocated", strict=False)
def test_restore_of_all_machines_reuses_no_inode_number(start_cluster):
    cluster = start_cluster(nodes=1, hosts=2, metadata_shards=1, chunk_shards=1)
    cluster.run_cluster_command("stop", "host-*")
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    numbers = []
    for index in range(2):
        cluster.start("node-0", f"host-{index}")
        (cluster.get_mount(index) / "file").touch()
        numbers.append((cluster.get_mount(index) / "file").stat().st_ino)
        cluster.kill("node-0", f"host-{index}")
        if index == 0:
            backup.restore()
    assert numbers[0] != numbers[1]
