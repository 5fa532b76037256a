"""The first nodes continue from a backup that precedes a growth, and then later nodes start."""

import re
import shutil
import time

import pytest

from harness.backups import Backup
from harness.commands import run_hivefs, wait_until
from harness.files import KIB, generate_bytes, write_file
from test_shard_splits import list_shards

FIRST_NODES = [f"node-{index}" for index in range(3)]
LATER_NODES = [f"node-{index}" for index in range(3, 7)]


def has_copies_on_later_nodes(cluster, path):
    def list_replicated_extents():
        extents = cluster.query_admin("info", f"/{path}")["extents"]
        return all(len(extent["replicas"]) >= 3 for extent in extents) and extents

    return all(
        any(set(replica["path"].split("/")) & set(LATER_NODES) for replica in extent["replicas"])
        for extent in wait_until(list_replicated_extents)
    )


def write_files(cluster, host_index, prefix, must_survive_restore=False):
    """Returns their contents by path, and leaves the host stopped."""
    cluster.start(f"host-{host_index}")
    paths = [f"{prefix}-{index}/file" for index in range(8)]
    for path in paths:
        (cluster.get_mount(host_index) / path).parent.mkdir()
    contents = {}
    attempt_count = 0
    while paths:
        assert attempt_count < 30, f"only the first nodes store some chunks of {paths}"
        for path in paths:
            contents[path] = generate_bytes(256 * KIB, path + "+" * attempt_count)
            write_file(cluster.get_mount(host_index) / path, contents[path])
        cluster.drain(host_index)
        attempt_count += 1
        # The first nodes can be all holders of a shard. Their restore then destroys its chunks.
        paths = [
            path
            for path in paths
            if must_survive_restore and not has_copies_on_later_nodes(cluster, path)
        ]
    cluster.run_cluster_command("stop", f"host-{host_index}")
    if attempt_count > 1:
        cluster.collect_garbage()
    return contents


def assert_contents(cluster, host_index, contents):
    cluster.start(f"host-{host_index}")
    for path, content in contents.items():
        assert (cluster.get_mount(host_index) / path).read_bytes() == content
    cluster.assert_consistent()


def list_forked_nodes(cluster):
    warnings = cluster.get_status()["warnings"]
    message = "".join(item["message"] for item in warnings if item["code"] == "history_forked")
    return [node for node in FIRST_NODES + LATER_NODES if node in message]


def count_log_lines(cluster, nodes, text):
    return sum(cluster.read_log(node).count(text) for node in nodes)


def grow_and_restore(start_cluster, replica_count, is_whole_machine=True):
    """Returns the stopped cluster, and the files that host 0 wrote after the growth."""
    cluster = start_cluster(
        nodes=3, hosts=2, replicas=replica_count, metadata_shards=2, chunk_shards=6
    )
    cluster.run_cluster_command("stop", "host-*")
    cluster.kill(*FIRST_NODES)
    backup = Backup(cluster, [*FIRST_NODES, "host-1"], is_whole_machine)
    cluster.up(nodes=7)
    cluster.run_cluster_command("stop", "host-*")
    cluster.collect_garbage()
    abandoned_files = write_files(cluster, 0, "abandoned", must_survive_restore=replica_count > 1)
    cluster.kill("node-*")
    backup.restore()
    return cluster, abandoned_files


def create_two_histories(start_cluster, replica_count):
    """Returns the cluster, the abandoned files of host 0, and the present ones of host 1."""
    cluster, abandoned_files = grow_and_restore(start_cluster, replica_count)
    cluster.start(*FIRST_NODES)
    return cluster, abandoned_files, write_files(cluster, 1, "present")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_map_of_a_later_node_removes_no_current_replica(start_cluster, replica_count):
    cluster, *files = create_two_histories(start_cluster, replica_count)
    log_sizes = {node: len(cluster.read_log(node)) for node in FIRST_NODES}

    def list_events(pattern):
        """Returns the time, the shard and the node of each new log line with `pattern`."""
        return [
            (*match, node)
            for node, size in log_sizes.items()
            for match in re.findall(rf"(\S+ \S+) info: {pattern}", cluster.read_log(node)[size:])
        ]

    cluster.start("node-3")
    wait_until(lambda: list_forked_nodes(cluster), timeout=60)
    assert "two histories" in cluster.run_admin("fsck", check=False).stderr
    # The later map also moves shards among the first nodes, which keeps their present history.
    removals = list_events(r"removed the replica of shard (\d+)")
    installations = list_events(r"shard (\d+) on node \d+ installed a snapshot")
    for removal_time, shard, node in removals:
        earlier_copies = [
            event
            for event in installations
            if event[0] <= removal_time and event[1] == shard and event[2] != node
        ]
        assert earlier_copies, f"{node} removed shard {shard}, which no other first node received"
        installations.remove(earlier_copies[0])
    keep_one_history(cluster, files, keeps_present=True)


def test_node_add_repeats_no_id_of_a_node_that_its_directory_knows(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, metadata_shards=1, chunk_shards=1)
    address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.start("node-0")
    cluster.run_admin("node", "add", f"abandoned={address}:18000")
    cluster.kill("node-0")
    backup.restore()
    cluster.start("node-0")

    def add_node():
        return cluster.run_admin("node", "add", f"present={address}:18001", check=False)

    assert "before abandoned was added" in add_node().stderr
    assert len(cluster.get_status()["nodes"]) == 1
    cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
    wait_until(lambda: add_node().returncode == 0, timeout=60)
    assert cluster.get_status()["nodes"][1]["id"] > 2


