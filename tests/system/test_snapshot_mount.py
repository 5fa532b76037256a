"""`hivefs mount --snapshot`."""

import errno
import fcntl
import os
import shutil
import signal
from pathlib import Path

import pytest

from harness.commands import HIVEFS, run_command, run_hivefs
from harness.files import KIB, MIB, assert_trees_equal, generate_bytes, write_file
from harness.posix import requires_root
from harness.snapshot_mounts import make_tree, mount_snapshot

pytestmark = requires_root


def list_attributes(root):
    listing = run_command("find", root, "-printf", r"%P %i %y %m %n %U %s %T@ %l\0").stdout
    return sorted(listing.split("\0"))


def get_errno(function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    return error.value.errno


def test_mount_shows_the_snapshot_and_refuses_changes(cluster, mounts, tmp_path):
    make_tree(tmp_path / "expected")
    make_tree(mounts[0] / "tree")
    (mounts[0] / "tree/pages").mkdir()
    (tmp_path / "expected/pages").mkdir()
    for index in range(2500):
        os.symlink(str(index), mounts[0] / f"tree/pages/{index}")
        os.symlink(str(index), tmp_path / f"expected/pages/{index}")
    run_command("setfacl", "-m", "u:1234:r", mounts[0] / "tree/a/sparse")
    cluster.drain(0)
    attributes = list_attributes(mounts[0] / "tree")
    cluster.run_admin("snapshot", "create", "tools")
    shutil.rmtree(mounts[0] / "tree/a")
    # The smaller memory holds less than one page of a listing.
    for memory in ("1MiB", "384MiB"):
        flags = ("--subdirectory=/tree/", "--memory", memory)
        with mount_snapshot(cluster, "tools", *flags) as mount:
            assert not os.path.lexists(mount.path / "pages/2500")
            assert os.readlink(mount.path / "pages/2499") == "2499"
            assert_trees_equal(tmp_path / "expected", mount.path)
            assert list_attributes(mount.path) == attributes
    with mount_snapshot(cluster, "tools") as mount:
        assert os.listdir(mount.path) == ["tree"]
        directory = mount.path / "tree/a"
        assert os.getxattr(directory / "large", "user.origin") == b"test"
        assert os.statvfs(mount.path).f_flag & os.ST_RDONLY
        for user, is_readable in ((1234, True), (1235, False)):
            options = {"cwd": directory, "user": user, "group": user, "check": False}
            assert (run_command("cat", "sparse", **options).returncode == 0) == is_readable
        with open(directory / "sparse", "rb") as first, open(directory / "sparse", "rb") as second:
            assert os.lseek(first.fileno(), 0, os.SEEK_DATA) == 3 * MIB
            fcntl.flock(first, fcntl.LOCK_EX)
            assert get_errno(fcntl.flock, second, fcntl.LOCK_SH | fcntl.LOCK_NB) == errno.EAGAIN
        run_command("dd", f"if={directory}/large", f"of={tmp_path}/copy", "iflag=direct", "bs=2M")
        run_command("cmp", tmp_path / "copy", tmp_path / "expected/a/large")
        result = run_hivefs("mount", mount.path, "-o", "remount,rw", check=False)
        assert "was mounted read-only" in result.stderr
        assert get_errno(os.open, directory / "large", os.O_WRONLY) == errno.EROFS
        # Without the kernel's flag, the mount process still refuses each change.
        run_command("mount", "--internal-only", "-o", "remount,rw", mount.path)
        assert get_errno(os.mkdir, directory / "new") == errno.EROFS
        assert get_errno(os.truncate, directory / "large", 0) == errno.EROFS
        with open(directory / "large", "r+b", buffering=0) as file:
            assert get_errno(file.write, b"x") == errno.EROFS
        run_command("cmp", directory / "large", tmp_path / "expected/a/large")
        run_hivefs("drain", mount.path, "--use-stop-timeout")
        mount.unmount()


@pytest.mark.kernel
def test_warm_run_needs_no_request(cluster, mounts):
    (mounts[0] / "bin").mkdir()
    (mounts[0] / "include/system").mkdir(parents=True)
    shutil.copy("/bin/cat", mounts[0] / "bin")
    write_file(mounts[0] / "include/system/real.h", b"#define VALUE 42\n")
    os.symlink("system/real.h", mounts[0] / "include/link.h")
    cluster.run_admin("snapshot", "create", "tools")
    script = 'cd "$0"; bin/cat include/link.h; test ! -e bin/absent; echo */* */*/*'
    with mount_snapshot(cluster, "tools") as mount:
        outputs = [run_command("sh", "-ec", script, mount.path).stdout for _ in range(2)]
        mount.process.send_signal(signal.SIGSTOP)
        outputs.append(run_command("sh", "-ec", script, mount.path, timeout=20).stdout)
    expected = "#define VALUE 42\nbin/cat include/link.h include/system include/system/real.h\n"
    assert outputs == [expected] * 3


def test_one_follower_answers_and_a_blocked_reader_can_be_killed(cluster, mounts, tmp_path):
    make_tree(tmp_path / "expected")
    make_tree(mounts[0] / "tree")
    write_file(mounts[0] / "unread", generate_bytes(MIB, seed=9))
    cluster.run_admin("snapshot", "create", "tools")
    cluster.assert_consistent()
    with mount_snapshot(cluster, "tools") as mount:
        cluster.kill("node-0")
        cluster.pause("node-1")
        assert_trees_equal(tmp_path / "expected", mount.path / "tree")
        cluster.kill("node-*")
        command = ("timeout", "--signal=KILL", 1, "cat", mount.path / "unread")
        assert run_command(*command, check=False, timeout=20).returncode == -signal.SIGKILL
        cluster.start("node-*")
        assert (mount.path / "unread").read_bytes() == generate_bytes(MIB, seed=9)


@pytest.mark.kernel
def test_removed_snapshot_is_stale_although_its_name_is_reused(cluster, mounts):
    (mounts[0] / "directory").mkdir()
    sizes = {"small": 10 * KIB, "large": 4 * MIB}
    for name, size in sizes.items():
        write_file(mounts[0] / name, generate_bytes(size, seed=size))
    cluster.run_admin("snapshot", "create", "latest")
    with mount_snapshot(cluster, "latest") as mount:
        assert sorted(os.listdir(mount.path)) == ["directory", "large", "small"]
        for name, size in sizes.items():
            write_file(mounts[0] / name, generate_bytes(size))
        cluster.run_admin("snapshot", "remove", "latest")
        cluster.run_admin("snapshot", "create", "latest")
        cluster.assert_consistent()
        for name in sizes:
            assert get_errno((mount.path / name).read_bytes) == errno.ESTALE
        assert get_errno(os.listdir, mount.path / "directory") == errno.ESTALE
        mount.unmount()


@pytest.mark.kernel
def test_mount_helper_and_invalid_options(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, replicas=1, hosts=1)
    write_file(cluster.get_mount(0) / "file", b"content")
    cluster.run_admin("snapshot", "create", "tools")
    config, target = cluster.get_config_path("host-0"), tmp_path / "target"
    target.mkdir()
    for flags, cause in (
        (["--snapshot=typo"], 'snapshot "typo" does not exist'),
        (["-o", "snapshot="], "invalid snapshot name"),
        (["--snapshot=../tools"], "invalid snapshot name"),
        (["--snapshot=tools", "--journal", tmp_path / "journal"], "has no journal"),
        (["--snapshot=tools", "--subdirectory=a/b"], '"a" is absent'),
        (["--snapshot=tools", "--subdirectory=file"], '"file" is a file'),
    ):
        result = run_hivefs("mount", target, "-f", "--config", config, *flags, check=False)
        assert result.returncode != 0 and cause in result.stderr, result.stderr
    template = (Path(__file__).parents[2] / "packaging/mount.hivefs.in").read_text()
    (tmp_path / "sbin").mkdir()
    (tmp_path / "sbin/mount.hivefs").write_text(template.replace("@HIVEFS_PROGRAM@", str(HIVEFS)))
    (tmp_path / "sbin/mount.hivefs").chmod(0o755)
    script = f"""mount --bind sbin /sbin
        mount -t hivefs {config} {target} -o snapshot=tools,log-file={tmp_path}/log
        cat {target}/file; echo; findmnt -no VFS-OPTIONS {target}; umount -i {target}"""
    namespaces = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    output = run_command(*namespaces, "sh", "-ec", script, cwd=tmp_path).stdout
    assert output.startswith("content\nro,")
