"""Open bugs of host recovery (README.md, "Known issues")."""

import os

import pytest

from harness.backups import Backup
from harness.commands import run_hivefs, wait_until
from harness.files import MIB, generate_bytes, overwrite_blocks
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")


@pytest.mark.xfail(reason="a snapshot keeps the journal's inode and machine", strict=False)
def test_a_disk_snapshot_from_the_latest_mount_releases_nothing(cluster, mounts):
    journal = cluster.directory / "host-0/journal"
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        snapshot = journal.read_bytes()
        write_durably(descriptors["log"], b"synced")
    for image in (snapshot, journal.read_bytes()):
        overwrite_blocks(journal, image)
        cluster.start("host-0")
        run_hivefs("drain", mounts[0], "--timeout", 30, check=False)
        cluster.run_cluster_command("stop", "host-0")
    assert (mounts[1] / "log").read_bytes() == b"synced"


@pytest.mark.xfail(reason="the hive names only the directory of a file's newest link", strict=False)
def test_a_rename_above_a_reverted_file_fails_after_its_newest_link_is_removed(cluster, mounts):
    (mounts[1] / "job").mkdir()
    (mounts[1] / "job/log").touch()
    os.link(mounts[1] / "job/log", mounts[1] / "link")
    os.unlink(mounts[1] / "link")
    with open_while_partitioned(cluster, ["job/log"]) as descriptors:
        write_durably(descriptors["job/log"], b"synced")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    with pytest.raises(OSError):
        os.rename(mounts[0] / "job", mounts[0] / "published")


@pytest.mark.xfail(reason="only a truncation on the same host ends the mark", strict=False)
def test_an_append_succeeds_after_another_host_has_rewritten_a_reverted_file(cluster, mounts):
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        write_durably(descriptors["log"], b"synced")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    (mounts[1] / "log").write_bytes(b"rewritten")
    open(mounts[0] / "log", "ab").close()


@pytest.mark.xfail(reason="damage to a directory's rename affects no file in it", strict=False)
def test_no_write_is_replayed_below_a_directory_whose_rename_is_damaged(start_cluster):
    cluster = start_cluster(fault_injection=True, journal_size="8MiB", metadata_shards=1)
    job = cluster.get_mount(0) / "job"
    (job / "current").mkdir(parents=True)
    with open_while_partitioned(cluster, ["job/current/data"]) as descriptors:
        os.rename(job / "current", job / "retired")
        write_durably(descriptors["job/current/data"], b"unfinished")
    journal = cluster.directory / "host-0/journal"
    overwrite_blocks(journal, journal.read_bytes().replace(b"retired", b"damaged"))
    cluster.start("host-0")
    assert (cluster.get_mount(1) / "job/current/data").read_bytes() == b""


@pytest.mark.xfail(reason="the export trusts the version that an eviction retains", strict=False)
def test_an_export_is_incomplete_after_a_restore_has_undone_another_hosts_append(cluster, mounts):
    nodes = ["node-0", "node-1", "node-2"]
    with open(mounts[0] / "log", "ab"):
        cluster.drain(0)
        cluster.run_cluster_command("stop", *nodes)
        backup = Backup(cluster, nodes)
        cluster.start(*nodes)
    (mounts[1] / "log").write_bytes(b"first")
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        write_durably(descriptors["log"], b"second", 5)
    cluster.kill("host-1", *nodes)
    backup.restore()
    cluster.start(*nodes)
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    run_hivefs("drain", mounts[0], "--timeout", 30, check=False)
    assert [path.name for path in mounts[0].glob("lost+found/*/log*")] == ["log.incomplete"]


@pytest.mark.xfail(reason="a new journal checks the host's other mounts only once", strict=False)
def test_a_drain_fails_once_an_earlier_mount_has_ended_with_a_backlog(cluster, mounts, tmp_path):
    with open(mounts[0] / "log", "wb", buffering=0) as file:
        cluster.partition("host-0", rate="10KiB")
        write_durably(file.fileno(), generate_bytes(MIB))
    config = cluster.get_config_path("host-0")
    (cluster.directory / "faults/second").mkdir()
    config.write_text(config.read_text().replace("faults/host-0", "faults/second"))
    mount = cluster.directory / "second-mount"
    mount.mkdir()
    with cluster.run_mount_process("host-0", mount, "--journal", tmp_path / "journal"):
        wait_until(mount.is_mount)
        run_hivefs("drain", mount, "--timeout", 10, check=False)
        cluster.kill("host-0")
        assert run_hivefs("drain", mount, "--timeout", 10, check=False).returncode != 0
