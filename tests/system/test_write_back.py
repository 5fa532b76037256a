"""Data that is durable only on its host reaches the hive."""

import contextlib
import mmap
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

from harness.commands import HIVEFS, run_command, wait_until
from harness.files import KIB, MIB, assert_trees_equal, generate_blocks, generate_bytes
from harness.files import hash_file, write_file
from harness.offline_writes import open_while_partitioned, write_durably
from harness.threads import repeat_in_threads

VISIBILITY_TIMEOUT = 10


def restart_and_drain(cluster):
    start_time = time.monotonic()
    cluster.start("host-0")
    cluster.drain(0, timeout=VISIBILITY_TIMEOUT)
    assert time.monotonic() - start_time < VISIBILITY_TIMEOUT


def fill_journal(cluster, names, block_size, host_index=0):
    """Appends to `names` on a partitioned host until it blocks. Returns the confirmed content."""
    confirmed = {name: bytearray() for name in names}
    generator = random.Random(1 + host_index // 2)  # Pairs of hosts write equal data.

    def append_blocks(descriptors):
        while True:
            for name, descriptor in descriptors.items():
                block = generator.randbytes(block_size)
                write_durably(descriptor, block, len(confirmed[name]))
                confirmed[name] += block

    def is_writer_blocked():
        previous_size = sum(map(len, confirmed.values()))
        time.sleep(3)
        return sum(map(len, confirmed.values())) == previous_size

    pid = cluster.list_targets()[f"host-{host_index}"]["pid"]
    with (
        ThreadPoolExecutor() as executor,
        open_while_partitioned(cluster, names, host_index) as descriptors,
    ):
        writer = executor.submit(append_blocks, descriptors)
        try:
            wait_until(is_writer_blocked, timeout=90)
            assert not writer.done(), writer.exception()
        finally:
            # A child process would close its copies of the descriptors, and so wait for space too.
            os.kill(pid, signal.SIGKILL)
    return confirmed


def test_fsynced_files_of_a_partitioned_host_arrive_after_a_power_cut(start_cluster):
    cluster = start_cluster(fault_injection=True)
    contents = {f"file-{index}": generate_bytes(1 + 37 * index, index) for index in range(1000)}
    with open_while_partitioned(cluster, contents) as descriptors:
        for name, content in contents.items():
            write_durably(descriptors[name], content)
        for name, content in contents.items():
            os.posix_fadvise(descriptors[name], 0, 0, os.POSIX_FADV_DONTNEED)
            assert os.pread(descriptors[name], MIB, 0) == content
    restart_and_drain(cluster)
    for name, content in contents.items():
        assert (cluster.get_mount(1) / name).read_bytes() == content


def test_heavy_reads_do_not_displace_uncommitted_data(start_cluster):
    cluster = start_cluster(fault_injection=True, journal_size="32MiB")
    writer, reader = cluster.get_mount(0), cluster.get_mount(1)
    old_hash = write_file(reader / "old", generate_blocks(96 * MIB, 1))
    cluster.partition("host-0", rate="16MiB")
    new_hash = write_file(writer / "new", generate_blocks(24 * MIB, 2))
    assert hash_file(writer / "old") == old_hash
    cluster.drain(0, timeout=VISIBILITY_TIMEOUT)
    assert hash_file(reader / "new") == new_hash


def test_a_slow_link_slows_the_writer_and_keeps_the_lag_bounded(start_cluster):
    cluster = start_cluster(fault_injection=True)
    cluster.partition("host-0", rate="2MiB")
    expected_hash = write_file(cluster.get_mount(0) / "file", generate_blocks(28 * MIB))
    cluster.drain(0, timeout=VISIBILITY_TIMEOUT)
    assert hash_file(cluster.get_mount(1) / "file") == expected_hash


@pytest.mark.parametrize("method", ["unmount", "sigterm"])
def test_stopping_a_mount_delivers_its_backlog(start_cluster, method):
    cluster = start_cluster(fault_injection=True)
    pid = cluster.list_targets()["host-0"]["pid"]
    cluster.partition("host-0", rate="2MiB")
    run_command("cp", "-R", "/usr/include/linux", cluster.get_mount(0) / "tree")
    if method == "unmount":
        run_command("fusermount3", "-u", cluster.get_mount(0))
    else:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: cluster.list_targets()["host-0"]["state"] != "running")
    assert_trees_equal("/usr/include/linux", cluster.get_mount(1) / "tree")


@pytest.mark.parametrize("cuts_power", [False, True])
def test_namespace_changes_keep_their_order_on_a_slow_link(start_cluster, cuts_power):
    cluster = start_cluster(fault_injection=True, write_wait="2s")
    cluster.partition("host-0", delay_ms=100)
    base = cluster.get_mount(0) / "base"
    (base / "directory").mkdir(parents=True)
    (base / "directory/file").write_bytes(generate_bytes(MIB, 1))
    (base / "directory").rename(base / "renamed")
    shutil.rmtree(base / "renamed")
    (base / "output").mkdir()
    (base / "output/target").touch()
    expected_hash = write_file(base / "output/temporary", generate_bytes(MIB, 2))
    (base / "output/temporary").rename(base / "output/target")
    run_command("sync", base / "output")
    if cuts_power:
        cluster.cut_power("host-0")
        cluster.heal("host-0")
        restart_and_drain(cluster)
    base = cluster.get_mount(1) / "base"
    assert sorted(base.rglob("*")) == [base / "output", base / "output/target"]
    assert hash_file(base / "output/target") == expected_hash
    shutil.rmtree(base)


