"""`hivefs mirror` with holds, full pools, and losses and repairs in either pool."""

import concurrent.futures
import os
import shutil
import subprocess

import pytest

from harness.backups import Backup
from harness.commands import wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.mirrors import (
    FOUR_NODE_OPTIONS,
    get_mirror_error,
    list_snapshot_names,
    lose_chunks_of_node_1,
    lose_entries_that_node_1_lacks,
    promote_and_read_tree,
    read_copied_tree,
    run_mirror,
    start_mirror_pool,
    stop_replicating_to_node_1,
)
from harness.posix import requires_root
from harness.random_trees import walk_snapshot
from test_chunk_storage import flip_bit
from test_metadata_space import RESERVED_BYTES, fill_disk, mount_small_disks
from test_mirror import get_error, query_mirror, run_and_compare, start_partial_copy

pytestmark = requires_root
ONE_NODE_OPTIONS = {"nodes": 1, "replicas": 1}


@pytest.fixture
def source(start_cluster):
    return start_cluster(hosts=1, metadata_shards=3, **ONE_NODE_OPTIONS)


@pytest.fixture
def mirror(start_cluster):
    return start_mirror_pool(start_cluster, metadata_shards=2, **ONE_NODE_OPTIONS)


def write_version(source, version):
    """Replaces the directories of the previous version, and changes files on every shard."""
    for index in range(24):
        parent = source.get_mount(0) / f"directory-{index}"
        parent.mkdir(exist_ok=True)
        for path in list(parent.glob("version-*")):
            shutil.rmtree(path)
        (parent / f"version-{version}").mkdir()
        for name in ("state", f"version-{version}/file"):
            (parent / name).write_bytes(f"{version} {index}".encode())


def damage_chunk(cluster, content):
    """Damages the only copy of the chunk that has the incompressible bytes `content`."""
    cluster.collect_garbage()
    (replica,) = [
        {"path": path, "offset": offset, "stored_size": len(content)}
        for path in cluster.directory.glob("node-*/**/*.chunks")
        if (offset := path.read_bytes().find(content)) >= 0
    ]
    flip_bit(replica)
    assert cluster.run_admin("fsck", "--deep", check=False).returncode == 1


def test_a_run_keeps_the_copies_that_an_operator_holds(source, mirror):
    held_name = run_mirror(mirror, source)["snapshot"]["name"]
    for pool in (source, mirror):
        assert "is held" in get_error(pool, "snapshot", "remove", held_name)
        pool.run_admin("snapshot", "hold", held_name)
    for _ in range(2):
        newest_name = run_mirror(mirror, source, "--keep=1")["snapshot"]["name"]
    mirror.run_admin("mirror", "promote")
    for pool in (source, mirror):
        assert list_snapshot_names(pool) == [held_name, newest_name]
        assert "is held" in get_error(pool, "snapshot", "remove", held_name)
        pool.run_admin("snapshot", "release", held_name)
        pool.run_admin("snapshot", "remove", held_name)


def test_a_project_created_inside_a_scratch_project_during_the_cut_is_omitted(
    start_cluster, mirror
):
    source = start_cluster(hosts=2, metadata_shards=3, **ONE_NODE_OPTIONS)
    inner_directory = source.get_mount(0) / "outer/inner"
    source.run_admin("project", "create", "outer", "/outer", "--scratch")
    source.pause("host-1")  # The cut waits for this host.
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        first_run = executor.submit(run_mirror, mirror, source)
        wait_until(lambda: source.query_admin("snapshot", "list")["snapshots"])
        source.run_admin("project", "create", "inner", "/outer/inner", "--scratch")
        for name in ("removed", "kept"):
            write_file(inner_directory / name, name.encode())
        source.drain(0)
        source.resume("host-1")
        first_run.result()
    assert query_mirror("verify", mirror, source)["is_equal"]
    os.unlink(inner_directory / "removed")
    for name in ("outer", "inner"):
        source.run_admin("project", "set", name, "--no-scratch")
    run_and_compare(mirror, source)


