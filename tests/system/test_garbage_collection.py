"""GC beside interrupted pushes, re-chunking, and the return of disk space."""

import contextlib
import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.offline_writes import open_while_partitioned, write_durably

BLOCK_SIZE = 4 * KIB
NEW_DATA_SIZE = 512 * KIB
ONE_WAY_SECONDS = 0.1  # A held connection checks its link every 50 ms.
# The link fault of the host that keeps its push at each step.
STEP_LINK_FAULTS = {
    "journaled": {},
    "prepared": {"one_way": "incoming"},
    "partly-uploaded": {"rate": "128KiB"},
    "uploaded": {},
}


def get_uploaded_bytes(cluster):
    return sum(node["uploaded_bytes"] for node in cluster.query_admin("node", "list")["nodes"])


def list_extents(cluster, name):
    return cluster.query_admin("info", f"/{name}", "--max-extents=100000")["extents"]


def measure_node_disk_bytes(cluster):
    return sum(path.stat().st_blocks * 512 for path in cluster.directory.glob("node-*/**/*"))


@contextlib.contextmanager
def create_committed_file(cluster, name):
    """Yields a descriptor on host 0, which may lose power meanwhile."""
    descriptor = os.open(cluster.get_mount(0) / name, os.O_WRONLY | os.O_CREAT)
    try:
        cluster.drain(0)
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def pass_one_round_trip(cluster):
    """Host 0 sends, then receives, and is then partitioned, so it cannot act on any reply."""
    for held_direction in ("incoming", "outgoing"):
        cluster.partition("host-0", one_way=held_direction)
        time.sleep(ONE_WAY_SECONDS)
    cluster.partition("host-0")


def write_until_step(cluster, descriptor, content, step):
    """Leaves host 0 partitioned, with `content` fsynced and its push stopped after `step`."""
    initial_bytes = get_uploaded_bytes(cluster)

    def advance_upload():
        pass_one_round_trip(cluster)
        return get_uploaded_bytes(cluster) >= initial_bytes + NEW_DATA_SIZE

    conditions = {
        "journaled": lambda: True,
        "prepared": lambda: cluster.get_status()["prepared_reference_count"] > 0,
        "partly-uploaded": lambda: get_uploaded_bytes(cluster) > initial_bytes,
        "uploaded": advance_upload,
    }
    cluster.partition("host-0", **STEP_LINK_FAULTS[step])
    assert os.write(descriptor, content) == len(content)
    wait_until(conditions[step], description=step)
    cluster.partition("host-0")
    os.fsync(descriptor)


@pytest.mark.parametrize("fault", ["partition", "power-cut"])
@pytest.mark.parametrize("step", STEP_LINK_FAULTS)
def test_interrupted_push_survives_gc_and_a_destroyed_node(start_cluster, step, fault):
    cluster = start_cluster(hosts=3, journal_size="16MiB", fault_injection=True)
    other_writer, reader = cluster.get_mount(1), cluster.get_mount(2)
    # A hole ends a chunk, so both files have the same chunks for the shared bytes.
    hole = bytes(2 * BLOCK_SIZE)
    shared = generate_bytes(256 * KIB, seed=1) + hole
    content = shared + generate_bytes(NEW_DATA_SIZE, seed=2) + hole
    write_file(other_writer / "original", shared)
    write_file(other_writer / "garbage", generate_bytes(2 * MIB, seed=3))
    cluster.drain(1)
    wait_until(lambda: cluster.get_status()["prepared_reference_count"] == 0)

    with create_committed_file(cluster, "file") as descriptor:
        write_until_step(cluster, descriptor, content, step)
        if fault == "power-cut":
            cluster.cut_power("host-0")
        (other_writer / "original").unlink()
        (other_writer / "garbage").unlink()
        cluster.drain(1)
        for _ in range(3):
            cluster.collect_garbage()
        status = cluster.get_status()
        assert status["logical_bytes"] < len(content)
        assert status["distinct_bytes"] < len(content)
        assert (status["distinct_bytes"] == 0) == (step == "journaled")

        cluster.kill("node-0")
        shutil.rmtree(cluster.directory / "node-0")
        cluster.heal("host-0")
    if fault == "power-cut":
        cluster.start("host-0")
    cluster.drain(0)
    assert (reader / "file").read_bytes() == content
    cluster.start("node-0")
    assert cluster.assert_consistent()["chunk_count"] == len(list_extents(cluster, "file"))


