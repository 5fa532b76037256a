"""Creating the name of a remotely moved directory returns EEXIST, also beside local renames."""

import collections
import contextlib
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_command
from harness.posix import expect_errno, open_descriptor, requires_root

ROUND_COUNT = 20


@contextlib.contextmanager
def rename_continuously(mount):
    for name in ["a", "b"]:
        (mount / name).mkdir()
    (mount / "a/file").touch()
    is_finished = threading.Event()

    def rename_file():
        while not is_finished.is_set():
            os.rename(mount / "a/file", mount / "b/file")
            os.rename(mount / "b/file", mount / "a/file")

    with ThreadPoolExecutor(1) as executor:
        renames = executor.submit(rename_file)
        try:
            yield
        finally:
            is_finished.set()
        renames.result()


def count_creation_errors(local, remote, is_cached):
    for name in ["source", "target"]:
        (local / name).mkdir()
    (local / "file").touch()
    calls = [
        os.mkdir,
        lambda path: os.mkdir(f"{path}//"),
        os.mkfifo,
        lambda path: os.symlink("text", path),
        lambda path: os.link(local / "file", path),
    ]
    error_counts = collections.Counter()
    with rename_continuously(local):
        for index in range(ROUND_COUNT):
            (local / f"source/{index}").mkdir()
            with open_descriptor(local / f"source/{index}", os.O_RDONLY):
                if is_cached:
                    (local / f"target/{index}").mkdir()
                os.rename(remote / f"source/{index}", remote / f"target/{index}")
                with pytest.raises(OSError) as error, ThreadPoolExecutor(1) as executor:
                    executor.submit(calls[index % len(calls)], local / f"target/{index}").result()
                error_counts[errno.errorcode[error.value.errno]] += 1
    return dict(error_counts)


@pytest.mark.parametrize("is_cached", [True, False])
def test_mkdir_of_a_moved_directory_returns_eexist(mounts, is_cached):
    assert count_creation_errors(*mounts, is_cached) == {"EEXIST": ROUND_COUNT}


@pytest.mark.parametrize("use_name", [os.stat, os.mkdir])
def test_dot_dot_follows_a_move_to_a_cached_name_after_a_local_rename(mounts, use_name):
    local, remote = mounts
    for name in ["source/directory", "target/directory"]:
        (local / name).mkdir(parents=True)
    (local / "file").touch()
    with open_descriptor(local / "source/directory", os.O_RDONLY) as descriptor:
        os.rename(local / "file", local / "source/file")
        os.rename(remote / "source/directory", remote / "target/directory")
        with contextlib.suppress(FileExistsError):
            use_name(local / "target/directory")
        assert os.path.samestat(os.stat("..", dir_fd=descriptor), (local / "target").stat())


@pytest.fixture
def moved_mount_point(mounts):
    """Yields target/directory, where the other host has moved the mount point of a tmpfs."""
    local, remote = mounts
    for name in ["source/directory", "target"]:
        (local / name).mkdir(parents=True)
    (local / "source/directory/file").touch()
    run_command("mount", "-t", "tmpfs", "tmpfs", local / "source/directory")
    os.rename(remote / "source/directory", remote / "target/directory")
    yield local / "target/directory"
    run_command("umount", local / "target/directory")


@requires_root
def test_mkdir_of_a_repeated_name_enters_a_moved_submount(moved_mount_point):
    (moved_mount_point / "directory").mkdir()
    assert os.listdir(moved_mount_point) == ["directory"]


@requires_root
def test_link_to_a_repeated_name_enters_a_moved_submount(mounts, moved_mount_point):
    with expect_errno(errno.ENOENT):  # The submount covers that file.
        os.link(moved_mount_point / "file", mounts[0] / "directory")


@requires_root
@pytest.mark.parametrize("subpath", [".", "below/a space"])
@pytest.mark.parametrize("new_name", ["directory", "new name"])
def test_mkdir_through_a_symlink_enters_a_moved_submount(mounts, subpath, new_name):
    local, remote = mounts
    (local / "source/directory" / subpath).mkdir(parents=True)
    (local / "target").mkdir()
    (local / "symlink").symlink_to(f"target/{new_name}/{subpath}")
    mount_point = local / "target" / new_name / subpath
    run_command("mount", "-t", "tmpfs", "tmpfs", local / "source/directory" / subpath)
    os.rename(remote / "source/directory", remote / "target" / new_name)
    try:
        (local / "symlink" / new_name).mkdir()
        assert os.listdir(mount_point) == [new_name]
    finally:
        run_command("umount", mount_point)


@requires_root
def test_an_unrelated_submount_causes_no_estale(mounts):
    volume = mounts[0] / "volume"
    volume.mkdir()
    run_command("mount", "-t", "tmpfs", "tmpfs", volume)
    try:
        assert count_creation_errors(*mounts, is_cached=False) == {"EEXIST": ROUND_COUNT}
    finally:
        run_command("umount", volume)