def test_a_log_continues_across_an_outage_of_all_nodes(cluster, mounts):
    expected = bytearray()
    with open(mounts[0] / "log", "ab", buffering=0) as log:

        def append_lines(duration):
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                line = f"line at offset {len(expected)}\n".encode()
                log.write(line)
                os.fsync(log.fileno())
                expected.extend(line)
                time.sleep(0.001)

        append_lines(0.5)
        cluster.kill("node-*")
        append_lines(7)
        cluster.start("node-*")
        append_lines(2)
        cluster.drain(0, timeout=VISIBILITY_TIMEOUT)
        assert (mounts[1] / "log").read_bytes() == expected


def test_a_full_journal_survives_power_cuts_during_its_replay(start_cluster):
    cluster = start_cluster(fault_injection=True, journal_size="32MiB")
    confirmed = fill_journal(cluster, [f"file-{index}" for index in range(8)], 300 * KIB)
    assert sum(map(len, confirmed.values())) > 22 * MIB
    cluster.partition("host-0", rate="8MiB")
    generator = random.Random(2)
    for seed in range(10):
        command = [HIVEFS, "cluster", "start", cluster.directory, "host-0"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            wait_until(lambda: cluster.list_targets()["host-0"]["state"] == "running", interval=0)
            time.sleep(generator.random() ** 2)
            cluster.cut_power("host-0", seed=seed)
    cluster.heal("host-0")
    restart_and_drain(cluster)
    for name, content in confirmed.items():
        assert (cluster.get_mount(1) / name).read_bytes().startswith(content)
    cluster.assert_consistent()


def test_full_journals_replay_after_a_power_cut_of_all_nodes(start_cluster):
    host_count = 6
    cluster = start_cluster(fault_injection=True, hosts=host_count + 1, journal_size="8MiB")
    bystander = cluster.get_mount(host_count)
    write_file(bystander / "stable", b"stable")
    # Separate processes, so that no command inherits the descriptor of another full journal.
    with ProcessPoolExecutor(host_count) as executor:
        fills = [
            executor.submit(fill_journal, cluster, [f"file-{index}"], 300 * KIB, index)
            for index in range(host_count)
        ]

    def check_size():
        assert (bystander / "stable").stat().st_size == len(b"stable")
        time.sleep(0.01)

    with repeat_in_threads(check_size, 1):
        cluster.cut_power("node-*")
        cluster.start("node-*")
        cluster.start("host-*")
        for index in range(host_count):
            cluster.drain(index, timeout=VISIBILITY_TIMEOUT)
    status = cluster.get_status()
    # A shard needs one election, and may have a split vote and a move to its preferred leader.
    assert 0 < sum(node["election_count"] for node in status["nodes"]) <= 3 * status["shard_count"]
    for fill in fills:
        for name, content in fill.result().items():
            assert len(content) > 4 * MIB
            assert (bystander / name).read_bytes().startswith(content)
    cluster.assert_consistent()


def test_a_journal_full_of_tiny_records_replays_in_time(start_cluster):
    cluster = start_cluster(fault_injection=True, journal_size="16MiB")
    confirmed = fill_journal(cluster, [f"file-{index}" for index in range(900)], 50)
    assert all(confirmed.values())
    restart_and_drain(cluster)
    assert set(os.listdir(cluster.get_mount(0))) == set(confirmed)
    for name, content in confirmed.items():
        assert (cluster.get_mount(1) / name).read_bytes().startswith(content)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_a_journal_works_on_a_full_volume(start_cluster):
    cluster = start_cluster(journal_size="8MiB")
    cluster.kill("host-0")
    volume = cluster.directory / "host-0"
    run_command("mount", "-t", "tmpfs", "-o", "size=10m", "tmpfs", volume)
    cluster.start("host-0")
    hashes = {"before": write_file(cluster.get_mount(0) / "before", generate_blocks(100 * MIB, 1))}
    with contextlib.suppress(OSError):
        (volume / "filler").write_bytes(bytes(10 * MIB))
    assert shutil.disk_usage(volume).free == 0
    cluster.kill("host-0")
    cluster.start("host-0")
    hashes["after"] = write_file(cluster.get_mount(0) / "after", generate_blocks(20 * MIB, 2))
    assert {name: hash_file(cluster.get_mount(1) / name) for name in hashes} == hashes


def test_throttling_keeps_the_parts_of_a_direct_append_in_order(mounts):
    content = random.Random(1).randbytes(96 * MIB)
    with mmap.mmap(-1, len(content)) as aligned_buffer:
        aligned_buffer[:] = content
        descriptor = os.open(mounts[0] / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
        assert os.write(descriptor, aligned_buffer) == len(content)
        os.close(descriptor)
    is_equal = (mounts[1] / "log").read_bytes() == content
    assert is_equal
