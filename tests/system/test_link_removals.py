"""The removal of one link of a file that has uncommitted writes."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import MIB, generate_bytes, write_file
from harness.offline_writes import write_durably
from harness.posix import open_descriptor
from test_known_issues_outages import SINGLE_NODE


def replace_link(path):
    path.with_name("other").rename(path)


@pytest.mark.parametrize("remove_link", [os.unlink, replace_link])
def test_the_commit_of_a_write_keeps_the_change_time_of_a_later_removal(
    cluster, mounts, remove_link
):
    path = mounts[0] / "file"
    (mounts[1] / "other").touch()  # Host 0 now does not own the directory.
    path.touch()
    os.link(path, mounts[0] / "link")
    path.write_bytes(b"data")
    remove_link(mounts[0] / "link")
    change_time = path.stat().st_ctime_ns
    cluster.drain(0)
    assert (mounts[1] / "file").stat().st_ctime_ns == change_time


@pytest.mark.parametrize("remove_link", [os.unlink, replace_link])
def test_a_link_is_removed_although_no_chunk_can_be_stored(start_cluster, remove_link):
    cluster = start_cluster(**SINGLE_NODE)
    path = cluster.get_mount(0) / "file"
    (cluster.get_mount(1) / "other").touch()  # Host 0 now does not own the directory.
    path.touch()
    os.link(path, path.with_name("link"))
    cluster.drain(0)
    cluster.drain(1)
    cluster.run_cluster_command("disk-fault", "node-0", write_error=1, path=".chunks")
    write_file(path, generate_bytes(MIB, seed=1))
    with ThreadPoolExecutor(1) as pool:
        try:
            pool.submit(remove_link, path.with_name("link")).result(60)
        finally:
            cluster.run_cluster_command("disk-fault", "node-0")
    assert path.stat().st_nlink == 1


def remove_link_in_full_pool(start_cluster):
    """Returns a cluster that cannot commit the writes to "file" before "filler" is removed."""
    cluster = start_cluster(**SINGLE_NODE, node_capacity="32MiB")
    path = cluster.get_mount(0) / "file"
    write_file(cluster.get_mount(1) / "filler", generate_bytes(20 * MIB, seed=1))
    cluster.drain(1)
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        os.link(path, path.with_name("link"))
        cluster.drain(0)
        cluster.partition("host-0")
        write_durably(descriptor, generate_bytes(20 * MIB, seed=2))
        cluster.heal("host-0")
    path.with_name("link").unlink()
    return cluster


def test_a_link_is_removed_although_a_full_pool_refuses_the_writes(start_cluster):
    cluster = remove_link_in_full_pool(start_cluster)
    assert sorted(os.listdir(cluster.get_mount(1))) == ["file", "filler"]
    cluster.kill("host-0")


def test_a_write_that_a_full_pool_delays_keeps_the_change_time_of_a_later_unlink(start_cluster):
    cluster = remove_link_in_full_pool(start_cluster)
    change_time = (cluster.get_mount(0) / "file").stat().st_ctime_ns
    (cluster.get_mount(1) / "filler").unlink()
    cluster.drain(1)
    cluster.collect_garbage()
    cluster.drain(0)
    assert (cluster.get_mount(1) / "file").stat().st_ctime_ns == change_time
