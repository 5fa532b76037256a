"""A process follows its working directory when another host moves that."""

import contextlib
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.commands import wait_until
from harness.known_issues import expect_known_issue
from harness.posix import open_descriptor

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def create_tree(mount):
    for name in ("old", "new"):
        (mount / name).mkdir()
        (mount / name / "sibling").write_text(name)
    (mount / "old/directory/inner").mkdir(parents=True)


@pytest.mark.parametrize(("start", "parent"), [("directory", ".."), ("directory/inner", "../..")])
def test_dot_dot_leads_to_the_new_parent(mounts, monkeypatch, start, parent):
    local, remote = mounts
    create_tree(local)
    with monkeypatch.context() as context:
        context.chdir(local / "old" / start)
        (remote / "old/directory").rename(remote / "new/directory")
        assert Path(parent, "sibling").read_text() == "new"
        assert Path.cwd() == local / "new" / start


@pytest.mark.kernel
def test_getcwd_follows_after_a_lookup_of_the_old_name(mounts, monkeypatch):
    local, remote = mounts
    create_tree(local)
    with monkeypatch.context() as context:
        context.chdir(local / "old/directory/inner")
        (remote / "old/directory").rename(remote / "old/renamed")
        assert not (local / "old/directory").exists()
        wait_until(lambda: os.readlink("/proc/self/cwd") == str(local / "old/renamed/inner"), 10)


@pytest.mark.kernel
def test_a_failed_mkdir_of_the_new_path_keeps_the_working_directory(mounts, monkeypatch):
    local, remote = mounts
    create_tree(local)
    with monkeypatch.context() as context:
        context.chdir(local / "old/directory")
        (remote / "old/directory").rename(remote / "new/directory")
        os.makedirs(local / "new/directory", exist_ok=True)
        assert Path.cwd() == local / "new/directory"


def test_dot_dot_follows_after_a_listing_of_the_new_parent(mounts):
    local, remote = mounts
    create_tree(local)
    with contextlib.ExitStack() as stack:
        descriptors = []
        for name in "abc":
            (path := local / "old" / name).mkdir()
            descriptors.append(stack.enter_context(open_descriptor(path, os.O_PATH)))
        for name in "abc":
            (remote / "old" / name).rename(remote / "new" / name)
        os.listdir(local / "new")
        parents = {os.stat("..", dir_fd=descriptor).st_ino for descriptor in descriptors}
        assert parents == {(local / "new").stat().st_ino}


def test_fstat_succeeds_after_a_remote_move_and_chmod(mounts):
    local, remote = mounts
    create_tree(local)
    with open_descriptor(local / "old/directory", os.O_RDONLY) as descriptor:
        os.fchmod(descriptor, 0o750)
        (remote / "old/directory").rename(remote / "new/directory")
        (remote / "new/directory").chmod(0o700)
        assert os.fstat(descriptor).st_mode & 0o777 == 0o700


@pytest.mark.parametrize(("is_relative", "move_count"), [(False, 1), (True, 1), (False, 3)])
def test_dot_dot_follows_a_remote_and_a_local_move(mounts, monkeypatch, is_relative, move_count):
    local, remote = mounts
    for name in ("first/directory", "second", "third"):
        (local / name).mkdir(parents=True)
    with (
        monkeypatch.context() as context,
        open_descriptor(local / "second", os.O_PATH) as source,
        open_descriptor(local / "third", os.O_PATH) as target,
    ):
        context.chdir(local / "first/directory")
        for parent in ("first", "third", "third")[:move_count]:
            (remote / parent / "directory").rename(remote / "second/directory")
            if is_relative:
                os.rename("directory", "directory", src_dir_fd=source, dst_dir_fd=target)
            else:
                (local / "second/directory").rename(local / "third/directory")
            assert os.path.samefile("..", local / "third")
            assert Path.cwd() == local / "third/directory"


@pytest.mark.parametrize("use_name", [os.stat, os.mkdir])
def test_dot_dot_follows_a_move_to_a_cached_name(mounts, use_name):
    local, remote = mounts
    for name in ("live/current", "staging/next"):
        (local / name).mkdir(parents=True)
    with (
        open_descriptor(local / "live/current", os.O_PATH),
        open_descriptor(local / "staging/next", os.O_PATH) as descriptor,
    ):
        time.sleep(2.5)  # The name expires, so no revocation detaches it.
        (remote / "live/current").rename(remote / "live/previous")
        (remote / "staging/next").rename(remote / "live/current")
        with contextlib.suppress(FileExistsError):
            use_name(local / "live/current")
        assert os.path.samestat(os.stat("..", dir_fd=descriptor), (local / "live").stat())


def test_dot_dot_follows_an_exchange_of_two_moved_directories(mounts):
    local, remote = mounts
    for name in ("old/a", "old/b", "first", "second"):
        (local / name).mkdir(parents=True)
    with open_descriptor(local / "old/b", os.O_PATH) as descriptor:
        (remote / "old/a").rename(remote / "first/a")
        (remote / "old/b").rename(remote / "second/b")
        paths = (AT_FDCWD, bytes(local / "first/a"), AT_FDCWD, bytes(local / "second/b"))
        if ctypes.CDLL(None, use_errno=True).renameat2(*paths, RENAME_EXCHANGE) != 0:
            raise OSError(ctypes.get_errno(), "renameat2")
        with expect_known_issue("the kernel repeats a rename only once", is_race=True):
            assert os.path.samestat(os.stat("..", dir_fd=descriptor), (local / "first").stat())


def test_dot_dot_follows_the_moves_of_concurrent_callers(mounts):
    local = mounts[0]

    def follows_moves(index):
        for name in ("first/directory", "second", "third"):
            (local / f"{index}/{name}").mkdir(parents=True)
        tree, remote_tree = local / str(index), mounts[1] / str(index)
        with open_descriptor(tree / "first/directory", os.O_PATH) as descriptor:
            (remote_tree / "first/directory").rename(remote_tree / "second/directory")
            (tree / "second/directory").rename(tree / "third/directory")
            return os.path.samestat(os.stat("..", dir_fd=descriptor), (tree / "third").stat())

    with ThreadPoolExecutor(4) as executor:
        assert all(list(executor.map(follows_moves, range(64))))
