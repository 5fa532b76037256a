"""The documented results of calls that the kernel limits (docs/reference/known-issues.md)."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.async_io import open_ring, requires_x86_64
from harness.files import MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.posix import USER_ID, expect_errno, open_descriptor, requires_root
from test_delayed_callers import SPINNER, delay_request, start_real_time_process
from test_mkdir_beside_renames import ROUND_COUNT, rename_continuously

IORING_OP_MKDIRAT = 37

MODE_CALLER = """
import os, time
directory = os.open(".", os.O_PATH)
print(flush=True)
input()
os.fstat(directory)
{}
print(oct(os.fstat(directory).st_mode & 0o777))
"""


@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo])
def test_a_lock_on_a_directory_or_fifo_holds_only_on_its_host(mounts, create):
    create(mounts[0] / "node")
    flags = os.O_RDONLY | os.O_NONBLOCK
    with (
        open_descriptor(mounts[0] / "node", flags) as holder,
        open_descriptor(mounts[0] / "node", flags) as local,
        open_descriptor(mounts[1] / "node", flags) as remote,
    ):
        fcntl.flock(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(local, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(remote, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_an_unaligned_copy_to_a_readable_descriptor_copies_the_bytes(cluster, mounts):
    content = generate_bytes(8 * MIB + 1)
    write_file(mounts[1] / "source", content)
    cluster.drain(1)

    def copy_and_count_downloaded_bytes(name, access_mode):
        with (
            open_descriptor(mounts[0] / "source", os.O_RDONLY) as source,
            open_descriptor(mounts[0] / name, access_mode | os.O_CREAT) as destination,
        ):
            os.write(destination, b"header")
            assert os.copy_file_range(source, destination, len(content)) == len(content)
        is_equal = (mounts[1] / name).read_bytes() == b"header" + content
        assert is_equal
        return cluster.query_admin("host", "list")["hosts"][0]["downloaded_bytes"]

    assert copy_and_count_downloaded_bytes("clone", os.O_WRONLY) < MIB
    assert copy_and_count_downloaded_bytes("copy", os.O_RDWR) > MIB


def change_mode_as_user(descriptor, mode):
    """Returns the errno of an fchmod by USER_ID, or 0."""
    script = f"import ctypes, os; os.setuid({USER_ID}); libc = ctypes.CDLL(None, use_errno=True)\n"
    script += f"exit(libc.fchmod({descriptor}, {mode}) and ctypes.get_errno())"
    command = [sys.executable, "-I", "-c", script]
    return subprocess.run(command, pass_fds=[descriptor], timeout=30).returncode


@requires_root
def test_a_new_owner_changes_the_mode_through_a_descriptor_after_a_stat(mounts):
    (mounts[0] / "file").touch(0o644)
    with open_descriptor(mounts[1] / "file", os.O_RDONLY) as descriptor:
        os.chown(mounts[0] / "file", USER_ID, USER_ID)
        assert change_mode_as_user(descriptor, 0o640) in (0, errno.EPERM)
        assert os.fstat(descriptor).st_uid == USER_ID
        assert change_mode_as_user(descriptor, 0o600) == 0
    assert (mounts[0] / "file").stat().st_mode & 0o777 == 0o600


@requires_root
def test_a_former_owner_cannot_change_the_mode_through_a_descriptor(mounts):
    (mounts[0] / "file").touch(0o644)
    os.chown(mounts[0] / "file", USER_ID, USER_ID)
    with open_descriptor(mounts[1] / "file", os.O_RDONLY) as descriptor:
        os.chown(mounts[0] / "file", 0, 0)
        assert change_mode_as_user(descriptor, 0o600) in (errno.ESTALE, errno.EPERM)
        os.seteuid(USER_ID)
        try:
            with expect_errno(errno.EPERM):
                os.fchmod(descriptor, 0o600)
        finally:
            os.seteuid(0)
    assert (mounts[0] / "file").stat().st_mode & 0o777 == 0o644


def test_getcwd_keeps_the_old_path_until_the_directory_is_used(mounts, monkeypatch):
    (mounts[0] / "old").mkdir()
    with monkeypatch.context() as context:
        context.chdir(mounts[0] / "old")
        (mounts[1] / "old").rename(mounts[1] / "new")
        assert Path.cwd() == mounts[0] / "old"
        Path("file").touch()
        assert Path.cwd() == mounts[0] / "new"
    assert os.listdir(mounts[1] / "new") == ["file"]


@requires_x86_64
def test_a_ring_mkdir_of_a_moved_directory_fails_without_an_effect(mounts):
    local, remote = mounts
    for name in ["source", "target"]:
        (local / name).mkdir()
    with (
        rename_continuously(local),
        open_descriptor(local / "target", os.O_PATH) as target,
        open_ring(entry_count=32) as run_request,
    ):
        for index in range(ROUND_COUNT):
            (local / f"source/{index}").mkdir()
            with open_descriptor(local / f"source/{index}", os.O_RDONLY) as moved:
                os.rename(remote / f"source/{index}", remote / f"target/{index}")
                result = run_request(IORING_OP_MKDIRAT, target, str(index).encode(), 0)
                assert -result in (errno.EEXIST, errno.ESTALE)
                assert (remote / f"target/{index}").stat().st_ino == os.fstat(moved).st_ino


def read_mode_beside_stopped_mount(cluster, mounts, statement, stop_seconds):
    """Returns what the second fstat of MODE_CALLER shows after a remote chmod to 0o700.

    The caller runs `statement` before that call, and the mount continues `stop_seconds` after the
    caller does.
    """
    local, remote = (mount / "directory" for mount in mounts)
    remote.mkdir(0o755)
    local.stat()
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    with (
        start_real_time_process(1, MODE_CALLER.format(statement), cwd=local) as caller,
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
            time.sleep(stop_seconds)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        return caller.stdout.read()


@pytest.mark.large
def test_a_stopped_mount_leaves_an_outdated_mode_for_a_second_at_most(cluster, mounts):
    assert read_mode_beside_stopped_mount(cluster, mounts, "time.sleep(1.1)", 1.5) == b"0o700\n"


@pytest.mark.large
def test_a_stopped_mount_leaves_no_outdated_mode(cluster, mounts):
    with expect_known_issue(
        "a timeout starts when its caller resumes", match="0o755", is_race=True
    ):
        assert read_mode_beside_stopped_mount(cluster, mounts, "", 0.3) == b"0o700\n"
