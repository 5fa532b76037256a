"""fsck and gc --wait beside a slow or restarted holder, for whose copies others stand in."""

import itertools
import os
import time

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, write_file
from harness.threads import repeat_in_threads


def test_fsck_is_clean_during_writes(start_cluster):
    cluster = start_cluster(nodes=5, hosts=1, fault_injection=True)
    cluster.partition("node-1", delay_ms=200)
    indexes = itertools.count()

    def list_slow_warnings():
        return [item for item in cluster.get_status()["warnings"] if item["code"] == "node_slow"]

    def write_next_file():
        write_file(cluster.get_mount(0) / str(next(indexes)), os.urandom(256 * KIB))
        time.sleep(0.05)

    wait_until(list_slow_warnings, 60)
    with repeat_in_threads(write_next_file, 1):
        wait_until(lambda: cluster.get_status()["logical_bytes"] > 4096 * KIB)
        assert cluster.query_admin("fsck", "--deep")["chunk_count"] > 0


def test_gc_ends_beside_a_link_of_200_milliseconds(start_cluster):
    cluster = start_cluster(fault_injection=True, hosts=1)
    cluster.partition("node-2", delay_ms=200)
    write_file(cluster.get_mount(0) / "file", os.urandom(24 * MIB))
    cluster.drain(0)
    cluster.run_admin("gc", "--wait", timeout=20)


@pytest.mark.erasure_codes("4+2")
def test_fsck_is_clean_just_after_a_restart(start_cluster):
    """The extra voters keep the chunks of the outage until the holder has repaired its copies."""
    cluster = start_cluster(nodes=5, hosts=1)
    cluster.wait_until_healthy()
    for node in ("node-1", "node-3"):
        cluster.kill(node)
        write_file(cluster.get_mount(0) / node, os.urandom(32 * MIB))
        cluster.drain(0)
        cluster.start(node)
        assert cluster.query_admin("fsck", "--deep")["chunk_count"] > 0
        cluster.assert_consistent()
