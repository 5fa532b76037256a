"""A mount starts only if it can inspect its callers, and refuses those that it cannot see."""

import contextlib
import errno
import fcntl
import os
import socket
import subprocess
import sys

import pytest

from harness.async_io import FILE_POSITION, requires_x86_64, sync_with_aio, write_with_ring
from harness.commands import HIVEFS, run_command, run_hivefs
from harness.containers import mount_in_container
from harness.posix import USER_ID, expect_errno, requires_root

pytestmark = [requires_root, pytest.mark.kernel]

# Executes its other arguments with a seccomp filter that denies the system call of the first.
DENY_SYSTEM_CALL = """
import ctypes, os, struct, sys
number = int(sys.argv[1])
instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in instructions))
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) == 0
os.execvp(sys.argv[2], sys.argv[2:])
"""
# Opens a file with the given flags, and sends the descriptor through its standard input.
SEND_DESCRIPTOR = """
import os, socket, sys
socket.send_fds(socket.socket(fileno=0), [b"."], [os.open(sys.argv[1], int(sys.argv[2]))])
"""
# Stores to the first byte of a file. After a line of input, it syncs and prints the file's start.
STORE_TO_MAPPING = """
import errno, mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:1] = b"C"
print(flush=True)
input()
try:
    mapping.flush()
except OSError as error:
    print(errno.errorcode[error.errno])
print(mapping[:7].decode())
"""


def drop_capability(name):
    return ["setpriv", "--bounding-set", f"-{name}"]


@pytest.mark.parametrize(
    ("prefix", "expected_text"),
    [
        (drop_capability("sys_admin"), "needs CAP_SYS_ADMIN, which"),
        (drop_capability("sys_ptrace"), "needs CAP_SYS_PTRACE, which"),
        (drop_capability("dac_read_search"), "needs CAP_DAC_READ_SEARCH, which"),
        ("unshare --user --map-root-user --mount".split(), "initial user namespace"),
        ("unshare --pid --kill-child".split(), "another PID namespace"),
        ([sys.executable, "-c", DENY_SYSTEM_CALL, 430], "system call fsopen"),
        pytest.param(
            [sys.executable, "-c", DENY_SYSTEM_CALL, 304],
            "system call open_by_handle_at",
            marks=requires_x86_64,
        ),
    ],
)
def test_mount_names_the_missing_requirement(start_cluster, tmp_path, prefix, expected_text):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    path, journal = cluster.get_mount(0), tmp_path / "journal"
    options = ["--foreground", "--journal", journal, "--config", cluster.get_config_path("host-0")]
    result = run_command(*prefix, HIVEFS, "mount", path, *options, check=False, timeout=30)
    assert (result.returncode, expected_text in result.stderr) == (1, True), result.stderr
    assert not os.path.ismount(path) and not journal.exists()


def test_cluster_of_another_user_than_root_starts_no_process(tmp_path):
    user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    command = [*user, f"./{os.path.basename(HIVEFS)}", "cluster", "up", tmp_path / "cluster"]
    result = run_command(*command, cwd=os.path.dirname(HIVEFS), check=False)
    assert "needs CAP_SYS_ADMIN, CAP_SYS_PTRACE, CAP_DAC_READ_SEARCH" in result.stderr
    assert "run it as root" in result.stderr


@pytest.fixture
def container(cluster, mounts):
    """The test process is outside the PID namespace of this mount."""
    (mounts[1] / "file").write_bytes(b"content")
    (mounts[1] / "directory").mkdir()
    with mount_in_container(cluster) as mount:
        yield mount


@contextlib.contextmanager
def receive_descriptor(container, name, flags):
    own_socket, other_socket = socket.socketpair()
    with own_socket, other_socket:
        command = [sys.executable, "-c", SEND_DESCRIPTOR, container.path / name, str(flags)]
        subprocess.run([*container.enter_command, *command], stdin=other_socket, check=True)
        _, [descriptor], *_ = socket.recv_fds(own_socket, 1, 1)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def describe_tree(root):
    return {
        path.name: (status.st_mode, status.st_nlink, status.st_size, status.st_ctime_ns)
        for path in [root, *root.iterdir()]
        for status in [path.stat()]
    }


