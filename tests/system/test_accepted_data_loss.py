"""A shard continues from a replica that lacks committed entries."""

import shutil

from harness.commands import wait_until


def create_directories(cluster, prefix):
    """Returns their inode numbers, and those of a file in each."""
    paths = [cluster.get_mount(0) / f"{prefix}-{index}" for index in range(8)]
    for path in paths:
        path.mkdir()
        (path / "file").touch()
    return [(path / name).stat().st_ino for path in paths for name in (".", "file")]


def test_lost_inode_numbers_are_not_used_again(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1)
    cluster.wait_until_healthy()
    cluster.kill("node-2")
    lost_numbers = create_directories(cluster, "lost")
    cluster.down()
    for node in ("node-0", "node-1"):
        shutil.rmtree(cluster.directory / node)
    cluster.start("node-*")
    wait_until(lambda: "disks: node-0, node-1" in cluster.run_admin("status").stdout)
    for node in ("node-0", "node-1"):
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    cluster.start("host-0")
    assert min(create_directories(cluster, "new")) > max(lost_numbers)
    cluster.assert_consistent()
