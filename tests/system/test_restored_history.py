"""Nodes return with disks from before a growth or a move, or with empty ones."""

import shutil
import time
import tomllib

import pytest

from harness.backups import Backup
from harness.commands import wait_until
from harness.files import KIB, generate_bytes, hash_file, write_file

# Longer than a node listens for unknown peers, and than an election.
ELECTION_SECONDS = 2.5
FOUR_NODES = [f"node-{index}" for index in range(4)]


def create_files(cluster, prefix):
    """Returns their paths. They are empty, because a pool of one node keeps one copy of a chunk."""
    paths = [f"{prefix}-{index}/file" for index in range(8)]
    for path in paths:
        (cluster.get_mount(0) / path).parent.mkdir()
        (cluster.get_mount(0) / path).touch()
    cluster.drain(0)
    return paths


def assert_files_exist(cluster, paths):
    cluster.wait_until_healthy()
    cluster.start("host-0")
    assert [path for path in paths if not (cluster.get_mount(0) / path).exists()] == []
    cluster.assert_consistent()


def has_warning(cluster, code):
    return any(warning["code"] == code for warning in cluster.get_status()["warnings"])


def count_elections(cluster, *nodes):
    return sum(cluster.read_log(node).count("leads shard") for node in nodes)


def accept_loss(cluster, *nodes):
    def confirm_disks():
        for node in nodes:
            cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss", check=False)
        return cluster.get_status()["leaderless_shard_count"] == 0

    wait_until(lambda: has_warning(cluster, "majority_lost"))
    wait_until(confirm_disks, interval=1)


def grow_and_restore_first_node(start_cluster, is_whole_machine):
    """Leaves node 0 and the host stopped. Returns the cluster and its committed paths."""
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=4)
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine)
    cluster.start("node-0")
    paths = create_files(cluster, "before-growth")
    cluster.up(nodes=3)
    cluster.collect_garbage()
    paths += create_files(cluster, "after-growth")
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill("node-0")
    backup.restore()
    return cluster, paths


@pytest.mark.parametrize("is_reinstalled", [False, True], ids=["restored", "reinstalled"])
def test_first_node_from_before_the_growth_joins_the_running_nodes(start_cluster, is_reinstalled):
    cluster, paths = grow_and_restore_first_node(start_cluster, is_whole_machine=True)
    if is_reinstalled:
        shutil.rmtree(cluster.directory / "node-0")
        for pattern in ("*.disks", "*.generation"):
            for path in cluster.get_config_path("node-0").parent.glob(pattern):
                path.unlink()
    cluster.start("node-0")
    if is_reinstalled:  # It had the only replica of some chunk shards. No other needs a command.
        wait_until(lambda: has_warning(cluster, "majority_lost"))
        shards = cluster.query_admin("shard", "list")["shards"]
        lost_count = sum(shard["holders"] == ["node-0"] for shard in shards)
        assert 0 < lost_count < len(shards)
        wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == lost_count)
        accept_loss(cluster, "node-0")
    assert_files_exist(cluster, paths)
    assert not any("both lead" in log for log in cluster.read_logs().values())


def test_restored_first_node_waits_for_nodes_that_its_map_lacks(start_cluster):
    cluster, paths = grow_and_restore_first_node(start_cluster, is_whole_machine=False)
    cluster.kill("node-1", "node-2")
    election_count = count_elections(cluster, "node-0")
    cluster.start("node-0")
    time.sleep(ELECTION_SECONDS)
    assert count_elections(cluster, "node-0") == election_count
    assert has_warning(cluster, "restart_wait")
    cluster.start("node-1", "node-2")
    assert_files_exist(cluster, paths)


def test_restored_and_emptied_voter_of_two_wait_for_the_later_nodes(start_cluster):
    cluster = start_cluster(nodes=2, hosts=1, metadata_shards=2, chunk_shards=2)
    cluster.kill("node-1")
    backup = Backup(cluster, ["node-1"])
    cluster.up(nodes=5)
    cluster.collect_garbage()
    paths = create_files(cluster, "after-growth")
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill("node-*")
    backup.restore()
    shutil.rmtree(cluster.directory / "node-0")
    election_count = count_elections(cluster, "node-0", "node-1")
    cluster.start("node-0", "node-1")
    time.sleep(ELECTION_SECONDS)
    assert count_elections(cluster, "node-0", "node-1") == election_count
    cluster.start("node-*")
    assert_files_exist(cluster, paths)


