"""Snapshots in a pool that is full, damaged or not yet upgraded."""

import errno
import itertools

import pytest

from harness.commands import HIVEFS, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.releases import start_previous_cluster


def get_creation_error(cluster):
    result = cluster.run_admin("snapshot", "create", "refused", check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


def test_refusal_names_who_holds_each_level_back_and_a_real_entry_wins(start_cluster):
    cluster = start_previous_cluster(start_cluster, nodes=1, replicas=1)
    mount = cluster.get_mount(0)
    assert "node-0 runs hivefs 0.3.0" in get_creation_error(cluster)
    assert cluster.query_admin("snapshot", "list")["snapshots"] == []
    cluster.restart_with(HIVEFS, "node-0", "host-0")
    cluster.run_admin("upgrade", "finish")
    error = get_creation_error(cluster)
    assert "upgrade finish --hosts" in error and "host-1 (journal" in error
    assert "host-0" not in error
    write_file(mount / ".snapshots", b"a real file")

    cluster.restart_with(HIVEFS, "host-1")
    cluster.run_admin("upgrade", "finish", "--hosts")
    cluster.run_admin("snapshot", "create", "first")
    assert (mount / ".snapshots").read_bytes() == b"a real file"
    (mount / ".snapshots").rename(mount / "renamed")
    path = mount / ".snapshots/first/.snapshots"
    wait_until(path.exists)
    assert path.read_bytes() == b"a real file"
    cluster.assert_consistent()


def test_full_pool_names_its_snapshots_and_can_remove_them(start_cluster):
    cluster = start_cluster(hosts=1, node_capacity="128MiB", journal_size="8MiB")
    mount = cluster.get_mount(0)
    write_file(mount / "old", generate_bytes(32 * MIB))
    cluster.run_admin("snapshot", "create", "large")
    (mount / "old").unlink()
    cluster.collect_garbage()
    with pytest.raises(OSError) as error:
        for seed in itertools.count(1):
            write_file(mount / str(seed), generate_bytes(2 * MIB, seed))
    assert error.value.errno == errno.ENOSPC

    def find_warning():
        warnings = cluster.get_status()["warnings"]
        return next((warning for warning in warnings if warning["code"] == "pool_full"), None)

    assert "retained by large (32" in wait_until(find_warning)["action"]
    assert "no space is left on node-" in get_creation_error(cluster)
    assert (mount / ".snapshots/large/old").read_bytes() == generate_bytes(32 * MIB)
    cluster.run_admin("snapshot", "remove", "large")
    cluster.assert_consistent()
    assert find_warning() is None
    cluster.run_admin("snapshot", "create", "small")


def test_fsck_names_the_snapshots_of_a_lost_chunk_and_not_the_rewritten_file(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    path = cluster.get_mount(0) / "file"
    cluster.run_admin("snapshot", "create", "earlier")
    write_file(path, generate_bytes(MIB))
    for name in ("first", "second"):
        cluster.run_admin("snapshot", "create", name)
    (replica,) = cluster.query_admin("info", path)["extents"][0]["replicas"]
    write_file(path, b"rewritten")
    cluster.run_admin("snapshot", "create", "later")
    with open(replica["path"], "r+b") as container:
        container.seek(replica["offset"] + replica["stored_size"] // 2)
        container.write(bytes(64))

    report = cluster.query_admin("fsck", "--deep", check=False)
    assert (report["missing_chunks"], report["damaged_paths"]) == (1, [])
    assert report["damaged_snapshots"] == ["first", "second"]
    with pytest.raises(OSError) as error:
        (cluster.get_mount(1) / ".snapshots/first/file").read_bytes()
    assert error.value.errno == errno.EIO
    cluster.run_admin("snapshot", "remove", "first", "second")
    cluster.assert_consistent()
