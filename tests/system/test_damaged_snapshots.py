"""`fsck` names exactly the snapshots in which a read reaches a missing chunk."""

import os

import pytest

from harness.files import KIB, MIB, generate_bytes, write_file


@pytest.mark.parametrize("size", [10 * KIB, MIB], ids=["inline extents", "extent pages"])
def test_fsck_omits_the_snapshots_that_lack_the_damaged_file(start_cluster, size):
    cluster = start_cluster(nodes=1, hosts=1)
    path = cluster.get_mount(0) / "file"
    cluster.run_admin("snapshot", "create", "before-creation")
    write_file(path, generate_bytes(size))
    cluster.run_admin("snapshot", "create", "damaged")
    (replica,) = cluster.query_admin("info", path)["extents"][0]["replicas"]
    with open(path, "r+b") as file:
        path.unlink()
        cluster.run_admin("snapshot", "create", "while-unlinked")
        file.truncate(0)
    cluster.run_admin("snapshot", "create", "after-removal")
    cluster.collect_garbage()
    with open(replica["path"], "r+b") as container:
        os.pwrite(container.fileno(), bytes(64), replica["offset"] + replica["stored_size"] // 2)

    assert cluster.query_admin("fsck", "--deep", check=False)["damaged_snapshots"] == ["damaged"]
    cluster.run_admin("snapshot", "remove", "damaged")
