"""The bytes that a cached append copies to the kernel's size appear at no wrong offset."""

import concurrent.futures
import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_blocks, write_file
from harness.posix import expect_errno, open_descriptor, requires_root
from test_failed_writes import read_status
from test_kernel_size import hold_lock, open_on_each_host

pytestmark = pytest.mark.kernel

APPEND_FLAGS = os.O_RDWR | os.O_APPEND
# Pairs of a file's size and an append's length.
SIZES = [(size, length) for size in (0, 100, 4096) for length in (50, 4096, 10_000)]
CONTENT_AFTER_WRITE = (b"o" + b"X" * mmap.PAGESIZE).ljust(2 * mmap.PAGESIZE, b"o")
APPENDER = """
import mmap, os, sys
buffer = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(flush=True)
input()
try:
    os.writev(int(sys.argv[1]), [sys.argv[3].encode(), buffer])
except OSError as error:
    sys.exit(error.errno)
"""


@contextlib.contextmanager
def delay_write(cluster, descriptor, content, prefix=""):
    """The write takes the inode lock and its offset, and copies `prefix`. `content` follows that,
    but is on host 2, which is paused. Yields the writing process."""
    buffer_path = cluster.get_mount(2) / "buffer"
    buffer_path.write_bytes(content)
    mount_pid = cluster.list_targets()["host-2"]["pid"]
    command = [sys.executable, "-I", "-c", APPENDER, str(descriptor), buffer_path, prefix]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, pass_fds=[descriptor], **options) as appender:
        appender.stdout.readline()
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: "(stopped)" in read_status(mount_pid))
            appender.stdin.write(b"\n")
            time.sleep(0.2)
            yield appender
        finally:
            os.kill(mount_pid, signal.SIGCONT)


