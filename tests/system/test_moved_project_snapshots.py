"""`.snapshots` of a project stays readable after another host has moved the project."""

import os

from harness.files import write_file
from harness.posix import open_descriptor
from harness.threads import repeat_in_threads


def test_snapshots_are_readable_through_each_path_of_a_moved_root(start_cluster):
    cluster = start_cluster(nodes=1, metadata_shards=3)
    remote, local = cluster.get_mount(0), cluster.get_mount(1)
    path = "active/dragon"
    cluster.run_admin("project", "create", "dragon", f"/{path}")
    for name in ("archive", "first/entry", "second"):
        os.makedirs(local / name)
    write_file(remote / path / "file", b"content")
    cluster.run_admin("snapshot", "create", "monday")

    def rename_unrelated_entry():
        """The kernel cannot move a directory's dentry during a rename between directories."""
        os.rename(local / "first/entry", local / "second/entry")
        os.rename(local / "second/entry", local / "first/entry")

    with (
        open_descriptor(local / path, os.O_RDONLY) as working_directory,
        repeat_in_threads(rename_unrelated_entry, 1),
    ):
        for index in range(20):
            new_path = f"{('archive', 'active')[index % 2]}/dragon-{index}"
            os.rename(remote / path, remote / new_path)
            path = new_path
            os.stat(local / path / "file")
        for _ in range(100):
            for name in (local / path / ".snapshots/monday/file", ".snapshots/monday/file"):
                os.close(os.open(name, os.O_RDONLY, dir_fd=working_directory))
