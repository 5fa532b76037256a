"""A nearly full pool reclaims deleted data in time, and status counts the copies that it lacks."""

import collections
import itertools
import time
import urllib.request

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, generate_bytes, write_file


def get_missing_copies(cluster):
    status = cluster.get_status()
    return status["under_replicated_chunk_count"], status["missing_copy_bytes"]


def test_churn_at_ninety_percent_gets_no_enospc(start_cluster, redundancy):
    node_capacity = 256 * MIB // redundancy.data_count
    cluster = start_cluster(hosts=1, node_capacity=node_capacity, journal_size="16MiB")
    files = collections.deque()
    seeds = itertools.count()

    def append_file(size):
        seed = next(seeds)
        path = cluster.get_mount(0) / str(seed)
        write_file(path, generate_bytes(size, seed=seed))
        cluster.drain(0)
        files.append((path, size, seed))

    file_size = 512 * KIB
    replacement_count = 80
    for _ in range(replacement_count):
        append_file(file_size)
    while (status := cluster.get_status())["available_bytes"] > status["capacity_bytes"] // 10:
        append_file(4 * MIB)
    assert replacement_count * file_size > 1.5 * status["available_bytes"]

    for _ in range(replacement_count):
        files.popleft()[0].unlink()
        append_file(file_size)
        time.sleep(0.4)
    for path, size, seed in files:
        assert path.read_bytes() == generate_bytes(size, seed=seed)


@pytest.mark.parametrize("replica_count", [2, 3])
def test_status_counts_the_copies_of_a_dead_node(start_cluster, replica_count):
    cluster = start_cluster(hosts=1, replicas=replica_count, dead_node_timeout="1h", http=True)
    write_file(cluster.get_mount(0) / "file", generate_bytes(8 * MIB, seed=1))
    cluster.drain(0)
    cluster.collect_garbage()
    assert get_missing_copies(cluster) == (0, 0)
    assert "lack a copy" not in cluster.run_admin("status").stdout
    status = cluster.get_status()
    stored_bytes = status["nodes"][2]["stored_bytes"]

    cluster.kill("node-2")
    wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0)
    chunk_count, byte_count = get_missing_copies(cluster)
    assert byte_count == pytest.approx(stored_bytes, rel=0.01)
    stored_share = stored_bytes * replica_count / status["stored_bytes"]
    assert chunk_count == pytest.approx(stored_share * status["chunk_count"], rel=0.15)
    text = cluster.run_admin("status", check=False).stdout
    assert f"{chunk_count} of {status['chunk_count']} chunks lack a copy" in text
    url = f"http://{cluster.list_targets()['node-0']['http_address']}/metrics/pool"

    def fetch_metrics():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=20) as response:
            return response.read().decode()

    wait_until(lambda: f"hivefs_pool_under_replicated_chunks {chunk_count}\n" in fetch_metrics())
    assert f"hivefs_pool_missing_copy_bytes {byte_count}\n" in fetch_metrics()

    cluster.start("node-2")
    wait_until(lambda: get_missing_copies(cluster) == (0, 0))
