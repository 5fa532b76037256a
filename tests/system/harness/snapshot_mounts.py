"""A sample tree, and mounts of one snapshot beside the hosts of a Cluster."""

import contextlib
import os
import re

from harness.commands import run_command, wait_until
from harness.files import KIB, MIB, generate_bytes, write_file


def make_tree(root):
    (root / "a/b").mkdir(parents=True)
    (root / "empty").mkdir()
    (root / "many").mkdir()
    for index in range(300):
        (root / "many" / f"file-{index}").write_text(str(index))
    write_file(root / "a/large", generate_bytes(9 * MIB + 17, seed=1))
    write_file(root / "a/b" / os.fsdecode(b"odd \xff\n"), b"odd")
    with open(root / "a/sparse", "wb") as file:
        file.seek(3 * MIB)
        file.write(generate_bytes(100 * KIB, seed=2))
        file.truncate(5 * MIB)
    os.link(root / "a/large", root / "a/b/link")
    os.symlink("../large", root / "a/b/symlink")
    os.setxattr(root / "a/large", "user.origin", b"test")
    os.chmod(root / "a/sparse", 0o640)


class SnapshotMount:
    def __init__(self, path, process, log_path):
        self.path = path
        self.process = process
        self.log_path = log_path

    def unmount(self):
        """Returns the number of bytes that the mount has downloaded from the nodes."""
        run_command("umount", "--internal-only", self.path)
        assert self.process.wait(30) == 0, self.log_path.read_text()
        return int(re.search(r"downloaded (\d+) bytes", self.log_path.read_text())[1])


@contextlib.contextmanager
def mount_snapshot(cluster, name, *flags):
    """Yields a SnapshotMount with the credential of host-0. Its log is among the cluster's."""
    index = len(list(cluster.directory.glob("logs/snapshot-*.log")))
    path = cluster.directory / f"snapshot-{index}"
    path.mkdir()
    log_path = cluster.directory / f"logs/snapshot-{index}.log"
    prefix = ("sh", "-c", 'exec "$@" 2>"$0"', log_path)
    flags = ("--snapshot", name, *flags)
    with cluster.run_mount_process("host-0", path, *flags, prefix=prefix) as process:
        wait_until(lambda: process.poll() is not None or os.path.ismount(path))
        assert process.poll() is None, log_path.read_text()
        yield SnapshotMount(path, process, log_path)
