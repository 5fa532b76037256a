"""One host writes, the hive deduplicates and replicates, and another host reads."""

import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness.commands import run_command, wait_until
from harness.files import GIB, KIB, MIB, assert_trees_equal, generate_bytes, hash_file, write_file

DEFAULT_JOURNAL_SIZE = 900 * MIB


def generate_stamped_blocks(size, stamp_interval):
    """Yields copies of one random block, with the file offset written every `stamp_interval`."""
    block = bytearray(generate_bytes(max(MIB, stamp_interval)))
    for offset in range(0, size, len(block)):
        for position in range(0, len(block), stamp_interval):
            struct.pack_into("<Q", block, position, offset + position)
        yield block


@pytest.mark.large
@pytest.mark.timeout(900)
def test_real_data_is_equal_on_another_host_and_after_every_process_is_killed(
    start_cluster, tmp_path
):
    cluster = start_cluster(journal_size=None)
    writer, reader = cluster.get_mount(0), cluster.get_mount(1)
    run_command("cp", "-R", "/usr/include", writer / "include")
    image = tmp_path / "ext4.img"
    run_command("/sbin/mke2fs", "-q", "-t", "ext4", "-d", "/usr/include/linux", image, "128M")
    run_command("cp", image, writer / "ext4.img")
    # Mostly duplicates, which bounds the disk space; the next test streams distinct data.
    large_hash = write_file(
        writer / "large", generate_stamped_blocks(5 * DEFAULT_JOURNAL_SIZE, 4 * MIB)
    )

    def verify_files():
        assert_trees_equal("/usr/include", reader / "include")
        assert hash_file(reader / "ext4.img") == hash_file(image)
        assert hash_file(reader / "large") == large_hash

    verify_files()
    cluster.kill("*")
    cluster.up()
    verify_files()
    run_command("/sbin/e2fsck", "-fn", reader / "ext4.img")


@pytest.mark.sanitized
def test_distinct_data_of_five_journal_sizes_streams_through_the_journal(cluster, mounts):
    expected_hash = write_file(mounts[0] / "file", generate_stamped_blocks(320 * MIB, 16 * KIB))
    cluster.kill("*")
    cluster.up()
    cluster.drain(0)
    assert hash_file(mounts[1] / "file") == expected_hash
    assert cluster.get_status()["distinct_bytes"] >= 320 * MIB


@pytest.mark.large
def test_equal_content_is_stored_once_however_it_is_written(start_cluster):
    cluster = start_cluster(journal_size=None)
    mounts = cluster.get_mount(0), cluster.get_mount(1)
    content = generate_bytes(256 * MIB)
    expected_hash = write_file(mounts[0] / "original", content)
    cluster.drain(0)
    original_bytes = cluster.get_status()["distinct_bytes"]
    assert len(content) <= original_bytes < 1.02 * len(content)

    offsets = range(0, len(content), 77777)
    with open(mounts[1] / "synced", "wb", buffering=0) as file:
        for write_count, offset in enumerate(offsets, start=1):
            file.write(content[offset : offset + offsets.step])
            if write_count % (len(offsets) // 10) == 0:
                os.fsync(file.fileno())
    shifted_hash = write_file(mounts[1] / "shifted", [b"17 bytes of shift", content])
    cluster.drain(1)

    assert cluster.get_status()["distinct_bytes"] < 1.02 * original_bytes
    assert hash_file(mounts[0] / "synced") == expected_hash
    assert hash_file(mounts[0] / "shifted") == shifted_hash


def test_ten_gibibytes_of_zeros_store_nothing(cluster, mounts):
    run_command("dd", "if=/dev/zero", f"of={mounts[0]}/zeros", "bs=1M", "count=10240", "conv=fsync")
    cluster.drain(0)
    status = cluster.get_status()
    assert (status["distinct_bytes"], status["chunk_count"]) == (0, 0)
    with open(mounts[1] / "zeros", "rb") as file:
        file.seek(10 * GIB - MIB)
        assert file.read() == bytes(MIB)


def write_committed_files(cluster, directories, stop_event):
    """Returns the hash of each file by relative path, and the longest time to commit one file."""
    hashes = {}
    longest_seconds = 0
    while not stop_event.wait(0.02):
        path = f"{directories[len(hashes) % len(directories)]}/{len(hashes)}"
        start_time = time.monotonic()
        hashes[path] = write_file(cluster.get_mount(0) / path, generate_bytes(512 * KIB, path))
        cluster.drain(0)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return hashes, longest_seconds


def assert_commits_resume_after_kill(cluster, *nodes):
    directories = [f"{nodes[0]}-{index}" for index in range(32)]
    for directory in directories:
        (cluster.get_mount(0) / directory).mkdir()
    stop_event = Event()
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_committed_files, cluster, directories, stop_event)
        try:
            time.sleep(0.5)
            cluster.kill(*nodes)
            time.sleep(3)
        finally:
            stop_event.set()
        hashes, longest_seconds = writer.result()
    assert longest_seconds < 3
    assert {path: hash_file(cluster.get_mount(1) / path) for path in hashes} == hashes
    cluster.start(*nodes)
    cluster.wait_until_healthy()
    assert cluster.assert_consistent()["chunk_count"] > 0


@pytest.mark.parametrize(
    "node_count, killed_indexes",
    [(3, [0, 1, 2]), pytest.param(24, [0, 13], marks=pytest.mark.large)],
    ids=["3-nodes", "24-nodes"],
)
def test_commits_resume_within_three_seconds_of_a_node_kill(
    start_cluster, node_count, killed_indexes
):
    cluster = start_cluster(nodes=node_count)
    for node in (f"node-{index}" for index in killed_indexes):
        assert_commits_resume_after_kill(cluster, node)


def test_coded_commits_resume_within_three_seconds_of_a_rack_loss(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, erasure_code="4+2")
    assert_commits_resume_after_kill(cluster, "node-0", "node-3", "node-6")


def test_fsynced_data_is_visible_within_ten_seconds_of_a_remount(cluster, mounts):
    content = generate_bytes(16 * MIB)
    file = open(mounts[0] / "file", "wb", buffering=0)
    # With the nodes paused, the journal holds the only copy.
    cluster.pause("node-*")
    file.write(content)
    os.fsync(file.fileno())
    cluster.kill("host-0")
    with pytest.raises(OSError):
        file.close()
    cluster.resume("node-*")

    start_time = time.monotonic()
    cluster.start("host-0")
    path = mounts[1] / "file"
    wait_until(lambda: path.exists() and path.read_bytes() == content)
    assert time.monotonic() - start_time < 10
