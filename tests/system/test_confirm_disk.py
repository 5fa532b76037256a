"""`confirm-disk --accept-data-loss` must cost no data that a running node or a container has."""

import errno
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import wait_until
from harness.files import KIB, generate_bytes, write_file
from test_shard_splits import list_shards

DAMAGED_NODES = ("node-1", "node-2")


def start_pool(start_cluster, **options):
    defaults = {"nodes": 3, "hosts": 2, "metadata_shards": 2, "chunk_shards": 2}
    cluster = start_cluster(**defaults | options, fault_injection=True, dead_node_timeout="10m")
    cluster.run_cluster_command("stop", "host-*")
    return cluster


def write_files(cluster, prefix, file_count=8, size=128 * KIB):
    """Returns their contents by path, and leaves the host stopped."""
    cluster.start("host-0")
    paths = [f"{prefix}-{index}/file" for index in range(file_count)]
    contents = {path: generate_bytes(size, path) for path in paths}
    for path, content in contents.items():
        (cluster.get_mount(0) / path).parent.mkdir()
        write_file(cluster.get_mount(0) / path, content)
    cluster.drain(0)
    cluster.run_cluster_command("stop", "host-0")
    return contents


def damage_stores(cluster, nodes=DAMAGED_NODES):
    cluster.kill(*nodes)
    for node in nodes:
        (cluster.directory / node / "store.damaged").touch()


def list_warning_codes(cluster):
    return {warning["code"] for warning in cluster.get_status()["warnings"]}


def confirm_disks(cluster, nodes=DAMAGED_NODES):
    """Runs the commands concurrently, and returns their outputs."""

    def confirm_disk(node):
        return cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss").stdout

    with ThreadPoolExecutor() as executor:
        return list(executor.map(confirm_disk, nodes))


def confirm_until_available(cluster, nodes=DAMAGED_NODES):
    def confirm_and_check():
        confirm_disks(cluster, nodes)
        return cluster.get_status()["leaderless_shard_count"] == 0

    wait_until(confirm_and_check, timeout=90)


def assert_contents(cluster, contents):
    cluster.start("host-1")
    for path, content in contents.items():
        assert (cluster.get_mount(1) / path).read_bytes() == content


def test_repeated_confirmations_keep_the_replicas_of_a_slow_survivor(start_cluster):
    cluster = start_pool(start_cluster, metadata_shards=8, chunk_shards=8)
    contents = write_files(cluster, "kept")
    cluster.collect_garbage()
    damage_stores(cluster)
    cluster.partition("node-0", delay_ms=200)
    cluster.start(*DAMAGED_NODES)
    wait_until(lambda: "majority_lost" in list_warning_codes(cluster))
    # A confirmed replica without a leader asks its peers again after about 1.2 s.
    with ThreadPoolExecutor() as executor:
        confirmations = []
        for _ in range(12):
            confirmations.append(executor.submit(confirm_disks, cluster))
            time.sleep(0.4)
        assert all(confirmation.result() for confirmation in confirmations)
    cluster.heal("node-0")
    confirm_until_available(cluster)
    assert "rebuilding the replica" not in cluster.read_log("node-0")
    assert_contents(cluster, contents)


def test_confirmation_waits_for_a_survivor_that_the_emptied_nodes_do_not_know(start_cluster):
    cluster = start_pool(start_cluster)
    contents = write_files(cluster, "kept")
    cluster.up(nodes=4)
    cluster.run_admin("node", "remove", "node-0")
    cluster.run_cluster_command("stop", "node-0", "host-*")
    cluster.collect_garbage()
    cluster.kill(*DAMAGED_NODES)
    for node in DAMAGED_NODES:
        shutil.rmtree(cluster.directory / node)
        (cluster.directory / node).mkdir()
        shutil.rmtree(cluster.directory / "faults" / node / "undo", ignore_errors=True)
        cluster.partition("node-3", peer=node)
    cluster.start(*DAMAGED_NODES)
    assert all("an answer from node id 4" in output for output in confirm_disks(cluster))
    cluster.heal("node-*")
    confirm_until_available(cluster)
    assert_contents(cluster, contents)


def test_confirmation_waits_for_a_survivor_that_opens_its_store(start_cluster):
    cluster = start_pool(start_cluster)
    write_files(cluster, "kept")
    cluster.kill("node-0")
    damage_stores(cluster)
    cluster.run_cluster_command("disk-fault", "node-0", write_rate=100, path="/store/")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.start, "node-0")
        cluster.start(*DAMAGED_NODES)
        time.sleep(3)
        outputs = confirm_disks(cluster)
        cluster.run_cluster_command("disk-fault", "node-0")
    assert all("an answer from node-0" in output for output in outputs)


def test_repeated_confirmation_records_no_further_loss(start_cluster):
    cluster = start_pool(start_cluster)
    cluster.collect_garbage()
    damage_stores(cluster)
    cluster.start(*DAMAGED_NODES)
    confirm_until_available(cluster)
    cluster.wait_until_healthy()
    cluster.assert_consistent()

    def count_recounts():
        return sum(log.count("recounts its references") for log in cluster.read_logs().values())

    recount_count = count_recounts()
    assert all(output.startswith("0 replicas") for output in confirm_disks(cluster))
    cluster.wait_until_healthy()
    assert count_recounts() == recount_count


