"""Permissions follow remote changes, and the caller's supplementary groups."""

import contextlib
import os
import stat
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_command, wait_until
from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel

OTHER_USER = 65534
LOCK_TIMEOUT_SECONDS = 10  # Ends a deadlock between the mount and its caller.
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


@contextlib.contextmanager
def change_mode_in_idle_thread(path):
    """The thread sends no further request that would confirm the reply."""
    with ThreadPoolExecutor(1) as pool:
        pool.submit(path.chmod, 0o775).result()
        yield


def test_descriptor_follows_a_remote_chmod_of_a_moved_directory(mounts):
    local, remote = mounts
    (remote / "draft/shot").mkdir(parents=True)
    with (
        open_descriptor(local / "draft/shot", os.O_RDONLY) as descriptor,
        change_mode_in_idle_thread(local / "draft/shot"),
    ):
        (remote / "draft").rename(remote / "final")
        (remote / "draft/shot").mkdir(parents=True)
        for mode in (0o555, 0o700):
            (remote / "final/shot").chmod(mode)
            assert stat.S_IMODE(os.fstat(descriptor).st_mode) == mode


def test_open_directory_follows_a_remote_chmod_after_an_unconfirmed_local_one(mounts):
    local, remote = (mount / "show/shot" for mount in mounts)
    remote.mkdir(parents=True)
    with open_descriptor(local, os.O_RDONLY) as descriptor, change_mode_in_idle_thread(local):
        remote.chmod(0o555)
        assert stat.S_IMODE(os.fstat(descriptor).st_mode) == 0o555


@pytest.mark.parametrize("uses_path", [False, True])
def test_check_under_the_inode_lock_does_not_deadlock_after_a_remote_chmod(mounts, uses_path):
    local, remote = mounts
    (remote / "directory").mkdir()
    (remote / "file").touch()
    for name in ("directory", "file"):
        with (
            open_descriptor(local / name, os.O_RDONLY) as descriptor,
            change_mode_in_idle_thread(local / name),
        ):
            (remote / name).chmod(0o700)
            start_time = time.monotonic()
            os.setxattr(local / name if uses_path else descriptor, "user.name", b"value")
            assert time.monotonic() - start_time < LOCK_TIMEOUT_SECONDS
            assert stat.S_IMODE(os.fstat(descriptor).st_mode) == 0o700


def test_mkdir_does_not_deadlock_while_two_hosts_change_the_parent_mode(mounts):
    local, remote = (mount / "directory" for mount in mounts)
    remote.mkdir()
    deadline = time.monotonic() + 3

    def change_mode(path, mode):
        while time.monotonic() < deadline:
            path.chmod(mode)
            time.sleep(0.005)
        path.stat()  # Confirms the last reply.

    def create_and_remove_directory(path):
        while (start_time := time.monotonic()) < deadline:
            path.mkdir()
            path.rmdir()
            assert time.monotonic() - start_time < LOCK_TIMEOUT_SECONDS

    with ThreadPoolExecutor(6) as pool:
        tasks = [pool.submit(change_mode, local, 0o700), pool.submit(change_mode, remote, 0o755)]
        tasks += [pool.submit(create_and_remove_directory, local / name) for name in "abcd"]
        for task in tasks:
            task.result()


def try_fchmod_as_other_user(descriptor):
    script = f"import os; os.setuid({OTHER_USER}); os.fchmod({descriptor}, 0)"
    command = [sys.executable, "-I", "-c", script]
    return subprocess.run(command, pass_fds=[descriptor], check=False).returncode == 0


def test_idle_descriptors_follow_a_remote_chown(mounts):
    local, remote = mounts
    (remote / "file").touch()
    (remote / "directory").mkdir()
    with (
        open_descriptor(local / "file", os.O_RDONLY) as file,
        open_descriptor(local / "directory", os.O_RDONLY) as directory,
    ):
        for name in ("file", "directory"):
            os.chown(remote / name, OTHER_USER, 0)
        wait_until(lambda: all(map(try_fchmod_as_other_user, [file, directory])), timeout=10)


def test_new_owner_can_change_the_mode_of_a_file_that_has_also_grown(mounts):
    local, remote = mounts
    (remote / "file").touch()
    with open(local / "file", "rb"):
        (remote / "file").write_bytes(b"content")
        os.chown(remote / "file", OTHER_USER, 0)
        script = f"import os; os.setuid({OTHER_USER}); os.chmod('file', 0o600)"
        run_command(sys.executable, "-I", "-c", script, cwd=local)


def test_link_into_the_root_follows_a_remote_chmod(mounts):
    """With fs.protected_hardlinks, the kernel checks the file under the lock of the root."""
    local, remote = mounts
    remote.chmod(0o777)
    (remote / "file").touch()
    with open(local / "file", "rb"):
        (remote / "file").chmod(0o666)
        script = f"import os; os.setuid({OTHER_USER}); os.link('file', 'link')"
        run_command(sys.executable, "-I", "-c", script, cwd=local)


@pytest.mark.parametrize("evicts_entries", [False, True])
def test_link_into_the_root_without_a_lookup_follows_a_remote_chmod(mounts, evicts_entries):
    local, remote = mounts
    remote.chmod(0o777)
    (remote / "file").touch()
    with open_descriptor(local / "file", os.O_PATH) as file:
        if evicts_entries:
            run_command("mount", "-i", "-o", "remount", local)
        (remote / "file").chmod(0o666)
        script = (
            f"import os; os.setuid({OTHER_USER}); "
            f"os.link('/proc/self/fd/{file}', 'link', dst_dir_fd=os.open('.', os.O_PATH))"
        )
        subprocess.run([sys.executable, "-I", "-c", script], cwd=local, pass_fds=[file], check=True)


def test_former_owner_cannot_change_the_mode_through_a_descriptor(mounts):
    local, remote = (mount / "file" for mount in mounts)
    remote.touch(0o600)
    os.chown(remote, OTHER_USER, 0)
    with open(local, "rb") as file:
        assert try_fchmod_as_other_user(file.fileno())
    remote.chmod(0o600)
    with open(local, "rb") as file:
        os.chown(remote, 0, 0)
        assert not try_fchmod_as_other_user(file.fileno())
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
