"""flock and fcntl locks across hosts, and the programs that depend on them."""

import concurrent.futures
import contextlib
import fcntl
import os
import signal
import sqlite3
import struct
import subprocess
import time

import pytest

from harness.commands import run_command
from harness.files import MIB, generate_bytes


def lock_description(file, operation):
    """Like flock, with an open-file-description lock."""
    types = {fcntl.LOCK_SH: fcntl.F_RDLCK, fcntl.LOCK_EX: fcntl.F_WRLCK}
    lock_type = types.get(operation & ~fcntl.LOCK_NB, fcntl.F_UNLCK)
    command = fcntl.F_OFD_SETLK if operation & fcntl.LOCK_NB else fcntl.F_OFD_SETLKW
    fcntl.fcntl(file, command, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 0, 0))


LOCK_FUNCTIONS = pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf, lock_description])


def try_lock(lock_file, file, mode, *byte_range):
    try:
        lock_file(file, mode | fcntl.LOCK_NB, *byte_range)
    except BlockingIOError:
        return False
    return True


def run_on_mounts(function, mounts):
    with concurrent.futures.ThreadPoolExecutor(len(mounts)) as pool:
        list(pool.map(function, mounts))


@pytest.fixture
def files(mounts):
    with open(mounts[0] / "lock", "w+b") as first, open(mounts[1] / "lock", "w+b") as second:
        yield first, second


@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])
def test_lock_excludes_another_host_until_close(files, lock_file):
    first, second = files
    assert try_lock(lock_file, first, fcntl.LOCK_EX)
    assert not try_lock(lock_file, second, fcntl.LOCK_SH)
    assert try_lock(lock_file, first, fcntl.LOCK_SH)
    assert try_lock(lock_file, second, fcntl.LOCK_SH)
    assert not try_lock(lock_file, second, fcntl.LOCK_EX)
    first.close()
    assert try_lock(lock_file, second, fcntl.LOCK_EX)