def test_confirmation_waits_for_a_survivor_that_has_missed_a_split(start_cluster):
    cluster = start_pool(start_cluster)
    contents = write_files(cluster, "kept")
    cluster.collect_garbage()
    # The node cannot store the map with the split, so it keeps the parent's replica.
    cluster.run_cluster_command("disk-fault", "node-0", write_error=1, path="pool.map")
    shard = list_shards(cluster)[0]["id"]
    cluster.run_admin("shard", "split", shard, "--timeout", "1s", check=False)
    for node in DAMAGED_NODES:
        wait_until(lambda: f"split the replica of shard {shard} " in cluster.read_log(node))
    damage_stores(cluster)
    cluster.start(*DAMAGED_NODES)
    wait_until(lambda: "majority_lost" in list_warning_codes(cluster))
    assert all("an answer from node-0" in output for output in confirm_disks(cluster))
    cluster.run_cluster_command("disk-fault", "node-0")
    confirm_until_available(cluster)
    assert "rebuilding the replica" not in cluster.read_log("node-0")
    assert_contents(cluster, contents)


def test_confirmation_waits_for_a_survivor_that_only_the_command_reaches(start_cluster):
    cluster = start_pool(start_cluster)
    contents = write_files(cluster, "kept")
    cluster.collect_garbage()
    damage_stores(cluster)
    for node in DAMAGED_NODES:
        cluster.partition("node-0", peer=node)
    cluster.start(*DAMAGED_NODES)
    wait_until(lambda: "majority_lost" in list_warning_codes(cluster))
    assert all("an answer from node-0" in output for output in confirm_disks(cluster))
    cluster.heal("*")
    confirm_until_available(cluster)
    assert_contents(cluster, contents)


def test_replica_that_yields_to_an_accepted_loss_is_set_aside(start_cluster):
    cluster = start_pool(start_cluster)
    contents = write_files(cluster, "abandoned")
    cluster.collect_garbage()
    cluster.kill("node-0")
    damage_stores(cluster)
    cluster.start(*DAMAGED_NODES)
    confirm_until_available(cluster)
    cluster.start("node-0")
    cluster.wait_until_healthy()

    # The steps of the runbook.
    cluster.kill("node-0")
    directory = cluster.directory / "node-0"
    for name in ("store", "log", "index"):
        shutil.rmtree(directory / name)
    (directory / "abandoned-1" / "store").rename(directory / "store")
    damage_stores(cluster)
    cluster.start("node-*")
    confirm_until_available(cluster, ("node-0", *DAMAGED_NODES))
    cluster.start("host-1")
    for path, content in contents.items():
        assert (cluster.get_mount(1) / path).stat().st_size == len(content)


def test_fsck_names_no_file_whose_chunks_are_in_a_container(start_cluster):
    cluster = start_pool(start_cluster, nodes=4, racks=3, metadata_shards=8, chunk_shards=8)
    # These keep the containers from being due for compaction.
    write_files(cluster, "old", file_count=16, size=2048 * KIB)
    cluster.collect_garbage()
    cluster.kill("node-1")
    contents = write_files(cluster, "new", file_count=24)
    damaged_nodes = ("node-2", "node-3")
    damage_stores(cluster, damaged_nodes)
    # The damaged nodes then adopt the indexed chunks before the recount has finished.
    cluster.partition("node-0", "node-1", delay_ms=100, rate="500K")
    cluster.start("node-*")
    confirm_until_available(cluster, damaged_nodes)
    cluster.heal("node-*")
    assert cluster.query_admin("fsck", check=False)["damaged_paths"] == []
    cluster.start("host-1")
    for path, content in contents.items():
        try:
            assert (cluster.get_mount(1) / path).read_bytes() in (content, b"")
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.ESTALE)  # The loss includes its inode.


def test_added_disk_returns_its_chunks_to_a_node_that_has_lost_all_records(start_cluster, tmp_path):
    cluster = start_pool(start_cluster, replicas=1, chunk_shards=3)
    node_directory = cluster.directory / "node-2"
    added_disk = tmp_path / "added"
    added_disk.mkdir()
    cluster.run_admin("disk", "add", "node-2", added_disk)
    cluster.run_admin("disk", "drain", "node-2", node_directory)
    contents = write_files(cluster, "kept")
    cluster.kill("node-2")
    shutil.rmtree(node_directory)
    for path in cluster.get_config_path("node-2").parent.glob("**/*.disks"):
        path.unlink()
    cluster.start("node-2")
    confirm_until_available(cluster, ["node-2"])
    assert cluster.query_admin("fsck", check=False)["damaged_paths"]
    cluster.run_admin("disk", "add", "node-2", added_disk, check=False)
    cluster.kill("node-2")
    cluster.start("node-2")
    assert cluster.query_admin("fsck", check=False)["damaged_paths"] == []
    assert_contents(cluster, contents)
