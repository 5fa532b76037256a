"""Open defects of locks and names. Each test states the correct behaviour."""

import ctypes
import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.posix import (
    USER_ID,
    expect_errno,
    open_descriptor,
    open_yielding_descriptor,
    requires_root,
)
from test_delayed_callers import SPINNER, delay_request, start_real_time_process
from test_link_removals import remove_link_in_full_pool

MODE_CALLER = """
import os
directory = os.open(".", os.O_PATH)
print(flush=True)
input()
os.fstat(directory)
print(oct(os.fstat(directory).st_mode & 0o777))
"""


@pytest.mark.xfail(reason="the kernel sends FUSE no lock of a directory or FIFO", strict=False)
@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo])
def test_a_lock_on_a_directory_or_fifo_excludes_another_host(mounts, create):
    create(mounts[0] / "node")
    flags = os.O_RDONLY | os.O_NONBLOCK
    with (
        open_descriptor(mounts[0] / "node", flags) as first,
        open_descriptor(mounts[1] / "node", flags) as second,
    ):
        fcntl.flock(first, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.xfail(reason="the kernel checks its cached owner, without a request", strict=False)
@requires_root
def test_a_new_owner_changes_the_mode_through_a_descriptor(mounts):
    (mounts[0] / "file").touch()
    with open_descriptor(mounts[1] / "file", os.O_RDONLY) as descriptor:
        script = f"import os; os.setuid({USER_ID}); os.fchmod({descriptor}, 0o600)"
        os.chown(mounts[0] / "file", USER_ID, USER_ID)
        command = [sys.executable, "-I", "-c", script]
        subprocess.run(command, pass_fds=[descriptor], check=True, timeout=30)


@pytest.mark.xfail(reason="the kernel repeats no call through a descriptor", strict=False)
@requires_root
def test_a_former_owner_gets_eperm_through_a_descriptor(mounts):
    (mounts[0] / "file").touch()
    os.chown(mounts[0] / "file", USER_ID, USER_ID)
    with open_descriptor(mounts[1] / "file", os.O_RDONLY) as descriptor:
        os.chown(mounts[0] / "file", 0, 0)
        os.seteuid(USER_ID)
        try:
            with expect_errno(errno.EPERM):
                os.fchmod(descriptor, 0o600)
        finally:
            os.seteuid(0)


@pytest.mark.xfail(reason="the request looks like the rollback of a failed write", strict=False)
def test_an_ftruncate_of_a_direct_descriptor_to_the_previous_size_gets_no_eintr(mounts):
    with open_yielding_descriptor(mounts[0] / "file", os.O_DIRECT) as descriptor:
        os.write(descriptor, b"old")
        (mounts[1] / "file").write_bytes(b"new content")
        assert ctypes.CDLL(None).ftruncate(descriptor, ctypes.c_long(3)) == 0


@pytest.mark.xfail(reason="getcwd sends no request", strict=False)
def test_getcwd_follows_a_remote_move(mounts, monkeypatch):
    (mounts[0] / "old").mkdir()
    with monkeypatch.context() as context:
        context.chdir(mounts[0] / "old")
        (mounts[1] / "old").rename(mounts[1] / "new")
        assert Path.cwd() == mounts[0] / "new"


@pytest.mark.xfail(reason="a timeout starts when its caller resumes", strict=False)
@pytest.mark.large
def test_a_stopped_mount_leaves_no_outdated_mode(cluster, mounts):
    local, remote = (mount / "directory" for mount in mounts)
    remote.mkdir(0o755)
    local.stat()
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    with (
        start_real_time_process(1, MODE_CALLER, cwd=local) as caller,
        start_real_time_process(2, SPINNER) as spinner,
    ):
        time.sleep(2.5)  # The caller's first fstat then sends a request, and gets a timeout.
        with delay_request(mount_pid, caller):
            spinner.stdin.write(b"10\n")
            spinner.stdout.readline()
        time.sleep(0.1)
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            remote.chmod(0o700)
            spinner.kill()
            time.sleep(0.3)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        assert caller.stdout.read() == b"0o700\n"


@pytest.mark.xfail(reason="the write's record assigns its earlier time", strict=False)
def test_a_write_that_a_full_pool_delays_keeps_the_change_time_of_a_later_unlink(start_cluster):
    cluster = remove_link_in_full_pool(start_cluster)
    change_time = (cluster.get_mount(0) / "file").stat().st_ctime_ns
    (cluster.get_mount(1) / "filler").unlink()
    cluster.drain(1)
    cluster.collect_garbage()
    cluster.drain(0)
    assert (cluster.get_mount(1) / "file").stat().st_ctime_ns == change_time
