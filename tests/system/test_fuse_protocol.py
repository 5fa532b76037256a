"""Behaviour that a filesystem loses if it relies on the defaults of the FUSE protocol."""

import concurrent.futures
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct

import pytest

from harness.commands import run_command
from harness.files import GIB
from harness.posix import KERNEL_VERSION, expect_errno, open_descriptor, requires_root, run_as_user

FICLONE = 0x40049409


def write_through_mapping(descriptor, content):
    os.ftruncate(descriptor, len(content))
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = content
    mapping.flush()
    return mapping  # Its end would close a descriptor.


def write_and_close_duplicate(descriptor, content):
    os.close(os.dup(descriptor))
    os.write(descriptor, content)
    os.close(os.dup(descriptor))


@pytest.mark.parametrize(
    "flags, write_content",
    [
        (os.O_WRONLY | os.O_SYNC, os.write),
        (os.O_RDWR | os.O_DSYNC, os.write),
        (os.O_WRONLY, lambda descriptor, data: os.pwritev(descriptor, [data], 0, os.RWF_DSYNC)),
        (os.O_RDWR, write_through_mapping),
        (os.O_WRONLY, write_and_close_duplicate),
    ],
    ids=["O_SYNC", "O_DSYNC", "RWF_DSYNC", "msync", "duplicate"],
)
def test_write_is_durable_without_fsync(start_cluster, flags, write_content):
    cluster = start_cluster(fault_injection=True)
    pid = cluster.list_targets()["host-0"]["pid"]
    descriptor = os.open(cluster.get_mount(0) / "file", flags | os.O_CREAT)
    cluster.partition("host-0")
    result = write_content(descriptor, b"content")
    os.kill(pid, signal.SIGKILL)  # Before the mount's timer syncs the journal.
    cluster.cut_power("host-0")
    del result
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    cluster.heal("host-0")
    cluster.start("host-0")
    assert (cluster.get_mount(1) / "file").read_bytes() == b"content"


@requires_root
def test_mount_below_a_directory_survives_revocations_and_a_node_failure(cluster, mounts):
    (mounts[0] / "directory").mkdir()
    run_command("mount", "-t", "tmpfs", "none", mounts[1] / "directory")
    marker = mounts[1] / "directory/marker"
    marker.touch()
    for index in range(3):
        (mounts[0] / str(index)).touch()
        assert marker.exists()
        cluster.kill(f"node-{index}")
        assert marker.exists()
        cluster.start(f"node-{index}")


@pytest.mark.kernel
def test_dirty_mapped_page_is_written_back_before_the_ownership_moves(mounts):
    (mounts[0] / "file").write_bytes(b"0000")
    with open(mounts[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        fcntl.flock(file, fcntl.LOCK_EX)
        mapping[:2] = b"11"
        fcntl.flock(file, fcntl.LOCK_UN)
        with open(mounts[1] / "file", "r+b") as remote:
            remote.write(b"2")
    assert [(mount / "file").read_bytes() for mount in mounts] == [b"2100"] * 2


@pytest.mark.kernel
def test_descriptor_without_the_ownership_dirties_no_page_and_blocks_no_reader(mounts):
    owner_path, path = (mount / "file" for mount in mounts)
    owner_path.write_bytes(b"old")
    with (
        open(owner_path, "r+b") as owner,
        open_descriptor(path, os.O_RDWR) as descriptor,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with expect_errno(errno.ENODEV):
            mmap.mmap(descriptor, 0)
        with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE) as mapping:
            assert mapping[:] == b"old"
        write = pool.submit(os.write, descriptor, b"new")
        with pytest.raises(TimeoutError):
            write.result(timeout=0.3)
        with open_descriptor(path, os.O_RDONLY) as reader:
            assert os.read(reader, 10) == b"old"
            assert not write.done()
            # Before Linux 6.16, a close takes the inode lock, and so waits for the write.
            if KERNEL_VERSION < (6, 16):
                owner.close()
        assert owner.closed or not write.done()
        owner.close()
        write.result()
    assert owner_path.read_bytes() == b"new"


def test_listing_resumes_at_a_saved_offset_after_remote_removals(mounts):
    def read_entry():
        """The buffer holds one entry, so the kernel discards the rest of each reply."""
        buffer = ctypes.create_string_buffer(32)
        if ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer)) == 0:
            return None
        return buffer.raw[19:].split(b"\0")[0].decode(), os.lseek(descriptor, 0, os.SEEK_CUR)

    for index in range(50):
        (mounts[0] / str(index)).touch()
    with open_descriptor(mounts[1], os.O_RDONLY) as descriptor:
        entries = list(iter(read_entry, None))
        assert sorted(name for name, _ in entries) == sorted([".", "..", *map(str, range(50))])
        for name, _ in entries[10:21]:
            (mounts[0] / name).unlink()
        os.lseek(descriptor, entries[20][1], os.SEEK_SET)
        assert list(iter(read_entry, None)) == entries[21:]


@requires_root
def test_permissions_are_not_checked_after_the_open(mounts):
    mounts[0].chmod(0o777)
    assert run_as_user(mounts[0], "umask 777; { echo first; echo second; } >file")
    assert not run_as_user(mounts[1], "echo third >>file")
    assert (mounts[1] / "file").read_text() == "first\nsecond\n"


@requires_root
@pytest.mark.parametrize("mode", ["ab", "r+b", "wb"])
def test_write_removes_file_capabilities(mounts, mode):
    (mounts[0] / "file").write_bytes(b"program")
    os.setxattr(mounts[0] / "file", "security.capability", struct.pack("<5I", 2 << 24, 1, 0, 0, 0))
    with open(mounts[1] / "file", mode) as file:
        file.write(b"x")
    assert os.listxattr(mounts[0] / "file") == []


def test_unsupported_calls_fail_and_a_copy_continues_beyond_4_gib(mounts):
    with expect_errno(errno.EOPNOTSUPP):
        os.open(mounts[0], os.O_TMPFILE | os.O_WRONLY)
    with open(mounts[0] / "source", "w+b") as source, open(mounts[0] / "copy", "wb") as copy:
        os.pwrite(source.fileno(), b"end", 9 * GIB)
        with expect_errno(errno.EOPNOTSUPP):
            fcntl.ioctl(copy, FICLONE, source.fileno())
        while os.copy_file_range(source.fileno(), copy.fileno(), 16 * GIB):
            pass
    with open_descriptor(mounts[1] / "copy", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 10, 9 * GIB - 1) == b"\0end"
