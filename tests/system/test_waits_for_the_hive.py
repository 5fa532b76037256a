"""Calls that only a silent node can answer wait for it, however long it is silent."""

import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, generate_bytes, write_file
from harness.posix import expect_errno
from test_chunk_storage import flip_bit, locate_replicas


@pytest.fixture
def paused_cluster(start_cluster):
    """The cluster's mount has not yet received the figures for statfs."""
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    cluster.pause("node-0")
    yield cluster
    cluster.resume("node-0")


def test_the_first_statfs_waits_for_the_hive(paused_cluster):
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(os.statvfs, paused_cluster.get_mount(0))
        has_returned = bool(wait([call], timeout=15).done)
        paused_cluster.resume("node-0")
        assert not has_returned
        assert call.result().f_bavail > 0


def test_a_process_that_waits_in_statfs_can_be_killed(paused_cluster):
    with subprocess.Popen(["stat", "--file-system", paused_cluster.get_mount(0)]) as process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
            process.kill()
            process.wait(2)
        finally:
            paused_cluster.resume("node-0")


def test_umount_does_not_wait_in_statfs(paused_cluster):
    mount = paused_cluster.get_mount(0)
    subprocess.run(["umount", mount], timeout=10, check=True)
    assert not os.path.ismount(mount)


def kill_holder_of_only_intact_copy(start_cluster, redundancy, content, **options):
    cluster = start_cluster(metadata_shards=1, chunk_shards=1, dead_node_timeout="1s", **options)
    write_file(cluster.get_mount(0) / "file", content)
    cluster.drain(0)
    replicas = locate_replicas(cluster, redundancy, "file")
    holder = next(part for part in replicas[0]["path"].split("/") if part.startswith("node-"))
    for replica in replicas:
        if f"/{holder}/" not in replica["path"]:
            flip_bit(replica)
    cluster.kill(holder)
    return cluster, holder


def test_a_read_waits_for_the_node_with_the_only_intact_copy(start_cluster, redundancy):
    content = generate_bytes(MIB)
    cluster, holder = kill_holder_of_only_intact_copy(start_cluster, redundancy, content)
    with ThreadPoolExecutor(1) as pool:
        read = pool.submit((cluster.get_mount(1) / "file").read_bytes)
        wait([read], timeout=20)
        cluster.start(holder)
        assert read.result() == content


def test_a_waiting_read_fails_once_the_loss_is_accepted(start_cluster, redundancy):
    content = generate_bytes(MIB)
    cluster, holder = kill_holder_of_only_intact_copy(start_cluster, redundancy, content, nodes=4)
    with ThreadPoolExecutor(1) as pool:
        read = pool.submit((cluster.get_mount(1) / "file").read_bytes)
        try:
            assert not wait([read], timeout=15).done
            cluster.run_admin("node", "remove", holder, "--accept-data-loss")
            with expect_errno(errno.EIO):
                read.result(30)
        finally:
            cluster.kill("host-1")
