"""No application reaches the directory beneath a mount point unless the operator unmounts it."""

import contextlib
import errno
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.containers import OWN_PID_NAMESPACE
from harness.known_issues import expect_known_issue
from harness.posix import expect_errno, open_descriptor, requires_root

pytestmark = requires_root

# MOVE_MOUNT_BENEATH needs Linux 6.5.
KEEPS_DEAD_MOUNT = tuple(map(int, os.uname().release.split(".")[:2])) < (6, 5)


def is_serving(path):
    """A dead mount can still have cached attributes."""
    with contextlib.suppress(OSError):
        return os.path.ismount(path) and bool(os.statvfs(path))


def count_mounts(path):
    return Path("/proc/self/mounts").read_text().count(f" {path} ")


@pytest.mark.kernel
def test_a_dead_mount_stays_until_the_next_one_serves(cluster, mounts):
    path = mounts[0]
    expected_names = set()

    def create_file():
        with contextlib.suppress(OSError):
            (path / str(len(expected_names))).write_text("content")
            expected_names.add(str(len(expected_names)))
            return True

    cluster.kill("host-0")
    with cluster.run_mount_process("host-0", path, "--journal-size=1K") as process:
        assert process.wait(60) == 1
    with expect_errno(errno.ENOTCONN):
        os.mkdir(path / "directory")
    for stop_signal in (signal.SIGKILL, signal.SIGKILL, signal.SIGTERM):
        with cluster.run_mount_process("host-0", path, "-o", "noexec") as process:
            wait_until(create_file, 60, interval=0)
            assert set(os.listdir(mounts[1])) == expected_names
            assert count_mounts(path) == (2 if KEEPS_DEAD_MOUNT else 1)
            assert os.statvfs(path).f_flag & os.ST_NOEXEC
            process.send_signal(stop_signal)
            process.wait(60)
    assert (count_mounts(path), os.listdir(path)) == (0, [])


def test_cluster_start_keeps_a_dead_mount_until_the_next_one_serves(cluster, mounts):
    def create_directory():
        with contextlib.suppress(OSError):
            os.mkdir(mounts[0] / "directory")
            return True

    cluster.kill("host-0")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start, "host-0")
        wait_until(create_directory, 60, interval=0)
        start.result()
    assert os.listdir(mounts[1]) == ["directory"]


def test_an_unmount_also_removes_the_dead_mount(cluster, mounts):
    cluster.kill("host-0")
    with cluster.run_mount_process("host-0", mounts[0]) as process:
        wait_until(lambda: is_serving(mounts[0]), 60)
        run_command("umount", mounts[0])
        assert process.wait(60) == 0
    assert count_mounts(mounts[0]) == 0


def test_the_stop_of_a_detached_mount_leaves_its_successor(cluster, mounts):
    path = mounts[0]
    old_pid = cluster.list_targets()["host-0"]["pid"]
    cluster.run_cluster_command("stop", "host-1")
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        run_command("umount", "--lazy", path)
        with cluster.run_mount_process("host-1", path):
            wait_until(lambda: is_serving(path), 60)
            os.kill(old_pid, signal.SIGTERM)
            wait_until(lambda: "all changes are committed" in cluster.read_log("host-0"))
            assert os.path.ismount(path)
        with expect_errno(errno.ENOTCONN):
            os.fstatvfs(descriptor)


def test_the_unmount_of_a_stale_bind_mount_leaves_the_new_mount(cluster, mounts):
    """systemd makes every mount shared."""
    bind_path = cluster.directory / "bind mount"
    bind_path.mkdir()
    run_command("mount", "--make-shared", mounts[0])
    run_command("mount", "--bind", mounts[0], bind_path)
    cluster.kill("host-0")
    with cluster.run_mount_process("host-0", mounts[0]):
        wait_until(lambda: is_serving(mounts[0]), 60)
        run_command("umount", bind_path)
        (mounts[0] / "file").write_text("content")
        assert os.listdir(mounts[1]) == ["file"]


@pytest.mark.kernel
def test_a_read_only_bind_mount_stays_unwritable_after_a_crash(cluster, mounts):
    bind_path = cluster.directory / "bind"
    bind_path.mkdir()
    run_command("mount", "--make-shared", mounts[0])
    run_command("mount", "--bind", "-o", "ro", mounts[0], bind_path)
    cluster.kill("host-0")
    with cluster.run_mount_process("host-0", mounts[0]):
        wait_until(lambda: is_serving(mounts[0]), 60)
        with expect_errno(errno.ENOTCONN):
            (bind_path / "file").touch()


def test_the_unmount_of_a_bind_mount_in_another_namespace_leaves_the_new_mount(cluster, mounts):
    run_command("mount", "--make-shared", mounts[0])
    script = 'mkdir "$1"; mount --bind "$0" "$1"; echo; read line; umount "$1"'
    command = ["unshare", "--mount", "--propagation=unchanged", "sh", "-ec", script]
    arguments, pipe = [mounts[0], cluster.directory / "bind"], subprocess.PIPE
    with subprocess.Popen([*command, *arguments], stdin=pipe, stdout=pipe) as shell:
        shell.stdout.readline()
        cluster.kill("host-0")
        with cluster.run_mount_process("host-0", mounts[0]):
            wait_until(lambda: is_serving(mounts[0]), 60)
            shell.communicate(b"\n", 30)
            (mounts[0] / "file").write_text("content")
            assert os.listdir(mounts[1]) == ["file"]


