"""An O_PATH descriptor, which the kernel opens without a request, keeps an unlinked file."""

import ctypes
import os
from pathlib import Path

import pytest

from harness.commands import wait_until
from harness.known_issues import expect_known_issue
from harness.posix import KERNEL_VERSION, open_descriptor, requires_root

IN_MODIFY = 2


def is_collected(cluster):
    cluster.collect_garbage()
    return cluster.get_status()["distinct_bytes"] == 0


@pytest.mark.parametrize("host_index", [0, 1])
@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_an_unlinked_file_lasts_as_long_as_its_descriptor(cluster, mounts, removal, host_index):
    local, remote = mounts
    (remote / "file").write_bytes(b"longer data")
    with open_descriptor(local / "file", os.O_PATH) as descriptor:
        path = Path(f"/proc/self/fd/{descriptor}")
        # The mount lowers the kernel's size through an entry of its own, which also keeps the node.
        (remote / "file").write_bytes(b"data")
        assert path.read_bytes() == b"data"
        mount = mounts[host_index]
        if removal == "rename":
            (mount / "empty").touch()
            (mount / "empty").rename(mount / "file")
        else:
            (mount / "file").unlink()
        with expect_known_issue(
            "the descriptor cannot be told from a cached name",
            raises=OSError,
            is_race=True,
            applies=host_index == 1 and KERNEL_VERSION < (6, 18),
        ):
            for _ in range(2):
                cluster.collect_garbage()
                assert path.read_bytes() == b"data"
                assert os.fstat(descriptor).st_nlink == 0
    wait_until(lambda: is_collected(cluster))


@requires_root
def test_an_inotify_watch_keeps_no_removed_file(cluster, mounts):
    (mounts[1] / "file").write_bytes(b"data")
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb") as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(mounts[0] / "file"), IN_MODIFY) > 0
        (mounts[1] / "file").unlink()
        cluster.drain(1)
        wait_until(lambda: is_collected(cluster))
