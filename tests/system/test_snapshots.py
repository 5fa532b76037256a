"""The snapshot commands, and `.snapshots` in a mount."""

import errno
import fcntl
import mmap
import os
import shutil
import signal
import stat
import subprocess

import pytest

from harness.commands import run_command, wait_until
from harness.files import KIB, MIB, assert_trees_equal, generate_bytes, write_file
from harness.snapshot_mounts import make_tree


def list_snapshots(cluster):
    return cluster.query_admin("snapshot", "list")["snapshots"]


def list_names(cluster):
    return [item["name"] for item in list_snapshots(cluster) if item["state"] == "complete"]


def get_error(cluster, *arguments):
    result = cluster.run_admin("snapshot", *arguments, check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


def test_removed_tree_is_restored_without_copying_data(cluster, mounts, tmp_path):
    make_tree(tmp_path / "expected")
    make_tree(mounts[0] / "tree")
    modify_time = os.stat(mounts[0] / "tree/a/large").st_mtime_ns
    assert cluster.query_admin("snapshot", "create", "before", "--strict")["lacking_hosts"] == []
    shutil.rmtree(mounts[0] / "tree")
    cluster.drain(0)
    assert cluster.assert_consistent()["snapshot_errors"] == 0
    assert list_snapshots(cluster)[0]["retained_bytes"] >= 9 * MIB
    assert "retained by before (9." in cluster.run_admin("status").stdout
    assert os.listdir(mounts[1]) == []
    assert os.listdir(mounts[1] / ".snapshots") == ["before"]

    before = cluster.get_status()
    run_command("cp", "-a", mounts[1] / ".snapshots/before/tree", mounts[1] / "tree")
    cluster.drain(1)
    after = cluster.get_status()
    assert after["uploaded_bytes"] == before["uploaded_bytes"]
    # cp reads a file with holes instead of calling copy_file_range.
    assert after["read_bytes"] - before["read_bytes"] <= 100 * KIB
    assert_trees_equal(tmp_path / "expected", mounts[0] / ".snapshots/before/tree")

    cluster.run_admin("snapshot", "remove", "before")
    cluster.assert_consistent()
    assert list_snapshots(cluster) == []
    assert_trees_equal(tmp_path / "expected", mounts[0] / "tree")
    large = os.stat(mounts[0] / "tree/a/large")
    assert (large.st_nlink, large.st_mtime_ns) == (2, modify_time)
    assert os.getxattr(mounts[0] / "tree/a/large", "user.origin") == b"test"
    sparse = os.stat(mounts[0] / "tree/a/sparse")
    assert stat.S_IMODE(sparse.st_mode) == 0o640 and sparse.st_blocks * 512 < MIB

    shutil.rmtree(mounts[0] / "tree")
    cluster.drain(0)
    assert cluster.assert_consistent()["chunk_count"] == 0


def test_each_snapshot_keeps_its_version_while_others_are_removed(cluster, mounts):
    content = bytearray(generate_bytes(6 * MIB))
    versions = {}
    with open(mounts[0] / "image", "wb", buffering=0) as image:
        image.write(content)
        for index in range(5):
            # The file stays open, and is not synced.
            patch = generate_bytes(5 * KIB, seed=index + 1)
            os.pwrite(image.fileno(), patch, index * MIB)
            content[index * MIB : index * MIB + len(patch)] = patch
            cluster.run_admin("snapshot", "create", f"v{index}", "--strict")
            versions[f"v{index}"] = bytes(content)
        image.truncate(0)
    cluster.run_admin("snapshot", "remove", "v4", "v1", "v2")
    cluster.assert_consistent()
    assert list_names(cluster) == ["v0", "v3"]
    for name in ("v0", "v3"):
        with open(mounts[1] / ".snapshots" / name / "image", "rb") as file:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == versions[name]
    # cp refuses to copy a file onto one with the same inode number.
    run_command("cp", mounts[0] / ".snapshots/v3/image", mounts[0] / "image")
    assert (mounts[1] / "image").read_bytes() == versions["v3"]


@pytest.mark.kernel
def test_changes_of_a_snapshot_fail_with_erofs(cluster, mounts):
    (mounts[0] / "directory").mkdir()
    write_file(mounts[0] / "file", b"content")
    cluster.run_admin("snapshot", "create", "frozen")
    snapshots = mounts[0] / ".snapshots"
    root = snapshots / "frozen"
    file = root / "file"
    changes = [
        (os.open, file, os.O_WRONLY),
        (os.open, file, os.O_RDWR),
        (os.open, file, os.O_RDONLY | os.O_TRUNC),
        (os.open, root / "new", os.O_CREAT | os.O_WRONLY),
        (os.truncate, file, 0),
        (os.chmod, file, 0o600),
        (os.utime, file),
        (os.setxattr, file, "user.name", b"value"),
        (os.removexattr, file, "user.name"),
        (os.unlink, file),
        (os.mkdir, root / "new"),
        (os.mkfifo, root / "new"),
        (os.symlink, "file", root / "new"),
        (os.link, mounts[0] / "file", root / "new"),
        (os.rmdir, root / "directory"),
        (os.rename, file, root / "new"),
        (os.rename, file, mounts[0] / "new"),
        (os.rename, mounts[0] / "file", root / "new"),
        (os.mkdir, snapshots / "new"),
        (os.rmdir, root),
        (os.rmdir, snapshots),
        (os.rename, snapshots, mounts[0] / "new"),
        (os.rename, mounts[0] / "directory", snapshots),
    ]
    for function, *arguments in changes:
        with pytest.raises(OSError) as error:
            function(*arguments)
        assert error.value.errno == errno.EROFS, (function, arguments)
    with pytest.raises(OSError) as error:
        os.link(file, mounts[0] / "new")
    assert error.value.errno == errno.EXDEV
    with open(file, "rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH)
        fcntl.lockf(reader, fcntl.LOCK_SH)
        os.fsync(reader.fileno())
        assert reader.read() == b"content"
    assert sorted(os.listdir(mounts[1])) == sorted(os.listdir(root)) == ["directory", "file"]


@pytest.mark.kernel
def test_snapshot_has_the_permissions_of_its_time(cluster, mounts):
    for name, mode in (("private", 0o600), ("public", 0o644), ("granted", 0o600)):
        write_file(mounts[0] / name, b"content")
        os.chmod(mounts[0] / name, mode)
    run_command("setfacl", "-m", "u:1234:r", mounts[0] / "granted")
    cluster.run_admin("snapshot", "create", "monday")
    os.chmod(mounts[0] / "private", 0o644)
    for name, is_readable in (("private", False), ("public", True), ("granted", True)):
        path = f".snapshots/monday/{name}"
        result = run_command("cat", path, cwd=mounts[1], user=1234, group=1234, check=False)
        assert (result.stdout == "content") == is_readable, (name, result.stderr)


@pytest.mark.kernel
def test_reused_name_shows_the_new_snapshot_and_the_removed_one_is_stale(cluster, mounts):
    write_file(mounts[0] / "file", b"first")
    write_file(mounts[0] / "unread", generate_bytes(MIB))
    cluster.run_admin("snapshot", "create", "latest")
    write_file(mounts[0] / "file", b"second")
    path = mounts[1] / ".snapshots/latest"
    with open(path / "unread", "rb", buffering=0) as unread:
        assert (path / "file").read_bytes() == b"first"
        cluster.run_admin("snapshot", "remove", "latest")
        cluster.run_admin("snapshot", "create", "latest")
        assert (path / "file").read_bytes() == b"second"
        with pytest.raises(OSError) as error:
            unread.read(KIB)
        assert error.value.errno == errno.ESTALE


def test_invalid_requests_name_their_cause_and_change_nothing(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, hosts=1)
    cluster.run_admin("snapshot", "create", "kept")
    cluster.run_admin("snapshot", "hold", "kept")
    for name in ("", ".", "..", "a/b", "a b", "\N{SNOWMAN}", b"\xff"):
        assert "invalid snapshot name" in get_error(cluster, "create", name)
    assert "the limit is 255" in get_error(cluster, "create", "x" * 256)
    assert "snapshot kept already exists" in get_error(cluster, "create", "kept")
    assert "hivefs snapshot release kept" in get_error(cluster, "remove", "kept")
    for command in ("remove", "hold", "release"):
        assert '"typo" does not exist' in get_error(cluster, command, "kept", "typo")
    for rules, cause in (
        ("1h", "expected INTERVAL:COUNT"),
        ("1h:-1", "expected INTERVAL:COUNT"),
        ("soon:3", "soon"),
        ("1500ms:3", "whole number of seconds"),
        ("0:3", "outside the range"),
        ("1h:0", "at least 1 snapshot"),
        ("1d:7,1M:12", "the unit M is ambiguous"),
        ("1h:2,60m:3", "two rules"),
        ("1h:200,1d:56", "the limit is 255"),
    ):
        assert cause in get_error(cluster, "schedule", "--keep", rules)
    assert cluster.query_admin("snapshot", "schedule") == {"schedule": ""}
    assert [(item["name"], item["is_held"]) for item in list_snapshots(cluster)] == [("kept", True)]
    cluster.run_admin("snapshot", "release", "kept")
    cluster.run_admin("snapshot", "remove", "kept")
    assert list_names(cluster) == []


def test_schedule_expires_only_its_own_unheld_snapshots_and_survives_a_restart(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.run_admin("snapshot", "create", "manual")
    reply = cluster.query_admin("snapshot", "schedule", "--keep", "1 s:2")
    assert reply == {"schedule": "1s:2"}
    held = wait_until(lambda: list_names(cluster)[1:])[-1]
    cluster.run_admin("snapshot", "hold", held)
    cluster.kill("node-*")
    cluster.start("node-*")
    cluster.wait_until_healthy()
    seen = set()
    wait_until(lambda: seen.update(list_names(cluster)) or len(seen) >= 6)
    cluster.run_admin("snapshot", "schedule", "--clear")
    names = list_names(cluster)
    assert names[:2] == ["manual", held] and len(names) in (4, 5)
    assert seen - set(names)


def test_silent_owner_is_named_and_fails_a_strict_snapshot(cluster, mounts):
    # A descriptor of this process would make each subprocess wait for the paused mount.
    script = 'exec >"$0"; printf committed; exec sleep 1000'
    with subprocess.Popen(["sh", "-c", script, mounts[0] / "log"]) as writer:
        try:
            log = mounts[1] / "log"
            wait_until(lambda: log.exists() and log.read_bytes() == b"committed")
            cluster.pause("host-0")
            assert '"host-0"' in get_error(cluster, "create", "strict", "--strict")
            assert "host-0" in cluster.run_admin("snapshot", "create", "partial").stdout
            assert (mounts[1] / ".snapshots/partial/log").read_bytes() == b"committed"
        finally:
            cluster.resume("host-0")
            writer.kill()
    cluster.assert_consistent()
    (snapshot,) = list_snapshots(cluster)
    assert [host["name"] for host in snapshot["lacking_hosts"]] == ["host-0"]


@pytest.mark.kernel
def test_program_runs_from_a_snapshot_and_a_blocked_reader_can_be_killed(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    shutil.copy("/bin/sleep", cluster.get_mount(0))
    write_file(cluster.get_mount(0) / "unread", generate_bytes(MIB))
    cluster.run_admin("snapshot", "create", "tools")
    (cluster.get_mount(0) / "sleep").unlink()
    run_command(cluster.get_mount(1) / ".snapshots/tools/sleep", 0)
    directory = os.open(cluster.get_mount(1) / ".snapshots/tools", os.O_PATH)
    try:
        cluster.kill("node-0")
        # The path needs no request to the live root.
        path = f"/proc/{os.getpid()}/fd/{directory}/unread"
        command = ("timeout", "--signal=KILL", 1, "cat", path)
        assert run_command(*command, check=False, timeout=20).returncode == -signal.SIGKILL
        cluster.start("node-0")
        assert run_command("cmp", path, cluster.get_mount(0) / "unread").stdout == ""
    finally:
        os.close(directory)
    cluster.down()