def test_the_path_of_a_dead_mount_may_have_a_parent_component(cluster, mounts):
    cluster.kill("host-0")
    path = f"{mounts[0].parent}/../{mounts[0].parent.name}/{mounts[0].name}/"
    with cluster.run_mount_process("host-0", path) as process:
        wait_until(lambda: is_serving(mounts[0]) or process.poll() is not None, 60)
        assert os.listdir(mounts[0]) == []


def test_a_mount_point_may_end_in_a_dot(cluster, mounts):
    cluster.run_cluster_command("stop", "host-0")
    with cluster.run_mount_process("host-0", f"{mounts[0]}/."):
        wait_until(lambda: count_mounts(mounts[0]), 60)
        run_command("touch", mounts[0] / "file", timeout=30)
        assert os.listdir(mounts[1]) == ["file"]


@contextlib.contextmanager
def crash_mount_with_a_copy(cluster, flag):
    """Yields the dead mount's path, and a shell in a mount namespace whose copy has `flag`.

    After a line of input, the shell creates "file" in the mount.
    """
    cluster.run_cluster_command("stop", "host-0")
    parent = cluster.directory / "parent"
    parent.mkdir()
    run_command("mount", "--make-shared", "-t", "tmpfs", "tmpfs", parent)
    (path := parent / "mount").mkdir()
    script = f'mount -i -o remount,bind,{flag} "$0"; echo; read line; touch "$0/file"'
    command = ["unshare", "--mount", "--propagation=slave", "sh", "-ec", script, path]
    with contextlib.ExitStack() as stack:
        stack.callback(run_command, "umount", "--lazy", parent)
        with cluster.run_mount_process("host-0", path):
            wait_until(lambda: is_serving(path), 60)
            pipe = subprocess.PIPE
            shell = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
            stack.enter_context(shell)
            shell.stdout.readline()
        yield path, shell


@pytest.mark.kernel
def test_the_unmount_after_a_crash_reaches_a_later_namespace(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    command = ["unshare", "--mount", "--propagation=slave", "sh", "-c", "echo; read line"]
    with (
        crash_mount_with_a_copy(cluster, "rw") as (path, _),
        cluster.run_mount_process("host-0", path) as process,
    ):
        wait_until(lambda: is_serving(path), 60)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as service:
            service.stdout.readline()
            run_command("umount", path)
            assert process.wait(30) == 0
        assert count_mounts(path) == 0


@pytest.mark.parametrize("flag", ["ro", "rw"])
def test_a_copy_in_another_namespace_keeps_its_flags_after_a_crash(cluster, flag):
    with (
        crash_mount_with_a_copy(cluster, flag) as (path, shell),
        cluster.run_mount_process("host-0", path),
    ):
        wait_until(lambda: is_serving(path), 60)
        _, message = shell.communicate("\n", 30)
        if KEEPS_DEAD_MOUNT or flag == "ro":
            assert os.listdir(path) == []
            assert os.strerror(errno.ENOTCONN if KEEPS_DEAD_MOUNT else errno.EROFS) in message
        else:
            assert os.listdir(path) == ["file"]


@pytest.mark.skipif(KEEPS_DEAD_MOUNT, reason="before Linux 6.5, the new mount does not propagate")
def test_a_read_only_copy_that_the_new_mount_cannot_see_permits_no_change(cluster, mounts):
    """The copy loses its flag, but its processes are outside the mount's PID namespace."""
    prefix = [*OWN_PID_NAMESPACE, "--propagation=unchanged"]
    with (
        crash_mount_with_a_copy(cluster, "ro") as (path, shell),
        cluster.run_mount_process("host-0", path, prefix=prefix),
    ):
        wait_until(lambda: run_hivefs("drain", path, check=False).returncode == 0, 60)
        _, message = shell.communicate("\n", 30)
        assert os.strerror(errno.EACCES) in message
        assert os.listdir(mounts[1]) == []


@pytest.mark.skipif(KEEPS_DEAD_MOUNT, reason="before Linux 6.5, the new mount does not propagate")
def test_a_copy_in_a_namespace_without_processes_keeps_its_flags_after_a_crash(cluster):
    with (
        crash_mount_with_a_copy(cluster, "ro") as (path, shell),
        open(f"/proc/{shell.pid}/ns/mnt") as namespace,
    ):
        shell.communicate("", 30)
        with cluster.run_mount_process("host-0", path):
            wait_until(lambda: is_serving(path), 60)
            option = f"--mount=/proc/{os.getpid()}/fd/{namespace.fileno()}"
            result = run_command("nsenter", option, "touch", path / "file", check=False)
            with expect_known_issue("/proc does not show the copy"):
                assert (os.listdir(path), result.returncode) == ([], 1)