def test_first_machine_that_led_alone_after_its_restore_is_stopped(start_cluster):
    cluster, paths = grow_and_restore_first_node(start_cluster, is_whole_machine=True)
    cluster.pause("node-1", "node-2")
    election_count = count_elections(cluster, "node-0")
    cluster.start("node-0")
    wait_until(lambda: count_elections(cluster, "node-0") >= election_count + 5)
    cluster.resume("node-1", "node-2")
    wait_until(lambda: has_warning(cluster, "history_forked"))
    assert cluster.run_admin("node", "confirm-disk", "node-0", check=False).returncode != 0

    def discard_forked_replicas():
        if has_warning(cluster, "history_forked"):
            cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
        return cluster.get_status()["health"] == "ok"

    wait_until(discard_forked_replicas, timeout=60)
    assert_files_exist(cluster, paths)


def restore_four_of_five_nodes(start_cluster, is_whole_machine):
    """The fifth is paused while they start. Returns the cluster and its committed paths."""
    cluster = start_cluster(nodes=5, hosts=1, metadata_shards=2, chunk_shards=2)
    cluster.kill(*FOUR_NODES)
    backup = Backup(cluster, FOUR_NODES, is_whole_machine)
    cluster.start(*FOUR_NODES)
    paths = create_files(cluster, "after-backup")
    cluster.run_cluster_command("stop", "host-0")
    cluster.wait_until_healthy()
    cluster.kill(*FOUR_NODES)
    backup.restore()
    cluster.pause("node-4")
    election_count = count_elections(cluster, *FOUR_NODES)
    cluster.start(*FOUR_NODES)
    time.sleep(ELECTION_SECONDS)
    if is_whole_machine:
        wait_until(lambda: count_elections(cluster, *FOUR_NODES) >= election_count + 5)
    cluster.resume("node-4")
    return cluster, paths


def test_four_restored_voters_wait_for_the_paused_current_one(start_cluster):
    assert_files_exist(*restore_four_of_five_nodes(start_cluster, is_whole_machine=False))


def test_only_current_node_keeps_its_history_after_four_machines_were_restored(start_cluster):
    cluster, paths = restore_four_of_five_nodes(start_cluster, is_whole_machine=True)
    wait_until(lambda: has_warning(cluster, "history_forked"))
    # The runbook's procedure.
    cluster.kill("node-*")
    for node in FOUR_NODES:
        (cluster.directory / node / "store.damaged").touch()
    cluster.start("node-*")
    accept_loss(cluster, *FOUR_NODES)
    assert_files_exist(cluster, paths)


def test_moved_sole_voter_serves_again_after_an_accepted_loss(start_cluster):
    cluster = start_cluster(nodes=3, hosts=2, replicas=1)
    cluster.up(nodes=4)
    cluster.collect_garbage()
    cluster.kill("node-3")
    shutil.rmtree(cluster.directory / "node-3")
    cluster.start("node-3")
    accept_loss(cluster, "node-3")
    expected_hash = write_file(cluster.get_mount(0) / "new", generate_bytes(4096 * KIB, "new"))
    cluster.drain(0)
    assert hash_file(cluster.get_mount(1) / "new") == expected_hash
    cluster.assert_consistent()


@pytest.mark.parametrize("are_later_nodes_down", [False, True])
def test_nodes_from_before_the_growth_keep_the_current_history(start_cluster, are_later_nodes_down):
    cluster = start_cluster(nodes=3, hosts=1, metadata_shards=2, chunk_shards=2)
    nodes = FOUR_NODES[:3]
    cluster.kill(*nodes)
    backup = Backup(cluster, nodes)
    cluster.up(nodes=5)
    cluster.collect_garbage()
    paths = create_files(cluster, "after-growth")
    cluster.run_cluster_command("stop", "host-0")
    # The restored nodes may have been the whole majority of the last commit.
    time.sleep(2)
    cluster.kill(*(["node-*"] if are_later_nodes_down else nodes))
    backup.restore()
    cluster.start(*nodes)
    time.sleep(ELECTION_SECONDS)
    cluster.start("node-*")
    assert_files_exist(cluster, paths)


