"""fsck reports inconsistencies that are planted in the files of stopped nodes."""

import os

import pytest

from harness.commands import wait_until
from harness.files import KIB, generate_bytes, write_file
from harness.posix import requires_root
from harness.stores import list_stored_rows, run_ldb

NODES = ["node-0", "node-1", "node-2"]


def change_stored_value(cluster, shard_key, change_value):
    """Replaces a value on every node with the result of `change_value`; None deletes it."""
    cluster.down()
    for node in NODES:
        [(key, value)] = list_stored_rows(cluster, node, shard_key)
        value = change_value(value)
        run_ldb(cluster, node, *(["delete", key] if value is None else ["put", key, value]))
    cluster.up()


def set_index_entry(cluster, chunk_hash, entry):
    """Appends a row to the chunk table's log on every node. An empty `entry` is a deletion."""
    cluster.down()
    for node in NODES:
        log = list_stored_rows(cluster, node, b"w")
        key, rows = [row for row in log if chunk_hash in row[1]][-1]
        run_ldb(cluster, node, "put", key, rows + chunk_hash + bytes([len(entry), 255]) + entry)
    cluster.up()


def run_failing_fsck(cluster):
    """Returns the nonzero problem counts and the whole report."""
    assert cluster.run_admin("fsck", check=False).returncode != 0
    report = cluster.query_admin("fsck", "--deep", check=False)
    counts = {name: value for name, value in report.items() if isinstance(value, int) and value}
    counts.pop("chunk_count", None)
    return counts, report


def get_chunk_hash(file_report):
    return bytes.fromhex(file_report["extents"][0]["hash"])


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, journal_size="8MiB", fault_injection=True)


@pytest.fixture
def file_report(cluster):
    """The `info` of /file, which has one chunk, in a clean pool."""
    write_file(cluster.get_mount(0) / "file", generate_bytes(16 * KIB))
    cluster.run_cluster_command("stop", "host-0")
    assert cluster.assert_consistent()["chunk_count"] == 1
    return cluster.query_admin("info", "/file")


def test_reports_a_wrong_count(cluster, file_report):
    # Three fields: the size of 16 KiB, the zigzag-encoded count of 2, and no condemnation.
    set_index_entry(cluster, get_chunk_hash(file_report), bytes([3, 128, 128, 1, 4, 0]))
    counts, report = run_failing_fsck(cluster)
    assert counts == {"reference_count_mismatches": 1}
    assert report["affected_paths"] == ["/file"]


@pytest.mark.erasure_codes("4+2")
def test_reports_a_missing_replica(cluster, file_report):
    replica = file_report["extents"][0]["replicas"][0]
    # The write errors keep the node from repairing the replica.
    cluster.run_cluster_command("disk-fault", replica["node"], write_error=1, path=".chunks")
    os.remove(replica["path"])
    counts, report = run_failing_fsck(cluster)
    assert counts == {"under_replicated_chunks": 1}
    assert report["affected_paths"] == ["/file"]

    cluster.run_cluster_command("disk-fault", replica["node"])
    wait_until(lambda: cluster.get_status()["repair_count"] == 0)
    cluster.assert_consistent()


def test_reports_extra_replicas(cluster, file_report):
    chunk_hash = get_chunk_hash(file_report)
    other_hash = chunk_hash[::-1]
    inode_key = b"I" + file_report["inode"].to_bytes(8, "big")
    change_stored_value(cluster, inode_key, lambda inode: inode.replace(chunk_hash, other_hash))
    set_index_entry(cluster, chunk_hash, b"")
    counts, report = run_failing_fsck(cluster)
    # The other two counts are those of the chunk that the inode now names.
    assert counts == {
        "over_replicated_chunks": 1,
        "missing_chunks": 1,
        "reference_count_mismatches": 1,
    }
    assert report["damaged_paths"] == ["/file"]


def test_reports_a_dangling_entry(cluster):
    write_file(cluster.get_mount(0) / "empty", b"")
    inode = (cluster.get_mount(0) / "empty").stat().st_ino
    cluster.run_cluster_command("stop", "host-0")
    cluster.assert_consistent()
    change_stored_value(cluster, b"I" + inode.to_bytes(8, "big"), lambda inode: None)
    counts, report = run_failing_fsck(cluster)
    assert counts == {"namespace_errors": 1}
    assert report["problems"] == [f"/ has the dangling entry empty to inode {inode}"]
    cluster.run_admin("fsck", "--repair")
    assert not os.listdir(cluster.get_mount(0))


@requires_root
def test_repair_links_an_unreachable_directory_into_a_private_one(cluster):
    root = cluster.get_mount(0)
    (root / "unreachable").mkdir()
    write_file(root / "unreachable/file", b"content")
    name = str((root / "unreachable").stat().st_ino)
    (root / "parent").mkdir()
    (root / "unreachable").rename(root / "parent/unreachable")
    cluster.run_cluster_command("stop", "host-0")
    cluster.assert_consistent()
    cluster.down()
    for node in NODES:
        [key] = [key for key, row in list_stored_rows(cluster, node, b"E") if b"unreachable" in row]
        run_ldb(cluster, node, "delete", key)
    cluster.up()
    (root / "parent").rmdir()
    assert run_failing_fsck(cluster)[0] == {"namespace_errors": 1}
    assert not os.listdir(root)
    cluster.run_admin("fsck", "--repair")
    [directory] = root.iterdir()
    status = directory.stat()
    assert directory.name == f"recovered-{status.st_ino}"
    assert (status.st_uid, status.st_mode & 0o7777, os.listdir(directory)) == (0, 0o700, [name])
    assert (directory / name / "file").read_bytes() == b"content"


def test_damaged_paths_omit_a_removed_link_whose_name_is_reused(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    mount = cluster.get_mount(0)
    write_file(mount / "file", generate_bytes(16 * KIB))
    (mount / "directory").mkdir()
    for name in ("directory/link", "latest"):
        os.link(mount / "file", mount / name)
    os.unlink(mount / "latest")
    write_file(mount / "latest", b"")
    cluster.run_cluster_command("stop", "host-0")
    container_path = cluster.query_admin("info", "/file")["extents"][0]["replicas"][0]["path"]
    cluster.down()
    os.remove(container_path)
    cluster.start("node-0")
    assert run_failing_fsck(cluster)[1]["damaged_paths"] == ["/directory/link", "/file"]


def test_directories_with_large_xattrs_are_clean(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=1)
    for index in range(600):
        (directory := cluster.get_mount(0) / str(index)).mkdir()
        for name in ("user.first", "user.second"):
            os.setxattr(directory, name, bytes(60 * KIB))
    cluster.drain(0)
    cluster.assert_consistent()
