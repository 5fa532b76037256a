"""`fsck --repair` keeps each recovered inode in a directory of its own project."""

import os
from unittest import mock

import pytest

from harness.commands import HIVEFS, run_command
from harness.files import write_file
from harness.known_issues import expect_known_issue
from harness.posix import requires_root
from harness.releases import LEVEL_1_HIVEFS, start_previous_cluster
from harness.stores import list_stored_rows, run_ldb

pytestmark = requires_root


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, hosts=1, journal_size="8MiB")


def delete_rows(cluster, tag, is_deleted):
    """Deletes the rows with `tag` for whose key and value `is_deleted` is true."""
    cluster.run_cluster_command("stop", "host-0")
    cluster.collect_garbage()  # This also writes the buffered rows to the store.
    cluster.down()
    keys = [row[0] for row in list_stored_rows(cluster, "node-0", tag) if is_deleted(*row)]
    assert keys
    for key in keys:
        run_ldb(cluster, "node-0", "delete", key)
    cluster.up()


def lose_parent(cluster, paths):
    """Moves `paths` into new directories, and then removes those together with their entries."""
    for path in paths:
        (path.parent / "lost").mkdir(exist_ok=True)
        path.rename(path.parent / f"lost/unreachable-{path.name}")
    delete_rows(cluster, b"E", lambda _, value: b"unreachable-" in value)
    for directory in {path.parent for path in paths}:
        (directory / "lost").rmdir()


def get_project_path(cluster, name):
    projects = cluster.query_admin("project", "list")["projects"]
    [path] = [project["path"] for project in projects if project["name"] == name]
    return path


def test_recovered_inodes_stay_in_their_project(cluster):
    root = cluster.get_mount(0)
    cluster.run_admin("project", "create", "cache", "/cache", "--scratch")
    cluster.run_admin("project", "create", "show", "/show")
    directories = [root, root / "cache", root / "show"]
    names = {}
    for directory in directories:
        (directory / "shot").mkdir()
        write_file(directory / "frame", b"old")
        names[directory] = [str((directory / name).stat().st_ino) for name in ["shot", "frame"]]
    lose_parent(cluster, [path / name for path in directories for name in ["shot", "frame"]])
    cluster.run_admin("fsck", "--repair")

    (root / "final").mkdir()
    for directory in directories:
        [recovered] = directory.glob("recovered-*")
        assert recovered.stat().st_mode & 0o7777 == 0o700
        assert sorted(os.listdir(recovered)) == sorted(names[directory])
        run_command("mv", *recovered.iterdir(), root / "final")
        write_file(root / "final" / names[directory][0] / "frame", b"new")
    cluster.drain(0)
    cluster.run_admin("snapshot", "create", "nightly")
    snapshot = root / ".snapshots/nightly/final"
    for shot, frame in names.values():
        assert (snapshot / shot / "frame").read_bytes() == b"new"
        assert (snapshot / frame).read_bytes() == b"old"
    cluster.assert_consistent()


def test_recovered_nested_project_can_return(cluster):
    root = cluster.get_mount(0)
    cluster.run_admin("project", "create", "show", "/show")
    cluster.run_admin("project", "create", "shot", "/show/shot")
    lose_parent(cluster, [root / "show/shot"])
    cluster.run_admin("fsck", "--repair")
    os.rename(f"{root}{get_project_path(cluster, 'shot')}", root / "show/shot")
    assert get_project_path(cluster, "shot") == "/show/shot"
    cluster.assert_consistent()


def test_repair_creates_a_lost_project_root_again(cluster):
    root = cluster.get_mount(0)
    cluster.run_admin("project", "create", "show", "/show")
    cluster.run_admin("project", "create", "shot", "/show/shot")
    write_file(root / "show/shot/unreachable", b"content")
    root_inode = (root / "show/shot").stat().st_ino
    delete_rows(cluster, b"E", lambda _, value: b"unreachable" in value)
    delete_rows(cluster, b"I", lambda key, _: key.endswith(root_inode.to_bytes(8, "big")))
    # The deletion of a row leaves the project's recorded usage, which fsck reports.
    cluster.run_admin("fsck", "--repair", check=False)
    os.rename(f"{root}{get_project_path(cluster, 'shot')}", root / "show/shot")
    [file] = root.glob("show/shot/recovered-*/*")
    os.rename(file, root / "show/shot/file")
    cluster.drain(0)
    cluster.run_admin("snapshot", "create", "nightly", "--project", "shot")
    assert (root / "show/shot/.snapshots/nightly/file").read_bytes() == b"content"


@pytest.fixture
def old_cluster(start_cluster):
    return start_previous_cluster(start_cluster, LEVEL_1_HIVEFS, nodes=1, hosts=1)


def misplace_and_upgrade(cluster, paths):
    """Returns the paths in /recovered-N, where release 0.4.0 links the inodes of any project."""
    names = [str(path.stat().st_ino) for path in paths]
    with mock.patch("harness.commands.HIVEFS", LEVEL_1_HIVEFS):
        lose_parent(cluster, paths)
        cluster.run_admin("fsck", "--repair")
    cluster.restart_with(HIVEFS, "node-0")
    [recovered] = cluster.get_mount(0).glob("recovered-*")
    return [recovered / name for name in names]


def test_fsck_reports_directories_that_an_earlier_repair_has_misplaced(old_cluster):
    cluster = old_cluster
    root = cluster.get_mount(0)
    cluster.run_admin("project", "create", "show", "/show")
    cluster.run_admin("project", "create", "shot", "/show/shot")
    (root / "show/frames").mkdir()
    frames, _ = misplace_and_upgrade(cluster, [root / "show/frames", root / "show/shot"])
    assert cluster.query_admin("fsck", check=False)["namespace_errors"] == 2
    run_command("mv", frames, root / "show/frames")
    cluster.run_admin("fsck", "--repair")
    os.rename(f"{root}{get_project_path(cluster, 'shot')}", root / "show/shot")
    cluster.assert_consistent()


def test_fsck_reports_a_file_that_an_earlier_repair_has_misplaced(old_cluster):
    cluster = old_cluster
    root = cluster.get_mount(0)
    cluster.run_admin("project", "create", "cache", "/cache", "--scratch")
    write_file(root / "cache/frame", b"content")
    misplace_and_upgrade(cluster, [root / "cache/frame"])
    error_count = cluster.query_admin("fsck", check=False)["namespace_errors"]
    with expect_known_issue("fsck compares only a directory's project with its parent's"):
        assert error_count == 1