@pytest.mark.parametrize("is_cached", [False, True])
def test_outside_caller_is_refused_without_an_effect(container, mounts, is_cached):
    root = container.outside_path
    calls = [
        lambda: os.listdir(root),
        lambda: os.stat(root / "absent"),
        lambda: os.open(root / "file", os.O_RDONLY),
        lambda: os.open(root / "file", os.O_WRONLY | os.O_TRUNC),
        lambda: os.open(root / "new", os.O_WRONLY | os.O_CREAT),
        lambda: os.truncate(root / "file", 1),
        lambda: os.chmod(root / "file", 0),
        lambda: os.setxattr(root / "file", "user.name", b"value"),
        lambda: os.link(root / "file", root / "new"),
        lambda: os.symlink("file", root / "new"),
        lambda: os.rename(root / "file", root / "new"),
        lambda: os.unlink(root / "file"),
        lambda: os.mkdir(root / "directory/new"),
        lambda: os.rmdir(root / "directory"),
    ]
    expected_tree = describe_tree(mounts[1])
    for call in calls:
        if is_cached:
            container.run_inside("stat", container.path / "file", container.path / "directory")
        with expect_errno(errno.EACCES):
            with contextlib.suppress(InterruptedError):
                call()
            call()
    assert describe_tree(mounts[1]) == expected_tree
    assert container.run_inside("cat", container.path / "file") == "content"


def test_outside_caller_detaches_no_submount(container, mounts):
    """mkdir revalidates an existing name, and the kernel detaches that after most errors."""
    path = container.path / "directory"
    container.run_inside("sh", "-ec", 'mount -t tmpfs tmpfs "$0"; touch "$0/inner"', path)
    for _ in range(10):
        container.run_inside("stat", path)
        with pytest.raises((PermissionError, InterruptedError)):
            os.mkdir(container.outside_path / "directory")
        assert container.run_inside("ls", path) == "inner\n"


@requires_x86_64
@pytest.mark.parametrize("flags", [0, os.O_DIRECT, os.O_APPEND, os.O_NONBLOCK])
@pytest.mark.parametrize("is_owned", [True, False])
def test_descriptor_that_is_passed_outside_is_refused(container, mounts, flags, is_owned):
    with contextlib.ExitStack() as stack:
        with open(mounts[1] / "file", "rb" if is_owned else "r+b"):
            descriptor = stack.enter_context(
                receive_descriptor(container, "file", os.O_RDWR | flags)
            )
        for call in [
            lambda: os.pread(descriptor, 7, 0),
            lambda: os.pwrite(descriptor, b"overwritten", 1),
            lambda: os.ftruncate(descriptor, 1),
            lambda: fcntl.flock(descriptor, fcntl.LOCK_EX),
        ]:
            with expect_errno(errno.EACCES):
                call()
        assert write_with_ring(descriptor, b"ring", FILE_POSITION) == -errno.EACCES
    assert container.run_inside("cat", container.path / "file") == "content"
    with open(mounts[1] / "file", "r+b") as file:  # The close has ended the ownership.
        assert file.read() == b"content"
        file.write(b"!")


@requires_x86_64
@pytest.mark.parametrize(("name", "flags"), [("file", os.O_RDWR), ("directory", os.O_RDONLY)])
def test_aio_sync_is_served(container, name, flags):
    """A kernel thread sends the request, so its thread id is 0 for a submitter in any namespace."""
    with receive_descriptor(container, name, flags) as descriptor:
        assert sync_with_aio(descriptor) == 0


def test_refused_write_does_not_reach_a_dirty_mapping(container, mounts):
    """The write may have replaced unsynced stores in the page, so `msync` fails.

    The writeback of the other store has the thread id 0 too.
    """
    command = [sys.executable, "-c", STORE_TO_MAPPING, container.path / "file"]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with (
        receive_descriptor(container, "file", os.O_RDWR) as descriptor,
        subprocess.Popen([*container.enter_command, *command], text=True, **pipes) as mapper,
    ):
        mapper.stdout.readline()
        with expect_errno(errno.EACCES):
            os.pwrite(descriptor, b"XX", 3)
        assert mapper.communicate("\n", 30)[0].split() == ["ESTALE", "Content"]
    assert (mounts[1] / "file").read_bytes() == b"Content"


def test_outside_administrator_can_drain_and_query_the_space(container):
    container.run_inside("sh", "-c", 'echo more >> "$0"', container.path / "file")
    run_hivefs("drain", container.outside_path, "--timeout", "30")
    assert os.statvfs(container.outside_path).f_blocks > 0


def test_outside_caller_that_waits_for_the_hive_can_be_killed(cluster, container):
    """The first statfs of a mount waits for the hive."""
    cluster.pause("node-*")
    with subprocess.Popen(["stat", "--file-system", container.outside_path]) as process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(2)
            process.kill()
            process.wait(25)
        finally:
            cluster.resume("node-*")
