"""A user's change of content removes the privileges that the file has when the change applies."""

import os
import stat
import subprocess
import sys
import time

import pytest

from harness.posix import USER_ID, open_descriptor, requires_root, run_as_user

pytestmark = requires_root

START_SECONDS = 1  # A call that starts later only passes without testing its wait.
CAPABILITY = bytes.fromhex("0100000200200000000000000000000000000000")  # cap_net_raw=ep


@pytest.mark.parametrize(
    "call",
    ["os.write(1, b'user')", "os.posix_fallocate(1, 0, 100)", "os.copy_file_range(0, 1, 4)"],
)
def test_a_waiting_change_removes_new_privileges(mounts, call):
    (mounts[1] / "source").write_bytes(b"user")
    with (
        open(mounts[0] / "program", "wb", buffering=0) as owner,
        open_descriptor(mounts[1] / "source", os.O_RDONLY) as source,
        open_descriptor(mounts[1] / "program", os.O_WRONLY) as remote,
        subprocess.Popen(
            [sys.executable, "-c", f"import os; {call}"],
            stdin=source,
            stdout=remote,
            cwd="/",
            user=USER_ID,
        ) as process,
    ):
        time.sleep(START_SECONDS)
        owner.write(b"root")
        os.fchmod(owner.fileno(), 0o4755)
        os.setxattr(owner.fileno(), "security.capability", CAPABILITY)
        owner.close()
        assert process.wait() == 0
    assert stat.S_IMODE((mounts[0] / "program").stat().st_mode) == 0o755
    assert os.listxattr(mounts[0] / "program") == []


@pytest.mark.parametrize("is_open", [False, True])
def test_another_users_empty_chown_keeps_the_set_id_bits(mounts, is_open):
    path = mounts[0] / "program"
    path.touch()
    path.chmod(0o6755)
    with open_descriptor(path, os.O_WRONLY if is_open else os.O_RDONLY):
        succeeds = run_as_user(mounts[0], "perl -e 'chown(-1, -1, qw(program)) or die'")
    assert is_open or not succeeds
    assert stat.S_IMODE(path.stat().st_mode) == 0o6755


@pytest.mark.parametrize("redirection", ["1<>", ">>", ">"])
def test_another_users_write_removes_the_set_id_bits(mounts, redirection):
    path = mounts[0] / "program"
    path.write_text("content")
    path.chmod(0o6777)
    assert run_as_user(mounts[0], f"echo user {redirection} program")
    assert [stat.S_IMODE((mount / "program").stat().st_mode) for mount in mounts] == [0o777] * 2


def test_a_default_acl_keeps_the_set_group_id_bit(mounts):
    os.chown(mounts[0], USER_ID, 0)
    mounts[0].chmod(0o2775)
    assert run_as_user(mounts[0], "setfacl -dm u:0:rwx .")
    assert stat.S_IMODE(mounts[0].stat().st_mode) == 0o2775
