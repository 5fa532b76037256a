"""A change of attributes that waits for another host uses the inode and the clock at its end."""

import contextlib
import errno
import os
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.async_io import requires_x86_64
from harness.commands import run_command
from harness.posix import USER_ID, expect_errno, requires_root, run_as_user

pytestmark = requires_root

START_SECONDS = 0.7  # A call that starts later only passes without testing its wait.


@pytest.fixture
def owner(mounts):
    """The first host's open file, which is "file" on the second."""
    with open(mounts[0] / "file", "wb", buffering=0) as file:
        file.write(b"first")
        yield file


@contextlib.contextmanager
def wait_for_owner(owner, function, *arguments):
    """Starts the call, runs the block, and then closes `owner`. Yields the call's future."""
    os.fsync(owner.fileno())
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(function, *arguments)
        try:
            time.sleep(START_SECONDS)
            assert not call.done()
            yield call
        finally:
            owner.close()
        call.result()


def read_acl(path):
    return run_command("getfacl", "-cnpE", path).stdout.split()


def test_chmod_keeps_the_removal_of_an_acl_entry(mounts, owner):
    run_command("setfacl", "-m", "u:4001:rw,u:4002:rw", owner.name)
    with wait_for_owner(owner, os.chmod, mounts[1] / "file", 0o640):
        run_command("setfacl", "-x", "u:4001", owner.name)
    assert read_acl(mounts[1] / "file")[1:] == [
        "user:4002:rw-",
        "group::r--",
        "mask::r--",
        "other::---",
    ]


def test_chmod_changes_the_mask_of_a_new_acl(mounts, owner):
    with wait_for_owner(owner, os.chmod, mounts[1] / "file", 0o640):
        run_command("setfacl", "-m", "u:4001:rw", owner.name)
    assert "mask::r--" in read_acl(mounts[1] / "file")


def test_setfacl_restores_no_set_id_bit(mounts, owner):
    os.fchmod(owner.fileno(), 0o4755)
    with wait_for_owner(owner, run_command, "setfacl", "-m", "u:4001:r", mounts[1] / "file"):
        os.fchmod(owner.fileno(), 0o755)
    assert stat.S_IMODE((mounts[1] / "file").stat().st_mode) == 0o755


@pytest.mark.parametrize("initial_mode", [0o4777, 0o777])
def test_chown_clears_the_set_id_bits_of_the_latest_mode(mounts, owner, initial_mode):
    os.fchmod(owner.fileno(), initial_mode)
    with wait_for_owner(owner, os.chown, mounts[1] / "file", USER_ID, USER_ID):
        os.fchmod(owner.fileno(), 0o4700)
    assert stat.S_IMODE((mounts[1] / "file").stat().st_mode) == 0o700


def test_chmod_of_a_former_owner_fails(mounts, owner):
    os.fchown(owner.fileno(), USER_ID, USER_ID)
    os.fchmod(owner.fileno(), 0o600)
    with wait_for_owner(owner, run_as_user, mounts[1], "chmod 666 file") as call:
        os.fchown(owner.fileno(), 0, 0)
    assert not call.result()
    assert stat.S_IMODE((mounts[1] / "file").stat().st_mode) == 0o600


def test_chmod_sets_no_set_group_id_bit_for_a_new_group(mounts, owner):
    os.fchown(owner.fileno(), USER_ID, USER_ID)
    with wait_for_owner(owner, run_as_user, mounts[1], "chmod 2755 file") as call:
        os.fchown(owner.fileno(), -1, 0)
    assert call.result()
    assert stat.S_IMODE((mounts[1] / "file").stat().st_mode) == 0o755


@pytest.mark.parametrize(
    "script",
    [
        "perl -e 'truncate(qw(file), 0) or die'",
        "perl -e 'utime(undef, undef, qw(file)) or die'",
        "echo user > file",
        "setfattr -n user.tag -v user file",
    ],
    ids=["truncate", "utime", "open", "setxattr"],
)
def test_a_change_needs_the_latest_write_permission(mounts, owner, script):
    os.fchmod(owner.fileno(), 0o666)
    with wait_for_owner(owner, run_as_user, mounts[1], script) as call:
        os.fchmod(owner.fileno(), 0o600)
    assert not call.result()
    assert (mounts[1] / "file").read_bytes() == b"first"


@requires_x86_64
@pytest.mark.parametrize(
    "arguments",
    [
        "261, -100, $path, 0",
        "463, -100, $path, 0, $name, $empty_value, 16",
        "466, -100, $path, 0, $name",
    ],
    ids=["futimesat", "setxattrat", "removexattrat"],
)
def test_a_raw_system_call_needs_the_latest_write_permission(mounts, owner, arguments):
    variables = "($path, $name, $empty_value) = (q(file), q(user.tag), pack(q(x16)))"
    script = f"perl -e '{variables}; exit(syscall({arguments}) != 0)'"
    os.fchmod(owner.fileno(), 0o666)
    os.setxattr(owner.fileno(), "user.tag", b"root")
    if not run_as_user(mounts[0], script):
        pytest.skip("the kernel lacks this system call")
    os.setxattr(owner.fileno(), "user.tag", b"root")
    with wait_for_owner(owner, run_as_user, mounts[1], script) as call:
        os.fchmod(owner.fileno(), 0o600)
    assert not call.result()
    assert os.getxattr(mounts[1] / "file", "user.tag") == b"root"


