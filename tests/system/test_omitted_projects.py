"""How snapshots and their mounts show the scratch and nested projects that they omit."""

import os
import stat

import pytest

from harness.commands import run_command
from harness.files import write_file
from harness.posix import requires_root
from harness.snapshot_mounts import mount_snapshot

pytestmark = requires_root


@pytest.fixture
def cluster(start_cluster):
    """Has the projects /show and /show/cache. The second is a scratch project with one file."""
    cluster = start_cluster(nodes=1, metadata_shards=3)
    cluster.run_admin("project", "create", "show", "/show")
    cluster.run_admin("project", "create", "cache", "/show/cache", "--scratch")
    (cluster.get_mount(0) / "show/cache/directory").mkdir()
    write_file(cluster.get_mount(0) / "show/cache/directory/file", b"content")
    return cluster


def read_permissions(path):
    status = path.stat()
    xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid, xattrs


@pytest.mark.parametrize("flags", [[], ["--project", "show"]], ids=["scratch", "nested"])
def test_omitted_root_has_the_permissions_of_each_snapshot(cluster, mounts, flags):
    root = mounts[0] / "show/cache"
    expected = {}
    for name, command in (
        ("owner", ["chown", "2000:2001"]),
        ("mode", ["chmod", "2770"]),
        ("unchanged", ["touch"]),
        ("acl", ["setfacl", "-m", "u:3000:---,d:g:3001:r-x"]),
        ("last", ["chmod", "750"]),
    ):
        run_command(*command, root)
        cluster.run_admin("snapshot", "create", name, *flags)
        expected[name] = read_permissions(root)

    run_command("cp", "-a", mounts[0] / "show/.snapshots/last/cache", mounts[0] / "show")
    assert read_permissions(root) == expected["last"]

    run_command("rm", "-r", root / "directory")
    cluster.run_admin("project", "remove", "cache")
    for name in ("unchanged", "owner"):
        cluster.run_admin("snapshot", "remove", name, *flags)
        del expected[name]
    cluster.collect_garbage()
    for name, permissions in expected.items():
        omitted_root = mounts[1] / "show/.snapshots" / name / "cache"
        assert (read_permissions(omitted_root), os.listdir(omitted_root)) == (permissions, [])
    cluster.assert_consistent()


def test_mirror_follows_the_permissions_of_a_scratch_root(cluster, mounts, start_cluster):
    cluster.run_admin("project", "create", "unreachable", "/show/cache/inner", "--scratch")
    mirror = start_cluster(nodes=1, hosts=0)
    source_flags = ("--source", cluster.admin_config)
    root = mounts[0] / "show/cache"
    for command in (["chown", "2000:2001"], ["chmod", "2770"], ["setfacl", "-m", "u:3000:r-x"]):
        run_command(*command, root)
        mirror.run_admin("mirror", "run", *source_flags)
        assert mirror.query_admin("mirror", "verify", *source_flags)["is_equal"]
    mirror.run_admin("mirror", "promote")
    mirror.up(hosts=1)
    assert read_permissions(mirror.get_mount(0) / "show/cache") == read_permissions(root)
    mirror.assert_consistent()


def test_mount_selects_the_innermost_project_that_has_the_name(cluster, mounts):
    (mounts[0] / "show/later").mkdir()
    cluster.run_admin("snapshot", "create", "monday", "--project", "show", "--project", "cache")
    cluster.run_admin("project", "create", "later", "/show/later")
    write_file(mounts[0] / "show/later/new", b"content")
    cluster.run_admin("snapshot", "create", "monday", "--project", "later")
    for subdirectory, names in (
        ("/show", ["cache", "later"]),
        ("/show/cache/", ["directory"]),
        ("/show/cache/directory", ["file"]),
        ("/show/later", ["new"]),
    ):
        with mount_snapshot(cluster, "monday", "--subdirectory", subdirectory) as mount:
            assert sorted(os.listdir(mount.path)) == names


@pytest.mark.parametrize("flags, kind", [([], "scratch"), (["--project", "show"], "nested")])
def test_mount_refuses_a_subdirectory_that_the_snapshot_omits(cluster, flags, kind):
    cluster.run_admin("snapshot", "create", "monday", *flags)
    for subdirectory in ("/show/cache", "/show/cache/directory"):
        with (
            pytest.raises(AssertionError, match=f"is the root of a {kind} project"),
            mount_snapshot(cluster, "monday", "--subdirectory", subdirectory),
        ):
            pass
