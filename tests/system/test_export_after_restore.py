"""A host's journal continues commits that a restore of the pool has undone."""

import contextlib
import os

import pytest

from harness.backups import Backup
from harness.commands import run_hivefs
from harness.offline_writes import open_while_partitioned, write_durably

NODES = ["node-0", "node-1", "node-2"]


@pytest.mark.parametrize("is_evicted", [False, True])
def test_an_export_after_a_restore_is_incomplete(start_cluster, is_evicted):
    cluster = start_cluster(journal_size="8MiB")
    descriptor = os.open(cluster.get_mount(0) / "log", os.O_WRONLY | os.O_CREAT)
    try:
        write_durably(descriptor, b"first ")
        cluster.drain(0)
        cluster.run_cluster_command("stop", *NODES)
        backup = Backup(cluster, NODES)
        cluster.start(*NODES)
        write_durably(descriptor, b"second ", 6)
        cluster.drain(0)
        cluster.kill(*NODES)
        write_durably(descriptor, b"third", 13)
        backup.restore()
        if is_evicted:
            cluster.kill("host-0")
        cluster.start(*NODES)
        if is_evicted:
            cluster.run_admin("host", "evict", "host-0")
            cluster.start("host-0")
        assert run_hivefs("drain", cluster.get_mount(0), check=False).returncode != 0
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    cluster.kill("host-1")
    cluster.start("host-1")
    exports = (cluster.get_mount(1) / "lost+found").glob("*/log*")
    assert {path.name for path in exports} == {"log.incomplete"}


@pytest.mark.parametrize("later_owner_count", [0, 2])
def test_an_export_is_incomplete_after_a_restore_has_undone_another_hosts_append(
    start_cluster, later_owner_count
):
    cluster = start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")
    mounts = [cluster.get_mount(0), cluster.get_mount(1)]
    with open(mounts[0] / "log", "ab"):
        cluster.drain(0)
        cluster.run_cluster_command("stop", *NODES)
        backup = Backup(cluster, NODES)
        cluster.start(*NODES)
    (mounts[1] / "log").write_bytes(b"first")
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        write_durably(descriptors["log"], b"second", 5)
    # After a kill, host 1 could replay its committed append too, and the hive would refuse that.
    cluster.run_cluster_command("stop", "host-1")
    cluster.kill(*NODES)
    backup.restore()
    cluster.start(*NODES)
    cluster.run_admin("host", "evict", "host-0")
    for _ in range(later_owner_count):  # The file reaches the generation of the record again.
        cluster.start("host-1")
        with open(mounts[1] / "log", "ab") as file:
            file.write(b"later")
        cluster.run_cluster_command("stop", "host-1")
    cluster.start("host-0")
    run_hivefs("drain", mounts[0], "--timeout", 30, check=False)
    assert [path.name for path in mounts[0].glob("lost+found/*/log*")] == ["log.incomplete"]
