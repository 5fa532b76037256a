"""A node with a damaged key-value store or chunk table rebuilds itself from its peers."""

import shutil

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import MIB, generate_bytes, hash_file, write_file


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    with open(path, "r+b") as file:
        file.write(content)


def flip_table_bits(store):
    for path in store.glob("*.sst"):
        flip_bit(path, 20)


DAMAGE_FUNCTIONS = {
    "block": flip_table_bits,
    "manifest": lambda store: flip_bit(max(store.glob("MANIFEST-*")), 20),
    "missing_table": lambda store: max(store.glob("*.sst")).unlink(),
    "missing_current": lambda store: (store / "CURRENT").unlink(),
}


@pytest.fixture
def digest(cluster):
    """The hash of /file, in a pool whose stores are flushed."""
    digest = write_file(cluster.get_mount(0) / "file", generate_bytes(4 * MIB))
    cluster.drain(0)
    cluster.collect_garbage()
    return digest


def assert_rebuilt(cluster, digest):
    wait_until(lambda: "moved the damaged store" in cluster.read_log("node-0"))
    cluster.wait_until_healthy()
    cluster.assert_consistent()
    assert list(cluster.directory.glob("node-0/damaged-1/store/MANIFEST-*"))
    cluster.kill("node-1")
    assert hash_file(cluster.get_mount(1) / "file") == digest


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_damage_is_found_at_start(cluster, digest, damage):
    cluster.kill("node-0")
    DAMAGE_FUNCTIONS[damage](cluster.directory / "node-0" / "store")
    cluster.start("node-0")
    assert_rebuilt(cluster, digest)


def test_damage_is_found_while_running(cluster, digest):
    flip_table_bits(cluster.directory / "node-0" / "store")
    cluster.run_admin("gc", "--wait", check=False)  # Compacts the store.
    assert_rebuilt(cluster, digest)


def test_two_damaged_stores_count_as_two_empty_disks(cluster, digest):
    cluster.kill("node-0", "node-1", "node-2")
    for node in ("node-0", "node-1"):
        flip_table_bits(cluster.directory / node / "store")
    cluster.start("node-0", "node-1", "node-2")
    wait_until(lambda: "disks: node-0, node-1" in cluster.run_admin("status").stdout)
    for node in ("node-0", "node-1"):
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    assert_rebuilt(cluster, digest)


def test_node_stops_after_three_rebuilds(start_cluster):
    cluster = start_cluster(hosts=0)
    directory = cluster.directory / "node-0"
    for rebuild_count in range(4):
        cluster.kill("node-0")
        (directory / "store" / "CURRENT").unlink()
        start = run_hivefs("cluster", "start", cluster.directory, "node-0", check=False)
        assert (start.returncode == 0) == (rebuild_count < 3)
    assert "replace the disk" in start.stderr
    shutil.rmtree(directory / "damaged-1")
    cluster.start("node-0")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("has_read_errors", [False, True])
def test_a_removal_right_after_an_accepted_store_loss_keeps_the_intact_chunks(
    start_cluster, has_read_errors
):
    cluster = start_cluster(nodes=4, hosts=1, replicas=1, chunk_shards=8, fault_injection=True)
    (cluster.get_mount(0) / "file").write_bytes(generate_bytes(8 * MIB))
    cluster.drain(0)
    cluster.collect_garbage()
    cluster.kill("node-3")
    (cluster.directory / "node-3" / "store.damaged").touch()
    cluster.start("node-3")
    cluster.run_admin("node", "remove", "node-3", "--timeout=2s", check=False)
    if has_read_errors:  # The move then always precedes the node's verification of its containers.
        cluster.run_cluster_command("disk-fault", "node-3", read_error=1, path=".chunks")
    cluster.run_admin("node", "confirm-disk", "node-3", "--accept-data-loss")
    if has_read_errors:
        result = cluster.run_admin("node", "remove", "node-3", "--timeout=60s", check=False)
        assert "may have the only intact copies" in result.stderr
        cluster.kill("node-3")
        cluster.run_cluster_command("disk-fault", "node-3")
        cluster.start("node-3")
    cluster.run_admin("node", "remove", "node-3", "--timeout=20s")
    cluster.run_admin("gc", "--wait", "--timeout=20s")
    assert cluster.query_admin("fsck", "--deep", "--timeout=20s")["unsettled_chunks"] == 0
