"""A host's journal continues commits that a restore of the pool has undone."""

import contextlib
import os

import pytest

from harness.backups import Backup
from harness.commands import run_hivefs
from harness.offline_writes import write_durably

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