def raise_map_version(cluster):
    """Each revocation commits a map."""
    credential = cluster.directory / "unused.pem"
    shutil.copy(cluster.get_config_path("host-1").with_suffix(".pem"), credential)
    for _ in range(40):
        cluster.run_admin("credential", "renew", credential)
        cluster.run_admin("credential", "revoke-older", credential)


def test_later_history_can_be_kept_although_the_restored_map_is_newer(start_cluster):
    cluster, *files = create_two_histories(start_cluster, replica_count=3)
    raise_map_version(cluster)
    keep_one_history(cluster, files, keeps_present=False)


def test_newer_map_of_a_restored_machine_does_not_replace_a_running_pool(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=2, fault_injection=True)
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.up(nodes=3)
    cluster.collect_garbage()
    cluster.kill("node-0")
    backup.restore()
    for peer in ("node-1", "node-2", "host-0"):
        cluster.partition("node-0", peer=peer)

    def start_restored_node():
        election_count = count_log_lines(cluster, ["node-0"], "leads shard 2 ")
        cluster.start("node-0")
        wait_until(lambda: count_log_lines(cluster, ["node-0"], "leads shard 2 ") > election_count)

    for _ in range(6):  # Each planned stop commits two maps.
        start_restored_node()
        cluster.run_cluster_command("stop", "node-0")
    start_restored_node()
    cluster.heal("*")
    wait_until(lambda: list_forked_nodes(cluster) == ["node-0"])


@pytest.mark.parametrize("replica_count, keeps_present", [(1, True), (3, True), (3, False)])
def test_operator_can_keep_either_history(start_cluster, replica_count, keeps_present):
    cluster, *files = create_two_histories(start_cluster, replica_count)
    keep_one_history(cluster, files, keeps_present)


@pytest.mark.parametrize("keeps_present", [True, False])
def test_either_history_can_be_kept_although_their_splits_differ(start_cluster, keeps_present):
    cluster, abandoned_files = grow_and_restore(start_cluster, replica_count=3)
    cluster.start(*FIRST_NODES)
    # The growth has split most shards, but none this often.
    for _ in range(6):
        cluster.run_admin("shard", "split", list_shards(cluster)[0]["id"])
    present_shards = list_shards(cluster)
    present_files = write_files(cluster, 1, "present")
    keep_one_history(cluster, (abandoned_files, present_files), keeps_present)
    assert len(list_shards(cluster)) > len(present_shards)


def keep_one_history(cluster, files, keeps_present):
    cluster.start(*LATER_NODES)
    wait_until(lambda: list_forked_nodes(cluster), timeout=60)
    cluster.kill("node-*")
    discarded_nodes = LATER_NODES if keeps_present else FIRST_NODES
    for node in discarded_nodes:
        (cluster.directory / node / "store.damaged").touch()
    cluster.start("node-*")

    def accept_loss():
        status = cluster.get_status()
        if len(status["nodes"]) < 7:
            return False
        if any(warning["code"] == "majority_lost" for warning in status["warnings"]):
            for node in discarded_nodes:
                cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
        return status["health"] == "ok"

    wait_until(accept_loss, timeout=60, interval=1)
    assert_contents(cluster, int(keeps_present), files[keeps_present])


def test_later_nodes_start_before_all_shards_serve_after_an_accepted_loss(start_cluster):
    cluster, _ = grow_and_restore(start_cluster, replica_count=1, is_whole_machine=False)
    # The chunk shards of node 2 have no leader, so the map keeps its version.
    cluster.start("node-0", "node-1")
    time.sleep(2)
    for node in ("node-0", "node-1"):
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    cluster.start("host-1")
    names = [f"present-{index}" for index in range(8)]
    for name in names:
        (cluster.get_mount(1) / name).mkdir()
    cluster.drain(1)
    cluster.run_cluster_command("stop", "host-1")
    # The sole voters have been opened since.
    for node in ("node-0", "node-1"):
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 2)

    def count_metadata_removals():
        lines = [f"removed the replica of shard {shard}\n" for shard in (2, 3)]
        return sum(count_log_lines(cluster, FIRST_NODES, line) for line in lines)

    removal_count = count_metadata_removals()
    cluster.start("node-3")
    wait_until(lambda: count_log_lines(cluster, FIRST_NODES, "still has a replica"), timeout=60)
    assert count_metadata_removals() == removal_count
    cluster.start("node-2", *LATER_NODES[1:])
    cluster.wait_until_healthy()
    cluster.start("host-1")
    assert sorted(path.name for path in cluster.get_mount(1).iterdir()) == names
    cluster.assert_consistent()


def test_map_of_a_later_node_ends_no_revocation(start_cluster):
    cluster, _ = grow_and_restore(start_cluster, replica_count=3)
    cluster.start(*FIRST_NODES)
    credential = cluster.directory / "admin.pem"
    shutil.copy(credential, cluster.directory / "revoked.pem")
    config = cluster.directory / "revoked.toml"
    config.write_text(cluster.admin_config.read_text().replace("admin.pem", "revoked.pem"))
    cluster.run_admin("credential", "renew", credential)
    cluster.run_admin("credential", "revoke-older", credential)
    cluster.start("node-3")
    wait_until(lambda: list_forked_nodes(cluster), timeout=60)
    wait_until(lambda: run_hivefs("node", "list", "--config", config, check=False).returncode, 30)


def test_node_with_a_round_trip_over_one_second_removes_a_moved_replica(start_cluster):
    cluster = start_cluster(
        nodes=6, hosts=0, metadata_shards=2, chunk_shards=8, fault_injection=True
    )
    cluster.partition("node-2", delay_ms=600)
    cluster.up(nodes=8)
    wait_until(lambda: "removed the replica" in cluster.read_log("node-2"), timeout=90)
