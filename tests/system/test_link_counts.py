"""The kernel's own decrement of a link count never reaches an application."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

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
