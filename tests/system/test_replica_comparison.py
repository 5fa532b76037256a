"""One replica of a metadata shard has lost a row, and its store's checksums are intact."""

import os
import re
import shutil

import pytest

from harness.commands import wait_until
from harness.files import write_file
from harness.stores import list_stored_rows, run_ldb

NAMES = ["a", "b", "c"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1)
    for name in NAMES:
        write_file(cluster.get_mount(0) / name, name.encode())
    cluster.run_cluster_command("stop", "host-0")
    cluster.collect_garbage()
    cluster.down()
    return cluster


def delete_entry(cluster, node):
    run_ldb(cluster, node, "delete", list_stored_rows(cluster, node, b"E")[0][0])


def assert_all_replicas_complete(cluster):
    cluster.wait_until_healthy()
    cluster.assert_consistent()
    assert sorted(os.listdir(cluster.get_mount(0))) == NAMES
    cluster.down()
    for index in range(3):
        assert len(list_stored_rows(cluster, f"node-{index}", b"E")) == len(NAMES)


def wait_for_rebuild(cluster, node):
    wait_until(lambda: "a snapshot" in cluster.read_log(node).partition("rebuilding the")[2])


@pytest.mark.parametrize("node", ["node-0", "node-1", "node-2"])
def test_deep_fsck_reports_and_rebuilds_a_leader_or_follower(cluster, node):
    delete_entry(cluster, node)
    cluster.up()
    cluster.wait_until_healthy()
    report = cluster.query_admin("fsck", "--deep", check=False)
    assert report["differing_metadata_replicas"] == 1
    assert f"on {node} differs from the majority" in report["problems"][0]
    wait_for_rebuild(cluster, node)
    assert_all_replicas_complete(cluster)


def test_scrub_rebuilds_a_replica_with_no_command(cluster):
    delete_entry(cluster, "node-1")
    for index in range(3):
        path = cluster.get_config_path(f"node-{index}")
        path.write_text(path.read_text().replace("[node]\n", '[node]\nscrub_period = "1s"\n'))
    cluster.up()
    wait_for_rebuild(cluster, "node-1")
    assert_all_replicas_complete(cluster)


@pytest.mark.parametrize("node", ["node-0", "node-1"])
def test_new_disk_gets_no_snapshot_while_the_other_two_replicas_differ(cluster, node):
    delete_entry(cluster, node)
    shutil.rmtree(cluster.directory / "node-2")
    cluster.start("node-*")
    wait_until(lambda: any("differs at index" in log for log in cluster.read_logs().values()))
    assert "shard 2 on node 3 installed" not in cluster.read_log("node-2")

    # The runbook's procedure.
    cluster.kill(node)
    (cluster.directory / node / "store.damaged").touch()
    cluster.start(node)
    # The majority is lost unless node-2 receives its snapshot before `node` asks for its state.
    outcome = re.compile(f"disks: {node}|Health:? +ok")
    wait_until(lambda: outcome.search(cluster.run_admin("status").stdout))
    cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    cluster.start("host-0")
    assert_all_replicas_complete(cluster)
    assert "shard 2 on node 3 installed" in cluster.read_log("node-2")


def copy_replica_without_comparison(cluster):
    """Sends node-2 a snapshot of node-0 while node-1 is down, and then starts node-1."""
    shutil.rmtree(cluster.directory / "node-2")
    cluster.start("node-0", "node-2")
    for node in ("node-0", "node-2"):
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    wait_until(lambda: "shard 2 on node 3 installed" in cluster.read_log("node-2"))
    cluster.down()
    cluster.up()
    cluster.wait_until_healthy()


def test_damaged_replica_and_its_copy_do_not_outvote_the_intact_one(cluster):
    delete_entry(cluster, "node-0")
    copy_replica_without_comparison(cluster)
    report = cluster.query_admin("fsck", "--deep", check=False)
    assert report["differing_metadata_replicas"] == 3
    cluster.down()
    assert len(list_stored_rows(cluster, "node-1", b"E")) == len(NAMES)


def test_copy_joins_majorities_once_all_replicas_have_agreed(cluster):
    copy_replica_without_comparison(cluster)
    assert_all_replicas_complete(cluster)
    delete_entry(cluster, "node-1")
    cluster.up()
    cluster.wait_until_healthy()
    cluster.run_admin("gc", "--wait", "--scrub")
    wait_for_rebuild(cluster, "node-1")
    assert_all_replicas_complete(cluster)
