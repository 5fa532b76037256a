"""Open gaps of shared mappings (docs/reference/known-issues.md)."""

import fcntl
import os
import signal
import time

import pytest

from harness.commands import wait_until
from harness.files import MIB, write_file
from harness.known_issues import expect_known_issue
from harness.posix import open_descriptor, requires_root
from test_failed_writes import read_status, start_writer
from test_mapped_stores import PAGE_SIZE, map_file
from test_pinned_pages import LOST_READ_PATTERN, read_into_mapping


@requires_root
@pytest.mark.parametrize("change", ["truncation", "remote_write"])
def test_change_of_another_page_keeps_a_direct_read_into_a_mapping(start_cluster, change):
    cluster = start_cluster(nodes=1, hosts=3)
    path = cluster.get_mount(0) / "file"
    write_file(path, b"." * 2 * PAGE_SIZE)
    with expect_known_issue("an invalidation detaches a pinned page", match=LOST_READ_PATTERN):
        with map_file(path) as (descriptor, mapping), read_into_mapping(cluster, mapping):
            if change == "truncation":
                os.ftruncate(descriptor, PAGE_SIZE)
            else:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                fcntl.flock(descriptor, fcntl.LOCK_UN)
                with open_descriptor(cluster.get_mount(1) / "file", os.O_WRONLY) as remote:
                    os.pwrite(remote, b"remote", PAGE_SIZE)
                path.read_bytes()


@requires_root
def test_a_sole_writer_keeps_a_direct_read_into_a_mapping_of_its_page(start_cluster):
    cluster = start_cluster(nodes=1, hosts=3, fault_injection=True)
    path = cluster.get_mount(0) / "file"
    cluster.partition("host-0", rate="2MB")
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"." * PAGE_SIZE)
        with expect_known_issue(
            "a direct or a throttled write detaches a pinned page",
            match=LOST_READ_PATTERN,
            is_race=True,
        ):
            with map_file(path) as (_, mapping), read_into_mapping(cluster, mapping):
                for _ in range(12):
                    assert os.pwrite(writer, os.urandom(MIB // 2), PAGE_SIZE // 2) == MIB // 2


def test_write_that_is_killed_before_its_request_leaves_only_a_prefix(cluster, mounts):
    write_file(mounts[0] / "file", b"." * 2 * PAGE_SIZE)
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    with map_file(mounts[0] / "file") as (descriptor, mapping), start_writer(descriptor) as writer:
        assert b"X" not in mapping[:]
        # After this write, the kernel sends no other request before it copies the next one.
        writer.stdin.write(b".\n")
        writer.stdout.readline()
        mapping[-1:] = b"."
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: "(stopped)" in read_status(mount_pid))
            writer.stdin.write(b"X" * (PAGE_SIZE + 1) + b"\n")
            wait_until(lambda: mapping[PAGE_SIZE] == ord("X"))
            writer.kill()
            time.sleep(0.2)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
    with expect_known_issue(
        "a writeback does not tell a store from a withdrawn write", is_race=True
    ):
        assert b"X" not in (mounts[1] / "file").read_bytes().lstrip(b"X")
