"""Stores to a mapping are committed at a quota and in a full pool, or else count as a loss."""

import ctypes
import errno
import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.limits import fill_until_refused
from harness.mappings import LIBC, map_descriptor, store_and_unmap
from harness.offline_writes import write_durably
from harness.posix import expect_errno, open_descriptor

pytestmark = pytest.mark.kernel

MS_SYNC = 4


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


@pytest.mark.parametrize("is_connected", [True, False], ids=["reserve", "journal"])
def test_stores_beyond_the_space_of_a_full_pool_count_as_a_loss(start_cluster, is_connected):
    cluster = start_cluster(
        nodes=1, hosts=1, node_capacity="128MiB", journal_size="8MiB", fault_injection=True
    )
    mount = cluster.get_mount(0)
    address = map_file(mount / "file", 48 * MIB, os.O_CREAT)
    with open_descriptor(mount / "probe", os.O_WRONLY | os.O_CREAT) as probe:
        fill_pool_with_live_data(cluster)
        wait_until(lambda: is_write_refused(probe))
    if not is_connected:
        cluster.partition("host-0")
    store_and_unmap(address, generate_bytes(48 * MIB))
    cause = "reserve is for confirmed writes" if is_connected else "and the journal are full"
    wait_until(lambda: cause in cluster.read_log("host-0"), 60)
    cluster.heal("host-0")
    for path in mount.glob("filler-*"):
        path.unlink()
    cluster.collect_garbage()
    assert_loss_is_reported(cluster)
    cluster.assert_consistent()


def is_write_refused(descriptor):
    try:
        os.pwrite(descriptor, os.urandom(64), 0)
    except OSError as error:
        assert error.errno in (errno.ENOSPC, errno.EDQUOT)
        return True
    return False


def fill_pool_with_live_data(cluster):
    """Unlike after fill_until_refused, no GC or compaction can let writers continue."""
    for index in itertools.count():
        with open(cluster.get_mount(0) / f"filler-{index}", "wb", buffering=0) as file:
            with expect_errno(errno.ENOSPC):
                while True:
                    cluster.drain(0)
                    file.write(os.urandom(MIB))
        cluster.drain(0)
        cluster.collect_garbage()
        if cluster.get_status()["nodes"][0]["available_bytes"] == 0:
            return


def store_and_sync(address, content):
    """Returns the errno of msync, or 0."""
    ctypes.memmove(address, content, len(content))
    result = LIBC.msync(ctypes.c_void_p(address), len(content), MS_SYNC)
    return ctypes.get_errno() if result else 0


@pytest.mark.parametrize("job_count", [1, 3])
def test_stores_leave_the_reserve_to_confirmed_writes(start_cluster, job_count):
    cluster = start_cluster(
        nodes=1, hosts=1 + job_count, node_capacity="128MiB", fault_injection=True
    )
    job_hosts = [0, 2, 3][:job_count]
    addresses = {
        host: map_file(cluster.get_mount(host) / f"mapped-{host}", 48 * MIB, os.O_CREAT)
        for host in job_hosts
    }
    with open_descriptor(cluster.get_mount(1) / "result", os.O_WRONLY | os.O_CREAT) as descriptor:
        cluster.drain(1)
        fill_pool_with_live_data(cluster)
        cluster.partition("host-1")  # It has not learned that the pool is full.
        write_durably(descriptor, generate_bytes(2 * MIB, seed=1))
        for host in job_hosts[1:]:
            with open_descriptor(cluster.get_mount(host) / f"mapped-{host}", os.O_WRONLY) as probe:
                wait_until(lambda: is_write_refused(probe))
        with ThreadPoolExecutor() as executor:
            contents = [generate_bytes(48 * MIB, seed=2 + host) for host in job_hosts]
            list(executor.map(store_and_unmap, addresses.values(), contents))
        for host in job_hosts:
            run_hivefs("drain", cluster.get_mount(host), "--timeout=20", check=False)
        cluster.heal("host-1")
        cluster.drain(1)
    assert_loss_is_reported(cluster)


def test_stores_exceed_a_quota_by_at_most_the_journal_size(start_cluster):
    cluster = start_cluster(nodes=1, journal_size="8MiB")
    cluster.run_admin("project", "create", "show", "/show", "--max-size", "2MiB")
    directory = cluster.get_mount(0) / "show"
    sizes = {"small": 2 * MIB, "first": 24 * MIB, "second": 24 * MIB, "later": 4 * MIB}
    addresses = {name: map_file(directory / name, size, os.O_CREAT) for name, size in sizes.items()}
    fill_until_refused(cluster, directory, errno.EDQUOT)
    for seed in range(6):  # Overwrites add nothing to the project.
        assert store_and_sync(addresses["small"], generate_bytes(2 * MIB, seed)) == 0
    for name in ("first", "second"):
        assert store_and_sync(addresses[name], generate_bytes(sizes[name], name)) == errno.EDQUOT
    assert_loss_is_reported(cluster)
    stored_bytes = sum((cluster.get_mount(1) / "show" / name).stat().st_blocks for name in sizes)
    assert 7 * MIB <= stored_bytes * 512 <= 9 * MIB

    # The excess counts anew each time that the project reaches its limit.
    for name in ("filler", "small", "first", "second"):
        os.truncate(directory / name, 0)
    with open_descriptor(directory / "filler", os.O_WRONLY) as probe:
        wait_until(lambda: not is_write_refused(probe))
    fill_until_refused(cluster, directory, errno.EDQUOT)
    assert store_and_sync(addresses["later"], generate_bytes(4 * MIB)) == 0
    for name, address in addresses.items():
        LIBC.munmap(ctypes.c_void_p(address), sizes[name])
    cluster.drain(0)


@pytest.mark.parametrize("renamed_path", ["output/frame", "output"])
def test_no_rename_publishes_a_file_with_discarded_stores(start_cluster, renamed_path):
    cluster = start_cluster(nodes=1, hosts=1, journal_size="8MiB")
    cluster.run_admin("project", "create", "show", "/show", "--max-size", "2MiB")
    directory = cluster.get_mount(0) / "show"
    (directory / "output").mkdir()
    address = map_file(directory / "output/frame", 24 * MIB, os.O_CREAT)
    fill_until_refused(cluster, directory, errno.EDQUOT)
    store_and_unmap(address, generate_bytes(24 * MIB))
    with expect_errno(errno.EIO):
        (directory / renamed_path).rename(directory / "published")
    assert_loss_is_reported(cluster)
