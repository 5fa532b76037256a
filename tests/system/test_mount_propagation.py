"""One namespace's restricted copy must not keep the new mount from other namespaces."""

import contextlib
import errno
import os
import subprocess
import time

import pytest

from harness.commands import run_command, wait_until
from harness.known_issues import expect_known_issue
from harness.posix import expect_errno, requires_root
from test_mount_point import KEEPS_DEAD_MOUNT, count_mounts, is_serving

pytestmark = requires_root

COPY_ERRNO = errno.ENOTCONN if KEEPS_DEAD_MOUNT else errno.EROFS  # Of a read-only copy.
LAYOUTS = {
    # docker run -v HIVE:/volume -v HIVE/data:/volume/data:ro
    "nested_volume": (
        "private",
        'mount --bind "$0" "$1"; mount -o bind,ro "$0/data" "$1/data"; umount -il "$0"',
    ),
    # ReadOnlyPaths=HIVE/data
    "subdirectory": ("slave", 'mount -o bind,ro "$0/data" "$0/data"'),
    # bwrap --ro-bind / / --tmpfs PARENT
    "covered": ("slave", 'mount -i -o remount,bind,ro "$0"; mount -t tmpfs tmpfs "${0%/*}"'),
}


@contextlib.contextmanager
def crash_mount(start_cluster, *scripts):
    """Each script is the flags of unshare, and shell commands before and after the crash.

    Yields the mount point, and what each script has written to stderr after the crash.
    """
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    (parent := cluster.directory / "parent").mkdir()
    (volume := cluster.directory / "volume").mkdir()
    run_command("mount", "--make-shared", "-t", "tmpfs", "tmpfs", parent)
    (path := parent / "mount").mkdir()
    with contextlib.ExitStack() as stack:

        def start_shell(flags, setup, action):
            script = f"{setup}; echo; read line; {action}"
            command = ["unshare", "-m", "--propagation", *flags.split(), "sh", "-ec", script]
            pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            shell = subprocess.Popen([*command, path, volume], text=True, **pipes)
            assert stack.enter_context(shell).stdout.readline(), shell.stderr.read()
            return shell

        stack.callback(run_command, "umount", "--lazy", parent)
        with cluster.run_mount_process("host-0", path):
            wait_until(lambda: is_serving(path), 60)
            (path / "data").mkdir()
            shells = [start_shell(*script) for script in scripts]
        time.sleep(3)  # The kernel's entries of the dead mount expire.
        with cluster.run_mount_process("host-0", path) as process:
            wait_until(lambda: process.poll() is not None or is_serving(path), 60)
            assert process.poll() is None, "the new mount process has exited"
            yield path, [shell.communicate("\n", 30)[1] for shell in shells]


@pytest.mark.skipif(KEEPS_DEAD_MOUNT, reason="before Linux 6.5, the new mount does not propagate")
@pytest.mark.parametrize(
    ("layout", "service_flags"),
    [
        *((layout, "slave") for layout in LAYOUTS),
        ("covered", "slave --map-root-user"),
    ],
)
def test_new_mount_reaches_an_unrelated_namespace(start_cluster, layout, service_flags):
    sandbox = (*LAYOUTS[layout], 'touch "$0/data/file" "$1/data/file" "$1/x/y"')
    service = (service_flags, "true", 'touch "$0/file"')
    with crash_mount(start_cluster, sandbox, service) as (path, (_, message)):
        assert (count_mounts(path), list((path / "data").iterdir())) == (1, [])
        with expect_known_issue(
            "the kernel locks an inherited flag",
            match="Read-only file system",
            applies="--map-root-user" in service_flags,
        ):
            assert message == ""


@pytest.mark.parametrize("next_command", ["true", 'mkdir "$0"'])
def test_read_only_copies_stay_read_only_beside_a_covered_one(start_cluster, next_command):
    flags, setup = LAYOUTS["covered"]
    covered = (flags, f"{setup}; {next_command}", 'umount "${0%/*}"; touch "$0/covered"')
    visible = ("slave", 'mount -i -o remount,bind,ro "$0"', 'touch "$0/visible"')
    with crash_mount(start_cluster, covered, visible) as (path, messages):
        expected = os.strerror(COPY_ERRNO)
        assert [expected in message for message in messages] == [True, True]
        (path / "file").touch()
        assert sorted(os.listdir(path)) == ["data", "file"]


def test_a_copy_in_the_own_namespace_stays_read_only(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    parent, root, view = (cluster.directory / name for name in ["parent", "root", "view"])
    with contextlib.ExitStack() as stack:

        def add_mount(directory, *arguments):
            directory.mkdir()
            run_command("mount", *arguments, directory)
            stack.callback(run_command, "umount", "-cil", directory)

        add_mount(parent, "--make-shared", "-t", "tmpfs", "tmpfs")
        (path := parent / "mount").mkdir()
        with cluster.run_mount_process("host-0", path):
            wait_until(lambda: is_serving(path), 60)
            add_mount(root, "--rbind", "--make-rslave", parent)
            run_command("mount", "-i", "-o", "remount,bind,ro", root / "mount")
            add_mount(view, "-o", "bind,ro", path)  # It gets no successor.
            with expect_errno(errno.EROFS):
                (root / "mount/file").touch()
        with cluster.run_mount_process("host-0", path):
            wait_until(lambda: is_serving(path), 60)
            with expect_errno(COPY_ERRNO):
                (root / "mount/file").touch()
            (path / "file").touch()
