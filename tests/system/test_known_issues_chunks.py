"""Open bugs of the placement, the conversion and the repair of chunks."""

import errno
import os
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue


def write_files(cluster, first_seed, file_count):
    """Returns the number of files of 2 MiB that were committed before ENOSPC."""
    for index in range(file_count):
        seed = first_seed + index
        try:
            write_file(cluster.get_mount(0) / str(seed), generate_bytes(2 * MIB, seed=seed))
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return index
        cluster.drain(0)
    return file_count


def list_containers(cluster, node="node-*"):
    return list(cluster.directory.glob(f"{node}/**/*.chunks"))


def test_a_code_that_cannot_fit_is_refused(start_cluster):
    cluster = start_cluster(nodes=6, hosts=1, replicas=1, node_capacity="60MiB")
    assert write_files(cluster, 0, 110) == 110
    result = cluster.run_admin("pool", "set", "--erasure-code=4+2", "--timeout=5s", check=False)
    with expect_known_issue("`pool set` does not check the space", is_race=True):
        assert result.returncode != 0 and "--timeout passed" not in result.stderr


def test_a_coded_pool_that_filled_during_an_outage_encodes_its_chunks(start_cluster):
    cluster = start_cluster(nodes=6, hosts=1, erasure_code="4+2", node_capacity="100MiB")
    assert write_files(cluster, 0, 70) == 70
    cluster.kill("node-3")
    write_files(cluster, 70, 45)
    cluster.start("node-3")
    with expect_known_issue("encoding needs free space", is_race=True):
        wait_until(lambda: cluster.get_status()["unconverted_chunk_count"] == 0, 20, interval=1)


def test_one_lost_chunk_stops_no_conversion(start_cluster):
    cluster = start_cluster(nodes=5, hosts=1, replicas=3)
    write_file(cluster.get_mount(0) / "intact", generate_bytes(32 * MIB, seed=1))
    write_file(cluster.get_mount(0) / "damaged", generate_bytes(8 * KIB, seed=2))
    cluster.drain(0)
    cluster.collect_garbage()
    for replica in cluster.query_admin("info", "/damaged")["extents"][0]["replicas"]:
        with open(replica["path"], "r+b") as container:
            container.seek(replica["offset"] + replica["stored_size"] // 2)
            container.write(bytes(64))
    cluster.run_admin("gc", "--wait", "--scrub", check=False)
    result = cluster.run_admin("pool", "set", "--erasure-code=2+1", "--timeout=15s", check=False)
    with expect_known_issue("a conversion repeats the chunk that it cannot read", is_race=True):
        assert "--timeout passed" not in result.stderr


def test_a_disk_with_read_errors_can_be_drained(start_cluster):
    cluster = start_cluster(hosts=1, disks=2, replicas=3, fault_injection=True)
    write_files(cluster, 0, 12)
    cluster.collect_garbage()
    container = max(list_containers(cluster, "node-0/disk-1"), key=os.path.getsize)
    cluster.run_cluster_command("stop", "node-0")
    cluster.start("node-0")
    cluster.wait_until_healthy()
    cluster.run_cluster_command("disk-fault", "node-0", read_error=1, path=container.name)
    with expect_known_issue(
        "a drain reads the container's records", match="--timeout passed", is_race=True
    ):
        disk = cluster.directory / "node-0/disk-1"
        cluster.run_admin("disk", "drain", "node-0", disk, "--timeout=15s")


def test_shards_survive_the_loss_of_a_rack_during_a_move_within_it(start_cluster):
    cluster = start_cluster(nodes=3, racks=3, hosts=1, replicas=3, dead_node_timeout="3s")
    write_files(cluster, 0, 4)
    cluster.collect_garbage()

    def list_shards(node_indexes, event):
        lines = [line for i in node_indexes for line in cluster.read_log(f"node-{i}").split("\n")]
        return Counter(re.search(r"shard (\d+)", line)[1] for line in lines if event in line)

    cluster.up(nodes=4)  # The new node joins the rack of node 0.
    pids = [cluster.list_targets()[node]["pid"] for node in ("node-0", "node-3")]
    leaderships, deadline = list_shards(range(3), "leads shard"), time.monotonic() + 10
    while time.monotonic() < deadline:  # Until a shard that the new node has joined is handed over.
        previous, leaderships = leaderships, list_shards(range(3), "leads shard")
        if (leaderships - previous) & list_shards([3], "installed a snapshot"):
            break
        time.sleep(0.005)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    time.sleep(3)  # The followers notice the loss.
    with expect_known_issue("a move has two voters in one rack", is_race=True):
        wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0, 15, interval=1)


@pytest.mark.large
def test_gc_removes_the_surplus_copies_of_an_outage(start_cluster):
    cluster = start_cluster(nodes=5, hosts=6, replicas=3)
    content = generate_bytes(48 * MIB)
    with ThreadPoolExecutor(6) as executor:
        paths = [cluster.get_mount(index) / str(index) for index in range(6)]
        writes = executor.map(write_file, paths, [content] * 6)
        cluster.kill("node-1")
        list(writes)
    list(map(cluster.drain, range(6)))
    cluster.start("node-1")
    cluster.wait_until_healthy()
    cluster.collect_garbage()
    containers = [path.read_bytes() for path in list_containers(cluster)]
    samples = [content[offset:offset + 16] for offset in range(0, len(content), MIB)]
    copy_counts = [sum(data.count(sample) for data in containers) for sample in samples]
    with expect_known_issue("compaction leaves a little garbage", is_race=True):
        assert max(copy_counts) == 3