@pytest.mark.parametrize("returning_count", [1, 4])
def test_later_nodes_do_not_replace_the_map_after_an_accepted_restore(
    start_cluster, returning_count
):
    cluster = start_cluster(nodes=3, hosts=1, metadata_shards=2, chunk_shards=2)
    nodes = FOUR_NODES[:3]
    paths = create_files(cluster, "before-backup")
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill(*nodes)
    backup = Backup(cluster, nodes)
    cluster.up(nodes=7)
    cluster.collect_garbage()
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill("node-*")
    backup.restore()
    cluster.start(*nodes)
    wait_until(lambda: has_warning(cluster, "restart_wait"))
    time.sleep(ELECTION_SECONDS)
    for node in nodes:
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.start("host-0")
    paths += create_files(cluster, "after-restore")
    cluster.run_cluster_command("stop", "host-0")

    def count_removals():
        return sum(cluster.read_log(node).count("removed the replica") for node in nodes)

    removal_count = count_removals()
    cluster.start(*(f"node-{3 + index}" for index in range(returning_count)))
    # A node that is not polled exchanges maps with one random peer per second.
    time.sleep(8)
    assert count_removals() == removal_count
    assert len(cluster.get_status()["nodes"]) == len(nodes)
    assert_files_exist(cluster, paths)
    address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
    cluster.run_admin("node", "add", f"new={address}:18000")
    config = tomllib.loads((cluster.directory / "config" / "new" / "node.toml").read_text())
    assert config["node"]["id"] > 7


@pytest.mark.parametrize("is_one_node_gone", [False, True])
def test_pool_that_is_restored_as_a_whole_reuses_no_inode_number(start_cluster, is_one_node_gone):
    cluster = start_cluster(hosts=2, metadata_shards=1)
    cluster.run_cluster_command("stop", "host-*")
    nodes = [f"node-{index}" for index in range(3)]
    cluster.kill(*nodes)
    backup = Backup(cluster, nodes)
    cluster.start(*nodes, "host-0")
    lost_paths = create_files(cluster, "lost")
    lost_numbers = [(cluster.get_mount(0) / path).stat().st_ino for path in lost_paths]
    cluster.kill("host-0", *nodes)
    backup.restore()
    cluster.start(*(nodes[:2] if is_one_node_gone else nodes))
    if is_one_node_gone:
        wait_until(lambda: has_warning(cluster, "restart_wait"))
        assert cluster.run_admin("node", "confirm-disk", "node-0", check=False).returncode == 1
        for node in nodes[:2]:
            cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    cluster.start("host-1")
    (cluster.get_mount(1) / "new").touch()
    assert (cluster.get_mount(1) / "new").stat().st_ino > max(lost_numbers)


def test_emptied_node_gets_the_map_although_all_nodes_of_its_own_are_gone(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1)
    paths = create_files(cluster, "old")
    cluster.run_cluster_command("stop", "host-0")
    for index in range(3):
        cluster.up(nodes=4 + index, hosts=0)
        cluster.run_admin("node", "remove", f"node-{index}")
    cluster.kill("node-*")
    shutil.rmtree(cluster.directory / "node-3")
    cluster.start("node-3", "node-4", "node-5")
    assert_files_exist(cluster, paths)


def test_current_disk_that_returns_after_a_restore_of_all_is_kept(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1, chunk_shards=1)
    nodes = FOUR_NODES[:3]
    cluster.kill(*nodes)
    backup = Backup(cluster, nodes)
    cluster.start(*nodes)
    create_files(cluster, "after-backup")
    cluster.wait_until_healthy()
    cluster.kill("*")
    current_disk = Backup(cluster, ["node-0"], suffix="current")
    backup.restore()
    cluster.start(*nodes)
    cluster.wait_until_healthy()
    cluster.kill("node-0")
    current_disk.restore()
    cluster.start("node-0")
    wait_until(lambda: has_warning(cluster, "history_forked"))
    assert "rebuilding" not in cluster.read_log("node-0")


