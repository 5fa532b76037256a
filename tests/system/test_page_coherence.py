"""The kernel's pages follow other hosts' changes, and this host's uncached ones."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from harness.commands import run_command, wait_until
from harness.files import MIB, generate_bytes
from harness.posix import expect_errno, open_descriptor, requires_root
from harness.threads import repeat_in_threads

VISIBILITY_TIMEOUT = 10
IN_ALL_EVENTS = 0xFFF

PROGRAM_SOURCE = """
#include <stdio.h>
static const char table[1 << 25] = {[1 << 24] = VERSION};
int main(int argc, char** argv) {
  printf("code %d\\n", VERSION);
  fflush(stdout);
  getchar();
  printf("data %d\\n", table[argc << 24]);
}
"""


def overwrite_file(path, content):
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        assert os.write(descriptor, content) == len(content)


@pytest.mark.kernel
def test_host_reads_its_own_write_after_readers_refilled_the_pages(start_cluster):
    """To map a direct descriptor, the kernel drops all pages, also those of a write in progress."""
    cluster = start_cluster(fault_injection=True)
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    path.write_bytes(b"x" * MIB)
    with contextlib.ExitStack() as stack:
        with open(remote_path, "r+b"):
            direct = stack.enter_context(open_descriptor(path, os.O_RDWR))
        with expect_errno(errno.ENODEV):
            mmap.mmap(direct, MIB)
        cached = stack.enter_context(open_descriptor(path, os.O_RDWR))
        mapping = stack.enter_context(mmap.mmap(cached, MIB))
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        cluster.partition("host-0", rate="1MiB")  # The host delays each write.
        for seed in range(9):
            content = generate_bytes(MIB, seed)
            write = pool.submit(os.pwrite, cached, content, 0)
            time.sleep(0.1)
            stack.enter_context(mmap.mmap(direct, MIB, mmap.MAP_PRIVATE))
            mapping.find(b"refill")
            assert write.result() == MIB
            is_equal = mapping[:] == os.pread(cached, MIB, 0) == content
            assert is_equal


@pytest.mark.kernel
def test_descriptor_and_mapping_follow_a_remote_overwrite(mounts):
    for name in ("read", "mapped"):
        (mounts[0] / name).write_bytes(b"frame 1")
    with (
        open_descriptor(mounts[1] / "read", os.O_RDONLY) as descriptor,
        open_descriptor(mounts[1] / "mapped", os.O_RDONLY) as mapped_descriptor,
        mmap.mmap(mapped_descriptor, 7, prot=mmap.PROT_READ) as mapping,
    ):
        assert os.pread(descriptor, 7, 0) == mapping[:] == b"frame 1"
        for name in ("read", "mapped"):
            overwrite_file(mounts[0] / name, b"frame 2")
        wait_until(
            lambda: os.pread(descriptor, 7, 0) == mapping[:] == b"frame 2",
            timeout=VISIBILITY_TIMEOUT,
        )


@pytest.mark.kernel
def test_running_program_keeps_its_version_after_a_remote_overwrite(mounts, tmp_path):
    for version in ("1", "2"):
        command = ["cc", f"-DVERSION={version}", "-x", "c", "-o", tmp_path / version, "-"]
        subprocess.run(command, input=PROGRAM_SOURCE.encode(), check=True)
    remote_path, path = (mount / "program" for mount in mounts)
    run_command("cp", tmp_path / "1", remote_path)
    with subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"code 1\n"
        run_command("cp", tmp_path / "2", remote_path)
        assert subprocess.check_output([path], input=b"") == b"code 2\ndata 2\n"
        assert path.stat().st_ino == remote_path.stat().st_ino
        assert process.communicate()[0] == b"data 1\n"
    assert path.read_bytes() == (tmp_path / "2").read_bytes()


@requires_root
@pytest.mark.kernel
def test_bind_mount_follows_truncations_after_the_mount_point_is_gone(mounts, tmp_path):
    bind_path = tmp_path / "bind"
    bind_path.mkdir()
    run_command("mount", "--bind", "--make-private", mounts[1], bind_path)
    run_command("umount", "-i", mounts[1])
    for size in (5000, 4096, 1):
        (mounts[0] / "file").write_bytes(b"a" * 20000)
        with open(bind_path / "file", "a+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            assert os.pread(file.fileno(), MIB, 0) == b"a" * 20000
            fcntl.flock(file, fcntl.LOCK_UN)
            (mounts[0] / "file").write_bytes(b"b" * size)
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"c")
            assert os.pread(file.fileno(), 8000, 0) == b"b" * size + b"c"
            assert file.tell() == size + 1
    run_command("umount", "-i", bind_path)


@pytest.mark.kernel
def test_outdated_mapped_page_does_not_overwrite_a_remote_write(mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    path.write_bytes(b"0000")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.flock(file, fcntl.LOCK_UN)
        overwrite_file(remote_path, b"1")
        assert path.read_bytes() == mapping[:] == b"1000"
        overwrite_file(remote_path, b"2")
        mapping[3:] = b"m"
        try:
            mapping.flush()
            expected = b"200m"
        except OSError:
            expected = b"2000"
    assert [path.read_bytes(), remote_path.read_bytes()] == [expected] * 2


@pytest.mark.kernel
def test_store_to_a_refilled_page_does_not_revert_a_waiting_write(mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    path.write_bytes(b"." * 8192)
    with (
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.flock(file, fcntl.LOCK_UN)
        with open_descriptor(remote_path, os.O_WRONLY):
            assert path.read_bytes() == mapping[:]
            write = pool.submit(os.pwrite, file.fileno(), b"write", 0)
            time.sleep(1)
            mapping[5:10] = b"store"
        assert write.result() == 5
        mapping.flush()
    assert [path.read_bytes()[:10], remote_path.read_bytes()[:10]] == [b"writestore"] * 2


@pytest.mark.kernel
def test_stores_under_a_lock_reach_the_next_holder(mounts):
    (mounts[0] / "counter").write_bytes(b"\0")
    with contextlib.ExitStack() as stack:
        holders = []
        for mount in mounts:
            file = stack.enter_context(open(mount / "counter", "r+b"))
            holders.append((file, stack.enter_context(mmap.mmap(file.fileno(), 0))))
            fcntl.flock(file, fcntl.LOCK_SH)
            fcntl.flock(file, fcntl.LOCK_UN)
        for file, mapping in holders * 20:
            fcntl.flock(file, fcntl.LOCK_EX)
            mapping[0] += 1
            fcntl.flock(file, fcntl.LOCK_UN)
    assert (mounts[0] / "counter").read_bytes() == bytes([40])


def test_prefetching_is_invisible_to_inotify_watchers_of_the_root(mounts):
    content = generate_bytes(48 * MIB)
    (mounts[0] / "file").write_bytes(content)
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0) as watcher:
        assert libc.inotify_add_watch(watcher.fileno(), bytes(mounts[1]), IN_ALL_EVENTS) > 0
        is_equal = (mounts[1] / "file").read_bytes() == content
        names = set()
        # inotify(7) calls this size sufficient for any event.
        while events := watcher.read(16 + 256):
            while events:
                end = 16 + int.from_bytes(events[12:16], sys.byteorder)
                names.add(events[16:end].rstrip(b"\0"))
                events = events[end:]
    assert is_equal and names - {b""} == {b"file"}


def test_prefetching_breaks_no_lease(mounts):
    content = generate_bytes(48 * MIB)
    (mounts[0] / "file").write_bytes(content)
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with open(mounts[1] / "file", "rb") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            is_equal = file.read() == content
            assert is_equal and fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK
    finally:
        signal.signal(signal.SIGIO, previous_handler)


def test_reads_see_no_zeros_while_a_thread_truncates_through_their_descriptor(mounts):
    with open_descriptor(mounts[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:

        def check_content():
            assert os.pread(descriptor, 8192, 0).find(0) == -1

        with repeat_in_threads(check_content, 3):
            for _ in range(1500):
                os.pwrite(descriptor, b"x" * 8192, 0)
                os.ftruncate(descriptor, 100)


@pytest.mark.kernel
def test_truncating_open_waits_for_all_requests_of_a_write(start_cluster):
    cluster = start_cluster(fault_injection=True)
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    content = generate_bytes(96 * MIB)
    with (
        open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        cluster.partition("host-0", rate="1MiB")  # The journal has no space for all of `content`.
        write = pool.submit(os.write, descriptor, content)
        wait_until(lambda: os.fstat(descriptor).st_blocks > 0)  # The size rises with the return.
        truncation = pool.submit(path.write_bytes, b"")
        time.sleep(2)
        is_write_pending = not write.done()
        cluster.heal("host-0")
        assert is_write_pending and write.result() == len(content)
        truncation.result()
    assert [path.stat().st_size, remote_path.stat().st_size] == [0, 0]


def test_seek_to_the_end_follows_a_truncation_by_another_process(mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    run_command("truncate", "-s", "5000", path)
    with open_descriptor(path, os.O_WRONLY | os.O_TRUNC) as descriptor:
        assert os.lseek(descriptor, 0, os.SEEK_END) == 0
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        run_command("truncate", "-s", "5000", path)
        time.sleep(1)
        os.truncate(remote_path, 10)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 10


@pytest.mark.parametrize(
    "function, arguments", [(os.setxattr, ("user.name", b"value")), (os.chmod, (0o600,))]
)
def test_read_of_a_truncated_file_overtakes_a_blocked_change(start_cluster, function, arguments):
    """The change holds the inode lock, and fails with EBUSY if the read waits for that lock."""
    cluster = start_cluster(write_wait="10s")
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    remote_path.write_bytes(b"x" * 5000)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit(os.utime, path, (1, 1)).result()  # Its reply assigns the size 5000.
        with open_descriptor(remote_path, os.O_WRONLY) as descriptor:
            change = pool.submit(function, path, *arguments)
            time.sleep(0.5)
            os.ftruncate(descriptor, 10)
            assert path.read_bytes() == b"x" * 10
            assert not change.done()
        change.result()


def test_xattr_change_after_a_remote_truncation_does_not_await_its_own_lock(mounts):
    """The reply to chown assigns the old size, and setxattr checks permissions under the lock."""
    path, remote_path = (mount / "file" for mount in mounts)
    remote_path.write_bytes(b"x" * 5000)
    os.chown(path, -1, 5)
    os.truncate(remote_path, 10)
    os.chown(remote_path, -1, 6)
    run_command("setfattr", "--name=user.name", "--value=value", path, timeout=10)
    assert path.read_bytes() == b"x" * 10


def test_appenders_with_held_descriptors_take_turns(start_cluster):
    cluster = start_cluster(write_wait="10s")
    paths = [cluster.get_mount(index) / "log" for index in range(2)]
    records = [b"a" * (2 * MIB + 7) + b"\n", b"b\n"]

    def append_records(file, record):
        for _ in range(20):
            assert file.write(record) == len(record)
            time.sleep(0.005)

    with (
        open(paths[0], "ab", buffering=0) as first,
        open(paths[1], "ab", buffering=0) as second,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        list(pool.map(append_records, (first, second), records))
    lengths = sorted(map(len, paths[0].read_bytes().splitlines(keepends=True)))
    assert lengths == sorted(map(len, records * 20))
