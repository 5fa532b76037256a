"""flock and fcntl locks across hosts, and the programs that depend on them."""

import concurrent.futures
import contextlib
import fcntl
import os
import sqlite3
import struct

import pytest

from harness.commands import run_command

LOCK_FUNCTIONS = pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])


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


@LOCK_FUNCTIONS
def test_lock_excludes_another_host_until_close(files, lock_file):
    first, second = files
    assert try_lock(lock_file, first, fcntl.LOCK_EX)
    assert not try_lock(lock_file, second, fcntl.LOCK_SH)
    assert try_lock(lock_file, first, fcntl.LOCK_SH)
    assert try_lock(lock_file, second, fcntl.LOCK_SH)
    assert not try_lock(lock_file, second, fcntl.LOCK_EX)
    first.close()
    assert try_lock(lock_file, second, fcntl.LOCK_EX)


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
