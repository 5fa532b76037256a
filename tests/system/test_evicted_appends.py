"""An append that the kernel divides into requests is whole or absent for other hosts."""

import os
import time

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes

pytestmark = pytest.mark.skipif(
    not os.path.exists("/proc/thread-self/io"), reason="needs the kernel's I/O accounting"
)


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
