"""A new snapshot is mounted over the mount of an earlier one."""

import contextlib

from harness.commands import run_command, wait_until
from harness.files import write_file
from harness.posix import requires_root
from harness.snapshot_mounts import mount_snapshot

pytestmark = requires_root


def read_version(path):
    return run_command("cat", path / "version", check=False).stdout


@contextlib.contextmanager
def mount_over(cluster, path, version):
    with cluster.run_mount_process("host-0", path, "--snapshot", version) as process:
        wait_until(lambda: process.poll() is not None or read_version(path) == version)
        assert process.poll() is None
        yield process


def test_new_snapshot_covers_the_earlier_mount(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    for version in ("41", "42", "43"):
        write_file(cluster.get_mount(0) / "version", version.encode())
        cluster.run_admin("snapshot", "create", version)
    with cluster.run_mount_process("host-0", cluster.get_mount(0), "--snapshot", "41") as process:
        assert process.wait(30) == 1  # It would hide the live files.

    with mount_snapshot(cluster, "41") as earlier, open(earlier.path / "version") as open_file:
        with mount_over(cluster, earlier.path, "42"):
            assert open_file.read() == "41"
        # The killed process has left a dead mount, which a failed mount does not remove.
        with cluster.run_mount_process("host-0", earlier.path, "--snapshot", "absent") as process:
            assert process.wait(30) == 1
        assert read_version(earlier.path) != "41"
        with mount_over(cluster, earlier.path, "43"):
            open_file.close()
            earlier.process.terminate()
            assert earlier.process.wait(30) == 0
            assert read_version(earlier.path) == "43"