@pytest.mark.parametrize(
    "flags, delay", [(APPEND_FLAGS, 5), (os.O_RDWR, 1)], ids=["long_delay", "flag_from_fcntl"]
)
def test_size_does_not_rise_over_the_offset_of_a_delayed_append(start_cluster, flags, delay):
    cluster = start_cluster(hosts=3)
    mounts = [cluster.get_mount(index) for index in range(2)]
    read_end, write_end = os.pipe()

    def splice_log():
        with open_descriptor(mounts[0] / "log", os.O_RDONLY) as reader:
            return os.splice(reader, write_end, 11)

    with (
        open(read_end, "rb", buffering=0) as pipe,
        open(write_end, "wb"),
        open_on_each_host(mounts, flags) as (local, remote),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        fcntl.fcntl(local, fcntl.F_SETFL, os.O_APPEND)
        os.write(remote, b"old ")
        assert (mounts[0] / "log").read_bytes() == b"old "
        with delay_write(cluster, local, b"LOCAL"):
            os.write(remote, b"remote ")
            splice = pool.submit(splice_log)
            concurrent.futures.wait([splice], timeout=delay)
        assert pipe.read(splice.result()) == b"old remote "
    assert (mounts[0] / "log").read_bytes() == b"old remote LOCAL"


def test_seek_of_an_appender_does_not_await_its_own_inode_lock(mounts):
    seconds = []
    with open_on_each_host(mounts, APPEND_FLAGS) as (local, remote):
        for size in range(1, 4):
            os.write(remote, b"x")
            start_time = time.monotonic()
            wait_until(lambda size=size: os.lseek(local, 0, os.SEEK_END) == size)
            seconds.append(time.monotonic() - start_time)
    assert sorted(seconds)[1] < 4


def overwrite_directly(descriptor):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    os.pwrite(descriptor, b"o", 0)


@pytest.mark.parametrize(
    "change_file",
    [
        lambda descriptor: os.fchmod(descriptor, 0o600),
        lambda descriptor: os.setxattr(descriptor, "user.name", b"value"),
        lambda descriptor: os.posix_fallocate(descriptor, 0, 1),
        pytest.param(overwrite_directly, marks=requires_root),
    ],
    ids=["chmod", "setxattr", "fallocate", "direct_write"],
)
def test_growth_overtakes_a_change_that_waits_under_the_inode_lock(mounts, change_file):
    with (
        open_on_each_host(mounts, APPEND_FLAGS) as (local, remote),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with hold_lock(remote):
            os.write(remote, b"old ")
            assert os.fstat(local).st_size == 4
            change = pool.submit(change_file, local)
            time.sleep(0.5)
            os.write(remote, b"new")
            assert (mounts[0] / "log").stat().st_size == 7
            assert os.pread(local, 100, 0) == b"old new"
            assert not change.done()
        change.result()


def test_ioctl_that_opens_under_the_inode_lock_ends(mounts):
    set_flags_command = 0x40086602  # FS_IOC_SETFLAGS.
    with open_on_each_host(mounts, APPEND_FLAGS) as (local, remote):
        os.write(remote, b"remote")
        script = f"import fcntl; fcntl.ioctl({local}, {set_flags_command}, bytes(8))"
        subprocess.run([sys.executable, "-c", script], pass_fds=[local], timeout=20, check=False)
        assert (mounts[0] / "log").read_bytes() == b"remote"


@requires_root
def test_ioctl_that_opens_under_the_inode_lock_gets_no_estale(mounts):
    with open_on_each_host(mounts, APPEND_FLAGS) as (local, remote):
        os.write(remote, b"remote")
        command = [sys.executable, "-c", f"import fcntl; fcntl.ioctl({local}, 0x40086602, b'0')"]
        result = subprocess.run(command, pass_fds=[local], timeout=20, capture_output=True)
        assert b"Stale" not in result.stderr


def fill_pool(mount):
    name = f"filler-{len(os.listdir(mount))}"
    with expect_errno(errno.ENOSPC):
        write_file(mount / name, generate_blocks(512 * MIB, name))


def append_until_refused(mount, descriptor, size, data):
    """A full pool can accept a write while a leader lacks the space report of a node."""
    for _ in range(3):
        try:
            count = os.write(descriptor, data)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return
        assert os.pread(descriptor, len(data) + 1, size) == data[:count]
        os.ftruncate(descriptor, size)
        fill_pool(mount)
    pytest.fail("the full pool has accepted three appends")


def test_growth_exposes_no_append_that_a_full_pool_has_refused(start_cluster):
    cluster = start_cluster(node_capacity="128MiB", journal_size="8MiB")
    mount, remote_mount = cluster.get_mount(0), cluster.get_mount(1)
    with contextlib.ExitStack() as stack:
        descriptors = []
        for index, (size, _) in enumerate(SIZES):
            path = mount / str(index)
            path.write_bytes(b"o" * size)
            descriptors.append(stack.enter_context(open_descriptor(path, APPEND_FLAGS)))
        cluster.drain(0)
        fill_pool(mount)
        for descriptor, (size, length) in zip(descriptors, SIZES, strict=True):
            append_until_refused(mount, descriptor, size, b"X" * length)
    for index, (size, _) in enumerate(SIZES):
        assert (mount / str(index)).read_bytes() == b"o" * size
    for index, (size, _) in enumerate(SIZES):
        os.truncate(remote_mount / str(index), 20_000)
        assert (mount / str(index)).read_bytes() == (b"o" * size).ljust(20_000, b"\0")


@pytest.mark.parametrize("is_refused", [False, True], ids=["misplaced", "refused"])
def test_growth_exposes_no_page_that_an_append_has_left_beyond_the_size(start_cluster, is_refused):
    cluster = start_cluster(write_wait="1s")
    mounts = [cluster.get_mount(index) for index in range(2)]
    with open_on_each_host(mounts, APPEND_FLAGS) as (local, remote):
        for size, length in SIZES:
            os.ftruncate(remote, 0)
            os.write(remote, b"o" * size)
            expected = (mounts[0] / "log").read_bytes() + b"remote"
            os.write(remote, b"remote")
            if is_refused:
                with hold_lock(remote), expect_errno(errno.EBUSY):
                    os.write(local, b"X" * length)
            else:
                record = os.urandom(length)
                os.write(local, record)
                expected += record
            os.write(remote, b"n" * 20_000)
            assert (mounts[0] / "log").read_bytes() == expected + b"n" * 20_000


@contextlib.contextmanager
def open_in_full_pool(path, flags):
    """`close` may give ENOSPC if the journal is full too (docs/development/data-path.md)."""
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        try:
            os.close(descriptor)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def write_back_first_page(cluster, descriptor, mapping):
    """Returns once the file has the bytes that a delayed write has copied into that page."""
    mapping[:1] = b"o"
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # Starts the writeback.
    wait_until(lambda: (cluster.get_mount(1) / "file").read_bytes().startswith(b"oX"))


@pytest.mark.parametrize("is_written_back", [True, False])
def test_file_has_the_bytes_of_a_write_only_if_it_succeeds(start_cluster, is_written_back):
    """The pool becomes full between the write's copy and its request."""
    cluster = start_cluster(hosts=3, node_capacity="128MiB", journal_size="8MiB")
    path = cluster.get_mount(0) / "file"
    content = b"o" * 2 * mmap.PAGESIZE
    path.write_bytes(content)
    with open_in_full_pool(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:] == content
        with delay_write(cluster, descriptor, b"X", prefix="X" * mmap.PAGESIZE) as writer:
            wait_until(lambda: mapping[:1] == b"X")
            if is_written_back:
                write_back_first_page(cluster, descriptor, mapping)
            with expect_errno(errno.ENOSPC):
                write_file(path.with_name("filler"), generate_blocks(512 * MIB))
    assert writer.returncode == (0 if is_written_back else errno.ENOSPC)
    if is_written_back:
        content = CONTENT_AFTER_WRITE
    with open_in_full_pool(path, os.O_RDONLY) as descriptor:
        assert os.read(descriptor, len(content) + 1) == content
