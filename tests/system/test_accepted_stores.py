"""Stores to a mapping are committed at a quota and in a full pool, or else count as a loss."""

import ctypes
import errno
import os

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.limits import fill_until_refused
from harness.mappings import LIBC, map_descriptor, store_and_unmap
from harness.offline_writes import write_durably
from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel


def map_file(path, size, flags=0):
    """Returns the address of a shared mapping of `size` bytes, whose descriptor is closed."""
    with open_descriptor(path, os.O_RDWR | flags) as descriptor:
        return map_descriptor(descriptor, size)


def assert_loss_is_reported(cluster):
    for _ in range(2):
        result = run_hivefs("drain", cluster.get_mount(0), "--timeout=60", check=False)
        assert result.returncode == 1 and "--acknowledge-loss" in result.stderr
    assert "stores to a mapping of inode" in cluster.read_log("host-0")
    run_hivefs("drain", cluster.get_mount(0), "--acknowledge-loss")
    cluster.drain(0)


@pytest.mark.parametrize("error_number", [errno.EDQUOT, errno.ENOSPC], ids=["quota", "full pool"])
def test_stores_are_committed_after_the_limit_is_reached(start_cluster, error_number):
    cluster = start_cluster(nodes=1, node_capacity="128MiB")
    limit = ["--max-size", "2MiB"] if error_number == errno.EDQUOT else []
    cluster.run_admin("project", "create", "show", "/show", *limit)
    directory = cluster.get_mount(0) / "show"
    write_file(directory / "existing", b"old")
    addresses = {
        name: map_file(directory / name, MIB, flags)
        for name, flags in (("existing", 0), ("created", os.O_CREAT))
    }
    fill_until_refused(cluster, directory, error_number)
    contents = {name: generate_bytes(MIB, seed=seed) for seed, name in enumerate(addresses)}
    # The kernel writes back through the newest mapping's descriptor, which is opened at the limit.
    late_address = map_file(directory / "existing", MIB)
    for name, address in addresses.items():
        store_and_unmap(address, contents[name])
    LIBC.munmap(ctypes.c_void_p(late_address), MIB)
    cluster.drain(0)
    for name, content in contents.items():
        assert (cluster.get_mount(1) / "show" / name).read_bytes() == content


def test_stores_to_a_file_opened_at_the_quota_count_as_a_loss(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.run_admin("project", "create", "show", "/show", "--max-size", "2MiB")
    directory = cluster.get_mount(0) / "show"
    write_file(directory / "file", b"old")
    fill_until_refused(cluster, directory, errno.EDQUOT)
    store_and_unmap(map_file(directory / "file", 3), b"new")
    assert_loss_is_reported(cluster)
    assert (cluster.get_mount(1) / "show/file").read_bytes() == b"old"


def test_stores_beyond_a_full_pool_and_a_full_journal_count_as_a_loss(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, node_capacity="128MiB", journal_size="8MiB")
    mount = cluster.get_mount(0)
    address = map_file(mount / "file", 48 * MIB, os.O_CREAT)
    fill_until_refused(cluster, mount, errno.ENOSPC)
    store_and_unmap(address, generate_bytes(48 * MIB))
    wait_until(lambda: "the pool and the journal are full" in cluster.read_log("host-0"), 60)
    (mount / "filler").unlink()
    cluster.collect_garbage()
    assert_loss_is_reported(cluster)
    cluster.assert_consistent()


def test_stores_leave_the_reserve_to_confirmed_writes(start_cluster):
    cluster = start_cluster(nodes=1, node_capacity="128MiB", fault_injection=True)
    address = map_file(cluster.get_mount(0) / "mapped", 48 * MIB, os.O_CREAT)
    with open_descriptor(cluster.get_mount(1) / "result", os.O_WRONLY | os.O_CREAT) as descriptor:
        cluster.drain(1)
        cluster.partition("host-1")
        write_durably(descriptor, generate_bytes(2 * MIB, seed=1))
        fill_until_refused(cluster, cluster.get_mount(0), errno.ENOSPC)
        store_and_unmap(address, generate_bytes(48 * MIB, seed=2))
        run_hivefs("drain", cluster.get_mount(0), "--timeout=3", check=False)
        cluster.heal("host-1")
        with expect_known_issue("writebacks use the whole reserve", is_race=True):
            cluster.drain(1, timeout=10)
