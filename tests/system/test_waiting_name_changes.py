"""A change of names that waits for another host needs its permission when it applies."""

import contextlib
import os
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_command
from harness.posix import USER_ID, open_descriptor, requires_root, run_as_user

pytestmark = requires_root

START_SECONDS = 0.4  # A call that starts later only passes without testing its wait.
OTHER_USER_ID = USER_ID + 1


def create_file(path, uid, mode=0o644):
    path.write_text(str(uid))
    os.chown(path, uid, uid)
    path.chmod(mode)


@contextlib.contextmanager
def wait_for_writer(mounts, name, script):
    """A user's `script` on host 1 waits for `name`, which host 0 has open during the block."""
    with ThreadPoolExecutor(1) as pool:
        with open_descriptor(mounts[0] / name, os.O_WRONLY):
            call = pool.submit(run_as_user, mounts[1], script)
            time.sleep(START_SECONDS)
            yield call
        call.result()


@pytest.mark.parametrize("script", ["unlink file", "mv -T own file"])
def test_a_replacement_in_a_sticky_directory_stays(mounts, script):
    mounts[0].chmod(0o1777)
    for name, uid in (("file", USER_ID), ("own", USER_ID), ("new", 0)):
        create_file(mounts[0] / name, uid)
    with wait_for_writer(mounts, "file", script):
        (mounts[0] / "new").rename(mounts[0] / "file")
    assert (mounts[0] / "file").read_text() == "0"


@pytest.mark.parametrize(("script", "busy_name"), [("unlink file", "file"), ("mv file b", "b")])
def test_a_former_owner_cannot_take_a_name_from_a_sticky_directory(mounts, script, busy_name):
    mounts[0].chmod(0o1777)
    for name in ("file", "b"):
        create_file(mounts[0] / name, USER_ID)
    with wait_for_writer(mounts, busy_name, script):
        os.chown(mounts[0] / "file", 0, 0)
    assert (mounts[0] / "file").exists()


@pytest.mark.parametrize(
    "change",
    ["chmod 755", "chmod 1777", f"setfacl -m u:{USER_ID}:rx"],
    ids=["mode", "sticky", "acl"],
)
def test_unlink_needs_the_latest_permission_of_its_directory(mounts, change):
    mounts[0].chmod(0o777)
    create_file(mounts[0] / "file", 0)
    with wait_for_writer(mounts, "file", "unlink file"):
        run_command(*change.split(), mounts[0])
    assert (mounts[0] / "file").exists()


@pytest.mark.parametrize("mode", [0o1777, 0o777], ids=["owner", "directory"])
def test_unlink_behind_the_inode_lock_needs_the_latest_permission(mounts, mode):
    """A waiting utime holds that lock, so the unlink's request follows its check by a second."""
    mounts[0].chmod(mode)
    create_file(mounts[0] / "file", USER_ID)
    script = "perl -e 'utime(undef, undef, qw(file))' & sleep 0.2; unlink file"
    os.chmod(mounts[0] / "file", 0o666)
    with wait_for_writer(mounts, "file", script):
        time.sleep(START_SECONDS)
        if mode & stat.S_ISVTX:
            os.chown(mounts[0] / "file", 0, 0)
        else:
            mounts[0].chmod(0o755)
            mounts[1].stat()
    assert (mounts[0] / "file").exists()


@pytest.mark.parametrize("script", ["unlink file", "mv -T own file"])
def test_an_uncommitted_chown_permits_a_removal_from_a_sticky_directory(start_cluster, script):
    cluster = start_cluster(hosts=1, fault_injection=True)
    mount = cluster.get_mount(0)
    mount.chmod(0o1777)
    create_file(mount / "own", USER_ID)
    cluster.partition("host-0", rate="2MiB")
    with open(mount / "file", "wb", buffering=0) as file:
        file.write(os.urandom(4 << 20))
        os.fchown(file.fileno(), USER_ID, USER_ID)
        assert run_as_user(mount, script)


def test_one_chmod_restarts_a_group_members_unlink_only_once(mounts):
    local, remote = mounts
    os.chown(remote, 0, USER_ID)
    remote.chmod(0o775)
    create_file(remote / "file", USER_ID)
    with wait_for_writer((remote, local), "file", "unlink file") as call:
        remote.chmod(0o770)
    assert call.result()


