"""A file that an eviction has reverted, and that another host then changes."""

import errno
import os

import pytest

from harness.offline_writes import open_while_partitioned, write_durably


@pytest.fixture
def cluster(start_cluster):
    """Its host-0 is stopped, and has lost a change of `log`."""
    cluster = start_cluster(nodes=1, fault_injection=True, journal_size="8MiB")
    for _ in range(2):
        (cluster.get_mount(1) / "log").write_bytes(b"old")
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        write_durably(descriptors["log"], b"synced")
    cluster.run_admin("host", "evict", "host-0", "--force")
    return cluster


def append_bytes(path, content):
    with open(path, "ab") as file:
        file.write(content)


@pytest.mark.parametrize("is_salvaged_first", [False, True])
def test_an_append_succeeds_after_a_remote_rewrite(cluster, mounts, is_salvaged_first):
    if is_salvaged_first:
        cluster.start("host-0")
        cluster.run_cluster_command("stop", "host-0")
    (mounts[1] / "log").write_bytes(b"rewritten")
    cluster.start("host-0")
    append_bytes(mounts[0] / "log", b"+")
    assert (mounts[1] / "log").read_bytes() == b"rewritten+"


@pytest.mark.parametrize(
    "change",
    [lambda path: path.chmod(0o600), lambda path: path.rename(path.with_name("published"))],
    ids=["chmod", "rename"],
)
def test_a_change_succeeds_after_a_remote_truncation(cluster, mounts, change):
    cluster.start("host-0")
    os.truncate(mounts[1] / "log", 0)
    change(mounts[0] / "log")


def test_an_append_fails_after_remote_changes_that_keep_reverted_bytes(cluster, mounts):
    os.truncate(mounts[1] / "log", 1)
    append_bytes(mounts[1] / "log", b"+")
    cluster.start("host-0")
    with pytest.raises(OSError) as error:
        append_bytes(mounts[0] / "log", b"+")
    assert error.value.errno == errno.EIO
