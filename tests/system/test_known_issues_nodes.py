"""Open cases in which a slow or unavailable node delays commits."""

import os
import subprocess

import pytest

from harness.backups import Backup


@pytest.mark.xfail(reason="a host's records commit in order on each metadata shard", strict=False)
def test_a_chunk_on_an_unavailable_shard_delays_no_later_file(start_cluster):
    cluster = start_cluster(nodes=3, hosts=2, replicas=1, metadata_shards=1, chunk_shards=3)
    directory = cluster.get_mount(0)
    with open(directory / "first", "wb") as first, open(directory / "second", "wb") as second:
        cluster.drain(0)
        cluster.kill("node-2")
        first.write(os.urandom(1 << 20))
        first.flush()
        os.fsync(first.fileno())
        second.truncate(1)
    command = ["timeout", "-sKILL", "4", "stat", "-c%s", cluster.get_mount(1) / "second"]
    size = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    cluster.start("node-2")
    assert size == "1\n"


@pytest.mark.xfail(reason="after a restore, each chunk move needs a GC epoch", strict=False)
def test_a_restored_pool_removes_a_node_while_another_shard_is_unavailable(start_cluster):
    cluster = start_cluster(nodes=6, hosts=0, replicas=1, metadata_shards=1, dead_node_timeout="3s")
    cluster.kill("node-*")
    backup = Backup(cluster, [f"node-{index}" for index in range(6)])
    cluster.start("node-*")
    cluster.collect_garbage()
    cluster.kill("node-*")
    backup.restore()
    cluster.start("node-*")
    cluster.collect_garbage()
    cluster.kill("node-5")
    cluster.run_admin("node", "remove", "node-1", "--timeout=15s")
