"""Nodes return with intact, empty, damaged and restored disks."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from threading import Event

import pytest

from harness.commands import run_command, wait_until
from harness.files import KIB, generate_bytes, hash_file, write_file

DIRECTORY_COUNT = 16
# Longer than failure detection, after which leaders send nothing to a paused node.
DETECTION_SECONDS = 2


def write_version(cluster, version):
    """Commits files on all shards, and returns their hashes by relative path."""
    hashes = {}
    for index in range(DIRECTORY_COUNT):
        directory = cluster.get_mount(0) / str(index)
        directory.mkdir(exist_ok=True)
        for name in ("overwritten", f"version-{version}"):
            content = generate_bytes(128 * KIB, f"{version} {index} {name}")
            hashes[f"{index}/{name}"] = write_file(directory / name, content)
    cluster.drain(0)
    return hashes


def read_hashes(cluster, paths):
    return {path: hash_file(cluster.get_mount(1) / path) for path in paths}


def wait_until_stalled(cluster, waiting_node):
    wait_until(
        lambda: f"confirm-disk {waiting_node}" in cluster.run_admin("status", check=False).stdout
    )
    wait_until(lambda: cluster.get_status()["health"] == "unavailable")


@pytest.mark.parametrize("disk", ["empty", "restored"])
def test_old_disk_loses_nothing_while_the_only_other_current_node_is_down(cluster, tmp_path, disk):
    hashes = write_version(cluster, 1)
    data_directory, backup = cluster.directory / "node-1", tmp_path / "backup"
    cluster.kill("node-1")
    run_command("cp", "-a", data_directory, backup)
    cluster.start("node-1")
    cluster.wait_until_healthy()

    cluster.pause("node-2")
    time.sleep(DETECTION_SECONDS)
    hashes |= write_version(cluster, 2)
    cluster.kill("node-0", "node-1")
    shutil.rmtree(data_directory)
    if disk == "restored":
        backup.rename(data_directory)
    cluster.resume("node-2")
    cluster.start("node-1")

    # The running majority has only version 1, so it must not answer.
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(read_hashes, cluster, hashes)
        try:
            wait_until_stalled(cluster, "node-1")
            assert not wait([reader], timeout=4).done
            if disk == "empty":
                refusal = cluster.run_admin("node", "confirm-disk", "node-1", check=False)
                assert refusal.returncode != 0 and "empty or damaged" in refusal.stderr
        finally:
            cluster.start("node-0")
        assert reader.result() == hashes
    cluster.wait_until_healthy()
    cluster.assert_consistent()

    cluster.kill("node-0", "host-1")
    cluster.start("host-1")
    assert read_hashes(cluster, hashes) == hashes


def test_empty_disk_rejoins_during_a_restart_of_all_nodes(cluster):
    hashes = write_version(cluster, 1)
    cluster.kill("*")
    shutil.rmtree(cluster.directory / "node-0")
    cluster.up()
    assert read_hashes(cluster, hashes) == hashes
    cluster.wait_until_healthy()
    cluster.assert_consistent()


def test_damaged_raft_log_is_reported_and_recovered_from_peers(cluster):
    hashes = write_version(cluster, 1)
    cluster.kill("node-0")
    for segment in (cluster.directory / "node-0").rglob("segment-*"):
        with open(segment, "r+b") as file:
            file.write(bytes(64 * KIB))
    cluster.start("node-0")
    cluster.wait_until_healthy()
    assert "lost synced frames" in cluster.read_log("node-0")
    cluster.assert_consistent()
    cluster.kill("node-1")
    assert read_hashes(cluster, hashes) == hashes


def test_confirm_disk_ends_the_stall_of_one_dead_and_one_restarted_node(cluster):
    hashes = write_version(cluster, 1)
    cluster.kill("node-0", "node-1")
    cluster.start("node-1")
    wait_until_stalled(cluster, "node-1")
    cluster.run_admin("node", "confirm-disk", "node-1")
    hashes |= write_version(cluster, 2)
    assert read_hashes(cluster, hashes) == hashes


def test_nodes_that_are_killed_and_restarted_in_turn_cause_no_error(cluster):
    stop_event = Event()

    def write_and_verify_versions():
        version = 0
        while not stop_event.wait(0.1):
            version += 1
            hashes = write_version(cluster, version % 4)
            assert read_hashes(cluster, hashes) == hashes
        return version

    with ThreadPoolExecutor() as executor:
        load = executor.submit(write_and_verify_versions)
        try:
            for node in ("node-0", "node-1", "node-2"):
                time.sleep(1)
                cluster.kill(node)
                cluster.start(node)
                cluster.wait_until_healthy()
        finally:
            stop_event.set()
        assert load.result() > 1
    cluster.assert_consistent()


@pytest.mark.parametrize(
    "node_count, failing_count, fault",
    [(3, 2, "no_space"), (3, 2, "write_error"), (3, 3, "no_space"), (5, 3, "no_space")],
)
def test_majority_that_cannot_append_keeps_its_leaders(
    start_cluster, node_count, failing_count, fault
):
    cluster = start_cluster(nodes=node_count, hosts=2, fault_injection=True)
    old_content, new_content = (generate_bytes(1024 * KIB, seed) for seed in ("old", "new"))
    directory = cluster.get_mount(1) / "directory"
    directory.mkdir()
    write_file(directory / "old", old_content)
    cluster.drain(1)
    failing_nodes = [f"node-{index}" for index in range(failing_count)]
    cluster.run_cluster_command("disk-fault", *failing_nodes, path=".chunks", **{fault: 1})

    def commit_changes():
        write_file(directory / "duplicate", old_content)
        (directory / "old").unlink()
        cluster.drain(1)

    with ThreadPoolExecutor() as executor:
        try:
            write_file(cluster.get_mount(0) / "new", new_content)
            wait_until(lambda: "is far slower" in cluster.run_admin("status", check=False).stdout)
            time.sleep(2 * DETECTION_SECONDS)
            wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0)
            executor.submit(commit_changes).result(timeout=60)
        finally:
            cluster.run_cluster_command("disk-fault", *failing_nodes)
    cluster.drain(0)
    assert (cluster.get_mount(1) / "new").read_bytes() == new_content
    cluster.assert_consistent()


@pytest.mark.parametrize("path", ["/", "/store/"])
def test_nodes_wait_while_another_program_has_filled_their_disks(start_cluster, path):
    cluster = start_cluster(fault_injection=True)
    hashes = write_version(cluster, 1)
    content = generate_bytes(4096 * KIB, "journaled")
    with open(cluster.get_mount(0) / "journaled", "wb") as file:
        cluster.run_cluster_command("disk-fault", "node-0", "node-1", no_space=1, path=path)
        file.write(content)
    with ThreadPoolExecutor() as executor:
        collection = executor.submit(cluster.collect_garbage)  # It flushes the key-value stores.
        try:
            wait_until(lambda: "waiting for disk space" in cluster.read_log("node-0"))
        finally:
            cluster.run_cluster_command("disk-fault", "node-0", "node-1")
        collection.result()
    cluster.wait_until_healthy()
    cluster.drain(0)
    assert (cluster.get_mount(1) / "journaled").read_bytes() == content
    assert read_hashes(cluster, hashes) == hashes
    cluster.assert_consistent()


def test_one_full_disk_does_not_stop_reads_or_removals(start_cluster):
    cluster = start_cluster(fault_injection=True)
    hashes = write_version(cluster, 1)
    cluster.drain(0)
    cluster.run_cluster_command("disk-fault", "node-0", no_space=1)
    for index in range(16):
        (cluster.get_mount(0) / f"directory-{index}").mkdir()
        (cluster.get_mount(1) / f"directory-{index}").rmdir()
    assert read_hashes(cluster, hashes) == hashes
    cluster.run_cluster_command("disk-fault", "node-0")
    cluster.wait_until_healthy()
