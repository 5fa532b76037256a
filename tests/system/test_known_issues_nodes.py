"""Open cases in which a slow or unavailable node delays commits."""

import os
import time

import pytest


@pytest.mark.xfail(reason="a third of the nodes have a repeated mark", strict=False)
def test_a_slow_node_is_marked_right_after_another_has_recovered_twice(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, fault_injection=True)
    for node in ("node-1", "node-2") * 2:
        cluster.partition(node, rate="128KiB")
        time.sleep(5)
        cluster.heal(node)
        warnings = cluster.get_status()["warnings"]
        assert any(item["code"] == "node_slow" and node in item["message"] for item in warnings)


@pytest.mark.xfail(reason="votes wait behind an upload that no majority can store", strict=False)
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
