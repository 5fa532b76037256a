"""The documented results of evictions and restores (docs/reference/known-issues.md)."""

import errno
import os
import time

import pytest

from harness.backups import Backup
from harness.commands import run_hivefs
from harness.files import MIB, generate_bytes, write_file
from harness.offline_writes import open_while_partitioned, write_durably
from harness.posix import expect_errno


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")


def read_exports(mount, name):
    return [path.read_bytes() for path in mount.glob(f"lost+found/*/{name}*")]


def test_a_reverted_file_gives_eio_until_the_loss_is_acknowledged(cluster, mounts):
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        write_durably(descriptors["log"], b"synced")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    (mounts[1] / "log").write_bytes(b"rewritten")
    with expect_errno(errno.EIO):
        open(mounts[0] / "log", "ab")
    assert (mounts[0] / "log").read_bytes() == b"rewritten"
    run_hivefs("drain", mounts[0], "--acknowledge-loss")
    with open(mounts[0] / "log", "ab") as file:
        file.write(b", appended")
    assert (mounts[1] / "log").read_bytes() == b"rewritten, appended"
    assert read_exports(mounts[1], "log") == [b"synced"]


def test_an_eviction_leaves_a_prefix_of_an_overwrite_and_exports_all_of_it(cluster, mounts):
    old_content = generate_bytes(3 * MIB, seed=1)
    content = bytes(2 * MIB) + generate_bytes(MIB)  # The zeros commit without an upload.
    (mounts[0] / "image").write_bytes(old_content)
    with open(mounts[0] / "image", "r+b", buffering=0) as file:
        cluster.drain(0)
        cluster.partition("host-0", rate="10KiB")
        write_durably(file.fileno(), content)
    time.sleep(1)
    cluster.kill("host-0")
    cluster.heal("host-0")
    cluster.run_admin("host", "evict", "host-0", "--force")
    cluster.start("host-0")
    assert run_hivefs("drain", mounts[0], check=False).returncode != 0
    committed = (mounts[1] / "image").read_bytes()
    prefix_size = len(os.path.commonprefix([committed, content]))
    is_prefix = committed[prefix_size:] == old_content[prefix_size:]
    is_exported = read_exports(mounts[1], "image") == [content]
    assert is_prefix and is_exported


def test_a_record_that_a_restored_hive_refuses_is_exported(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, fault_injection=True)
    write_file(cluster.get_mount(1) / "file", b"old")
    cluster.run_cluster_command("stop", "host-1")
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.start("node-0")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"new")
    cluster.kill("node-0")
    backup.restore()
    cluster.start("node-0", "host-0")
    mount = cluster.get_mount(0)
    assert run_hivefs("drain", mount, check=False).returncode != 0
    assert (mount / "file").read_bytes() == b"old"
    assert read_exports(mount, "file") == [b"new"]


def test_a_revocation_must_be_repeated_after_a_restore_of_all_machines(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    cluster.down()
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.start("node-0")
    cluster.run_admin("host", "forget", "host-0")
    cluster.down()
    backup.restore()
    cluster.start("node-0", "host-0")
    cluster.run_cluster_command("stop", "host-0")
    cluster.run_admin("host", "forget", "host-0")
    with pytest.raises(AssertionError, match="revoked"):
        cluster.start("host-0")
