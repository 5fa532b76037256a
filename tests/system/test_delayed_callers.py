"""A caller that gets no CPU time just after a reply leaves no stale name or mode in the kernel."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import pytest

# Longer than a lease, and than the time after which an idle inode is released.
EXPIRY_SECONDS = 1.6
CALLER = """
import os
print(flush=True)
input()
print(os.path.exists("file"), os.path.exists("file"))
"""
STAT_CALLER = """
import os
directory = os.open(".", os.O_PATH)
print(flush=True)
input()
os.fstat(directory)
"""
ACCESS_CALLER = """
import os
os.setuid(65534)
print(flush=True)
input()
print(os.path.exists("."))
"""
SPINNER = """
import time
print(flush=True)
deadline = float(input()) + time.monotonic()
print(flush=True)
while time.monotonic() < deadline: pass
"""


@contextlib.contextmanager
def start_real_time_process(priority, script, **options):
    """Runs `script` on the last CPU, where it excludes every process of a lower `priority`."""
    command = [sys.executable, "-I", "-c", script]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0, **options) as process:
        try:
            process.stdout.readline()
            os.sched_setaffinity(process.pid, [max(os.sched_getaffinity(0))])
            try:
                os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(priority))
            except PermissionError:
                pytest.skip("real-time scheduling is not permitted")
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def delay_request(mount_pid, caller):
    """Starts the call of `caller`, whose request the mount reads only after the block."""
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        time.sleep(0.02)
        caller.stdin.write(b"\n")
        time.sleep(0.02)
        yield
    finally:
        os.kill(mount_pid, signal.SIGCONT)


@pytest.mark.large
@pytest.mark.parametrize("change_delay", [0.1, EXPIRY_SECONDS], ids=["revoked", "expired"])
def test_starved_caller_sees_a_remote_removal_at_its_next_call(cluster, mounts, change_delay):
    local, remote = (mount / "directory" for mount in mounts)
    remote.mkdir()
    (remote / "file").touch()
    (local / "file").stat()
    time.sleep(2 * EXPIRY_SECONDS)
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    with (
        start_real_time_process(1, CALLER, cwd=local) as caller,
        start_real_time_process(2, SPINNER) as spinner,
    ):
        # The permission check is then cached, so the caller's first request is the lookup.
        local.stat()
        with delay_request(mount_pid, caller):
            spinner.stdin.write(b"10\n")
            spinner.stdout.readline()
        time.sleep(change_delay)
        (remote / "file").unlink()
        spinner.kill()
        assert caller.stdout.read() == b"True False\n"


@pytest.mark.large
@pytest.mark.skipif(os.geteuid() != 0, reason="setuid needs root")
def test_starved_caller_restores_no_old_directory_mode(cluster, mounts):
    local, remote = (mount / "directory" for mount in mounts)
    remote.mkdir()
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    command = [sys.executable, "-I", "-c", ACCESS_CALLER]
    pipe = subprocess.PIPE
    with (
        subprocess.Popen(command, cwd=local, stdin=pipe, stdout=pipe, bufsize=0) as other_user,
        start_real_time_process(1, STAT_CALLER, cwd=local) as caller,
        start_real_time_process(2, SPINNER) as spinner,
    ):
        other_user.stdout.readline()
        # The first reply with a new mode grants no attributes, so no revocation discards it.
        local.stat()
        remote.chmod(0o755)
        with delay_request(mount_pid, caller):
            spinner.stdin.write(b"10\n")
            spinner.stdout.readline()
        time.sleep(0.05)
        remote.chmod(0o700)
        with delay_request(mount_pid, other_user):
            spinner.kill()
            time.sleep(0.05)
        assert other_user.stdout.read() == b"False\n"
