"""What a host has committed stays readable after that host has failed."""

import errno
import fcntl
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


def test_a_host_with_a_failed_journal_takes_no_exclusive_lock(start_cluster):
    cluster = start_cluster(nodes=1, fault_injection=True)
    first, second = cluster.get_mount(0), cluster.get_mount(1)
    (second / "lock").touch()
    cluster.run_cluster_command("disk-fault", "host-0", write_error=1)
    with expect_errno(errno.EIO):
        (first / "unrelated").write_bytes(b"x")
    with open(first / "lock", "rb") as failed_file, open(second / "lock", "rb") as healthy_file:
        with expect_errno(errno.EIO):
            fcntl.flock(failed_file, fcntl.LOCK_EX)
        fcntl.flock(failed_file, fcntl.LOCK_SH)
        fcntl.flock(failed_file, fcntl.LOCK_UN)
        fcntl.flock(healthy_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
