"""Open bugs of pools with one replica."""

from harness.commands import wait_until
from harness.known_issues import expect_known_issue


def test_five_nodes_with_one_replica_restart_without_one(start_cluster):
    cluster = start_cluster(nodes=5, hosts=0, replicas=1, metadata_shards=1, chunk_shards=5)
    cluster.kill("node-*")
    cluster.start(*(f"node-{index}" for index in range(4)))
    with expect_known_issue("a chunk shard with one replica has one voter"):
        wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0, timeout=5)


def test_a_dead_node_with_the_only_replicas_can_be_removed(start_cluster):
    cluster = start_cluster(nodes=4, hosts=0, replicas=1, metadata_shards=1, chunk_shards=4)
    cluster.kill("node-3")
    with expect_known_issue(
        "a shard without its only voter changes no membership", match="--timeout passed"
    ):
        cluster.run_admin("node", "remove", "node-3", "--accept-data-loss", "--timeout=5s")