@LOCK_FUNCTIONS
def test_lock_is_free_for_the_next_open_after_close(mounts, lock_file):
    for index in range(40):
        with open(mounts[index // 2 % 2] / "lock", "ab") as file:
            assert try_lock(lock_file, file, fcntl.LOCK_EX)


def test_image_is_unlocked_after_qemu_is_killed(mounts):
    run_command("qemu-img", "create", "-f", "qcow2", mounts[0] / "image", "1M")
    result = run_command("qemu-io", "-c", "sigraise 9", mounts[0] / "image", check=False)
    assert result.returncode == -signal.SIGKILL
    run_command("qemu-img", "check", mounts[1] / "image")


@LOCK_FUNCTIONS
def test_new_file_in_a_new_directory_can_be_locked(mounts, lock_file):
    (mounts[0] / "directory").mkdir()
    for index in range(20):
        with open(mounts[0] / f"directory/{index}", "wb") as file:
            lock_file(file, fcntl.LOCK_EX)


def test_description_lock_outlives_a_duplicate_descriptor(files):
    lock_description(files[0], fcntl.LOCK_EX)
    os.close(os.dup(files[0].fileno()))
    assert not try_lock(lock_description, files[1], fcntl.LOCK_SH)


def test_end_of_a_description_keeps_a_later_lock_of_the_process(files):
    first, second = files
    with open(first.name, "rb") as other:
        fcntl.lockf(other, fcntl.LOCK_SH)
        child = subprocess.Popen(["sleep", "60"], stdin=other)
    fcntl.lockf(first, fcntl.LOCK_EX)
    child.kill()
    child.wait()
    time.sleep(0.3)  # The kernel reports the end of a description asynchronously.
    assert not try_lock(fcntl.lockf, second, fcntl.LOCK_SH)


@pytest.mark.parametrize("operation", [fcntl.LOCK_UN, fcntl.LOCK_SH], ids=["unlock", "downgrade"])
def test_exclusive_lock_ends_after_other_files_are_committed(start_cluster, operation):
    cluster = start_cluster(fault_injection=True)
    writer, reader = cluster.get_mount(0), cluster.get_mount(1)
    pid = cluster.list_targets()["host-0"]["pid"]
    content = generate_bytes(MIB)
    cluster.partition("host-0", rate="1MiB")
    descriptor = os.open(writer / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    (writer / "data").write_bytes(content)
    fcntl.flock(descriptor, operation)
    os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    assert (reader / "data").stat().st_size == len(content)
    assert (reader / "data").read_bytes() == content


def test_byte_ranges_split_and_are_reported(files):
    first, second = files
    fcntl.lockf(first, fcntl.LOCK_EX, 100, 0)
    fcntl.lockf(first, fcntl.LOCK_UN, 10, 40)
    assert try_lock(fcntl.lockf, second, fcntl.LOCK_EX, 10, 40)
    assert not try_lock(fcntl.lockf, second, fcntl.LOCK_EX, 1, 39)
    query = struct.pack("hhqqi", fcntl.F_RDLCK, os.SEEK_SET, 45, 10, 0)
    conflict = struct.unpack("hhqqi", fcntl.fcntl(second, fcntl.F_GETLK, query))
    assert conflict == (fcntl.F_WRLCK, os.SEEK_SET, 50, 50, 0)


def test_signal_ends_a_lock_wait_and_leaves_no_lock(files, mounts):
    fcntl.flock(files[0], fcntl.LOCK_EX)
    command = "flock", "--timeout=0.3", "--conflict-exit-code=42", mounts[1] / "lock", "true"
    assert run_command(*command, check=False, timeout=20).returncode == 42
    fcntl.flock(files[0], fcntl.LOCK_UN)
    assert try_lock(fcntl.flock, files[1], fcntl.LOCK_EX)


@LOCK_FUNCTIONS
def test_held_descriptors_update_a_counter_under_a_lock(mounts, lock_file):
    (mounts[0] / "counter").write_bytes(b"0000")

    def increment_counter(mount):
        with open(mount / "counter", "r+b") as file:
            for _ in range(100):
                lock_file(file, fcntl.LOCK_EX)
                os.pwrite(file.fileno(), b"%04d" % (int(os.pread(file.fileno(), 4, 0)) + 1), 0)
                lock_file(file, fcntl.LOCK_UN)

    run_on_mounts(increment_counter, mounts)
    assert (mounts[0] / "counter").read_bytes() == b"0200"


@pytest.mark.parametrize("size, count", [(8192, 120), (10000, 15), (100, 15)])
def test_append_under_a_lock_hides_no_earlier_append(mounts, size, count):
    expected = b""
    with (
        open(mounts[0] / "log", "a+b", buffering=0) as first,
        open(mounts[1] / "log", "a+b", buffering=0) as second,
    ):
        for index, file in enumerate([first, second] * count):
            block = bytes([index + 1]) * size
            expected += block
            fcntl.flock(file, fcntl.LOCK_EX)
            assert os.pread(file.fileno(), 1, 0) == expected[: min(index, 1)]
            file.write(block)
            offset = max(0, len(expected) - 2 * len(block))
            assert os.pread(file.fileno(), 1, offset) == expected[offset : offset + 1]
            fcntl.flock(file, fcntl.LOCK_UN)
    assert (mounts[0] / "log").read_bytes() == expected


def test_shell_lock_file_serializes_hosts(mounts):
    (mounts[0] / "counter").write_text("0")
    script = """for index in $(seq 30); do
        (flock 9; value=$(cat counter); echo $((value + 1)) >counter) 9>lock
    done"""
    run_on_mounts(lambda mount: run_command("bash", "-ec", script, cwd=mount), mounts * 2)
    assert (mounts[1] / "counter").read_text() == "120\n"


@pytest.mark.parametrize("journal_mode", ["delete", "truncate"])
def test_sqlite_database_is_shared_by_two_hosts(mounts, journal_mode):
    def open_database(mount):
        return contextlib.closing(sqlite3.connect(mount / "db", timeout=120, isolation_level=None))

    def insert_rows(mount):
        with open_database(mount) as database:
            database.execute(f"pragma journal_mode = {journal_mode}")
            for _ in range(40):
                database.execute("begin immediate")
                database.execute("insert into items select count(*), randomblob(3000) from items")
                database.execute("commit")

    with open_database(mounts[0]) as database:
        database.execute("create table items (number integer unique, payload blob)")
        run_on_mounts(insert_rows, mounts)
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert database.execute("select count(*), max(number) from items").fetchone() == (80, 79)


def test_restart_frees_locks_and_keeps_unsent_data(start_cluster):
    cluster = start_cluster(fault_injection=True)
    paths = [cluster.get_mount(index) / "file" for index in range(2)]
    descriptor = os.open(paths[0], os.O_RDWR | os.O_CREAT)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        cluster.partition("host-0")
        os.write(descriptor, b"unsent")
        os.fsync(descriptor)
        cluster.cut_power("host-0")
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    with open(paths[1], "rb") as file:
        assert not try_lock(fcntl.flock, file, fcntl.LOCK_SH)
    cluster.heal("host-0")
    cluster.start("host-0")
    for path in reversed(paths):
        with open(path, "r+b") as file:
            assert try_lock(fcntl.flock, file, fcntl.LOCK_EX)
            assert try_lock(fcntl.lockf, file, fcntl.LOCK_EX)
            assert file.read() == b"unsent"


def test_lock_of_a_restarted_host_ends_after_its_replay(start_cluster):
    cluster = start_cluster(fault_injection=True)
    holder, waiter = (cluster.get_mount(index) for index in range(2))
    descriptor = os.open(holder / "lock", os.O_RDONLY | os.O_CREAT)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with open(waiter / "lock", "rb") as lock_file:
            with open(holder / "data", "wb") as file:
                cluster.partition("host-0")
                size = file.write(os.urandom(3 << 20))
            cluster.kill("host-0")
            cluster.heal("host-0")
            cluster.partition("host-0", rate="128KiB")
            cluster.start("host-0")
            assert not try_lock(fcntl.flock, lock_file, fcntl.LOCK_EX)
            cluster.heal("host-0")
            fcntl.flock(lock_file, fcntl.LOCK_EX)
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    cluster.kill("host-0")
    assert (waiter / "data").stat().st_size == size
