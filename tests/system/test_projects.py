"""The project commands, and projects and quotas in a mount."""

import contextlib
import errno
import itertools
import mmap
import os
import shutil
import stat
import time
import urllib.request

import pytest

from harness.commands import run_command, wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.offline_writes import open_while_partitioned, write_durably
from harness.stores import list_stored_rows, run_ldb

# After one host has got EDQUOT, the others and the metadata shards can lag by this time.
QUOTA_CACHE_LIFETIME = 0.75


def list_projects(cluster):
    return {item["name"]: item for item in cluster.query_admin("project", "list")["projects"]}


def get_usage(cluster, name):
    project = list_projects(cluster)[name]
    return project["used_bytes"], project["inode_count"]


def get_error(cluster, *arguments):
    result = cluster.run_admin(*arguments, check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


@contextlib.contextmanager
def expect_errno(code):
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno == code


def is_accepted(change):
    try:
        change()
    except OSError as error:
        assert error.errno == errno.EDQUOT
        return False
    return True


def test_usage_follows_every_change_and_names_stay_inside_a_project(cluster, mounts):
    cluster.run_admin("project", "create", "dragon", "/shows/dragon")
    cluster.run_admin("project", "create", "assets", mounts[1] / "shows/dragon/assets")
    dragon = mounts[0] / "shows/dragon"
    (dragon / "shot/cache").mkdir(parents=True)
    content = generate_bytes(3 * MIB)
    for name in ("direct", "shot/cache/recorded", "assets/nested"):
        write_file(dragon / name, content)
    os.link(dragon / "direct", dragon / "shot/link")
    os.symlink("direct", dragon / "shot/symlink")
    os.truncate(dragon / "direct", 100 * MIB)
    cluster.drain(0)
    assert get_usage(cluster, "dragon") == (6 * MIB, 6)
    assert get_usage(cluster, "assets") == (3 * MIB, 2)
    assert list_projects(cluster)["assets"]["path"] == "/shows/dragon/assets"

    # The first host owns these directories, so it could journal the changes.
    for path in ("plain", "plain/inner", "shows/dragon/owned", "shows/dragon/assets/owned"):
        (mounts[0] / path).mkdir()
    write_file(dragon / "owned/file", content)
    for mount, target in itertools.product(mounts, ("plain/inner", "shows/dragon/assets/owned")):
        for change in (os.rename, os.link):
            with expect_errno(errno.EXDEV):
                change(mount / "shows/dragon/owned/file", mount / target / "file")
    run_command("mv", dragon / "owned/file", dragon / "shot", dragon / "assets/owned")
    assert (mounts[1] / "shows/dragon/assets/owned/shot/cache/recorded").read_bytes() == content
    os.rename(mounts[1] / "shows", mounts[1] / "plain/shows")
    cluster.drain(0)
    wait_until(lambda: get_usage(cluster, "dragon") == (3 * MIB, 3))
    assert get_usage(cluster, "assets")[1] == 9
    assert list_projects(cluster)["assets"]["path"] == "/plain/shows/dragon/assets"
    cluster.assert_consistent()


def test_root_is_created_from_an_empty_directory_and_removed_only_by_the_command(cluster, mounts):
    root = mounts[0] / "empty"
    root.mkdir()
    os.chown(root, 1234, 5678)
    os.chmod(root, 0o2770)
    os.setxattr(root, "user.show", b"dragon")
    cluster.run_admin("project", "create", "dragon", "empty")
    for mount in mounts:
        attributes = os.stat(mount / "empty")
        assert (attributes.st_uid, attributes.st_gid) == (1234, 5678)
        assert stat.S_IMODE(attributes.st_mode) == 0o2770
        assert attributes.st_ino == list_projects(cluster)["dragon"]["id"]
        assert os.getxattr(mount / "empty", "user.show") == b"dragon"

    (mounts[0] / "full").mkdir()
    write_file(mounts[0] / "full/file", b"kept")
    for arguments, cause in [
        (("other", "/full"), "Rename the directory, create the project, and `mv`"),
        (("other", "/full/file/below"), "Not a directory"),
        (("other", "/"), "root cannot be a project"),
        (("other", "/empty"), "already the root of project dragon"),
        (("dragon", "/second"), "project dragon already exists"),
        (("two words", "/second"), "invalid project name"),
        (("other", "/second", "--max-size", "ten"), "--max-size"),
        (("other", "/second", "--max-size", "0"), "`--max-size none` removes"),
        (("other", "/second", "--max-inodes=-1"), "--max-inodes"),
    ]:
        assert cause in get_error(cluster, "project", "create", *arguments)
    assert sorted(os.listdir(mounts[1])) == ["empty", "full"]
    assert (mounts[1] / "full/file").read_bytes() == b"kept"
    assert "does not exist" in get_error(cluster, "project", "set", "other", "--max-size=1G")
    for size, expected in [("10T", 10 << 40), ("1.5 TiB", 3 << 39), ("none", None)]:
        changed = cluster.query_admin("project", "set", "dragon", "--max-size", size)
        assert changed["max_bytes"] == expected

    write_file(root / "file", b"content")
    assert "is not empty" in get_error(cluster, "project", "remove", "dragon")
    with expect_errno(errno.EBUSY):
        shutil.rmtree(root)
    (mounts[0] / "replacement").mkdir()
    with expect_errno(errno.EBUSY):
        os.rename(mounts[0] / "replacement", root)
    os.rename(root, mounts[0] / "renamed")
    cluster.run_admin("project", "remove", "dragon")
    assert list_projects(cluster) == {}
    assert sorted(os.listdir(mounts[0])) == ["full", "replacement"]
    cluster.assert_consistent()


def test_size_limit_refuses_growth_and_keeps_every_accepted_byte(start_cluster):
    cluster = start_cluster(http=True)
    mounts = cluster.get_mount(0), cluster.get_mount(1)
    cluster.run_admin("project", "create", "dragon", "/dragon", "--max-size", "8 MiB")
    dragon = mounts[0] / "dragon"
    write_file(mounts[0] / "outside", generate_bytes(MIB))
    write_file(dragon / "mapped", b"m" * mmap.PAGESIZE)
    blocks = []
    with open(dragon / "file", "wb", buffering=0) as file:
        while is_accepted(lambda: file.write(generate_bytes(256 * KIB, len(blocks)))):
            blocks.append(generate_bytes(256 * KIB, len(blocks)))
            if len(blocks) == 32:
                limit_time = time.monotonic()
            time.sleep(0.01)
        assert time.monotonic() - limit_time < 3
        os.fsync(file.fileno())
        with open(mounts[0] / "outside", "rb") as source, expect_errno(errno.EDQUOT):
            os.copy_file_range(source.fileno(), file.fileno(), MIB)
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 0, 100 * MIB)
    assert (mounts[1] / "dragon/file").read_bytes() == b"".join(blocks)
    time.sleep(QUOTA_CACHE_LIFETIME)
    for mount in mounts:
        assert not is_accepted((mount / "dragon/directory").mkdir)
        write_file(mount / "outside", b"other files are not limited")
    with open(dragon / "mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = ord("x")
        with expect_errno(errno.EDQUOT):
            mapping.flush()
    assert (mounts[1] / "dragon/mapped").read_bytes() == b"m" * mmap.PAGESIZE

    space = os.statvfs(mounts[1] / "dragon/file")
    assert (space.f_blocks * space.f_frsize, space.f_bavail) == (8 * MIB, 0)
    assert os.statvfs(mounts[1]).f_bavail > 0
    status = cluster.get_status()
    (warning,) = [item for item in status["warnings"] if item["code"] == "project_quota_reached"]
    assert status["health"] == "ok" and "dragon" in warning["message"]
    address = cluster.list_targets()["node-0"]["http_address"]
    with urllib.request.urlopen(f"http://{address}/metrics/pool", timeout=30) as reply:
        metrics = reply.read().decode().splitlines()
    used_bytes = len(blocks) * 256 * KIB + mmap.PAGESIZE
    assert f'hivefs_pool_project_used_bytes{{project="dragon"}} {used_bytes}' in metrics
    assert f'hivefs_pool_project_max_bytes{{project="dragon"}} {8 * MIB}' in metrics

    cluster.run_admin("project", "set", "dragon", "--max-size", "1G")
    write_file(dragon / "raised", b"r")
    cluster.run_admin("project", "set", "dragon", "--max-size", "8M")
    assert not is_accepted((dragon / "lowered").touch)
    os.rename(dragon / "file", dragon / "renamed")
    os.truncate(dragon / "renamed", 9 * MIB)
    (dragon / "renamed").unlink()
    wait_until(lambda: is_accepted(lambda: write_file(dragon / "again", b"a")), timeout=10)
    wait_until(lambda: os.statvfs(dragon).f_bavail * space.f_frsize == 8 * MIB - 8 * KIB)
    cluster.assert_consistent()


def test_inode_limit_refuses_creates_but_not_writes(cluster, mounts):
    cluster.run_admin("project", "create", "dragon", "/dragon", "--max-inodes", "50")
    directory = mounts[0] / "dragon/owned"
    directory.mkdir()
    for count in itertools.count():
        if not is_accepted((directory / str(count)).touch):
            break
        time.sleep(0.005)
    assert count >= 48
    write_file(directory / "0", b"content")
    time.sleep(QUOTA_CACHE_LIFETIME)
    assert not is_accepted(lambda: os.symlink("target", mounts[1] / "dragon/symlink"))
    space = os.statvfs(directory)
    assert (space.f_files, space.f_ffree) == (50, 0)
    shutil.rmtree(directory)
    wait_until(lambda: is_accepted(directory.mkdir), timeout=10)


def test_open_removed_file_counts(cluster, mounts):
    cluster.run_admin("project", "create", "dragon", "/dragon", "--max-size", "1M")
    with open(mounts[0] / "dragon/file", "wb", buffering=0) as file:
        os.unlink(mounts[0] / "dragon/file")
        write_durably(file.fileno(), generate_bytes(2 * MIB))
        wait_until(lambda: not is_accepted(lambda: file.write(b"x")), timeout=10)
    wait_until(lambda: get_usage(cluster, "dragon") == (0, 1), timeout=10)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_journal_is_replayed_or_exported_over_the_limit(start_cluster, is_evicted):
    cluster = start_cluster(fault_injection=True)
    cluster.run_admin("project", "create", "dragon", "/dragon", "--max-size", "1M")
    content = generate_bytes(4 * MIB)
    with open_while_partitioned(cluster, ["dragon/file"]) as descriptors:
        write_file(cluster.get_mount(1) / "dragon/filler", generate_bytes(MIB, seed=1))
        wait_until(lambda: list_projects(cluster)["dragon"]["state"] == "size_limit_reached")
        write_durably(descriptors["dragon/file"], content)
    if is_evicted:
        cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    pattern = "lost+found/*/dragon/file" if is_evicted else "dragon/file"
    (path,) = wait_until(lambda: list(cluster.get_mount(1).glob(pattern)))
    wait_until(lambda: path.read_bytes() == content)
    assert get_usage(cluster, "dragon") == (MIB if is_evicted else 5 * MIB, 3)
    assert not is_accepted((cluster.get_mount(0) / "dragon/new").touch)
    cluster.assert_consistent()


def test_fsck_reports_a_usage_that_differs_from_the_inodes(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, hosts=1, metadata_shards=1, chunk_shards=1)
    project_id = cluster.query_admin("project", "create", "dragon", "/dragon")["id"]
    write_file(cluster.get_mount(0) / "dragon/file", b"content")
    cluster.run_cluster_command("stop", "host-0")
    cluster.assert_consistent()
    cluster.down()
    ((key, value),) = list_stored_rows(cluster, "node-0", b"u" + project_id.to_bytes(8))
    run_ldb(cluster, "node-0", "put", key, value.replace(bytes([len(b"content")]), b"\x09"))
    cluster.start("node-0")
    report = cluster.query_admin("fsck", check=False)
    assert report["namespace_errors"] == 1
    assert "/dragon" in report["problems"][0]
    assert "7 bytes in 2 inodes" in report["problems"][0] and "9 in 2" in report["problems"][0]
