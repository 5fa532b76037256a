"""Permissions follow remote changes, and the caller's supplementary groups."""

import os
import stat
import struct
import subprocess
import sys

import pytest

from harness.commands import run_command

pytestmark = pytest.mark.kernel

OTHER_USER = 65534
# Each line of input causes one open, as another user.
OPENER = f"""
import os, sys
os.setuid({OTHER_USER})
for line in sys.stdin:
    try:
        os.close(os.open("file", os.O_RDONLY))
        print("allowed", flush=True)
    except PermissionError:
        print("denied", flush=True)
"""


@pytest.mark.parametrize("open_mode", ["rb", "r+b"])
def test_open_follows_a_remote_chmod_of_an_open_and_resized_file(mounts, open_mode):
    local, remote = mounts
    (remote / "file").write_bytes(b"content")
    command = [sys.executable, "-I", "-c", OPENER]
    pipe = subprocess.PIPE
    with (
        open(remote / "file", "r+b", buffering=0) as writer,
        open(local / "file", open_mode),
        subprocess.Popen(command, cwd=local, stdin=pipe, stdout=pipe, bufsize=0) as opener,
    ):
        for size in (100, 9000, 9001, 5000, 10, 0):
            for mode, expected in ((0o600, b"denied\n"), (0o644, b"allowed\n")):
                writer.truncate(size + mode)
                os.fchmod(writer.fileno(), mode)
                os.fsync(writer.fileno())
                opener.stdin.write(b"\n")
                assert opener.stdout.readline() == expected


def test_former_owner_cannot_change_the_mode_through_a_descriptor(mounts):
    local, remote = (mount / "file" for mount in mounts)
    remote.touch(0o600)
    os.chown(remote, OTHER_USER, 0)
    command = [sys.executable, "-I", "-c", f"import os; os.setuid({OTHER_USER}); os.fchmod(0, 0)"]
    with open(local, "rb") as file:
        assert subprocess.run(command, stdin=file, check=False).returncode == 0
    remote.chmod(0o600)
    with open(local, "rb") as file:
        os.chown(remote, 0, 0)
        assert subprocess.run(command, stdin=file, check=False).returncode == 1
    assert stat.S_IMODE(remote.stat().st_mode) == 0o600


@pytest.mark.parametrize("is_member", [False, True])
def test_acl_keeps_the_set_group_id_bit_only_for_a_member_of_the_group(mounts, is_member):
    local, remote = mounts
    group_id = 4242
    # The version, then the owner, group and other entries.
    acl = struct.pack("<I" + 3 * "HHi", 2, 0x01, 7, -1, 0x04, 5, -1, 0x20, 0, -1)
    (local / "file").touch()
    (local / "directory").mkdir()
    for name in ("file", "directory"):
        os.chown(local / name, OTHER_USER, group_id)
        os.chmod(local / name, 0o2755)
        script = (
            f"import os; os.setgroups({[group_id] if is_member else []}); "
            f"os.setgid({OTHER_USER}); os.setuid({OTHER_USER}); "
            f"os.setxattr({name!r}, 'system.posix_acl_access', {acl!r})"
        )
        run_command(sys.executable, "-I", "-c", script, cwd=local)
        assert stat.S_IMODE((remote / name).stat().st_mode) == (0o2750 if is_member else 0o750)
