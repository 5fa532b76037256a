"""A mount is killed while its threads wait uninterruptibly for an inode lock and a page lock."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import MIB, generate_bytes

pytestmark = [pytest.mark.kernel, pytest.mark.skipif(os.geteuid() != 0, reason="aborts a mount")]

NEW_CONTENT = generate_bytes(2 * MIB, seed=1)
# Its first write holds both kernel locks while it waits for the ownership. A second call waits for
# the inode lock. Then a file lock makes the mount update the kernel's pages and size.
CALLER_PROGRAM = """
import fcntl, os, sys, threading
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
fcntl.lockf(descriptor, fcntl.LOCK_UN)
print(flush=True)
calls = {
    "write": lambda: os.pwrite(descriptor, b"local", 1),
    "lock": lambda: fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 1),
}
for line in sys.stdin:
    (thread := threading.Thread(target=calls[line.strip()])).start()
    print(thread.native_id, flush=True)
"""


def list_threads(pid):
    """Returns the name and the state of each thread that has not exited."""
    threads = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                threads.append(" ".join((path / "stat").read_text().split()[1:3]))
    return [thread for thread in threads if thread[-1] not in "ZX"]


def is_blocked_in(thread_directory, function_name):
    """The state alone proves nothing: a clone or a page fault is briefly uninterruptible too."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        stat, stack = ((thread_directory / name).read_text() for name in ("stat", "stack"))
        return ") D " in stat and function_name in stack
    return False


class Mount:
    def __init__(self, cluster, stack):
        self._cluster, self._path = cluster, cluster.get_mount(0) / "file"
        self.pid = cluster.list_targets()["host-0"]["pid"]
        (cluster.get_mount(1) / "file").write_bytes(generate_bytes(MIB))
        command, pipe = [sys.executable, "-c", CALLER_PROGRAM, self._path], subprocess.PIPE
        self._caller = subprocess.Popen(command, bufsize=0, stdin=pipe, stdout=pipe)
        stack.callback(self._caller.kill)
        assert self._caller.stdout.readline()
        self._owner = stack.enter_context(open(cluster.get_mount(1) / "file", "r+b", buffering=0))
        fcntl.lockf(self._owner, fcntl.LOCK_EX, 1)
        os.pwrite(self._owner.fileno(), b"remote", 0)

    def _start_call(self, name):
        """Returns the /proc directory of its thread."""
        self._caller.stdin.write(f"{name}\n".encode())
        return Path(f"/proc/{int(self._caller.stdout.readline())}")

    def block_threads(self, has_second_write):
        """A second write takes the inode lock after the kill, so its request is never read."""
        writer = self._start_call("write")
        wait_until(lambda: (writer / "wchan").read_text() == "request_wait_answer")
        if has_second_write:
            writer = self._start_call("write")
            wait_until(lambda: is_blocked_in(writer, "write_iter"))
        self._owner.write(NEW_CONTENT)
        os.fsync(self._owner.fileno())
        self._start_call("lock")
        threads = Path(f"/proc/{self.pid}/task")
        for name in ("fuse_reverse_inval_inode", "vfs_removexattr"):
            wait_until(lambda: any(is_blocked_in(thread, name) for thread in threads.iterdir()))

    def kill_with_watchdog(self):
        watchdog_pid = int(Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text())
        os.kill(watchdog_pid, signal.SIGKILL)
        os.kill(self.pid, signal.SIGKILL)

    def is_journal_closed(self):
        with open(self._cluster.directory / "host-0/journal", "rb") as journal:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(journal, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
        return False

    def assert_processes_exit(self):
        wait_until(lambda: not list_threads(self.pid), 10, "the mount process has exited")
        self._caller.stdin.close()
        self._caller.wait(timeout=10)

    def assert_restart_succeeds(self):
        self._cluster.start("host-0")
        assert self._path.read_bytes() == NEW_CONTENT


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3)


@pytest.fixture
def mount(cluster):
    with contextlib.ExitStack() as stack:
        yield Mount(cluster, stack)


def run_mount(cluster, **options):
    config = cluster.get_config_path("host-0")
    return run_hivefs("mount", cluster.get_mount(0), "--config", config, **options)


def test_received_requests_end_without_the_watchdog(mount):
    mount.block_threads(has_second_write=False)
    mount.kill_with_watchdog()
    mount.assert_processes_exit()
    mount.assert_restart_succeeds()


def test_the_watchdog_ends_unread_requests(mount):
    mount.block_threads(has_second_write=True)
    os.kill(mount.pid, signal.SIGKILL)
    mount.assert_processes_exit()
    mount.assert_restart_succeeds()


def test_the_watchdog_of_a_detached_mount_leaves_its_successor(cluster, mount):
    path = cluster.get_mount(0)
    cluster.run_cluster_command("stop", "host-2")
    mount.block_threads(has_second_write=True)
    run_command("umount", "--lazy", "--no-canonicalize", path)
    with cluster.run_mount_process("host-2", path):
        wait_until(lambda: os.path.ismount(path), 60)
        os.kill(mount.pid, signal.SIGKILL)
        time.sleep(1)
        assert (path / "file").read_bytes() == NEW_CONTENT
        mount.assert_processes_exit()


def test_the_next_mount_ends_unread_requests(cluster, mount):
    mount.block_threads(has_second_write=True)
    mount.kill_with_watchdog()
    wait_until(mount.is_journal_closed, 10, "the journal is closed")
    wait_until(lambda: {thread[-1] for thread in list_threads(mount.pid)} == {"D"})
    links = Path(f"/proc/{mount.pid}/task").glob("*/fd/*")
    assert set(map(os.readlink, links)) == {"/", "/dev/fuse", "anon_inode:[eventfd]"}
    run_mount(cluster)
    mount.assert_processes_exit()
    assert (cluster.get_mount(0) / "file").read_bytes() == NEW_CONTENT
    run_command("umount", cluster.get_mount(0))
    wait_until(mount.is_journal_closed)


def test_the_next_mount_leaves_a_paused_mount_connected(cluster, mounts):
    cluster.pause("host-0")
    assert "does not answer" in run_mount(cluster, check=False).stderr
    cluster.resume("host-0")
    (mounts[0] / "file").write_bytes(b"data")