def test_link_needs_the_latest_permission_of_its_file(mounts):
    with open("/proc/sys/fs/protected_hardlinks") as setting:
        if int(setting.read()) == 0:
            pytest.skip("needs fs.protected_hardlinks")
    mounts[0].chmod(0o777)
    create_file(mounts[0] / "file", 0, 0o666)
    with wait_for_writer(mounts, "file", "link file link"):
        (mounts[0] / "file").chmod(0o600)
    assert not (mounts[0] / "link").exists()


def test_a_privileged_user_changes_names_in_a_sticky_directory(mounts):
    mounts[0].chmod(0o1777)
    for name in ("removed", "moved", "replaced"):
        create_file(mounts[0] / name, OTHER_USER_ID)
    (mounts[0] / "directory").mkdir()
    privileges = [f"--reuid={USER_ID}", "--inh-caps=+fowner", "--ambient-caps=+fowner"]
    script = "unlink removed; mv -fT moved replaced; rmdir directory"
    run_command("setpriv", *privileges, "sh", "-ec", script, cwd=mounts[1])
    assert os.listdir(mounts[0]) == ["replaced"]


@pytest.mark.parametrize("create", [os.mkfifo, os.mkdir, os.mknod])
def test_a_privileged_former_owner_removes_a_name_from_a_sticky_directory(mounts, create):
    mounts[0].chmod(0o1777)
    create(mounts[0] / "node")
    os.chown(mounts[0] / "node", USER_ID, USER_ID)
    (mounts[1] / "node").stat()
    os.chown(mounts[0] / "node", OTHER_USER_ID, OTHER_USER_ID)
    privileges = [f"--reuid={USER_ID}", "--inh-caps=+fowner", "--ambient-caps=+fowner"]
    command = "rmdir" if create is os.mkdir else "unlink"
    run_command("setpriv", *privileges, command, "node", cwd=mounts[1])


@contextlib.contextmanager
def delay_request(cluster, function):
    """Host 1 calls `function` on its absent name "new". The hive gets that after the block."""
    local = cluster.get_mount(1)
    (local / "first").touch()
    time.sleep(2.5)  # The hive then lets host 1 cache the directory,
    (local / "first").stat()
    assert not (local / "new").exists()  # so the call reaches its request.
    cluster.partition("host-1", one_way="outgoing")
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(function, local / "new")
        try:
            time.sleep(START_SECONDS)
            yield
        finally:
            cluster.heal("host-1")
        call.result()


@pytest.mark.parametrize("is_directory", [False, True])
def test_a_create_inherits_the_latest_group_and_default_acl(start_cluster, is_directory):
    cluster = start_cluster(fault_injection=True)
    remote = cluster.get_mount(0)
    run_command("setfacl", "-dm", f"u:{USER_ID}:rwx", remote)
    with delay_request(cluster, os.mkdir if is_directory else os.mknod):
        run_command("setfacl", "-k", remote)
        os.chown(remote, 0, OTHER_USER_ID)
        remote.chmod(0o2755)
    assert (remote / "new").stat().st_gid == OTHER_USER_ID
    assert bool((remote / "new").stat().st_mode & stat.S_ISGID) == is_directory
    assert os.listxattr(remote / "new") == []


@pytest.mark.parametrize(
    "change",
    [os.mkdir, lambda path: os.link(path.with_name("first"), path)],
    ids=["mkdir", "link"],
)
def test_times_advance_beyond_a_change_during_the_wait(start_cluster, change):
    cluster = start_cluster(fault_injection=True)
    remote = cluster.get_mount(0)
    with delay_request(cluster, change):
        (remote / "first").chmod(0o600)
        (remote / "other").touch()
        directory, file = remote.stat(), (remote / "first").stat()
    assert remote.stat().st_mtime_ns > directory.st_mtime_ns
    assert remote.stat().st_ctime_ns > directory.st_ctime_ns
    assert (remote / "first").stat().st_ctime_ns >= file.st_ctime_ns