def test_touch_through_a_descriptor_outlasts_a_harmless_chmod(mounts, owner):
    os.fchown(owner.fileno(), 0, USER_ID + 1)
    os.fchmod(owner.fileno(), 0o666)
    with wait_for_owner(owner, run_as_user, mounts[1], "touch file", [USER_ID + 1]) as call:
        os.fchmod(owner.fileno(), 0o664)
    assert call.result()


@pytest.mark.parametrize(
    ("acl", "is_permitted"),
    [
        ("g::-,o::-", False),
        ("g::-,o::rw", True),
        (f"g:{USER_ID + 1}:rw,o::-", True),
        (f"g:{USER_ID + 1}:r", False),
        (f"u:{USER_ID}:rw,m::r", False),
    ],
)
def test_fsetxattr_needs_the_latest_write_permission(mounts, owner, acl, is_permitted):
    os.fchmod(owner.fileno(), 0o666)
    script = """/usr/bin/python3 -I -c 'import os; os.setxattr(0, "user.tag", b"")' <file"""
    with wait_for_owner(owner, run_as_user, mounts[1], script, [USER_ID + 1]) as call:
        run_command("setfacl", "-m", acl, owner.name)
    assert call.result() == is_permitted
    assert ("user.tag" in os.listxattr(mounts[0] / "file")) == is_permitted


@pytest.mark.parametrize("script", ["echo x >>file", "truncate -s1 file", "fallocate -l1 file"])
def test_only_a_member_keeps_set_group_id_without_group_execute(mounts, script):
    (path := mounts[0] / "file").touch()
    os.chown(path, 0, USER_ID + 1)
    path.chmod(0o2767)
    for groups, expected_mode in (([USER_ID + 1], 0o2767), ([], 0o767)):
        assert run_as_user(mounts[0], script, groups)
        assert stat.S_IMODE(path.stat().st_mode) == expected_mode


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_fchmod_sets_the_set_group_id_bit_after_a_remote_chgrp(mounts, create):
    create(mounts[0] / "node")
    os.chown(mounts[0] / "node", USER_ID, USER_ID)
    (mounts[1] / "node").stat()
    os.chown(mounts[0] / "node", -1, USER_ID + 1)
    script = "perl -e 'open(my $node, q(node)); stat $node; chmod(02775, $node) or die'"
    assert run_as_user(mounts[1], script, [USER_ID + 1])
    assert stat.S_IMODE((mounts[0] / "node").stat().st_mode) == 0o2775


def test_a_privileged_former_owner_changes_the_mode_through_a_descriptor(mounts):
    (mounts[0] / "file").touch()
    os.chown(mounts[0] / "file", USER_ID, USER_ID)
    (mounts[1] / "file").stat()
    os.chown(mounts[0] / "file", 0, 0)
    privileges = [f"--reuid={USER_ID}", "--inh-caps=+fowner", "--ambient-caps=+fowner"]
    script = "open(my $file, q(file)); chmod(0600, $file) or die $!"
    run_command("setpriv", *privileges, "perl", "-e", script, cwd=mounts[1])


def test_the_new_owner_of_a_cached_directory_changes_its_mode(mounts):
    (mounts[0] / "directory").mkdir()
    time.sleep(2.5)  # The hive then lets host 1 cache its name.
    (mounts[1] / "directory").stat()
    os.chown(mounts[0] / "directory", USER_ID, USER_ID)
    assert run_as_user(mounts[1], "perl -e 'chmod(0700, qw(directory)) or die'")


@pytest.mark.parametrize("change", [os.utime, lambda path: os.truncate(path, 3)])
def test_times_do_not_move_back(mounts, owner, change):
    with wait_for_owner(owner, change, mounts[1] / "file"):
        owner.write(b"second")
        written = os.fstat(owner.fileno())
    actual = (mounts[1] / "file").stat()
    assert actual.st_mtime_ns >= written.st_mtime_ns
    assert actual.st_ctime_ns >= written.st_ctime_ns


def test_touch_resets_a_future_time(mounts):
    (mounts[0] / "file").touch()
    os.utime(mounts[0] / "file", (time.time() + 1e6,) * 2)
    os.utime(mounts[1] / "file")
    assert (mounts[0] / "file").stat().st_mtime <= time.time()


def test_the_system_namespace_has_only_acls(mounts):
    """The kernel checks no permission for these names."""
    path = mounts[0] / "file"
    path.touch(0o600)
    for name in ("system.label", "system.posix_acl_other"):
        assert not run_as_user(mounts[0], f"setfattr -n {name} -v value file")
        with expect_errno(errno.EOPNOTSUPP):
            os.setxattr(path, name, b"value")
    assert os.listxattr(path) == []
