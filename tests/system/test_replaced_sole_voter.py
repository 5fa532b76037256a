"""With one replica, an initial node starts without its disk and its state directory."""

import shutil

import pytest

from harness.commands import wait_until
from harness.files import KIB, generate_bytes, hash_file, write_file

NO_EPOCH = pytest.mark.xfail(reason="only a GC epoch shows that every shard has run", strict=False)


@pytest.mark.parametrize("has_finished_epoch", [True, pytest.param(False, marks=NO_EPOCH)])
def test_a_replaced_node_founds_no_empty_shard(start_cluster, has_finished_epoch):
    cluster = start_cluster(nodes=3, hosts=1, replicas=1, gc_interval="1h")
    path = cluster.get_mount(0) / "file"
    expected_hash = write_file(path, generate_bytes(2048 * KIB, 0))
    cluster.drain(0)
    if has_finished_epoch:
        cluster.collect_garbage()
    cluster.kill("node-1")
    disk = cluster.directory / "node-1"
    original_disk = disk.rename(cluster.directory / "original-disk")
    for record in (cluster.directory / "config" / "node-1").glob("*-2.*"):
        record.unlink()
    cluster.start("node-1")
    wait_until(
        lambda: "majority_lost" in [entry["code"] for entry in cluster.get_status()["warnings"]],
        timeout=60 if has_finished_epoch else 5,
    )

    cluster.kill("node-1")
    shutil.rmtree(disk)
    original_disk.rename(disk)
    cluster.start("node-1")
    cluster.wait_until_healthy()
    assert hash_file(path) == expected_hash
    cluster.assert_consistent()


@pytest.mark.xfail(reason="no other node knows that the control group has run", strict=False)
def test_a_replaced_sole_control_voter_is_not_healthy(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    write_file(cluster.get_mount(0) / "file", generate_bytes(64 * KIB, 0))
    cluster.drain(0)
    cluster.collect_garbage()
    cluster.kill("host-0", "node-0")
    shutil.rmtree(cluster.directory / "node-0")
    for record in (cluster.directory / "config" / "node-0").glob("*-1.*"):
        record.unlink()
    cluster.start("node-0")
    with pytest.raises(AssertionError):
        wait_until(lambda: cluster.get_status()["health"] == "ok", timeout=5)
