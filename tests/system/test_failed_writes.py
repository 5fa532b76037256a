"""The bytes of a cached write that has failed neither stay in a mapping nor reach the file."""

import contextlib
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from harness.commands import wait_until
from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel

WRITER = """
import fcntl, os, sys
descriptor = int(sys.argv[1])
if "--lock" in sys.argv:
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
print(flush=True)
for line in sys.stdin:
    os.pwrite(descriptor, line.strip().encode(), 0)
    print(flush=True)
"""


@contextlib.contextmanager
def start_writer(descriptor, *arguments):
    """Yields a process that writes each line of its input at offset 0."""
    command = [sys.executable, "-I", "-c", WRITER, str(descriptor), *arguments]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, pass_fds=[descriptor], **options) as process:
        try:
            process.stdout.readline()
            yield process
        finally:
            process.kill()


def read_status(pid):
    with open(f"/proc/{pid}/status") as status:
        return status.read()


@pytest.mark.parametrize("has_slow_close", [False, True], ids=["quick_close", "slow_close"])
def test_write_that_is_killed_before_its_request_leaves_no_bytes_in_a_mapping(
    start_cluster, has_slow_close
):
    """The killed process does not await a slow close, here the end of its lock over a slow link."""
    cluster = start_cluster(fault_injection=has_slow_close)
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    path.write_bytes(b"content, mapped")
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    with (
        open_descriptor(path, os.O_RDWR) as descriptor,
        start_writer(descriptor, *["--lock"] * has_slow_close) as writer,
        mmap.mmap(descriptor, 0) as mapping,
    ):
        assert mapping[:7] == b"content"
        # After this write, the kernel sends no other request before it copies the next one.
        writer.stdin.write(b"content\n")
        writer.stdout.readline()
        if has_slow_close:
            cluster.partition("host-0", delay_ms=250)
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: "(stopped)" in read_status(mount_pid))
            writer.stdin.write(b"KILLED!\n")
            wait_until(lambda: mapping[:7] == b"KILLED!")
            writer.kill()
            wait_until(lambda: "VmSize" not in read_status(writer.pid))
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        writer.wait()
        assert mapping[:7] == b"content"
        if has_slow_close:
            cluster.heal("host-0")
        mapping[9:] = b"stored"
        mapping.flush()
        assert mapping[:] == remote_path.read_bytes() == b"content, stored"


def cancel_write_beside_stores(cluster, name):
    """Returns False if an early writeback, which awaits the owner, blocks the write."""
    path, remote_path = (cluster.get_mount(index) / name for index in range(2))
    log_size = len(cluster.read_log("host-0"))
    path.write_bytes(b"content, mapped")
    with (
        open_descriptor(path, os.O_RDWR) as descriptor,
        start_writer(descriptor) as writer,
        mmap.mmap(descriptor, 0) as mapping,
    ):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # The host now yields the ownership.
        with open_descriptor(remote_path, os.O_RDWR) as owner:
            fcntl.flock(owner, fcntl.LOCK_EX)
            os.close(os.open(path, os.O_RDONLY))  # Awaits the drop of the outdated pages.
            mapping[9:] = b"stored"
            writer.stdin.write(b"KILLED!\n")
            time.sleep(0.5)
            writer.kill()
            wait_until(lambda: "VmSize" not in read_status(writer.pid), timeout=45)
        writer.wait()
        with pytest.raises(OSError):
            mapping.flush()
        if "has it open for writing" in cluster.read_log("host-0")[log_size:]:
            return False
        assert remote_path.read_bytes() == b"content, stored"
    return True


def test_writeback_does_not_store_a_cancelled_write(cluster):
    """The kernel may start a writeback at any time, so the setup gets three attempts."""
    assert any(cancel_write_beside_stores(cluster, name) for name in "abc")
