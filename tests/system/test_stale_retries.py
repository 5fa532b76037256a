"""Calls that the kernel retries only once after ESTALE do not fail with it."""

import concurrent.futures
import contextlib
import errno
import os
import signal
import time

import pytest

pytestmark = pytest.mark.kernel


@pytest.mark.parametrize("destination", ["old", "other"])
@pytest.mark.kernel
def test_rename_of_an_open_directory_that_another_host_has_moved(mounts, destination):
    local, remote = mounts
    descriptors = {}
    try:
        for name in ("old", "new", "other", "old/first", "old/second"):
            (local / name).mkdir()
            descriptors[name] = os.open(local / name, os.O_RDONLY)
        for name in ("first", "second"):
            (remote / "old" / name).rename(remote / "new" / name)
        (local / "new/first").rename(local / destination / "first")
        # Without a path, the call looks up no name before it locks the directories.
        os.rename(
            "second", "second", src_dir_fd=descriptors["new"], dst_dir_fd=descriptors[destination]
        )
        assert sorted(os.listdir(remote / destination)) == ["first", "second"]
        os.mkdir("entry", dir_fd=descriptors["old/second"])
        assert (local / destination / "second/entry").is_dir()
    finally:
        for descriptor in descriptors.values():
            os.close(descriptor)


@pytest.mark.parametrize("path_kind", ["absolute", "relative", "descriptor"])
@pytest.mark.kernel
def test_rename_between_two_open_directories_that_another_host_has_moved(
    mounts, path_kind, monkeypatch
):
    local, remote = mounts
    with contextlib.ExitStack() as stack:
        descriptors = {}
        for name in ("old", "left", "right", "old/source", "old/target"):
            (local / name).mkdir()
            descriptors[name] = os.open(local / name, os.O_RDONLY)
            stack.callback(os.close, descriptors[name])
        (remote / "old/source").rename(remote / "left/source")
        (remote / "old/target").rename(remote / "right/target")
        if path_kind == "absolute":
            os.rename(local / "left/source", local / "right/target")
        elif path_kind == "relative":
            stack.enter_context(monkeypatch.context()).chdir(local / "left")
            os.rename("source", "../right/target")
        else:
            left, right = descriptors["left"], descriptors["right"]
            os.rename("source", "target", src_dir_fd=left, dst_dir_fd=right)
        assert (remote / "right/target").stat().st_ino == os.fstat(descriptors["old/source"]).st_ino


@pytest.mark.parametrize("moves_again", [False, True])
@pytest.mark.kernel
def test_lookups_of_a_moved_directory_wait_for_a_slow_rename(start_cluster, moves_again):
    cluster = start_cluster(hosts=3)
    local, owner, remote = map(cluster.get_mount, range(3))
    for name in ("old", "new", "source", "target", "old/directory"):
        (local / name).mkdir()
    (local / "source/file").touch()
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(3) as pool:
        stack.callback(os.close, os.open(local / "old/directory", os.O_RDONLY))
        (remote / "old/directory").rename(remote / "new/directory")
        stack.enter_context(open(owner / "target/file", "wb"))
        owner_pid = cluster.list_targets()["host-1"]["pid"]
        os.kill(owner_pid, signal.SIGSTOP)
        stack.callback(os.kill, owner_pid, signal.SIGCONT)
        rename = pool.submit(os.rename, local / "source/file", local / "target/file")
        time.sleep(0.1)
        if moves_again:
            lookup = pool.submit(os.path.exists, local / "new/directory")
            time.sleep(0.1)
            (remote / "new/directory").rename(remote / "directory")
            lookup.result()
            (remote / "directory").rename(remote / "new/directory")
        list(pool.map(os.stat, [local / "new/directory"] * 2))
        assert rename.exception().errno == errno.EBUSY


@pytest.mark.kernel
def test_open_directory_that_another_host_has_removed_is_empty(cluster, mounts):
    local, remote = mounts
    (remote / "directory").mkdir()
    descriptor = os.open(local / "directory", os.O_RDONLY)
    try:
        (remote / "directory").rmdir()
        cluster.collect_garbage()
        assert os.fstat(descriptor).st_nlink == 0
        assert os.listdir(descriptor) == []
        for call in (os.stat, os.unlink, os.rmdir, os.mkdir):
            with pytest.raises(FileNotFoundError):
                call("entry", dir_fd=descriptor)
    finally:
        os.close(descriptor)


@pytest.mark.kernel
def test_lookup_of_a_former_ancestor_of_an_open_directory(mounts):
    local, remote = mounts
    (local / "outer/middle/inner").mkdir(parents=True)
    descriptor = os.open(local / "outer/middle/inner", os.O_RDONLY)
    try:
        (remote / "outer/middle/inner").rename(remote / "inner")
        (remote / "outer").rename(remote / "inner/outer")
        assert os.stat("outer", dir_fd=descriptor).st_ino == (remote / "inner/outer").stat().st_ino
    finally:
        os.close(descriptor)


def test_create_succeeds_while_other_hosts_create_and_remove_a_privileged_file(start_cluster):
    """Only the kernel may decide to open a set-user-ID file, or one of another user."""
    cluster = start_cluster(hosts=3)

    def create_and_remove(path):
        for _ in range(300):
            os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o4644))
            try:
                os.unlink(path)
            except OSError as error:
                assert error.errno in (errno.ENOENT, errno.EBUSY)

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        paths = [cluster.get_mount(index % 3) / "file" for index in range(6)]
        list(pool.map(create_and_remove, paths))
