"""Appends fail on most replicas of each chunk shard."""

import os
import time


def test_a_majority_that_cannot_append_elects_a_leader(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, chunk_shards=3, fault_injection=True)
    cluster.run_cluster_command("disk-fault", "node-0", "node-1", write_error=1, path=".chunks")
    (cluster.get_mount(0) / "file").write_bytes(os.urandom(1 << 20))
    time.sleep(2)
    cluster.kill("node-2")
    cluster.start("node-2")
    time.sleep(5)
    leaderless_count = cluster.get_status()["leaderless_shard_count"]
    cluster.run_cluster_command("disk-fault", "node-0", "node-1")
    assert leaderless_count == 0


def test_a_pending_upload_blocks_no_garbage_collection(start_cluster):
    cluster = start_cluster(nodes=3, chunk_shards=3, fault_injection=True)
    (cluster.get_mount(1) / "garbage").write_bytes(os.urandom(1 << 20))
    cluster.drain(1)
    cluster.run_cluster_command("disk-fault", "node-0", "node-1", write_error=1, path=".chunks")
    content = os.urandom(1 << 20)
    (cluster.get_mount(0) / "file").write_bytes(content)
    time.sleep(1)
    (cluster.get_mount(1) / "garbage").unlink()
    cluster.drain(1)
    cluster.run_admin("gc", "--wait", "--timeout=40s")
    assert cluster.get_status()["chunk_count"] == 0
    cluster.run_cluster_command("disk-fault", "node-0", "node-1")
    cluster.drain(0)
    assert (cluster.get_mount(1) / "file").read_bytes() == content
