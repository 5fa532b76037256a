"""What a host has committed stays readable after that host has failed."""

import errno
import os

from harness.files import KIB, MIB
from harness.posix import expect_errno


def test_a_rename_after_a_drain_keeps_the_drained_bytes(start_cluster):
    cluster = start_cluster(fault_injection=True)
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    cluster.partition("host-0", rate="2MiB")
    prefix = os.urandom(KIB)
    with open(local / "log", "wb", buffering=0) as file:
        file.write(prefix)
        cluster.drain(0)
        file.write(os.urandom(3 * MIB // 2))
    (local / "log").rename(local / "log.1")
    cluster.cut_power("host-0")
    assert (remote / "log.1").read_bytes().startswith(prefix)


def test_a_full_journal_disk_does_not_pass_for_a_full_pool(start_cluster):
    cluster = start_cluster(fault_injection=True)
    file = open(cluster.get_mount(0) / "file", "wb", buffering=0)
    file.write(b"committed")
    cluster.drain(0)
    cluster.run_cluster_command("disk-fault", "host-0", no_space=1)
    with expect_errno(errno.EIO), file:
        file.write(b" and not synced")
    assert (cluster.get_mount(1) / "file").read_bytes() == b"committed"
