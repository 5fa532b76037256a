"""File data is coherent although the mount or its callers have namespaces of their own."""

import contextlib
import errno
import mmap
import os
import pathlib
import shutil
import subprocess
import sys

import pytest

from harness.async_io import mount_hidden
from harness.commands import HIVEFS, run_command, wait_until
from harness.posix import HIDDEN_CALLERS_ARE_DIRECT, expect_errno, open_descriptor, requires_root
from test_synchronous_direct_io import advances_position_of_extension

CALLER_SOURCE = """
import concurrent.futures, fcntl, os, pathlib, sys
path, remote_path = (pathlib.Path(mount, "file") for mount in sys.argv[1:])

def append_bytes(path, content):
    with open(path, "ab") as file:
        file.write(content)

for size in (5000, 4096, 1):
    remote_path.write_bytes(b"a" * 20000)
    with open(path, "a+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert os.pread(file.fileno(), 30000, 0) == b"a" * 20000
        fcntl.flock(file, fcntl.LOCK_UN)
        remote_path.write_bytes(b"b" * size)
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(b"c")
        assert os.pread(file.fileno(), 30000, 0) == b"b" * size + b"c"
    assert remote_path.read_bytes() == b"b" * size + b"c"

lines = [b"line %d" % index for index in range(8)]
expected = path.read_bytes() + b"".join(lines)

def follow_file(file):
    while (content := os.pread(file.fileno(), 4096, 0)) != expected:
        assert expected.startswith(content), content

with concurrent.futures.ThreadPoolExecutor() as pool, open(path, "rb") as file:
    followers = [pool.submit(follow_file, file) for _ in range(2)]
    for index, line in enumerate(lines):
        append_bytes(remote_path if index % 2 else path, line)
        assert path.read_bytes().endswith(line)
    for follower in followers:
        follower.result(timeout=60)
"""

UNSHARE_ALL = "unshare --user --map-root-user --pid --mount-proc --kill-child".split()
# Without that capability, the mount may not trace the callers, which have it.
HIDE_PROCESSES = [
    *"unshare --mount sh -ec".split(),
    'mount -t proc -o hidepid=ptraceable proc /proc; exec setpriv --bounding-set -sys_ptrace "$@"',
    "sh",
]
# The command prefixes of the mount and of its caller.
CONTAINERS = {
    "caller": ([], UNSHARE_ALL),
    "mount_pid": ("unshare --pid --kill-child".split(), []),
    "mount_user": (
        "unshare --user --map-root-user --mount".split(),
        "nsenter --target {pid} --user --mount".split(),
    ),
    "hidepid": (HIDE_PROCESSES, "nsenter --target {pid} --mount".split()),
}


@requires_root
@pytest.mark.kernel
@pytest.mark.parametrize("container", CONTAINERS)
def test_container_reads_current_bytes(cluster, mounts, container):
    mount_prefix, caller_prefix = CONTAINERS[container]
    cluster.run_cluster_command("stop", "host-0")
    mount = cluster.directory / "namespace-mount"
    mount.mkdir()
    command = [HIVEFS, "mount", mount, "-f", "--config", cluster.get_config_path("host-0")]
    with contextlib.ExitStack() as stack:
        daemon = subprocess.Popen([*mount_prefix, *command])
        stack.callback(daemon.wait, 30)
        stack.callback(daemon.kill)
        mount_table = pathlib.Path(f"/proc/{daemon.pid}/mountinfo")
        wait_until(lambda: str(mount) in mount_table.read_text(), timeout=60)
        prefix = [argument.format(pid=daemon.pid) for argument in caller_prefix]
        run_command(*prefix, sys.executable, "-c", CALLER_SOURCE, mount, mounts[1])


@requires_root
@pytest.mark.parametrize(
    "is_probed", [pytest.param(True, marks=pytest.mark.kernel), False], ids=["probed", "unprobed"]
)
def test_hidden_caller_takes_no_page_for_its_reads(request, cluster, mounts, is_probed):
    """The mount could not wait for such a caller before it raises the size over that page."""
    if not (HIDDEN_CALLERS_ARE_DIRECT or (is_probed and advances_position_of_extension(mounts))):
        reason = "io_uring would not advance the position of a direct handle"
        request.applymarker(pytest.mark.xfail(reason=reason, strict=False))
    (mounts[1] / "file").write_bytes(b"content")
    with (
        mount_hidden(cluster, is_probed) as mount,
        open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
    ):
        assert os.pread(descriptor, 100, 0) == b"content"
        with expect_errno(errno.ENODEV):
            mmap.mmap(descriptor, 0, mmap.MAP_SHARED, mmap.PROT_READ)


@requires_root
@pytest.mark.kernel
def test_hidden_caller_can_read_map_privately_and_execute(cluster, mounts):
    (mounts[1] / "file").write_bytes(b"content")
    shutil.copy("/bin/true", mounts[1])
    with (
        cluster.mount_in_pid_namespace() as mount,
        open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
    ):
        assert os.pread(descriptor, 100, 0) == b"content"
        with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == b"content"
        run_command(mount / "true")


@requires_root
@pytest.mark.parametrize(
    "is_probed", [pytest.param(True, marks=pytest.mark.kernel), False], ids=["probed", "unprobed"]
)
def test_hidden_caller_can_map_a_file_shared(cluster, mounts, is_probed):
    is_direct = HIDDEN_CALLERS_ARE_DIRECT or (is_probed and advances_position_of_extension(mounts))
    (mounts[1] / "file").write_bytes(b"content")
    with (
        mount_hidden(cluster, is_probed) as mount,
        open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
    ):
        try:
            mapping = mmap.mmap(descriptor, 0, mmap.MAP_SHARED, mmap.PROT_READ)
        except OSError as error:
            if is_direct and error.errno == errno.ENODEV:
                pytest.xfail("a shared mapping of a direct handle gets ENODEV")
            raise
        with mapping:
            assert mapping[:] == b"content"
