"""Chunk shards split by command, and by themselves as the pool grows."""

import pytest

from harness.commands import HIVEFS, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.releases import start_previous_cluster


def list_shards(cluster):
    return cluster.query_admin("shard", "list")["shards"]


def write_data(cluster, mebibytes):
    content = generate_bytes(mebibytes * MIB, seed=1)
    write_file(cluster.get_mount(0) / "file", content)
    cluster.drain(0)
    return content


def test_a_split_keeps_the_holders_and_the_counts(start_cluster):
    cluster = start_cluster(metadata_shards=1, chunk_shards=1)
    content = write_data(cluster, 8)
    cluster.collect_garbage()
    before = cluster.get_status()
    (parent,) = list_shards(cluster)

    output = cluster.run_admin("shard", "split", parent["id"]).stdout
    lower, upper = list_shards(cluster)
    assert f"split into {lower['id']} and {upper['id']}" in output
    assert (lower["range_begin"], lower["range_end"], upper["range_end"]) == (0, 32768, 65536)
    assert set(lower["holders"]) == set(upper["holders"]) == set(parent["holders"])
    assert cluster.run_admin("shard", "split", parent["id"]).stdout == output
    assert len(list_shards(cluster)) == 2

    assert (cluster.get_mount(1) / "file").read_bytes() == content
    assert cluster.assert_consistent()["chunk_count"] == before["chunk_count"]
    after = cluster.get_status()
    for field in ("chunk_count", "distinct_bytes", "stored_bytes", "container_bytes"):
        assert after[field] == before[field], field
    for shard in (0, 1, 2, 999):
        result = cluster.run_admin("shard", "split", shard, check=False)
        assert result.returncode == 1 and f"no chunk shard {shard};" in result.stderr


def test_an_existing_pool_splits_once_its_hosts_are_upgraded(start_cluster):
    cluster = start_previous_cluster(start_cluster, node_capacity="1GiB")
    content = write_data(cluster, 64)
    cluster.restart_with(HIVEFS, *cluster.nodes)
    shard = list_shards(cluster)[0]["id"]
    assert "node level 1" in cluster.run_admin("shard", "split", shard, check=False).stderr
    cluster.run_admin("upgrade", "finish")
    assert "host level 1" in cluster.run_admin("shard", "split", shard, check=False).stderr

    cluster.restart_with(HIVEFS, *cluster.hosts)
    cluster.run_admin("upgrade", "finish", "--hosts")
    cluster.up(nodes=7)
    cluster.wait_until_healthy()
    cluster.assert_consistent()
    assert len(list_shards(cluster)) >= 14
    stored = [node["stored_bytes"] for node in cluster.get_status()["nodes"]]
    assert stored == pytest.approx(7 * [sum(stored) / 7], rel=0.2)
    assert cluster.get_status()["stranded_bytes"] < 0.05 * 7 * 1024 * MIB
    assert (cluster.get_mount(1) / "file").read_bytes() == content


def test_large_shards_split_up_to_four_for_each_node(start_cluster):
    cluster = start_cluster(nodes=4, metadata_shards=1)
    cluster.run_cluster_command("stop", "node-*")
    for index in range(4):
        path = cluster.get_config_path(f"node-{index}")
        path.write_text(path.read_text().replace("[node]", '[node]\nshard_split_size = "1MiB"'))
    cluster.start("node-*")
    cluster.wait_until_healthy()
    assert len(list_shards(cluster)) == 8
    content = write_data(cluster, 32)
    wait_until(lambda: len(list_shards(cluster)) == 16, timeout=60)
    cluster.assert_consistent()
    assert len(list_shards(cluster)) == 16
    assert (cluster.get_mount(1) / "file").read_bytes() == content