def test_uncommitted_file_keeps_the_chunks_of_a_deleted_one(start_cluster):
    cluster = start_cluster(journal_size="16MiB", fault_injection=True)
    writer = cluster.get_mount(0)
    deleted = generate_bytes(256 * KIB, seed=1) + bytes(2 * BLOCK_SIZE)
    content = deleted + generate_bytes(NEW_DATA_SIZE, seed=2)
    write_file(writer / "deleted", deleted)
    cluster.drain(0)
    (writer / "deleted").unlink()

    with create_committed_file(cluster, "file") as descriptor:
        write_until_step(cluster, descriptor, content, "partly-uploaded")
        cluster.cut_power("host-0")
    for _ in range(3):
        cluster.collect_garbage()
    assert cluster.get_status()["logical_bytes"] < len(content)

    cluster.heal("host-0")
    cluster.start("host-0")
    cluster.drain(0)
    cluster.assert_consistent()
    assert (cluster.get_mount(1) / "file").read_bytes() == content


def test_random_overwrites_end_as_the_chunks_of_a_sequential_write(cluster, mounts):
    content = generate_bytes(8 * MIB, seed=1)
    offsets = list(range(0, len(content), BLOCK_SIZE))
    random.Random(1).shuffle(offsets)
    write_file(mounts[0] / "random", generate_bytes(len(content), seed=2))
    with open(mounts[0] / "random", "r+b", buffering=0) as file:
        for index, offset in enumerate(offsets):
            os.pwrite(file.fileno(), content[offset:offset + BLOCK_SIZE], offset)
            if index % 64 == 0:
                os.fsync(file.fileno())
        cluster.drain(0)
        assert len(list_extents(cluster, "random")) > len(offsets) / 2
    write_file(mounts[1] / "sequential", content)
    cluster.drain(1)

    cluster.assert_consistent()
    hashes = {extent["hash"] for extent in list_extents(cluster, "sequential")}
    extents = list_extents(cluster, "random")
    shared_bytes = sum(extent["length"] for extent in extents if extent["hash"] in hashes)
    assert shared_bytes >= 0.99 * len(content)
    assert cluster.get_status()["distinct_bytes"] <= 1.01 * len(content)
    assert (mounts[1] / "random").read_bytes() == content


@pytest.mark.parametrize("piece_size", [48, 5000])
def test_a_tail_that_a_power_cut_leaves_in_pieces_is_deduplicated(start_cluster, piece_size):
    cluster = start_cluster(fault_injection=True)
    content = generate_bytes(6 * MIB)  # Its last chunk has 23,623 bytes.
    write_file(cluster.get_mount(1) / "whole", content)
    offsets = [0, *(len(content) - count * piece_size for count in (4, 3, 2, 1, 0))]
    descriptor = os.open(cluster.get_mount(0) / "pieces", os.O_WRONLY | os.O_CREAT)
    for begin, end in zip(offsets, offsets[1:]):
        write_durably(descriptor, content[begin:end], begin)
    cluster.cut_power("host-0")
    with contextlib.suppress(OSError):
        os.close(descriptor)
    cluster.start("host-0")
    for index in range(2):
        cluster.drain(index)
    cluster.assert_consistent()
    assert cluster.get_status()["distinct_bytes"] == len(content)
    assert (cluster.get_mount(1) / "pieces").read_bytes() == content


