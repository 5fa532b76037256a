"""Erasure-coded pools, through mounts and commands (docs/development/erasure-coding.md)."""

import os

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import KIB, MIB, assert_trees_equal, generate_bytes, hash_file, write_file

pytestmark = pytest.mark.sanitized


@pytest.fixture
def start_coded_cluster(start_cluster):
    def start(erasure_code="4+2", **options):
        cluster = start_cluster(erasure_code=erasure_code, **options)
        cluster.wait_until_healthy()
        return cluster

    return start


def write_files(cluster, prefix, count, size):
    """Returns the hash of each file by name, once all are committed."""
    names = [f"{prefix}-{index}" for index in range(count)]
    mount = cluster.get_mount(0)
    hashes = {name: write_file(mount / name, generate_bytes(size, name)) for name in names}
    cluster.drain(0)
    return hashes


def assert_files_read_on_a_new_mount(cluster, hashes):
    cluster.run_cluster_command("stop", "host-1")
    cluster.start("host-1")
    assert {name: hash_file(cluster.get_mount(1) / name) for name in hashes} == hashes


def list_first_records(cluster, name):
    return cluster.query_admin("info", f"/{name}")["extents"][0]["replicas"]


def damage_record(record):
    with open(record["path"], "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"damage", record["offset"])


@pytest.mark.parametrize(
    "nodes, erasure_code, max_ratio", [(6, "4+2", 1.55), (12, "4+2", 1.55), (8, "6+2", 1.39)]
)
def test_files_take_the_space_of_the_code_and_gc_frees_it(
    start_coded_cluster, nodes, erasure_code, max_ratio
):
    cluster = start_coded_cluster(erasure_code, nodes=nodes, journal_size="256MiB")
    hashes = write_files(cluster, "frame", 8, 32 * MIB)
    assert_files_read_on_a_new_mount(cluster, hashes)
    status = cluster.get_status()
    # An overloaded machine makes members late, and their abandoned records are garbage.
    is_garbage_free = not any("whole copies" in log for log in cluster.read_logs().values())
    if is_garbage_free:
        assert status["container_bytes"] < max_ratio * status["distinct_bytes"]
    cluster.assert_consistent()
    status = cluster.get_status()
    assert (status["erasure_code"], status["unconverted_chunk_count"]) == (erasure_code, 0)
    assert status["stored_bytes"] < max_ratio * status["distinct_bytes"]
    indexes = sorted(record["fragment_index"] for record in list_first_records(cluster, "frame-0"))
    assert indexes == list(range(sum(map(int, erasure_code.split("+")))))
    assert "[5]" in cluster.run_admin("info", "/frame-0").stdout

    run_command("cp", "-R", "/usr/include/linux", cluster.get_mount(0) / "linux")
    for name in list(hashes)[1:]:
        (cluster.get_mount(0) / name).unlink()
        del hashes[name]
    cluster.drain(0)
    cluster.assert_consistent()
    assert cluster.get_status()["container_bytes"] < status["container_bytes"] / 4
    assert_files_read_on_a_new_mount(cluster, hashes)
    assert_trees_equal("/usr/include/linux", cluster.get_mount(1) / "linux")


@pytest.mark.parametrize("nodes", [6, 12])
def test_reads_and_writes_work_without_two_nodes(start_coded_cluster, nodes):
    cluster = start_coded_cluster(nodes=nodes, dead_node_timeout="1h")
    hashes = write_files(cluster, "before", 4, 4 * MIB)
    killed_nodes = [record["node"] for record in list_first_records(cluster, "before-0")[:2]]
    cluster.kill(*killed_nodes)
    hashes |= write_files(cluster, "during", 4, 4 * MIB)
    hashes["duplicate"] = write_file(
        cluster.get_mount(0) / "duplicate", generate_bytes(4 * MIB, "before-0")
    )
    assert_files_read_on_a_new_mount(cluster, hashes)
    assert cluster.get_status()["unconverted_chunk_count"] > 0

    cluster.start(*killed_nodes)
    wait_until(lambda: cluster.get_status()["unconverted_chunk_count"] == 0, timeout=60)
    cluster.assert_consistent()
    assert_files_read_on_a_new_mount(cluster, hashes)


def test_pool_settles_without_a_rack_and_again_with_it(start_coded_cluster):
    cluster = start_coded_cluster(nodes=9, racks=3, dead_node_timeout="2s")
    hashes = write_files(cluster, "before", 4, 4 * MIB)
    rack = ["node-0", "node-3", "node-6"]
    cluster.kill(*rack)
    hashes |= write_files(cluster, "during", 4, 4 * MIB)
    assert_files_read_on_a_new_mount(cluster, hashes)
    cluster.assert_consistent()
    assert len(list_first_records(cluster, "during-0")) == 6
    cluster.start(*rack)
    cluster.wait_until_healthy()
    cluster.assert_consistent()
    racks = [int(record["node"][5:]) % 3 for record in list_first_records(cluster, "during-0")]
    assert sorted(racks) == [0, 0, 1, 1, 2, 2]
    assert_files_read_on_a_new_mount(cluster, hashes)


def test_fsck_counts_fragments_and_a_rewrite_heals_a_lost_chunk(start_coded_cluster):
    cluster = start_coded_cluster(nodes=6)
    hashes = write_files(cluster, "file", 1, 16 * KIB)
    cluster.assert_consistent()
    for record in list_first_records(cluster, "file-0")[:3]:
        damage_record(record)
    report = cluster.query_admin("fsck", "--deep", check=False)
    assert (report["corrupt_replicas"], report["missing_chunks"]) == (3, 1)
    assert any("only 3 of 6 fragments" in problem for problem in report["problems"])
    assert report["affected_paths"] == ["/file-0"]
    write_file(cluster.get_mount(1) / "copy", generate_bytes(16 * KIB, "file-0"))
    cluster.drain(1)
    cluster.assert_consistent()
    assert_files_read_on_a_new_mount(cluster, hashes)


@pytest.mark.parametrize(
    "racks, flags, message",
    [
        ("abcde", ["--erasure-code=4+2"], "at least 6 nodes"),
        ("aaabbb", ["--erasure-code=4+2"], "at least 3 racks"),
        ("aabbccaa", ["--erasure-code=6+2"], "at least 4 racks"),
        ("abcdef", ["--erasure-code=3+3"], "K greater than M"),
        ("abcdef", ["--erasure-code=4"], "K+M"),
        ("abcdef", ["--erasure-code=4+2", "--replicas=2"], "excludes"),
    ],
)
def test_init_refuses_an_unsuitable_code(tmp_path, racks, flags, message):
    nodes = [f"--node=127.0.0.1:{7400 + index}@{rack}" for index, rack in enumerate(racks)]
    result = run_hivefs("init", tmp_path / "pool", *nodes, *flags, check=False)
    assert result.returncode != 0 and message in result.stderr
    assert not (tmp_path / "pool").exists()
