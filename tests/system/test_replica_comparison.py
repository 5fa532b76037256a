"""One replica of a shard has lost a row, and its store's checksums are intact."""

import os
import re
import shutil
import time

import pytest

from harness.backups import Backup
from harness.commands import wait_until
from harness.files import write_file
from harness.stores import list_stored_rows, run_ldb

NAMES = ["a", "b", "c"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1, chunk_shards=1)
    for name in NAMES:
        write_file(cluster.get_mount(0) / name, name.encode())
    cluster.run_cluster_command("stop", "host-0")
    cluster.collect_garbage()
    cluster.down()
    return cluster


def delete_entry(cluster, node):
    run_ldb(cluster, node, "delete", list_stored_rows(cluster, node, b"E")[0][0])


def delete_chunk_entries(cluster, node):
    """Rewrites the table's log (docs/development/formats/chunk-index.md), keeping the locations."""
    for key, log in list_stored_rows(cluster, node, b"w"):
        damaged_log = b""
        while log:
            entry_size, location_size = (size % 255 for size in log[32:34])
            row_size = 34 + entry_size + location_size
            damaged_log += log[:32] + b"\0" + log[33:34] + log[34 + entry_size:row_size]
            log = log[row_size:]
        run_ldb(cluster, node, "put", key, damaged_log)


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
    assert report["differing_replicas"] == 1
    assert f"on {node} differs from the majority" in report["problems"][0]
    wait_for_rebuild(cluster, node)
    assert_all_replicas_complete(cluster)


@pytest.mark.parametrize("node", ["node-0", "node-1", "node-2"])
def test_rebuilt_chunk_index_keeps_the_only_copies(cluster, node):
    delete_chunk_entries(cluster, node)
    for other_node in {"node-0", "node-1", "node-2"} - {node}:
        containers = list((cluster.directory / other_node).rglob("*.chunks"))
        assert containers
        for path in containers:
            path.unlink()
    cluster.up()
    report = cluster.query_admin("fsck", "--deep", check=False)
    assert report["differing_replicas"] == 1
    assert f"on {node} differs from the majority" in report["problems"][0]
    wait_for_rebuild(cluster, node)
    assert [(cluster.get_mount(0) / name).read_text() for name in NAMES] == NAMES
    assert_all_replicas_complete(cluster)
    assert "adopted" not in cluster.read_log(node)


@pytest.mark.parametrize("damage_replica", [delete_entry, delete_chunk_entries])
def test_scrub_rebuilds_a_replica_with_no_command(cluster, damage_replica):
    damage_replica(cluster, "node-1")
    for index in range(3):
        path = cluster.get_config_path(f"node-{index}")
        path.write_text(path.read_text().replace("[node]\n", '[node]\nscrub_period = "1s"\n'))
    cluster.up()
    wait_for_rebuild(cluster, "node-1")
    assert_all_replicas_complete(cluster)


@pytest.mark.parametrize(
    "node, damage_replica, shard",
    [("node-0", delete_entry, 2), ("node-1", delete_entry, 2), ("node-0", delete_chunk_entries, 3)],
)
def test_new_disk_gets_no_snapshot_while_the_other_two_replicas_differ(
    cluster, node, damage_replica, shard
):
    damage_replica(cluster, node)
    shutil.rmtree(cluster.directory / "node-2")
    cluster.start("node-*")
    wait_until(lambda: any("differs at index" in log for log in cluster.read_logs().values()))
    assert f"shard {shard} on node 3 installed" not in cluster.read_log("node-2")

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
    assert f"shard {shard} on node 3 installed" in cluster.read_log("node-2")


def send_unverified_snapshot(cluster):
    """Sends node-2 a snapshot of node-0 while node-1 is down."""
    shutil.rmtree(cluster.directory / "node-2")
    cluster.start("node-0", "node-2")
    for node in ("node-0", "node-2"):
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    wait_until(lambda: "shard 2 on node 3 installed" in cluster.read_log("node-2"))
    # That line precedes the flush of the snapshot, which an election needs.
    wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0)


def copy_replica_without_comparison(cluster, ignored_codes=()):
    send_unverified_snapshot(cluster)
    cluster.down()
    cluster.up()
    cluster.wait_until_healthy(ignored_codes=ignored_codes)


def test_damaged_replica_and_its_copy_do_not_outvote_the_intact_one(cluster):
    delete_entry(cluster, "node-0")
    copy_replica_without_comparison(cluster, ignored_codes=["data_lost"])
    report = cluster.query_admin("fsck", "--deep", check=False)
    assert report["differing_replicas"] == 3
    cluster.down()
    assert len(list_stored_rows(cluster, "node-1", b"E")) == len(NAMES)


def test_election_that_the_damaged_replica_missed_discards_no_intact_one(cluster):
    def count_elections():
        return sum(log.count("leads shard 2 ") for log in cluster.read_logs().values())

    cluster.start("node-*")
    cluster.wait_until_healthy()
    cluster.kill("node-*")
    election_count = count_elections()
    cluster.start("node-1", "node-2")
    for node in ("node-1", "node-2"):
        cluster.run_admin("node", "confirm-disk", node)
    wait_until(lambda: count_elections() > election_count, timeout=60)
    time.sleep(1)  # Node-1 applies the first entries of the term.
    cluster.down()
    test_damaged_replica_and_its_copy_do_not_outvote_the_intact_one(cluster)


def test_replica_that_returns_with_changes_whose_loss_was_accepted_is_rebuilt(cluster):
    cluster.start("node-*")
    cluster.wait_until_healthy()
    cluster.kill("node-0")
    cluster.start("host-0")
    # A log records that an entry has committed only with a later entry.
    for name in ("lost-0", "lost-1"):
        write_file(cluster.get_mount(0) / name, name.encode())
        cluster.drain(0)
    cluster.down()
    send_unverified_snapshot(cluster)
    cluster.start("node-1")
    messages = [f"rebuilding the replica of shard {shard}," for shard in (2, 3)]
    wait_until(lambda: all(message in cluster.read_log("node-1") for message in messages))


def test_unverified_leader_does_not_overwrite_a_replica_that_can_catch_up(cluster):
    def append_entries():
        cluster.start("host-0")
        cluster.run_cluster_command("stop", "host-0")

    delete_entry(cluster, "node-0")
    cluster.start("node-*")
    cluster.wait_until_healthy()
    cluster.kill("node-1")
    append_entries()
    cluster.kill("node-*")
    send_unverified_snapshot(cluster)
    append_entries()
    # After the restore, node-2 has the longest log, and so wins the election.
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], True)
    cluster.start("node-0")
    cluster.run_admin("node", "confirm-disk", "node-0")
    append_entries()
    cluster.kill("node-*")
    backup.restore()
    cluster.up()
    cluster.wait_until_healthy(ignored_codes=["data_lost"])
    assert cluster.query_admin("fsck", "--deep", check=False)["differing_replicas"] == 3


def test_copy_joins_majorities_once_all_replicas_have_agreed(cluster):
    copy_replica_without_comparison(cluster)
    assert_all_replicas_complete(cluster)
    delete_entry(cluster, "node-1")
    cluster.up()
    cluster.wait_until_healthy()
    cluster.run_admin("gc", "--wait", "--scrub")
    wait_for_rebuild(cluster, "node-1")
    assert_all_replicas_complete(cluster)
