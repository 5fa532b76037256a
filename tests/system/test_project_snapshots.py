"""Snapshots of single projects, scratch projects, and `.snapshots` in a project's root."""

import errno
import os
import shutil

from harness.commands import run_command, wait_until
from harness.files import MIB, generate_bytes, write_file
from test_projects import expect_errno, get_error


def list_snapshots(cluster, *arguments):
    snapshots = cluster.query_admin("snapshot", "list", *arguments)["snapshots"]
    return [(item["project"], item["name"]) for item in snapshots if item["state"] == "complete"]


def test_project_shows_its_own_snapshots_and_those_of_the_pool(cluster, mounts):
    cluster.run_admin("snapshot", "create", "earlier")
    for name, path in [("dragon", "dragon"), ("nested", "dragon/nested"), ("other", "other")]:
        cluster.run_admin("project", "create", name, path)
    paths = ("outside", "dragon/file", "dragon/nested/file", "other/file")

    def write_files(content):
        for path in paths:
            write_file(mounts[0] / path, content)

    write_files(b"first")
    cluster.run_admin("snapshot", "create", "pool")
    write_files(b"second")
    cluster.run_admin("snapshot", "create", "own", "--project", "dragon", "--project", "other")
    write_files(b"third")
    os.unlink(mounts[0] / "dragon/nested/file")
    cluster.run_admin("project", "remove", "nested")
    with expect_errno(errno.EBUSY):
        shutil.rmtree(mounts[0] / "dragon")

    assert list_snapshots(cluster, "--project", "dragon") == [("dragon", "own")]
    assert os.listdir(mounts[1] / ".snapshots") == ["earlier", "pool"]
    snapshots = mounts[1] / "dragon/.snapshots"
    assert os.listdir(mounts[1] / "dragon") == []
    assert os.listdir(snapshots) == ["pool", "own"]
    assert (snapshots / "own/file").read_bytes() == b"second"
    assert os.listdir(snapshots / "own/nested") == []
    assert (snapshots / "pool/nested/file").read_bytes() == b"first"
    assert (snapshots / "pool/file").stat().st_ino != (snapshots / "own/file").stat().st_ino
    # One directory of a snapshot has two paths, and each keeps its own parent.
    descriptor = os.open(snapshots / "pool", os.O_RDONLY)
    assert (mounts[1] / ".snapshots/pool/dragon/file").read_bytes() == b"first"
    assert os.readlink(f"/proc/self/fd/{descriptor}") == str(snapshots / "pool")
    os.close(descriptor)
    with expect_errno(errno.EROFS):
        os.rmdir(snapshots)
    (mounts[0] / "other/directory/.snapshots").mkdir(parents=True)
    assert os.listdir(mounts[1] / "other/directory") == [".snapshots"]

    for arguments, cause in [
        (("snapshot", "create", "own"), "snapshot own of project "),
        (("snapshot", "create", "pool", "--project=other"), "pool already exists"),
        (("snapshot", "create", "new", "--project=absent"), "does not exist"),
        (("snapshot", "remove", "pool", "--project", ""), "invalid project name"),
        (("snapshot", "remove", "own"), "need --project"),
        (("project", "remove", "dragon"), "has snapshots"),
    ]:
        assert cause in get_error(cluster, *arguments)
    cluster.run_admin("snapshot", "remove", "own", "--project", "dragon")
    cluster.assert_consistent()
    assert (mounts[0] / "other/.snapshots/own/file").read_bytes() == b"second"
    for path in paths:
        assert (mounts[0] / ".snapshots/pool" / path).read_bytes() == b"first"
    run_command("cp", "-a", f"{snapshots}/pool/.", mounts[1] / "dragon")
    assert (mounts[0] / "dragon/nested/file").read_bytes() == b"first"

    mount_point = cluster.directory / "mnt/snapshot"
    mount_point.mkdir()
    flags = ("--snapshot=own", "--subdirectory=/other")
    with cluster.run_mount_process("host-1", mount_point, *flags):
        wait_until((mount_point / "file").exists)
        assert (mount_point / "file").read_bytes() == b"second"


