"""A host compares the hive's version of a file with the one that it has cached."""

import fcntl
import mmap
import time

from harness.backups import Backup
from harness.files import write_file
from harness.posix import open_yielding_descriptor


def overwrite_start(path):
    with open(path, "r+b") as file:
        file.write(b"start")


def test_a_remote_chmod_keeps_mapped_stores_after_a_local_write(mounts):
    local, remote = (mount / "file" for mount in mounts)
    local.write_bytes(b"x" * 8192)
    with open_yielding_descriptor(local) as descriptor, mmap.mmap(descriptor, 8192) as mapping:
        overwrite_start(remote)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        overwrite_start(local)
        remote.chmod(0o600)
        mapping[5000:5005] = b"store"
        mapping.flush()
    assert remote.read_bytes()[5000:5005] == b"store"


def test_a_reader_that_stays_mounted_follows_a_restore(start_cluster):
    cluster = start_cluster(nodes=1)
    written_path, read_path = (cluster.get_mount(index) / "file" for index in range(2))
    write_file(written_path, b"restored")
    cluster.drain(0)
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.start("node-0")
    write_file(written_path, b"abandoned")
    assert read_path.read_bytes() == b"abandoned"
    cluster.kill("host-0", "node-0")
    backup.restore()
    cluster.start("node-0")
    time.sleep(1.5)  # The lease of the cached version expires.
    assert read_path.read_bytes() == b"restored"