def test_a_repair_of_the_source_removes_no_directory_from_the_mirror(start_cluster, mirror):
    source = start_cluster(hosts=1, replicas=3, **FOUR_NODE_OPTIONS)
    root = source.get_mount(0)
    for index in range(32):
        (root / f"parent-{index}/shot-{index}").mkdir(parents=True)
        (root / f"parent-{index}/shot-{index}/frame").touch()
    first_report = run_mirror(mirror, source)
    stop_replicating_to_node_1(source)
    for index in range(32):
        os.rename(root / f"parent-{index}/shot-{index}", root / f"shot-{index}")
    source.run_cluster_command("stop", "host-0")
    lose_entries_that_node_1_lacks(source)
    source.start("host-0")
    assert "fsck --repair" in get_mirror_error("run", mirror, source)
    assert mirror.query_admin("mirror", "status")["snapshot"] == first_report["snapshot"]

    source.run_admin("fsck", "--repair")
    tree = read_copied_tree(source, run_mirror(mirror, source))
    assert sum(path.endswith("/frame") for path in tree[0].values()) == 32
    assert promote_and_read_tree(mirror) == tree
    mirror.assert_consistent()


@pytest.mark.parametrize("fault", ["lost disk", "damaged copy"])
def test_a_run_sends_the_chunks_that_the_mirror_has_lost(start_cluster, source, fault):
    mirror = start_mirror_pool(start_cluster, nodes=3, replicas=1)
    content = generate_bytes(8 * MIB)
    write_file(source.get_mount(0) / "file", content)
    run_mirror(mirror, source)
    if fault == "lost disk":
        lose_chunks_of_node_1(mirror)
    else:
        damage_chunk(mirror, content[1000:1032])
    assert "lacks chunks of 1 files" in get_mirror_error("verify", mirror, source)

    report = run_mirror(mirror, source)
    assert 0 < report["copied_bytes"] < len(content)
    assert query_mirror("verify", mirror, source)["is_equal"]
    assert promote_and_read_tree(mirror) == read_copied_tree(source, report)
    mirror.assert_consistent()


@pytest.mark.parametrize("action", ["run", "remove and run", "promote", "remove and promote"])
def test_a_mirror_recovers_from_a_loss_of_its_last_copy(start_cluster, source, action):
    mirror = start_mirror_pool(start_cluster, replicas=3, **FOUR_NODE_OPTIONS)
    write_version(source, 1)
    report = run_mirror(mirror, source)
    tree = read_copied_tree(source, report)
    stop_replicating_to_node_1(mirror)
    write_version(source, 2)
    damaged_name = run_mirror(mirror, source)["snapshot"]["name"]
    lose_entries_that_node_1_lacks(mirror)
    assert list_snapshot_names(mirror, "damaged") == [damaged_name]
    if action.startswith("remove"):
        mirror.run_admin("snapshot", "release", damaged_name)
        mirror.run_admin("snapshot", "remove", damaged_name)
    if action == "run":
        write_version(source, 3)
    if action.endswith("run"):
        report = run_mirror(mirror, source)
        tree = read_copied_tree(source, report)

    promoted_name = mirror.query_admin("mirror", "status")["snapshot"]["name"]
    assert promote_and_read_tree(mirror) == tree
    assert promoted_name == report["snapshot"]["name"]
    if not action.startswith("remove"):
        mirror.run_admin("snapshot", "remove", damaged_name)
    mirror.assert_consistent()


def test_a_mirror_recovers_from_a_loss_of_its_only_copy(start_cluster, source):
    mirror = start_mirror_pool(start_cluster, replicas=3, **FOUR_NODE_OPTIONS)
    stop_replicating_to_node_1(mirror)
    write_version(source, 1)
    run_mirror(mirror, source)
    lose_entries_that_node_1_lacks(mirror)
    assert "has damaged all of them" in get_error(mirror, "mirror", "promote")
    write_version(source, 2)
    tree = read_copied_tree(source, run_mirror(mirror, source, "--keep=1"))
    assert not run_mirror(mirror, source)["changed_name_count"]
    assert promote_and_read_tree(mirror) == tree
    mirror.assert_consistent()


@pytest.mark.parametrize("restored_pool", ["source", "mirror"])
def test_runs_continue_after_a_restore_of_either_pool(source, mirror, restored_pool):
    pool = source if restored_pool == "source" else mirror
    targets = ["node-0", "host-0"] if pool is source else ["node-0"]
    write_version(source, 1)
    run_mirror(mirror, source)
    pool.down()
    backup = Backup(pool, targets, is_whole_machine=True)
    pool.start(*targets)
    write_version(source, 2)
    run_mirror(mirror, source)
    pool.down()
    backup.restore()
    pool.start(*targets)
    write_file(source.get_mount(0) / "after-restore", b"content")
    run_mirror(mirror, source)
    assert promote_and_read_tree(mirror) == walk_snapshot(source.get_mount(0))
    mirror.assert_consistent()


