"""The mount's system calls on its own files do not deadlock with its requests."""

import concurrent.futures
import fcntl
import mmap
import os
import pathlib
import time

import pytest

from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel


def test_link_in_the_root_follows_a_remote_append(mounts):
    """The call holds the root's lock, which the first lookup of an own node needs."""
    path, remote_path = (mount / "file" for mount in mounts)
    remote_path.write_bytes(b"first")
    with open_descriptor(path, os.O_RDONLY) as reader:
        assert os.read(reader, 100) == b"first"
        with open(remote_path, "ab") as file:
            file.write(b"second")
        # No lookup reveals the append earlier. `src_dir_fd` selects linkat.
        os.link(f"/proc/self/fd/{reader}", mounts[0] / "link", src_dir_fd=reader)
        assert os.fstat(reader).st_size == 11
        assert os.read(reader, 100) == b"second"


def test_eviction_during_a_blocked_writeback_leaves_the_address_space_unlocked(cluster, mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    path.write_bytes(b"x" * 5000)
    # Resetting the peak memory use takes the same lock as an allocation by the mount.
    reset_path = pathlib.Path(f"/proc/{cluster.list_targets()['host-0']['pid']}/clear_refs")
    with (
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.flock(file, fcntl.LOCK_UN)
        with open_descriptor(remote_path, os.O_WRONLY):
            assert path.read_bytes() == mapping[:]
            mapping[:1] = b"y"
            # An open for writing evicts the last page.
            second_open = pool.submit(os.open, path, os.O_WRONLY)
            time.sleep(1)
            pool.submit(reset_path.write_text, "5").result(timeout=10)
        os.close(second_open.result())
        try:
            mapping.flush()
            expected = b"y"
        except OSError:
            expected = b"x"
    assert remote_path.read_bytes()[:1] == expected
