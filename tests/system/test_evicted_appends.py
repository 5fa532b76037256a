"""An append that the kernel divides into requests is whole or absent for other hosts."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes
from harness.posix import open_descriptor

pytestmark = pytest.mark.skipif(
    not os.path.exists("/proc/thread-self/io"), reason="needs the kernel's I/O accounting"
)

UNCACHED_SYNC_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, fault_injection=True, journal_size="16MiB")


@pytest.mark.parametrize(
    "open_flags, write_flags",
    [
        (os.O_APPEND, 0),
        (os.O_APPEND | os.O_SYNC, 0),
        (os.O_APPEND | os.O_DIRECT, 0),
        (0, os.RWF_APPEND),
    ],
    ids=["O_APPEND", "O_SYNC", "O_DIRECT", "RWF_APPEND"],
)
def test_an_eviction_leaves_all_or_nothing_of_an_append(cluster, mounts, open_flags, write_flags):
    content = bytes(2 * MIB) + generate_bytes(MIB)  # The zeros commit without an upload.
    (mounts[0] / "log").write_bytes(b"old")
    with open(os.open(mounts[0] / "log", os.O_RDWR | open_flags), "r+b", buffering=0) as file:
        cluster.drain(0)
        cluster.partition("host-0", rate="10KiB")
        assert os.pwritev(file.fileno(), [content], -1, write_flags) == len(content)
    time.sleep(1.5)
    cluster.kill("host-0")
    cluster.heal("host-0")
    assert (mounts[1] / "log").stat().st_size == len(b"old")
    cluster.run_admin("host", "evict", "host-0", "--force")
    os.truncate(mounts[1] / "log", 4)
    assert (mounts[1] / "log").read_bytes() == b"old\0"
    cluster.start("host-0")
    wait_until(lambda: list(mounts[1].glob("lost+found/*/log")), 30)
    assert next(mounts[1].glob("lost+found/*/log")).read_bytes() == b"old" + content


@pytest.mark.parametrize("is_evicted", [False, True])
def test_committed_parts_of_an_append_reach_the_replay_or_the_export(cluster, mounts, is_evicted):
    stored = generate_bytes(4 * MIB, 1)
    content = stored[: 3 * MIB] + generate_bytes(MIB, 2)
    (mounts[0] / "stored").write_bytes(stored)
    with open(mounts[0] / "log", "ab", buffering=0) as file:
        cluster.drain(0)
        cluster.partition("host-0", rate="40KiB")
        assert file.write(content) == len(content)
    time.sleep(3)
    cluster.kill("host-0")
    cluster.heal("host-0")
    assert (mounts[1] / "log").read_bytes() == b""
    (mounts[1] / "stored").unlink()
    if is_evicted:
        cluster.run_admin("host", "evict", "host-0", "--force")
        os.truncate(mounts[1] / "log", MIB)
        assert (mounts[1] / "log").read_bytes() == bytes(MIB)
    cluster.run_admin("gc", "--wait")
    cluster.start("host-0")
    pattern = "lost+found/*/log" if is_evicted else "log"
    wait_until(lambda: list(mounts[1].glob(pattern)), 30)
    assert next(mounts[1].glob(pattern)).read_bytes() == content
    cluster.run_admin("fsck")


def test_an_append_that_ends_at_the_request_limit_is_visible_at_once(mounts):
    with open(mounts[0] / "log", "ab", buffering=0) as file:
        for size in 10 * [MIB, 96, 4000]:
            assert file.write(generate_bytes(size)) == size
            assert (mounts[1] / "log").stat().st_size == file.tell()


def evict_killed_host(cluster):
    cluster.kill("host-0")
    cluster.heal("host-0")
    cluster.run_admin("host", "evict", "host-0", "--force")


@pytest.mark.parametrize("direct_flag", [0, os.O_DIRECT], ids=["O_SYNC", "O_DIRECT"])
def test_an_eviction_leaves_no_part_of_an_uncached_synchronous_append(cluster, mounts, direct_flag):
    content = bytes(2 * MIB) + generate_bytes(MIB // 2)  # The zeros commit without an upload.
    with open_descriptor(mounts[0] / "log", UNCACHED_SYNC_FLAGS | direct_flag) as log:
        cluster.drain(0)
        cluster.partition("host-0", rate="10KiB")
        assert os.write(log, content) == len(content)
    time.sleep(1)
    evict_killed_host(cluster)
    assert (mounts[1] / "log").stat().st_size == 0
    cluster.start("host-0")
    wait_until(lambda: list(mounts[1].glob("lost+found/*/log")), 30)
    assert next(mounts[1].glob("lost+found/*/log")).read_bytes() == content


def test_a_synchronous_append_of_full_requests_commits_before_later_changes(cluster, mounts):
    with (
        open_descriptor(mounts[0] / "log", UNCACHED_SYNC_FLAGS) as log,
        open_descriptor(mounts[0] / "table", UNCACHED_SYNC_FLAGS) as table,
    ):
        cluster.drain(0)
        cluster.partition("host-0", rate="10KiB")
        uncommitted = generate_bytes(MIB // 4)
        assert os.write(log, mmap.mmap(-1, 2 * MIB)) == 2 * MIB
        os.ftruncate(table, 1)
        os.write(table, uncommitted)
    time.sleep(1)
    evict_killed_host(cluster)
    assert [(mounts[1] / name).stat().st_size for name in ("log", "table")] == [2 * MIB, 1]


def test_a_synchronous_append_can_exceed_the_journal(mounts):
    content = generate_bytes(40 * MIB)
    with open_descriptor(mounts[0] / "log", UNCACHED_SYNC_FLAGS) as log:
        with ThreadPoolExecutor(1) as pool:
            write = pool.submit(os.write, log, content)
            while not write.done():
                assert (mounts[1] / "log").stat().st_size in (0, len(content))
        assert (mounts[1] / "log").read_bytes() == content
