"""Commands and faults for the tests of `hivefs mirror`."""

import shutil

from harness.commands import wait_until
from harness.random_trees import walk_snapshot

# Every shard has a replica on node-1, on node-2, and on either node-0 or node-3.
FOUR_NODE_OPTIONS = {"nodes": 4, "racks": 3, "metadata_shards": 4, "dead_node_timeout": "10m"}


def start_mirror_pool(start_cluster, **options):
    """Returns an unused pool whose only host is stopped."""
    cluster = start_cluster(hosts=1, **options)
    cluster.run_cluster_command("stop", "host-0")
    return cluster


def run_mirror(mirror, source, *flags):
    return mirror.query_admin("mirror", "run", "--source", source.admin_config, *flags)


def get_mirror_error(command, mirror, source):
    result = mirror.run_admin("mirror", command, "--source", source.admin_config, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


def list_snapshot_names(cluster, state="complete"):
    snapshots = cluster.query_admin("snapshot", "list")["snapshots"]
    return [snapshot["name"] for snapshot in snapshots if snapshot["state"] == state]


def read_copied_tree(source, report):
    """Returns the source's snapshot that the run with the JSON output `report` has copied."""
    return walk_snapshot(source.get_mount(0) / ".snapshots" / report["snapshot"]["name"])


def promote_and_read_tree(mirror):
    mirror.run_admin("mirror", "promote")
    mirror.start("host-0")
    return walk_snapshot(mirror.get_mount(0))


def stop_replicating_to_node_1(cluster):
    """Kills node-1 once it has applied all entries, so that it lacks exactly the later ones."""
    cluster.wait_until_healthy(ignored_codes=("data_lost", "snapshots_damaged"))
    cluster.assert_consistent()
    cluster.kill("node-1")


def lose_entries_that_node_1_lacks(cluster):
    """Follows "A shard has lost its majority" of the runbook, in a pool with FOUR_NODE_OPTIONS.

    Only the shards without a replica on node-0 lose entries.
    """
    lost_nodes = ("node-2", "node-3")
    cluster.kill(*lost_nodes)
    for node in lost_nodes:
        shutil.rmtree(cluster.directory / node)
    cluster.start("node-*")
    wait_until(lambda: "disks: node-2, node-3" in cluster.run_admin("status", check=False).stdout)
    for node in lost_nodes:
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    wait_until(lambda: cluster.get_status()["health"] != "unavailable", 60)
    cluster.run_admin("gc", "--wait", check=False)


def lose_chunks_of_node_1(cluster):
    """Follows "Dead node" of the runbook, in a pool with three nodes and one replica."""
    cluster.collect_garbage()
    cluster.kill("node-1")
    shutil.rmtree(cluster.directory / "node-1")
    cluster.start("node-1")
    cluster.run_admin("node", "confirm-disk", "node-1", "--accept-data-loss")
    cluster.run_admin("gc", "--wait", check=False)