@pytest.mark.parametrize("has_earlier_copy", [False, True])
def test_a_full_mirror_continues_once_the_source_is_smaller(
    start_cluster, source, has_earlier_copy
):
    mirror = start_mirror_pool(start_cluster, node_capacity="128MiB", **ONE_NODE_OPTIONS)
    root = source.get_mount(0)
    for name in ("kept", "obsolete"):
        write_file(root / name, generate_bytes(5 * MIB, name))
    if has_earlier_copy:
        name = run_mirror(mirror, source)["snapshot"]["name"]
    (root / "obsolete").unlink()
    for index in range(6):
        write_file(root / f"large-{index}", generate_bytes(25 * MIB, index))
    assert "full" in get_mirror_error("run", mirror, source)
    if has_earlier_copy:
        assert not any(name in warning["action"] for warning in mirror.get_status()["warnings"])
        mirror.run_admin("snapshot", "release", name)
        assert "last complete copy" in get_error(mirror, "snapshot", "remove", name)

    for index in range(3):
        (root / f"large-{index}").unlink()
        os.truncate(root / f"large-{index + 3}", MIB)
    write_file(root / "new", generate_bytes(20 * MIB, "new"))
    report = run_mirror(mirror, source)
    assert list_snapshot_names(source) == [report["snapshot"]["name"]]
    assert promote_and_read_tree(mirror) == read_copied_tree(source, report)
    mirror.assert_consistent()


def test_imports_leave_the_reserve_for_metadata(start_cluster, source):
    mirror = start_mirror_pool(start_cluster, disks=2, **ONE_NODE_OPTIONS)
    disk = mount_small_disks(mirror, 8 * RESERVED_BYTES)
    run_mirror(mirror, source)
    fill_disk(disk, RESERVED_BYTES * 5 // 8)
    wait_until(lambda: mirror.get_status()["health"] != "ok")
    logical_bytes = mirror.get_status()["logical_bytes"]
    with open(source.get_mount(0) / "file-without-chunks", "wb") as file:
        file.truncate(MIB)
    assert "the mirror is full" in get_mirror_error("run", mirror, source)
    assert mirror.get_status()["logical_bytes"] == logical_bytes
    (disk / "filler").unlink()
    mirror.wait_until_healthy()
    run_and_compare(mirror, source)


def test_a_damaged_chunk_costs_a_promotion_only_its_file(source, mirror):
    content = generate_bytes(MIB)
    write_file(source.get_mount(0) / "damaged", content)
    write_file(source.get_mount(0) / "intact", b"content")
    run_mirror(mirror, source)
    damage_chunk(mirror, content[1000:1032])
    (source.get_mount(0) / "damaged").unlink()
    with start_partial_copy(mirror, source):
        source.kill_all()
    mirror.run_admin("mirror", "promote")
    mirror.start("host-0")
    assert sorted(os.listdir(mirror.get_mount(0))) == ["damaged", "intact"]
    assert (mirror.get_mount(0) / "intact").read_bytes() == b"content"
    with pytest.raises(OSError, match="Input/output error"):
        (mirror.get_mount(0) / "damaged").read_bytes()


def test_updates_continue_after_the_removal_of_a_file_with_unindexed_chunks(start_cluster, mirror):
    source = start_cluster(nodes=3, replicas=1, hosts=1)
    run_mirror(mirror, source)
    write_file(source.get_mount(0) / "damaged", generate_bytes(8 * MIB))
    source.drain(0)
    lose_chunks_of_node_1(source)
    assert "the source is damaged" in get_mirror_error("run", mirror, source)
    (source.get_mount(0) / "damaged").unlink()
    run_and_compare(mirror, source)


def test_status_and_promotion_name_the_host_that_the_copy_lacks(start_cluster, mirror):
    source = start_cluster(hosts=2, **ONE_NODE_OPTIONS)
    write_file(source.get_mount(0) / "committed", b"content")
    script = 'exec >"$0"; printf content; exec sleep 1000'
    with subprocess.Popen(["sh", "-c", script, source.get_mount(1) / "owned"]) as writer:
        try:
            path = source.get_mount(0) / "owned"
            wait_until(lambda: path.exists() and path.read_bytes() == b"content")
            source.pause("host-1")
            assert run_mirror(mirror, source)["lacking_hosts"] == ["host-1"]
        finally:
            source.resume("host-1")
            writer.kill()
    assert "host-1" in mirror.run_admin("mirror", "status").stdout
    assert mirror.query_admin("mirror", "status")["lacking_hosts"] == ["host-1"]
    assert "host-1" in mirror.run_admin("mirror", "promote").stdout
    mirror.start("host-0")
    assert (mirror.get_mount(0) / "committed").read_bytes() == b"content"