@pytest.mark.parametrize("is_restored", [False, True], ids=["emptied", "restored"])
def test_health_is_degraded_until_the_files_that_lost_chunks_are_deleted(
    start_cluster, is_restored
):
    cluster = start_cluster(nodes=3, hosts=1, replicas=1)
    cluster.kill("node-2")
    backup = Backup(cluster, ["node-2"])
    cluster.start("node-2")
    path = cluster.get_mount(0) / "file"
    write_file(path, generate_bytes(4096 * KIB, "old"))
    cluster.drain(0)
    cluster.kill("node-2")
    if is_restored:
        backup.restore()
        cluster.start("node-2")
    else:
        shutil.rmtree(cluster.directory / "node-2")
        cluster.start("node-2")
        accept_loss(cluster, "node-2")
    wait_until(lambda: "files lack chunks" in cluster.run_admin("status", check=False).stdout, 30)
    assert cluster.get_status()["health"] == "degraded"
    path.unlink()
    cluster.collect_garbage()
    cluster.wait_until_healthy()


def test_health_stays_degraded_after_the_node_that_accepted_a_loss_is_removed(start_cluster):
    cluster = start_cluster(nodes=4, hosts=1, replicas=1)
    path = cluster.get_mount(0) / "file"
    write_file(path, generate_bytes(4096 * KIB, "old"))
    cluster.drain(0)
    cluster.kill("node-3")
    shutil.rmtree(cluster.directory / "node-3")
    cluster.start("node-3")
    accept_loss(cluster, "node-3")
    cluster.run_admin("node", "remove", "node-3")
    assert has_warning(cluster, "data_lost")
    wait_until(lambda: "files lack chunks" in cluster.run_admin("status", check=False).stdout, 60)


def test_data_lost_outlasts_the_node_that_accepted_the_loss(start_cluster):
    cluster = start_cluster(nodes=4, hosts=1, replicas=1)
    write_file(cluster.get_mount(0) / "file", generate_bytes(4096 * KIB, "old"))
    cluster.drain(0)
    cluster.kill("node-3")
    shutil.rmtree(cluster.directory / "node-3")
    cluster.start("node-3")
    accept_loss(cluster, "node-3")
    wait_until(lambda: "files lack chunks" in cluster.run_admin("status", check=False).stdout, 60)
    cluster.kill("node-3")
    wait_until(lambda: has_warning(cluster, "data_lost"))


def test_restore_from_before_an_accepted_loss_waits_for_no_skipped_node_id(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, metadata_shards=1, chunk_shards=2)
    nodes = FOUR_NODES[:3]
    paths = create_files(cluster, "before-backup")
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill(*nodes)
    backup = Backup(cluster, nodes)
    cluster.start(*nodes)
    cluster.wait_until_healthy()
    cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.collect_garbage()
    cluster.kill(*nodes)
    backup.restore()
    cluster.start(*nodes)
    assert_files_exist(cluster, paths)


@pytest.mark.parametrize("has_granted_serials", [False, True])
def test_restore_of_all_machines_reuses_no_inode_number(start_cluster, has_granted_serials):
    cluster = start_cluster(nodes=1, hosts=2, metadata_shards=1, chunk_shards=1)
    if has_granted_serials:
        (cluster.get_mount(0) / "directory").mkdir()
        (cluster.get_mount(0) / "directory/file").touch()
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
    assert max(numbers) < 2**53


def test_second_restore_of_one_backup_reuses_no_inode_number_or_node_id(start_cluster):
    cluster = start_cluster(nodes=1, hosts=2, metadata_shards=1, chunk_shards=1)
    cluster.down()
    backups = [Backup(cluster, ["node-0"], suffix=f"copy-{index}") for index in range(2)]
    cluster.start("node-0")
    cluster.collect_garbage()
    numbers, node_ids = set(), set()
    for index, backup in enumerate(backups):
        cluster.kill("*")
        backup.restore()
        cluster.start("node-0")

        def confirm_disk():
            cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
            return cluster.get_status()["leaderless_shard_count"] == 0

        wait_until(confirm_disk, interval=1)
        # The second round lists the node that the first has added and never started.
        cluster.wait_until_healthy(ignored_codes=["minority_answered"])
        cluster.start(f"host-{index}")
        (cluster.get_mount(index) / "file").touch()
        numbers.add((cluster.get_mount(index) / "file").stat().st_ino)
        address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
        cluster.run_admin("node", "add", f"new-{index}={address}:18000")
        config = cluster.directory / "config" / f"new-{index}" / "node.toml"
        node_ids.add(tomllib.loads(config.read_text())["node"]["id"])
    assert (len(numbers), len(node_ids)) == (2, 2)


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
