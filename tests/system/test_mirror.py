"""`hivefs mirror`."""

import contextlib
import json
import os
import random
import shutil
import subprocess

import pytest

from harness.commands import HIVEFS, run_command, run_hivefs, wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.posix import requires_root
from harness.random_trees import change_randomly, walk_snapshot
from harness.snapshot_mounts import make_tree, mount_snapshot
from test_chunk_storage import flip_bit

pytestmark = requires_root


@pytest.fixture
def source(start_cluster):
    return start_cluster(nodes=1, replicas=1, hosts=1, metadata_shards=3)


@pytest.fixture
def mirror(start_cluster):
    """Has other shards than `source`, and a host that is stopped."""
    cluster = start_cluster(hosts=1, metadata_shards=2)
    cluster.run_cluster_command("stop", "host-0")
    return cluster


def query_mirror(command, mirror, source, *flags):
    return mirror.query_admin("mirror", command, "--source", source.admin_config, *flags)


def get_error(cluster, *arguments):
    result = cluster.run_admin(*arguments, check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


def list_names(cluster):
    snapshots = cluster.query_admin("snapshot", "list")["snapshots"]
    return [item["name"] for item in snapshots if item["state"] == "complete"]


def remove_snapshot(cluster, name):
    cluster.run_admin("snapshot", "release", name)
    cluster.run_admin("snapshot", "remove", name)


def run_and_compare(mirror, source):
    """Returns the report of the run, and the copied tree."""
    report = query_mirror("run", mirror, source)
    name = report["snapshot"]["name"]
    tree = walk_snapshot(source.get_mount(0) / ".snapshots" / name)
    with mount_snapshot(mirror, name) as mount:
        assert walk_snapshot(mount.path) == tree
    assert query_mirror("verify", mirror, source)["is_equal"]
    return report, tree


@contextlib.contextmanager
def start_partial_copy(mirror, source):
    """Yields a stopped `mirror run` that has stored some of the 200 MiB that this writes."""
    for _ in range(4):
        write_file(source.get_mount(0) / f"image-{os.urandom(8).hex()}", os.urandom(50 * MIB))
    source.drain(0)
    logical_bytes = mirror.get_status()["logical_bytes"]
    command = [HIVEFS, "mirror", "run", "--config", mirror.admin_config]
    process = subprocess.Popen([*command, "--source", source.admin_config], stderr=subprocess.PIPE)

    def has_progress():
        """The copy advances only briefly between two checks."""
        run_command("sh", "-c", "kill -CONT $0; sleep 0.05; kill -STOP $0", process.pid)
        return mirror.get_status()["logical_bytes"] > logical_bytes + 40 * MIB

    try:
        wait_until(has_progress, 60, interval=0)
        assert mirror.query_admin("mirror", "status")["partial_snapshot"]
        yield process
    finally:
        process.kill()
        process.communicate(timeout=30)


def test_promoted_mirror_matches_the_last_snapshot_of_its_destroyed_source(source, mirror):
    root = source.get_mount(0)
    generator = random.Random(1)
    make_tree(root / "sample")
    (root / "random").mkdir()
    names = []
    for round_index in range(4):
        for _ in range(80):
            change_randomly(root / "random", generator)
        if round_index == 1:
            os.truncate(root / "sample/a/large", 3 * MIB + 5)
            shutil.rmtree(root / "sample/many")
        if round_index == 2:
            run_command("fallocate", "-p", "-o", MIB, "-l", MIB, root / "sample/a/large")
            remove_snapshot(source, names[-1])  # The next run compares everything.
        report, tree = run_and_compare(mirror, source)
        names.append(report["snapshot"]["name"])
        source.collect_garbage()
    assert list_names(source) == names[-1:] and list_names(mirror) == names[-2:]
    assert mirror.query_admin("mirror", "status")["snapshot"] == report["snapshot"]
    mirror.assert_consistent()

    for _ in range(80):
        change_randomly(root / "random", generator)
    shutil.rmtree(root / "sample")
    with start_partial_copy(mirror, source):
        source.kill_all()
    assert "partial copy" in get_error(mirror, "snapshot", "create", "partial")
    mirror.collect_garbage()
    mirror.run_admin("mirror", "promote")
    assert "not a mirror" in get_error(mirror, "mirror", "status")
    mirror.start("host-0")
    promoted = mirror.get_mount(0)
    assert walk_snapshot(promoted) == tree
    mirror.assert_consistent()
    for _ in range(200):
        change_randomly(promoted, generator)
    mirror.drain(0)
    mirror.assert_consistent()
    assert walk_snapshot(promoted / ".snapshots" / names[-1]) == tree
    mirror.run_admin("snapshot", "remove", *names[-2:])
    run_command("find", promoted, "-mindepth", 1, "-delete")
    mirror.drain(0)
    assert mirror.assert_consistent()["chunk_count"] == 0


def test_only_missing_chunks_are_copied(source, mirror):
    root = source.get_mount(0)
    write_file(root / "image", generate_bytes(20 * MIB))
    for index in range(8):
        run_command("cp", root / "image", root / f"clone-{index}")
    assert 20 * MIB <= query_mirror("run", mirror, source)["copied_bytes"] < 22 * MIB
    (root / "directory").mkdir()
    os.rename(root / "image", root / "directory/image")
    with open(root / "clone-3", "r+b") as file:
        os.pwrite(file.fileno(), generate_bytes(100 * KIB, seed=1), 5 * MIB)
    report, _ = run_and_compare(mirror, source)
    assert (report["copied_bytes"], report["changed_name_count"]) == (100 * KIB, 3)
    report = query_mirror("run", mirror, source)
    assert (report["copied_bytes"], report["changed_name_count"]) == (0, 0)


def test_interrupted_copy_resumes_and_fences_its_predecessor(source, mirror):
    make_tree(source.get_mount(0))
    with start_partial_copy(mirror, source) as process:
        assert "no copy has completed" in get_error(mirror, "mirror", "promote")
        mirror.kill("node-0")
        write_file(source.get_mount(0) / "later", b"later")
        report, _ = run_and_compare(mirror, source)
        assert report["is_resumed"] and report["copied_bytes"] < 190 * MIB
        assert (source.get_mount(0) / ".snapshots" / report["snapshot"]["name"] / "later").exists()
        run_command("kill", "-CONT", process.pid)
        assert b"has taken over" in process.communicate(timeout=60)[1]
    mirror.start("node-0")
    (source.get_mount(0) / "temporary").mkdir()
    with start_partial_copy(mirror, source):
        pass
    remove_snapshot(source, mirror.query_admin("mirror", "status")["partial_snapshot"]["name"])
    run_command("sh", "-c", 'rm -r "$0"/temporary "$0"/image-*', source.get_mount(0))
    assert not run_and_compare(mirror, source)[0]["is_resumed"]
    mirror.wait_until_healthy()
    mirror.assert_consistent()


def test_an_extent_that_the_mirror_stores_in_two_parts_is_verified(source, mirror):
    path = source.get_mount(0) / "image"
    with open(path, "wb", buffering=0) as file:
        for index in range(8192):
            os.pwrite(file.fileno(), b"%d" % index, index * 512)
        run_and_compare(mirror, source)
        # A map of many pages starts a segment where it is truncated, here at different offsets.
        file.truncate(3 * MIB)
        file.truncate(3 * MIB + 1000)
        run_and_compare(mirror, source)
        os.pwrite(file.fileno(), generate_bytes(4 * KIB), 3 * MIB)
    run_and_compare(mirror, source)
    query_mirror("verify", mirror, source)


def test_an_expired_copy_cannot_be_taken_again(source, mirror):
    """A run that stalled before its last snapshot sends this request after the later runs."""
    names = [query_mirror("run", mirror, source, "--keep=1")["snapshot"]["name"] for _ in range(2)]
    assert "has taken over" in get_error(mirror, "snapshot", "create", names[0])
    assert list_names(mirror) == names[1:]


def test_updates_continue_after_the_removal_of_a_damaged_file(source, mirror):
    root = source.get_mount(0)
    run_and_compare(mirror, source)
    for name in ("damaged", "intact"):
        write_file(root / name, generate_bytes(MIB, name))
    source.drain(0)
    (replica,) = source.query_admin("info", "/damaged")["extents"][1]["replicas"]
    flip_bit(replica)
    error = get_error(mirror, "mirror", "run", "--source", source.admin_config)
    assert "the source is damaged" in error

    (root / "damaged").unlink()
    report, _ = run_and_compare(mirror, source)
    assert not report["is_resumed"]
    assert os.listdir(root / ".snapshots" / report["snapshot"]["name"]) == ["intact"]
    mirror.assert_consistent()


def test_projects_become_directories_and_scratch_ones_are_empty(source, mirror):
    root = source.get_mount(0)
    for name in ("kept", "scratch"):
        source.run_admin("project", "create", name, f"/projects/{name}")
        write_file(root / f"projects/{name}/file", b"first")
    run_and_compare(mirror, source)
    for flag, expected in (("--scratch", []), ("--scratch", []), ("--no-scratch", ["file"])):
        source.run_admin("project", "set", "scratch", flag)
        source.run_admin("snapshot", "create", os.urandom(4).hex(), "--project", "kept")
        for name in ("kept", "scratch"):
            write_file(root / f"projects/{name}/file", os.urandom(8))
        report, _ = run_and_compare(mirror, source)
        assert report["omitted_project_count"] == (flag == "--scratch")
        name = report["snapshot"]["name"]
        assert os.listdir(root / f".snapshots/{name}/projects/scratch") == expected
        mirror.assert_consistent()
    assert "this pool is a mirror" in get_error(mirror, "project", "create", "new", "/new")


def test_wrong_pools_are_refused_and_stay_usable(source, mirror, start_cluster):
    write_file(source.get_mount(0) / "file", b"content")
    other = start_cluster(nodes=1, replicas=1, hosts=1)
    for destination, origin, cause in (
        (source, mirror, "it has files"),
        (source, source, "the same pool"),
        (other, source, "a host has mounted it"),
    ):
        assert cause in get_error(destination, "mirror", "run", "--source", origin.admin_config)
        write_file(destination.get_mount(0) / "file", b"content")
        destination.drain(0)
    assert "not a mirror" in get_error(source, "mirror", "promote")
    assert "--source" in get_error(mirror, "mirror", "run", "--source", "/absent/admin.toml")
    run_and_compare(mirror, source)
    assert "mirror of pool" in get_error(mirror, "mirror", "run", "--source", other.admin_config)
    config = mirror.get_config_path("host-0")
    command = ("mount", mirror.get_mount(0), "-f", "--config", config)
    result = run_hivefs(*command, check=False, timeout=30)
    assert result.returncode != 0 and "this pool is a mirror" in result.stderr
    assert json.dumps(source.query_admin("host", "list")).count("mirror") == 0
