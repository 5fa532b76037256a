"""File data is coherent although the mount or its callers have namespaces of their own."""

import pathlib
import shutil
import sys

import pytest

from harness.commands import run_command
from harness.containers import ENTER_CONTAINER, OWN_PID_NAMESPACE, mount_in_container
from harness.posix import requires_root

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

MAPPER_SOURCE = """
import mmap, os, subprocess, sys
os.chdir(sys.argv[1])
descriptor = os.open("file", os.O_RDWR)
assert mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE)[:] == b"content"
with mmap.mmap(descriptor, 0, mmap.MAP_SHARED) as mapping:
    mapping[:] = mapping[:].upper()
    mapping.flush()
subprocess.run("./true", check=True)
"""

HIDE_PROCESSES = [
    *"unshare --mount sh -ec".split(),
    'mount -t proc -o hidepid=ptraceable proc /proc; exec "$@"',
    "sh",
]
UNSHARE_ALL = "unshare --user --map-root-user --pid --mount-proc --kill-child".split()
# The command prefixes of the mount and of its caller.
CONTAINERS = {
    "caller": ([], UNSHARE_ALL),
    "shared": (OWN_PID_NAMESPACE, ENTER_CONTAINER),
    "nested": (OWN_PID_NAMESPACE, ENTER_CONTAINER + UNSHARE_ALL),
    "hidepid": (HIDE_PROCESSES, "nsenter --target {pid} --mount".split()),
}
# Tests of all that the mount reads from /proc or reaches by a file handle.
INSPECTION_TESTS = [
    "test_link_counts.py",
    "test_moved_directories.py",
    "test_path_descriptors.py",
    "test_permission_checks.py",
    "test_write_rollback.py",
]


@requires_root
@pytest.mark.kernel
@pytest.mark.parametrize("container", CONTAINERS)
def test_container_reads_current_bytes(cluster, mounts, container):
    mount_prefix, caller_prefix = CONTAINERS[container]
    with mount_in_container(cluster, mount_prefix) as mount:
        prefix = [argument.format(pid=mount.process_id) for argument in caller_prefix]
        run_command(*prefix, sys.executable, "-c", CALLER_SOURCE, mount.path, mounts[1])


@requires_root
@pytest.mark.kernel
def test_nested_container_can_map_and_execute(cluster, mounts):
    (mounts[1] / "file").write_bytes(b"content")
    shutil.copy("/bin/true", mounts[1])
    with mount_in_container(cluster) as mount:
        mount.run_inside(*UNSHARE_ALL, sys.executable, "-c", MAPPER_SOURCE, mount.path)
        assert (mounts[1] / "file").read_bytes() == b"CONTENT"


@requires_root
@pytest.mark.parametrize("file_name", INSPECTION_TESTS)
def test_suite_passes_inside_a_pid_namespace(tmp_path, file_name):
    """The shell is the init process, which reaps the daemons of the clusters."""
    path = pathlib.Path(__file__).with_name(file_name)
    command = [sys.executable, "-m", "pytest", "-q", f"--basetemp={tmp_path / 'tests'}", path]
    run_command(*OWN_PID_NAMESPACE, "sh", "-c", '"$@"; exit', "sh", *command, timeout=280)