def test_scratch_project_is_not_retained_and_schedules_are_separate(cluster, mounts):
    cluster.run_admin("project", "create", "cache", "cache", "--scratch")
    cluster.run_admin("project", "create", "dragon", "dragon", "--keep", "1s:2")
    write_file(mounts[0] / "cache/file", generate_bytes(5 * MIB))
    cluster.run_admin("snapshot", "create", "pool")
    assert os.listdir(mounts[1] / ".snapshots/pool/cache") == []
    assert os.listdir(mounts[1] / "cache/.snapshots") == []
    os.unlink(mounts[0] / "cache/file")
    cluster.drain(0)
    assert cluster.assert_consistent()["chunk_count"] == 0

    first = wait_until(lambda: list_snapshots(cluster, "--project=dragon"))[0]
    wait_until(lambda: first not in list_snapshots(cluster))
    assert cluster.query_admin("snapshot", "schedule")["schedule"] == ""
    assert cluster.query_admin("snapshot", "schedule", "--project=dragon")["schedule"] == "1s:2"
    cluster.run_admin("project", "set", "cache", "--no-scratch")
    write_file(mounts[0] / "cache/file", b"kept")
    cluster.run_admin("snapshot", "create", "later")
    assert (mounts[1] / "cache/.snapshots/later/file").read_bytes() == b"kept"
    assert "--scratch setting" in get_error(cluster, "snapshot", "diff", "pool", "later")


def test_differences_have_only_the_projects_of_their_snapshots(cluster, mounts):
    cluster.run_admin("project", "create", "cache", "cache", "--scratch")
    cluster.run_admin("project", "create", "dragon", "dragon")
    for name in ("first", "second"):
        for directory in ("cache", "dragon", "."):
            write_file(mounts[0] / directory / name, b"content")
        cluster.run_admin("snapshot", "create", f"pool-{name}")
        cluster.run_admin("snapshot", "create", name, "--project=dragon", "--project=cache")

    def list_added_paths(*arguments):
        changes = cluster.query_admin("snapshot", "diff", *arguments)["changes"]
        return [change["path"] for change in changes if change["change"] != "modified"]

    assert list_added_paths("pool-first", "pool-second") == ["/dragon/second", "/second"]
    assert list_added_paths("first", "second", "--project=dragon") == ["/second"]


def test_scratch_project_contains_only_scratch_projects(cluster, mounts):
    cause = "must be --scratch too"
    cluster.run_admin("project", "create", "outer", "outer", "--scratch")
    assert cause in get_error(cluster, "project", "create", "middle", "outer/sub/middle")
    assert os.listdir(mounts[0] / "outer/sub") == []
    cluster.run_admin("project", "create", "middle", "outer/sub/middle", "--scratch")
    cluster.run_admin("project", "create", "inner", "outer/sub/middle/inner", "--scratch")
    names = ("outer", "middle", "inner")
    for index, name in enumerate(names):
        for nested_name in names[index + 1 :]:
            assert cause in get_error(cluster, "project", "set", nested_name, "--no-scratch")
        cluster.run_admin("project", "set", name, "--no-scratch")
    for name in ("outer", "middle"):
        assert cause in get_error(cluster, "project", "set", name, "--scratch")
    write_file(mounts[0] / "outer/sub/middle/inner/file", b"kept")
    cluster.run_admin("snapshot", "create", "pool")
    assert (mounts[1] / ".snapshots/pool/outer/sub/middle/inner/file").read_bytes() == b"kept"


def test_a_nested_project_and_its_empty_replacement_have_distinct_inode_numbers(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, hosts=1)
    outer = cluster.get_mount(0) / "outer"
    cluster.run_admin("project", "create", "outer", "outer")
    cluster.run_admin("project", "create", "inner", "outer/inner")
    cluster.run_admin("snapshot", "create", "both", "--project=outer", "--project=inner")
    assert not (outer / ".snapshots/both/inner").samefile(outer / "inner/.snapshots/both")
