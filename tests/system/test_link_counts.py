"""The kernel's own decrement of a link count never reaches an application."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_while_other_links_are_removed(ordinary_or_container_mounts, removal):
    local, remote = ordinary_or_container_mounts
    (local / "file").touch()
    deadline = time.monotonic() + 2

    def add_and_remove_link(mount, directory_name):
        directory = mount / directory_name
        directory.mkdir(exist_ok=True)
        while time.monotonic() < deadline:
            os.link(mount / "file", directory / "link")
            assert 2 <= (mount / "file").stat().st_nlink <= 4
            if removal == "rename":
                os.mknod(directory / "other")
                (directory / "other").rename(directory / "link")
            (directory / "link").unlink()

    with ThreadPoolExecutor(3) as pool:
        results = pool.map(add_and_remove_link, [local, local, remote], ["", "local", "remote"])
        while time.monotonic() < deadline:
            assert 1 <= (local / "file").stat().st_nlink <= 4
        list(results)
    assert (local / "file").stat().st_nlink == (remote / "file").stat().st_nlink == 1


@pytest.mark.parametrize("new_size", [0, 10_000])
def test_remote_link_outlives_a_local_unlink(ordinary_or_container_mounts, new_size):
    local, remote = (mount / "directory" for mount in ordinary_or_container_mounts)
    remote.mkdir()
    (remote / "first").write_bytes(bytes(5000))
    with open_descriptor(local / "first", os.O_PATH):
        os.link(remote / "first", remote / "second")
        os.truncate(remote / "first", new_size)
        (local / "first").unlink()
        os.link(local / "second", local / "third")
        assert (local / "third").read_bytes() == bytes(new_size)


def test_directory_that_is_moved_during_rmdir_stays_usable(cluster, mounts):
    local, remote = mounts
    (remote / "name").mkdir()
    with open_descriptor(local / "name", os.O_RDONLY), ThreadPoolExecutor(1) as pool:
        # Once the name is cached, the request is the first of its call.
        time.sleep(3)
        (local / "name").stat()
        cluster.pause("host-0")
        removal = pool.submit((local / "name").rmdir)
        (remote / "name").rename(remote / "moved")
        (remote / "name").mkdir()
        cluster.resume("host-0")
        removal.result()
        (local / "moved/file").touch()
        assert os.listdir(remote) == ["moved"]
