"""`gc --wait` starts while a node with a slow store still removes or splits its replicas."""

from harness.files import KIB, generate_bytes, write_file
from test_shard_splits import list_shards


def start_cluster_with_garbage(start_cluster, chunk_shard_count):
    cluster = start_cluster(
        nodes=3,
        racks=3,
        hosts=1,
        metadata_shards=1,
        chunk_shards=chunk_shard_count,
        fault_injection=True,
    )
    paths = [cluster.get_mount(0) / f"file-{index}" for index in range(16)]
    for path in paths:
        write_file(path, generate_bytes(256 * KIB, path.name))
    cluster.drain(0)
    cluster.collect_garbage()
    for path in paths[:5]:
        path.unlink()
    cluster.drain(0)
    return cluster


def test_gc_waits_until_a_former_holder_has_removed_its_replicas(start_cluster):
    cluster = start_cluster_with_garbage(start_cluster, chunk_shard_count=24)
    cluster.run_cluster_command("disk-fault", "node-0", write_rate="30K", path="/store/")
    cluster.up(nodes=4, racks=3)
    cluster.collect_garbage()
    removal_count = cluster.read_log("node-0").count("removed the replica")
    assert removal_count > 0
    cluster.assert_consistent()
    assert cluster.read_log("node-0").count("removed the replica") == removal_count


def test_gc_waits_until_every_node_has_split_its_replica(start_cluster):
    cluster = start_cluster_with_garbage(start_cluster, chunk_shard_count=2)
    shard = list_shards(cluster)[0]["id"]
    # The node then stores the map late, and its router has the split before its replicas do.
    cluster.run_cluster_command("disk-fault", "node-0", write_rate="100", path="pool.map")
    cluster.run_admin("shard", "split", shard, "--timeout", "1s", check=False)
    cluster.collect_garbage()
    assert f"split the replica of shard {shard} " in cluster.read_log("node-0")
    cluster.run_cluster_command("disk-fault", "node-0")
    cluster.assert_consistent()
