"""The kernel's own decrement of a link count never reaches an application."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_command
from harness.posix import open_descriptor
from test_kernel_size import open_on_each_host

pytestmark = pytest.mark.kernel


@pytest.fixture
def detached_mounts(mounts, tmp_path):
    """Like `mounts`, but the first cannot reach its own nodes through its mount point."""
    bind_path = tmp_path / "bind"
    bind_path.mkdir()
    run_command("mount", "--bind", "--make-private", mounts[0], bind_path)
    try:
        run_command("umount", "-i", "--lazy", mounts[0])
        yield bind_path, mounts[1]
    finally:
        run_command("umount", "-i", "--lazy", bind_path)


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_while_other_links_are_removed(mounts, removal):
    local, remote = mounts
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
def test_remote_link_outlives_a_local_unlink(mounts, new_size):
    local, remote = (mount / "directory" for mount in mounts)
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
    with open_descriptor(local / "name", os.O_RDONLY) as directory, ThreadPoolExecutor(1) as pool:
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
        assert os.listdir(directory) == ["file"]
        assert os.listdir(remote) == ["moved"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_file_that_gets_a_name_during_unlink_keeps_its_count(mounts, is_replaced):
    local, remote = mounts
    (local / "directory").mkdir()
    with (
        open(remote / "first", "wb") as writer,
        open_descriptor(local / "first", os.O_PATH) as file,
        open_descriptor(local / "directory", os.O_PATH) as directory,
        ThreadPoolExecutor(2) as pool,
    ):
        # The first call waits for the owner, and the second for the first.
        paths = f"/proc/self/fd/{file}", "third"
        calls = (local / "first").unlink, lambda: os.link(*paths, dst_dir_fd=directory)
        start_time, futures = time.monotonic(), []
        for call in calls:
            futures.append(pool.submit(call))
            time.sleep(0.05)
        os.link(remote / "first", remote / "second")
        if is_replaced:
            os.mknod(remote / "other")
            (remote / "other").rename(remote / "first")
        writer.close()
        # EBUSY is correct after a second, of which the owner can use most under emulation.
        is_owner_slow = time.monotonic() - start_time > 0.5
        for call, future in zip(calls, futures, strict=True):
            if is_owner_slow and getattr(future.exception(), "errno", 0) == errno.EBUSY:
                call()
            else:
                future.result()
    assert (remote / "second").stat().st_nlink == 2


def test_detached_mount_gives_link_no_enoent(detached_mounts):
    local, remote = detached_mounts
    (remote / "first").write_bytes(bytes(5000))
    with open_descriptor(local / "first", os.O_PATH):
        os.link(remote / "first", remote / "second")
        # The kernel discards each reply with the new size, and so the new count.
        os.truncate(remote / "first", 0)
        (local / "first").unlink()
        os.link(local / "second", local / "third")
    assert sorted(os.listdir(remote)) == ["second", "third"]


def test_open_file_on_a_detached_mount_loses_each_link(detached_mounts):
    local, remote = detached_mounts
    (remote / "first").write_bytes(b"content")
    with open(local / "first", "rb") as file:
        os.link(remote / "first", remote / "second")
        (local / "first").unlink()
        os.link(local / "second", local / "third")
        for name in ("second", "third"):
            os.utime(file.fileno())
            (local / name).unlink()
        assert file.read() == b"content"


def check_moved_directory(cluster):
    """Returns False if the owner kept its file open for so long that EBUSY is correct."""
    local, remote = cluster.get_mount(0), cluster.get_mount(1)

    def replace_directory(name):
        (remote / name).rename(remote / f"moved-{name}")
        (remote / name).mkdir()

    for name in ("first", "second"):
        (remote / name).mkdir()
    with (
        open_descriptor(local / "first", os.O_PATH),
        open_descriptor(local / "second", os.O_RDONLY) as directory,
        ThreadPoolExecutor(3) as pool,
    ):
        replace_directory("first")
        (local / "first").rmdir()  # This call is restarted.
        with open(remote / "second/busy", "wb"):
            # The first call waits for the owner, and the second for the first, after its lookup.
            start_time = time.monotonic()
            calls = [pool.submit(os.unlink, "busy", dir_fd=directory)]
            time.sleep(0.05)
            calls.append(pool.submit((local / "second").rmdir))
            time.sleep(0.3)
            replace_directory("second")
            calls.append(pool.submit((local / "second").exists))
            time.sleep(0.1)
        is_owner_slow = time.monotonic() - start_time > 0.8
        if is_owner_slow and getattr(calls[0].exception(), "errno", 0) == errno.EBUSY:
            return False
        for call in calls:
            call.result()
        (local / "moved-second/file").touch()
        assert os.listdir(directory) == ["file"]
        assert sorted(os.listdir(remote)) == ["moved-first", "moved-second"]
    return True


def test_lookup_by_another_caller_leaves_a_moved_directory_usable(start_cluster):
    assert check_moved_directory(start_cluster()) or check_moved_directory(start_cluster())


def test_unlink_succeeds_after_another_host_has_relinked_the_name(mounts):
    local, remote = mounts
    for index in range(20):
        for name in (f"link-{index}", f"file-{index}"):
            (local / name).write_bytes(b"data")
        (remote / f"link-{index}").unlink()
        os.link(remote / f"file-{index}", remote / f"link-{index}")
        (local / f"link-{index}").unlink()
        assert (local / f"file-{index}").stat().st_nlink == 1


def test_unlinks_succeed_after_links_on_both_hosts(mounts):
    local, remote = mounts
    for name in "abcd":
        (remote / name).mkdir()
    (local / "a/file").write_bytes(b"data")
    for mount, name in ((local, "b"), (remote, "c"), (remote, "d")):
        os.link(mount / "a/file", mount / name / "file")
    for name in "acdb":
        (local / name / "file").unlink()
    assert not list(remote.glob("*/file"))


def test_appenders_take_turns_on_a_detached_mount(detached_mounts):
    """Each local append locks its last page, which blocks the drop that it waits for."""
    with open_on_each_host(detached_mounts, os.O_RDWR | os.O_APPEND) as (local, remote):
        for _ in range(3):
            os.write(remote, b"remote ")
            os.write(local, b"local ")
        assert (detached_mounts[0] / "log").read_bytes() == b"remote local " * 3
