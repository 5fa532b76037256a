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


def test_a_change_after_a_restore_does_not_get_the_cached_version(start_cluster):
    cluster = start_cluster(nodes=1, hosts=3, metadata_shards=1, chunk_shards=1)
    read_path = cluster.get_mount(2) / "file"
    write_file(cluster.get_mount(0) / "file", b"restored")
    cluster.run_cluster_command("stop", "host-0", "host-1")
    cluster.collect_garbage()
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    # Both histories have the same sequence of log entries.
    for index in range(2):
        cluster.start("node-0", f"host-{index}")
        content = f"history-{index}".encode()
        write_file(cluster.get_mount(index) / "file", content)
        cluster.drain(index)
        cluster.run_cluster_command("stop", f"host-{index}")
        assert read_path.read_bytes() == content
        if index == 0:
            cluster.kill("node-0")
            backup.restore()


def test_a_writer_follows_a_restore_although_another_host_changes_the_mode(start_cluster):
    cluster = start_cluster(nodes=1, metadata_shards=1, chunk_shards=1)
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    write_file(remote, b"r" * 8192)
    cluster.run_cluster_command("stop", "host-1")
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.start("node-0")
    assert local.read_bytes() == b"r" * 8192
    overwrite_start(local)
    cluster.drain(0)
    cluster.kill("node-0")
    backup.restore()
    cluster.start("node-0", "host-1")
    for mode in range(0o600, 0o620):
        remote.chmod(mode)
    assert local.read_bytes() == b"r" * 8192
