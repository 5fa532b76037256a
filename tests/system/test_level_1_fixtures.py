"""Every version must open a coded pool with splits, projects and snapshots, and its mirror.

The archives of a release come from:
    python3 tests/system/test_level_1_fixtures.py tests/fixtures VERSION
"""

import contextlib
import json
import os
import stat
import sys
import tempfile
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.commands import REPOSITORY
from harness.files import KIB, generate_bytes, write_file
from harness.posix import requires_root
from harness.snapshot_mounts import mount_snapshot
from test_format_fixtures import (
    JOURNALED_CONTENT,
    change_tree,
    describe_tree,
    start_archived_cluster,
    write_archive,
)

pytestmark = requires_root

FIXTURE_DIRECTORY = REPOSITORY / "tests/fixtures"
ARCHIVE_PATHS = sorted(FIXTURE_DIRECTORY.glob("coded-pool-*.tar.xz"))
VERSIONS = [path.name.removeprefix("coded-pool-").removesuffix(".tar.xz") for path in ARCHIVE_PATHS]
DESCRIBED_PATHS = ["trees", ".snapshots/first", "trees/show/.snapshots/own"]


def describe_files(root):
    """Like describe_tree, but without the inode numbers, which differ between mounts and pools."""
    return {path: description[1:] for path, description in describe_tree(root).items()}


def describe_pool(cluster):
    """Returns what must be equal in the archived pool and in the opened one."""
    projects = cluster.query_admin("project", "list")["projects"]
    snapshots = cluster.query_admin("snapshot", "list")["snapshots"]
    return {
        "trees": [describe_files(cluster.get_mount(1) / path) for path in DESCRIBED_PATHS],
        "projects": [[item["name"], item["used_bytes"], item["max_bytes"]] for item in projects],
        "snapshots": [[item["name"], item["state"], item["is_held"]] for item in snapshots],
        "shard_count": len(cluster.query_admin("shard", "list")["shards"]),
    }


def run_mirror(command, mirror, source):
    return mirror.query_admin("mirror", command, "--source", source.admin_config)


def create_archives(source, mirror, directory, version):
    source.up(nodes=4, hosts=2, erasure_code="2+1", chunk_shards=2, journal_size="2MiB")
    mirror.up(nodes=1, replicas=1, hosts=0, metadata_shards=2)
    source.run_admin("project", "create", "show", "/trees/show", "--max-size=1G")
    source.run_admin("project", "create", "cache", "/trees/cache", "--scratch")
    for name in ("show", "cache"):
        write_file(source.get_mount(0) / "trees" / name / "frame", generate_bytes(60 * KIB, name))
    change_tree(source, "show/early")
    source.run_admin("snapshot", "create", "first")
    source.run_admin("snapshot", "hold", "first")
    source.run_admin("snapshot", "create", "own", "--project=show")
    source.run_admin("shard", "split", source.query_admin("shard", "list")["shards"][0]["id"])
    (source.get_mount(0) / "trees/show/frame").unlink()
    source.collect_garbage()
    run_mirror("run", mirror, source)
    change_tree(source, "late")
    (source.directory / "trees.json").write_text(json.dumps(describe_pool(source)))
    descriptor = os.open(source.get_mount(0) / "journaled", os.O_WRONLY | os.O_CREAT)
    source.drain(0)
    source.kill("node-*")
    os.write(descriptor, JOURNALED_CONTENT)
    os.close(descriptor)
    for cluster, name in ((source, "coded-pool"), (mirror, "mirror")):
        cluster.kill_all()
        write_archive(cluster, directory / f"{name}-{version}.tar.xz")


@pytest.mark.parametrize("version", VERSIONS)
def test_archived_coded_pool_and_its_mirror_continue(tmp_path, start_cluster, version):
    source_path, mirror_path = (
        FIXTURE_DIRECTORY / f"{name}-{version}.tar.xz" for name in ("coded-pool", "mirror")
    )
    with (
        start_archived_cluster(source_path, tmp_path, start_cluster) as source,
        start_archived_cluster(mirror_path, tmp_path, start_cluster, 1, hosts=0) as mirror,
    ):
        source.drain(0)
        assert (source.get_mount(1) / "journaled").read_bytes() == JOURNALED_CONTENT
        expected = json.loads((source.directory / "trees.json").read_text())
        # The snapshot lacks the permissions of the scratch project, so only root can enter that.
        expected["trees"][1]["trees/cache"][0] = stat.S_IFDIR | 0o700
        assert describe_pool(source) == expected
        assert run_mirror("verify", mirror, source)["is_equal"]
        for cluster in (source, mirror):
            cluster.assert_consistent()
            cluster.run_admin("upgrade", "finish", "--hosts")
            cluster.assert_consistent()
        assert describe_pool(source) == expected

        name = run_mirror("run", mirror, source)["snapshot"]["name"]
        mirror.run_admin("mirror", "promote")
        mirror.up(hosts=1)
        with mount_snapshot(mirror, name) as copy:
            original_path = source.get_mount(1) / ".snapshots" / name
            assert describe_files(copy.path) == describe_files(original_path)
        assert (mirror.get_mount(0) / "journaled").read_bytes() == JOURNALED_CONTENT


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as parent, contextlib.ExitStack() as cleanup:
        clusters = [Cluster(Path(parent) / name) for name in ("source", "mirror")]
        for each in clusters:
            cleanup.callback(each.down)
        create_archives(*clusters, Path(sys.argv[1]), sys.argv[2])
