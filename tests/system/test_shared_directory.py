"""A directory that several hosts change, and that none of them can cache as a whole."""

import concurrent.futures
import os
import time

import pytest

from harness.commands import run_command

OTHER_USER = 65534


def publish_file(path, content=b"frame"):
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(content)
    temporary_path.rename(path)


@pytest.fixture
def directories(mounts):
    """One contended directory, through each mount."""
    paths = [mount / "shared" for mount in mounts]
    paths[0].mkdir()
    for index in range(6):
        publish_file(paths[index % 2] / str(index))
    return paths


def test_stat_of_the_directory_shows_each_remote_change(directories):
    local, remote = directories
    for index in range(10):
        publish_file(local / f"file-{index}")
        (remote / f"directory-{index}").mkdir()
        attributes = local.stat()
        assert attributes.st_nlink == index + 3
        assert attributes.st_mtime_ns == remote.stat().st_mtime_ns


def test_overlay_copies_the_current_time_of_the_directory(directories, tmp_path):
    local, remote = directories
    upper, work, merged = (tmp_path / name for name in ("upper", "work", "merged"))
    for path in (upper, work, merged):
        path.mkdir()
    options = f"lowerdir={local.parent},upperdir={upper},workdir={work}"
    result = run_command("mount", "-t", "overlay", "-o", options, "overlay", merged, check=False)
    if result.returncode != 0:
        pytest.skip(f"overlayfs is unavailable: {result.stderr}")
    publish_file(local / "local")
    publish_file(remote / "remote")
    os.close(os.open(merged / "shared/0", os.O_WRONLY))
    assert (upper / "shared").stat().st_mtime_ns == remote.stat().st_mtime_ns


def test_permission_check_follows_each_remote_chmod(directories):
    local, remote = directories
    for index, mode in enumerate([0o777, 0o755, 0o777]):
        publish_file(local / f"file-{index}")
        remote.chmod(mode)
        result = run_command("touch", f"new-{index}", cwd=local, user=OTHER_USER, check=False)
        assert (result.returncode == 0) == (mode == 0o777), result.stderr


def test_open_file_shows_each_remote_change(directories):
    local, remote = directories
    with open(local / "1", "rb") as first, open(local / "3", "rb") as second:
        assert os.fstat(first.fileno()).st_nlink == os.fstat(second.fileno()).st_nlink == 1
        (remote / "1").write_bytes(b"a longer frame")
        assert os.fstat(first.fileno()).st_size == len(b"a longer frame")
        (remote / "3").unlink()
        assert os.fstat(second.fileno()).st_nlink == 0


def test_name_of_an_open_new_file_follows_a_remote_rename(directories):
    local, remote = directories
    with open(local / "old", "wb"):
        os.link(local / "old", local / "link")
        assert (local / "old").exists()
        (remote / "old").rename(remote / "new")
        assert not (local / "old").exists()


def test_hosts_that_begin_to_create_together_see_each_others_names(mounts):
    def create_file(directory, name):
        assert not (directory / "last").exists()
        (directory / name).touch()

    for index in range(10):
        (mounts[0] / str(index)).mkdir()
    time.sleep(1.6)  # Ends the ownership of the directories.
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        for index in range(10):
            local, remote = (mount / str(index) for mount in mounts)
            list(pool.map(create_file, (local, remote), ("local", "remote")))
            (remote / "last").touch()
            assert all((local / name).exists() for name in ("last", "local", "remote"))


def test_recursive_removal_keeps_links_and_open_files_of_another_host(cluster, mounts):
    local, remote = mounts
    for directory_index in range(8):
        directory = remote / f"tree/{directory_index}"
        directory.mkdir(parents=True)
        (directory / "symlink").symlink_to("0")
        for index in range(20):
            (directory / str(index)).write_bytes(b"content")
        os.link(directory / "0", remote / f"link-{directory_index}")
    time.sleep(1.6)
    with open(remote / "tree/7/1", "rb") as file:
        run_command("rm", "-r", local / "tree")
        assert not (remote / "tree").exists()
        assert [path.stat().st_nlink for path in remote.iterdir()] == [1] * 8
        cluster.collect_garbage()
        assert file.read() == b"content"
    cluster.assert_consistent()