def test_space_returns_after_duplicates_were_written_between_power_cuts(start_cluster):
    cluster = start_cluster(journal_size="16MiB", node_capacity="1GiB", fault_injection=True)
    mounts = [cluster.get_mount(index) for index in range(2)]
    cluster.collect_garbage()
    initial_free_blocks = os.statvfs(mounts[0]).f_bfree
    initial_disk_bytes = measure_node_disk_bytes(cluster)

    contents = [generate_bytes(6 * MIB, seed) for seed in range(3)]
    for seed, content in enumerate(contents):
        for index, mount in enumerate(mounts):
            write_file(mount / f"{seed}-{index}", content)
            cluster.cut_power(f"host-{index}")
            cluster.start(f"host-{index}")
    for index in range(2):
        cluster.drain(index)
    cluster.assert_consistent()
    assert cluster.get_status()["distinct_bytes"] == sum(map(len, contents))
    wait_until(lambda: os.statvfs(mounts[0]).f_bfree < initial_free_blocks)

    for seed, content in enumerate(contents):
        for index in range(2):
            path = mounts[1 - index] / f"{seed}-{index}"
            assert path.read_bytes() == content
            path.unlink()
    assert cluster.assert_consistent()["chunk_count"] == 0
    wait_until(lambda: os.statvfs(mounts[0]).f_bfree == initial_free_blocks)
    cluster.down()
    assert measure_node_disk_bytes(cluster) < initial_disk_bytes + MIB


@pytest.mark.erasure_codes("4+2")
def test_gc_fails_while_the_reserve_stays_exhausted(start_cluster, redundancy):
    node_capacity = 16 * MIB // redundancy.data_count
    cluster = start_cluster(nodes=1, hosts=1, node_capacity=node_capacity, fault_injection=True)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], generate_bytes(24 * MIB))
    cluster.start("host-0")
    wait_until(
        lambda: "still exhausted" in cluster.run_admin("gc", "--wait", check=False).stderr
    )
    assert cluster.run_admin("gc", "--wait", check=False).returncode == 1
    (cluster.get_mount(0) / "file").unlink()
    wait_until(lambda: cluster.run_admin("gc", "--wait", check=False).returncode == 0)
    assert cluster.get_status()["available_bytes"] > 0


def start_cluster_with_fragmented_image(start_cluster):
    """Returns the cluster, and the path and content of a file larger than its free space."""
    cluster = start_cluster(nodes=1, hosts=1, node_capacity="192MiB")
    path = cluster.get_mount(0) / "image"
    content = bytearray(os.urandom(120 * MIB))
    path.write_bytes(content)
    cluster.drain(0)
    with open(path, "r+b", buffering=0) as image:
        for offset in range(0, len(content), 64 * KIB):
            content[offset : offset + BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
            os.pwrite(image.fileno(), block, offset)
    cluster.drain(0)
    return cluster, path, content


def test_rechunking_leaves_the_reserve_for_journaled_data(start_cluster):
    cluster, path, content = start_cluster_with_fragmented_image(start_cluster)
    cluster.collect_garbage()
    assert "is full" not in cluster.read_log("node-0")
    assert path.read_bytes() == content


def test_gc_waits_for_the_rechunking_of_a_large_file(start_cluster):
    cluster, _, _ = start_cluster_with_fragmented_image(start_cluster)
    cluster.collect_garbage()
    extent_count = len(list_extents(cluster, "image"))
    cluster.collect_garbage()
    with expect_known_issue("a range that lacks space is left for a later pass", is_race=True):
        assert len(list_extents(cluster, "image")) == extent_count


def test_rechunking_leaves_space_for_writers(start_cluster):
    cluster, _, _ = start_cluster_with_fragmented_image(start_cluster)
    with ThreadPoolExecutor() as executor:
        collection = executor.submit(cluster.collect_garbage)
        while not collection.done():
            with expect_known_issue("re-chunking stops only once the pool is full", is_race=True):
                assert cluster.get_status()["available_bytes"] > 0
