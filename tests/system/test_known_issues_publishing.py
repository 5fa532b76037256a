"""Open bugs of trees and manifests that are published by `rename`."""

import contextlib
import os
import signal

import pytest
from harness.commands import run_hivefs
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue

PART_NAMES = ["part-0", "part-1", "part-2"]
CONTENT = generate_bytes(9 * KIB)
MIN_EARLY_RENAME_SIZE = MIB
with_part_sizes = pytest.mark.parametrize("size", [9 * KIB, MIN_EARLY_RENAME_SIZE - 1, 4 * MIB])


def expect_issue_of_early_renames(reason, size):
    return expect_known_issue(reason, is_race=True, applies=size >= MIN_EARLY_RENAME_SIZE)


def publish_file(path, size=len(CONTENT)):
    write_file(path.with_suffix(".tmp"), os.urandom(size))
    path.with_suffix(".tmp").rename(path)


def publish_parts_and_signal_mount(cluster, signal_number, size):
    """The mount of host 0 gets the signal directly after its last rename."""
    pid = cluster.list_targets()["host-0"]["pid"]
    (cluster.get_mount(1) / "job").mkdir()
    publish_file(cluster.get_mount(0) / "job/input")
    cluster.drain(0)
    for name in PART_NAMES:
        publish_file(cluster.get_mount(0) / "job" / name, size)
    os.kill(pid, signal_number)
    return pid


@with_part_sizes
def test_no_tree_is_published_without_its_evicted_files(cluster, mounts, size):
    publish_parts_and_signal_mount(cluster, signal.SIGKILL, size)
    cluster.kill("host-0")
    cluster.run_admin("host", "evict", "host-0", "--force")
    cluster.start("host-0")
    run_hivefs("drain", mounts[0], check=False)
    with expect_issue_of_early_renames("a salvage does not mark a hidden entry's parent", size):
        with contextlib.suppress(OSError):
            (mounts[0] / "job").rename(mounts[0] / "final")
        if (mounts[1] / "final").exists():
            assert set(PART_NAMES) <= set(os.listdir(mounts[1] / "final"))


@with_part_sizes
def test_no_manifest_follows_evicted_parts(cluster, mounts, size):
    pid = publish_parts_and_signal_mount(cluster, signal.SIGSTOP, size)
    cluster.run_admin("host", "evict", "host-0", "--force")
    os.kill(pid, signal.SIGCONT)
    run_hivefs("drain", mounts[0], check=False)
    with contextlib.suppress(OSError):
        publish_file(mounts[0] / "job/manifest")
    run_hivefs("drain", mounts[0], check=False)
    names = set(os.listdir(mounts[1] / "job"))
    with expect_issue_of_early_renames("a loss does not fail later renames of files", size):
        assert "manifest" not in names or set(PART_NAMES) <= names


def test_a_tree_that_another_host_publishes_is_whole(cluster, mounts):
    pid = cluster.list_targets()["host-0"]["pid"]
    (mounts[1] / "staging").mkdir()
    for name in PART_NAMES:
        write_file(mounts[0] / "staging" / name, CONTENT)
    (mounts[1] / "staging").rename(mounts[1] / "final")
    os.kill(pid, signal.SIGKILL)
    sizes = {(mounts[1] / "final" / name).stat().st_size for name in PART_NAMES}
    with expect_known_issue("a rename commits only its own host's changes", is_race=True):
        assert sizes == {len(CONTENT)}


@with_part_sizes
def test_a_renamed_file_has_a_name_while_its_host_is_down(cluster, mounts, size):
    publish_parts_and_signal_mount(cluster, signal.SIGKILL, size)
    names = {name.removesuffix(".tmp") for name in os.listdir(mounts[1] / "job")}
    with expect_issue_of_early_renames("an entry is hidden until its file is committed", size):
        assert set(PART_NAMES) <= names
