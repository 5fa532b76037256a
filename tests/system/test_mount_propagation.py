"""One namespace's restricted copy must not keep the new mount from other namespaces."""

import contextlib
import subprocess
import time

import pytest

from harness.commands import run_command, wait_until
from harness.posix import requires_root
from test_mount_point import count_mounts, is_serving

pytestmark = requires_root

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
UNREACHABLE_COPY = pytest.mark.xfail(reason="no path reaches the copy to restrict it", strict=False)


@pytest.mark.parametrize(
    "layout", ["nested_volume", "subdirectory", pytest.param("covered", marks=UNREACHABLE_COPY)]
)
def test_new_mount_reaches_an_unrelated_namespace(start_cluster, layout):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    (parent := cluster.directory / "parent").mkdir()
    (volume := cluster.directory / "volume").mkdir()
    run_command("mount", "--make-shared", "-t", "tmpfs", "tmpfs", parent)
    (path := parent / "mount").mkdir()
    with contextlib.ExitStack() as stack:

        def start_shell(propagation, setup, action):
            script = f"{setup}; echo; read line; {action}"
            command = ["unshare", "-m", f"--propagation={propagation}", "sh", "-ec", script]
            pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            shell = subprocess.Popen([*command, path, volume], text=True, **pipes)
            assert stack.enter_context(shell).stdout.readline(), shell.stderr.read()
            return shell

        stack.callback(run_command, "umount", "--lazy", parent)
        with cluster.run_mount_process("host-0", path):
            wait_until(lambda: is_serving(path), 60)
            (path / "data").mkdir()
            service = start_shell("slave", "true", 'touch "$0/file"')
            sandbox = start_shell(*LAYOUTS[layout], 'touch "$0/data/file" "$1/data/file" "$1/x/y"')
        time.sleep(3)  # The kernel's entries of the dead mount expire.
        with cluster.run_mount_process("host-0", path) as process:
            wait_until(lambda: process.poll() is not None or is_serving(path), 60)
            assert process.poll() is None, "the new mount process has exited"
            sandbox.communicate("\n", 30)
            message = service.communicate("\n", 30)[1]
            assert (message, count_mounts(path), list((path / "data").iterdir())) == ("", 1, [])
