"""A cached write completes if the writeback of a mapping has stored some of its bytes."""

import contextlib
import errno
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import wait_until
from harness.files import MIB
from harness.posix import expect_errno, open_descriptor, open_yielding_descriptor
from test_cached_appends import CONTENT_AFTER_WRITE, delay_write, write_back_first_page
from test_pinned_pages import hold_lease


def test_kill_does_not_cancel_a_write_that_a_writeback_has_partly_stored(start_cluster):
    """The journal becomes full between the write's copy and its request."""
    cluster = start_cluster(nodes=1, hosts=3, journal_size="2MiB")
    pids = {name: target["pid"] for name, target in cluster.list_targets().items()}
    path = cluster.get_mount(0) / "file"
    tail = os.urandom(MIB)
    path.write_bytes(b"o" * 2 * mmap.PAGESIZE + bytes(MIB))
    with (
        open_descriptor(path, os.O_RDWR) as descriptor,
        mmap.mmap(descriptor, 0) as mapping,
        open_descriptor(path.with_name("filler"), os.O_WRONLY | os.O_CREAT) as filler,
        # As its owner, host 2 reads the write's buffer without the node.
        open_descriptor(cluster.get_mount(2) / "buffer", os.O_WRONLY | os.O_CREAT),
        ThreadPoolExecutor() as executor,
    ):
        assert b"X" not in mapping[:]
        with delay_write(cluster, descriptor, b"X", prefix="X" * mmap.PAGESIZE) as writer:
            wait_until(lambda: mapping[:1] == b"X")
            write_back_first_page(cluster, descriptor, mapping)
            os.kill(pids["node-0"], signal.SIGSTOP)
            try:
                mapping[-MIB:] = tail  # The journal has a reserve for files with a small backlog.
                os.posix_fadvise(descriptor, 2 * mmap.PAGESIZE, 0, os.POSIX_FADV_DONTNEED)
                with contextlib.suppress(TimeoutError):
                    for _ in range(1024):
                        executor.submit(os.write, filler, tail).result(timeout=2)
                os.kill(pids["host-2"], signal.SIGCONT)
                wait_until(lambda: mapping[mmap.PAGESIZE] == ord("X"), timeout=10)
                # The mount has read the write's request once it has answered a later one.
                time.sleep(0.5)
                os.pread(descriptor, 1, MIB)
                writer.kill()
                time.sleep(1)
            finally:
                os.kill(pids["node-0"], signal.SIGCONT)
    assert (cluster.get_mount(1) / "file").read_bytes() == CONTENT_AFTER_WRITE + tail


def test_host_keeps_the_file_for_a_write_that_a_writeback_has_partly_stored(start_cluster):
    """Because of the lease, the mount cannot call fsync, which would wait for the write."""
    cluster = start_cluster(nodes=1, hosts=3, write_wait="100ms")
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    path.write_bytes(b"o" * 2 * mmap.PAGESIZE)
    with (
        open_yielding_descriptor(path) as descriptor,
        mmap.mmap(descriptor, 0) as mapping,
        hold_lease(descriptor),
        contextlib.ExitStack() as stack,
    ):
        assert mapping[:1] == b"o"
        with delay_write(cluster, descriptor, b"X", prefix="X" * mmap.PAGESIZE) as writer:
            wait_until(lambda: mapping[:1] == b"X")
            write_back_first_page(cluster, descriptor, mapping)
            stack.enter_context(open_descriptor(remote_path, os.O_RDWR))
    assert (writer.returncode, remote_path.read_bytes()) == (0, CONTENT_AFTER_WRITE)


def test_write_after_a_writeback_fails_if_the_journal_has_failed(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, fault_injection=True)
    path = cluster.get_mount(0) / "file"
    path.write_bytes(b"o" * mmap.PAGESIZE)
    descriptor = os.open(path, os.O_RDWR)
    try:
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[:1] = b"m"
        time.sleep(1)  # An fsync would end the write's exemption from the capacity check.
        cluster.run_cluster_command("disk-fault", "host-0", write_error=1)
        with expect_errno(errno.EIO), open(path.with_name("other"), "wb", buffering=0) as other:
            other.write(b"x")
            os.fsync(other.fileno())
        with expect_errno(errno.EIO):
            os.pwrite(descriptor, b"new", 0)
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
