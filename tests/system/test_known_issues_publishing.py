"""Open bugs of trees and manifests that are published by `rename`."""

import contextlib
import os
import signal

from harness.commands import run_hivefs
from harness.files import KIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue

PART_NAMES = ["part-0", "part-1", "part-2"]
CONTENT = generate_bytes(9 * KIB)


def publish_file(path):
    write_file(path.with_suffix(".tmp"), CONTENT)
    path.with_suffix(".tmp").rename(path)


def publish_parts_and_signal_mount(cluster, signal_number):
    """The mount of host 0 gets the signal within its interval of 1 s between commits."""
    pid = cluster.list_targets()["host-0"]["pid"]
    (cluster.get_mount(1) / "job").mkdir()
    publish_file(cluster.get_mount(0) / "job/input")
    cluster.drain(0)
    for name in PART_NAMES:
        publish_file(cluster.get_mount(0) / "job" / name)
    os.kill(pid, signal_number)
    return pid


def test_no_tree_is_published_without_its_evicted_files(cluster, mounts):
    publish_parts_and_signal_mount(cluster, signal.SIGKILL)
    cluster.kill("host-0")
    cluster.run_admin("host", "evict", "host-0", "--force")
    cluster.start("host-0")
    run_hivefs("drain", mounts[0], check=False)
    with expect_known_issue("a salvage does not mark the parent of a hidden entry", is_race=True):
        with contextlib.suppress(OSError):
            (mounts[0] / "job").rename(mounts[0] / "final")
        if (mounts[1] / "final").exists():
            assert set(PART_NAMES) <= set(os.listdir(mounts[1] / "final"))


def test_no_manifest_follows_evicted_parts(cluster, mounts):
    pid = publish_parts_and_signal_mount(cluster, signal.SIGSTOP)
    cluster.run_admin("host", "evict", "host-0", "--force")
    os.kill(pid, signal.SIGCONT)
    run_hivefs("drain", mounts[0], check=False)
    with contextlib.suppress(OSError):
        publish_file(mounts[0] / "job/manifest")
    run_hivefs("drain", mounts[0], check=False)
    names = set(os.listdir(mounts[1] / "job"))
    with expect_known_issue("a loss does not fail later renames of files", is_race=True):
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


def test_a_renamed_file_has_a_name_while_its_host_is_down(cluster, mounts):
    publish_parts_and_signal_mount(cluster, signal.SIGKILL)
    names = {name.removesuffix(".tmp") for name in os.listdir(mounts[1] / "job")}
    with expect_known_issue("an entry is hidden until its file is committed", is_race=True):
        assert set(PART_NAMES) <= names
