"""Open cases in which a slow or unavailable node delays commits."""

import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.posix import open_descriptor


@pytest.mark.xfail(reason="a third of the nodes have a repeated mark", strict=False)
def test_a_slow_node_is_marked_right_after_another_has_recovered_twice(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, fault_injection=True)
    for node in ("node-1", "node-2") * 2:
        cluster.partition(node, rate="128KiB")
        time.sleep(5)
        cluster.heal(node)
        warnings = cluster.get_status()["warnings"]
        assert any(item["code"] == "node_slow" and node in item["message"] for item in warnings)


@pytest.mark.xfail(reason="a host's records commit in order on each metadata shard", strict=False)
def test_a_chunk_on_an_unavailable_shard_delays_no_later_file(start_cluster):
    cluster = start_cluster(nodes=3, hosts=2, replicas=1, metadata_shards=1, chunk_shards=3)
    directory = cluster.get_mount(0)
    with open(directory / "first", "wb") as first, open(directory / "second", "wb") as second:
        cluster.drain(0)
        cluster.kill("node-2")
        first.write(os.urandom(1 << 20))
        first.flush()
        os.fsync(first.fileno())
        second.truncate(1)
    command = ["timeout", "-sKILL", "4", "stat", "-c%s", cluster.get_mount(1) / "second"]
    size = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    cluster.start("node-2")
    assert size == "1\n"


@pytest.mark.xfail(reason="votes wait behind an upload that no majority can store", strict=False)
def test_a_majority_that_cannot_append_elects_a_leader(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, chunk_shards=3, fault_injection=True)
    cluster.run_cluster_command("disk-fault", "node-0", "node-1", write_error=1, path=".chunks")
    (cluster.get_mount(0) / "file").write_bytes(os.urandom(1 << 20))
    time.sleep(2)
    cluster.kill("node-2")
    cluster.start("node-2")
    time.sleep(5)
    leaderless_count = cluster.get_status()["leaderless_shard_count"]
    cluster.run_cluster_command("disk-fault", "node-0", "node-1")
    assert leaderless_count == 0


@pytest.mark.xfail(reason="repeated downloads of the readahead fill the link", strict=False)
def test_a_sequential_read_keeps_up_with_a_slow_link(start_cluster):
    cluster = start_cluster(fault_injection=True)
    (cluster.get_mount(1) / "image").write_bytes(os.urandom(32 << 20))
    cluster.drain(1)
    cluster.partition("host-0", rate="1MiB")
    command = ["cat", cluster.get_mount(0) / "image"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
        try:
            assert reader.wait(40) == 0
        finally:
            cluster.kill("host-0")


@pytest.mark.xfail(reason="stalled reads leave the budget at 64 MiB a second", strict=False)
def test_a_stalled_direct_read_delays_no_local_read(start_cluster):
    cluster = start_cluster(nodes=1)
    block = os.urandom(4 << 20)
    (cluster.get_mount(1) / "image").write_bytes(block * 96)
    cluster.drain(1)
    with (
        open_descriptor(cluster.get_mount(0) / "local", os.O_RDWR | os.O_CREAT) as local,
        open_descriptor(cluster.get_mount(0) / "image", os.O_RDONLY | os.O_DIRECT) as image,
        ThreadPoolExecutor(2) as pool,
    ):
        os.preadv(image, [mmap.mmap(-1, 4096)], 0)
        cluster.pause("node-0")
        try:
            os.write(local, block[::-1])
            os.posix_fadvise(local, 0, 0, os.POSIX_FADV_DONTNEED)
            pool.submit(os.preadv, image, [mmap.mmap(-1, 96 * len(block))], 0)
            time.sleep(1)
            pool.submit(os.pread, local, len(block), 0).result(3)
        finally:
            cluster.resume("node-0")
