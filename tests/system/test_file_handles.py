"""File handles, which overlayfs and `open_by_handle_at` use."""

import contextlib
import ctypes
import errno
import os

from harness.commands import run_command
from harness.files import write_file
from harness.posix import expect_errno, open_descriptor, requires_root

pytestmark = requires_root

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
MAX_HANDLE_BYTES = 128


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def get_file_handle(path):
    handle = (ctypes.c_uint32 * (2 + MAX_HANDLE_BYTES // 4))(MAX_HANDLE_BYTES)
    mount_id = ctypes.c_int()
    check_result(LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(mount_id), 0))
    return handle


@contextlib.contextmanager
def mount_overlay(lower, layers):
    for name in ("upper", "work", "merged"):
        (layers / name).mkdir(exist_ok=True)
    options = f"lowerdir={lower},upperdir={layers}/upper,workdir={layers}/work,index=on"
    run_command("mount", "-t", "overlay", "-o", options, "overlay", layers / "merged")
    try:
        yield layers / "merged"
    finally:
        run_command("umount", "--lazy", layers / "merged")


def test_an_old_handle_of_a_snapshot_names_no_other_file(cluster, mounts):
    for name in "ab":
        write_file(mounts[0] / name, name.encode())
    cluster.drain(0)
    cluster.run_admin("snapshot", "create", "first")
    snapshot = mounts[0] / ".snapshots/first"
    handle = get_file_handle(snapshot / "a")
    cluster.run_cluster_command("stop", "host-0")
    cluster.start("host-0")
    assert (snapshot / "b").read_bytes() == b"b"
    with open_descriptor(mounts[0], os.O_RDONLY) as root, expect_errno(errno.ESTALE):
        os.close(check_result(LIBC.open_by_handle_at(root, handle, os.O_RDONLY)))


def test_overlay_reads_a_copy_whose_lower_file_has_shrunk_on_another_host(mounts, tmp_path):
    """To lower the size, the mount gives the file an entry in its reserved directory."""
    first, second = mounts
    (first / "lower").mkdir()
    for content in (b"x" * 10_000, b"content"):
        write_file(first / "lower/file", content)
        assert (second / "lower/file").read_bytes() == content
    with mount_overlay(second / "lower", tmp_path) as merged:
        (merged / "file").chmod(0o600)
    with mount_overlay(second / "lower", tmp_path) as merged:
        for _ in range(2):
            assert (merged / "file").read_bytes() == b"content"
