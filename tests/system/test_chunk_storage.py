"""Deduplication between hosts, damaged replicas, a lost disk and a full pool."""

import errno
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, generate_bytes, hash_file, write_file


def locate_replicas(cluster, redundancy, name):
    """Returns the replicas or fragments of the second chunk of a file."""

    if redundancy.erasure_code:
        cluster.collect_garbage()  # A late member makes the leader store whole copies at first.

    def query_replicas():
        replicas = cluster.query_admin("info", f"/{name}")["extents"][1]["replicas"]
        return len(replicas) == redundancy.record_count and replicas

    return wait_until(query_replicas)


def flip_bit(replica):
    offset = replica["offset"] + replica["stored_size"] // 2
    with open(replica["path"], "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)
        os.fsync(file.fileno())


def test_64_hosts_upload_the_same_data_once(start_cluster):
    host_count = 64
    cluster = start_cluster(hosts=host_count, journal_size="8MiB")
    content = generate_bytes(16 * MIB)
    barrier = threading.Barrier(host_count)

    def write_copy(index):
        barrier.wait()
        digest = write_file(cluster.get_mount(index) / f"copy-{index}", content)
        cluster.drain(index)
        return digest

    with ThreadPoolExecutor(host_count) as executor:
        digests = list(executor.map(write_copy, range(host_count)))

    cluster.assert_consistent()
    status = cluster.get_status()
    assert len(content) <= status["uploaded_bytes"] < 1.5 * len(content)
    assert status["distinct_bytes"] == len(content)
    assert status["stored_bytes"] < 3.1 * len(content)
    for index, digest in enumerate(digests):
        assert hash_file(cluster.get_mount(0) / f"copy-{index}") == digest


@pytest.mark.parametrize("intact_index", range(3))
@pytest.mark.erasure_codes("4+2")
def test_flipped_bits_never_reach_a_reader_and_are_repaired(
    cluster, mounts, redundancy, intact_index
):
    digest = write_file(mounts[0] / "file", generate_bytes(MIB))
    cluster.drain(0)
    replicas = locate_replicas(cluster, redundancy, "file")
    replicas = (2 * replicas)[intact_index + 1 :][: redundancy.parity_count]
    for replica in replicas:
        flip_bit(replica)

    assert hash_file(mounts[1] / "file") == digest
    cluster.run_admin("gc", "--wait", "--scrub")
    assert cluster.query_admin("fsck", "--deep")["corrupt_replicas"] == 0
    repaired_bytes = sum(node["repaired_bytes"] for node in cluster.get_status()["nodes"])
    assert repaired_bytes == redundancy.parity_count * replicas[0]["stored_size"]


@pytest.mark.erasure_codes("4+2")
def test_rewrite_heals_a_chunk_whose_replicas_are_all_damaged(cluster, mounts, redundancy):
    content = generate_bytes(MIB)
    digest = write_file(mounts[0] / "original", content)
    cluster.drain(0)
    for replica in locate_replicas(cluster, redundancy, "original"):
        flip_bit(replica)

    with pytest.raises(OSError) as error:
        hash_file(mounts[1] / "original")
    assert error.value.errno == errno.EIO
    result = cluster.run_admin("gc", "--wait", "--scrub", check=False)
    assert result.returncode == 1 and "could not be repaired" in result.stderr
    fsck = cluster.query_admin("fsck", "--deep", check=False)
    assert fsck["corrupt_replicas"] == redundancy.record_count

    write_file(mounts[0] / "after-scrub", content)
    cluster.drain(0)
    for name in ["after-scrub", "original"]:
        assert hash_file(mounts[1] / name) == digest
    cluster.assert_consistent()


@pytest.mark.erasure_codes("4+2")
def test_a_duplicate_of_unnoticed_damage_is_healed_with_its_original(cluster, mounts, redundancy):
    content = generate_bytes(MIB)
    digest = write_file(mounts[0] / "original", content)
    cluster.drain(0)
    for replica in locate_replicas(cluster, redundancy, "original"):
        flip_bit(replica)
    write_file(mounts[0] / "before-scrub", content)
    cluster.drain(0)

    # The leader reads its copy for this duplicate only if no other holder has vouched for its own.
    is_healed = cluster.run_admin("gc", "--wait", "--scrub", check=False).returncode == 0
    fsck = cluster.query_admin("fsck", "--deep", check=False)
    assert fsck["corrupt_replicas"] == (0 if is_healed else redundancy.record_count)
    for name in ["original", "before-scrub"]:
        if is_healed:
            assert hash_file(mounts[1] / name) == digest
        else:
            with pytest.raises(OSError) as error:
                hash_file(mounts[1] / name)
            assert error.value.errno == errno.EIO

    write_file(mounts[0] / "after-scrub", content)
    cluster.drain(0)
    for name in ["after-scrub", "original", "before-scrub"]:
        assert hash_file(mounts[1] / name) == digest
    cluster.assert_consistent()


def test_rewrite_heals_a_sole_copy_whose_damage_is_unknown(start_cluster):
    cluster = start_cluster(replicas=1)
    content = generate_bytes(MIB)
    digest = write_file(cluster.get_mount(0) / "original", content)
    cluster.drain(0)
    flip_bit(cluster.query_admin("info", "/original")["extents"][1]["replicas"][0])
    write_file(cluster.get_mount(0) / "duplicate", content)
    cluster.drain(0)
    for name in ["duplicate", "original"]:
        assert hash_file(cluster.get_mount(1) / name) == digest


def test_gc_fails_while_a_node_with_replicas_is_down(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.kill("node-1")
    result = cluster.run_admin("gc", "--wait", check=False)
    assert result.returncode == 1 and "node-1: it is down" in result.stderr


@pytest.mark.erasure_codes("4+2")
def test_running_node_survives_the_loss_of_a_data_disk(start_cluster):
    cluster = start_cluster(disks=2)
    writer, reader = cluster.get_mount(0), cluster.get_mount(1)
    digests = {}
    for seed in range(30):
        digests[str(seed)] = write_file(writer / str(seed), generate_bytes(256 * KIB, seed))
        cluster.drain(0)
    directories = [path.parent for path in cluster.directory.glob("node-1/**/containers")]
    shutil.rmtree(next(path for path in directories if not (path / "log").exists()))

    digests["later"] = write_file(writer / "later", generate_bytes(8 * MIB, seed=99))
    cluster.drain(0)
    wait_until(lambda: cluster.get_status()["nodes"][1]["repaired_bytes"] > 0)
    cluster.assert_consistent()
    assert {name: hash_file(reader / name) for name in digests} == digests


@pytest.mark.erasure_codes("4+2")
def test_full_pool_refuses_writers_commits_journaled_data_and_recovers(start_cluster, redundancy):
    node_capacity = 192 * MIB // redundancy.data_count
    cluster = start_cluster(
        hosts=3, journal_size="8MiB", node_capacity=node_capacity, fault_injection=True
    )
    writer, reader, absent_host = (cluster.get_mount(index) for index in range(3))
    journaled = generate_bytes(3 * MIB, seed=9999)
    digests = {}

    def try_write(seed):
        try:
            digests[seed] = write_file(writer / str(seed), generate_bytes(512 * KIB, seed))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return False
        return True

    with open(absent_host / "journaled", "wb", buffering=0) as file:
        cluster.drain(2)
        cluster.partition("host-2")
        file.write(journaled)
        os.fsync(file.fileno())
        assert not all(try_write(seed) for seed in range(400))
        assert len(digests) * 512 * KIB > 0.75 * 192 * MIB
        cluster.drain(0)
        cluster.heal("host-2")
    cluster.drain(2)
    assert (reader / "journaled").read_bytes() == journaled

    for seed in list(digests)[::2]:
        (writer / str(seed)).unlink()
        del digests[seed]
    cluster.drain(0)
    with ThreadPoolExecutor() as executor:
        collection = executor.submit(cluster.collect_garbage)
        for seed in range(1000, 1080):
            wait_until(lambda seed=seed: try_write(seed))
        collection.result()
    cluster.drain(0)
    cluster.assert_consistent()
    assert {seed: hash_file(reader / str(seed)) for seed in digests} == digests


def test_info_names_a_holder_that_does_not_answer(start_cluster):
    cluster = start_cluster(hosts=1)
    write_file(cluster.get_mount(0) / "file", os.urandom(64 * KIB))
    cluster.drain(0)
    assert cluster.query_admin("info", "/file")["unavailable_nodes"] == []
    cluster.kill("node-2")
    assert cluster.query_admin("info", "/file")["unavailable_nodes"] == ["node-2"]
    assert "did not answer: node-2" in cluster.run_admin("info", "/file").stdout
