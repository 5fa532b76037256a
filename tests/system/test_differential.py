"""Applies seeded random operations through several mounts and to a local directory.

Consecutive operations use different mounts with no delay between them, so each one also tests
close-to-open consistency. Set HIVEFS_DIFFERENTIAL_SEEDS=FIRST:END for other seeds.
"""

import concurrent.futures
import contextlib
import ctypes
import errno
import hashlib
import os
import random
import stat
import time

import pytest

HOST_COUNT = 3
OPERATION_COUNT = 2500
SEEDS = range(*map(int, os.environ.get("HIVEFS_DIFFERENTIAL_SEEDS", "0:3").split(":")))
NAMES = "abcde"
LIBC = ctypes.CDLL(None, use_errno=True)


def check_libc_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), "libc")


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def describe_inode(path):
    status = os.lstat(path)
    # The size and link count of a directory depend on the local filesystem's type.
    counts = None if stat.S_ISDIR(status.st_mode) else (status.st_size, status.st_nlink)
    # Only the times that set_times has chosen are comparable.
    modify_time = status.st_mtime_ns if status.st_mtime < 1e9 else None
    names = sorted(name for name in os.listxattr(path, follow_symlinks=False) if "user." in name)
    return status.st_mode, counts, modify_time, [(name, os.getxattr(path, name)) for name in names]


def hash_content(path):
    with open(path, "rb") as file:
        return hashlib.sha256(file.read()).hexdigest()


def list_paths(root):
    return sorted(
        os.path.relpath(os.path.join(directory, name), root)
        for directory, directories, files in os.walk(root)
        for name in directories + files
    )


def describe_tree(root):
    tree = {}
    for name in list_paths(root):
        path = root / name
        is_regular = stat.S_ISREG(path.lstat().st_mode)
        content = os.readlink(path) if path.is_symlink() else is_regular and hash_content(path)
        tree[name] = describe_inode(path), content
    return tree


class Operation:
    """One operation under `root`. Its type and arguments depend only on `seed` and `paths`."""

    def __init__(self, root, seed, paths):
        self.random = random.Random(seed)
        existing = self.random.choice(paths or NAMES)
        new = os.path.join(self.random.choice(["", "", *paths]), self.random.choice(NAMES))
        self.path = f"{root}/{existing if self.random.random() < 0.85 else new}"
        other = self.random.choice(paths or NAMES)
        self.new_path = f"{root}/{new if self.random.random() < 0.75 else other}"
        self.offset = self.choose_size()
        self.length = 1 + self.choose_size()
        (self.name,) = self.random.choices(list(WEIGHTS), list(WEIGHTS.values()))

    def choose_size(self):
        return self.random.randrange(self.random.choice([1, 100, 10_000, 400_000]))

    def get_outcome(self):
        try:
            return "ok", getattr(self, self.name)()
        except OSError as error:
            return "error", errno.errorcode[error.errno]

    def write_data(self, path, flags):
        with open_descriptor(path, flags | self.random.choice([os.O_WRONLY, os.O_RDWR])) as file:
            return os.pwrite(file, self.random.randbytes(self.length), self.offset)

    def create_file(self):
        flags = self.random.choice([0, os.O_EXCL, os.O_TRUNC])
        return self.write_data(self.new_path, os.O_CREAT | flags)

    def write_file(self):
        return self.write_data(self.path, self.random.choice([0, os.O_APPEND, os.O_SYNC]))

    def read_file(self):
        return hash_content(self.path)

    def truncate_file(self):
        # Local filesystems differ in whether an unchanged size sets the modify time.
        if os.stat(self.path).st_size != self.offset or os.path.isdir(self.path):
            os.truncate(self.path, self.offset)

    def punch_hole(self):
        with open_descriptor(self.path, os.O_RDWR) as file:
            if self.offset < os.fstat(file).st_size:
                arguments = ctypes.c_long(self.offset), ctypes.c_long(self.length)
                check_libc_result(LIBC.fallocate(file, 3, *arguments))

    def copy_range(self):
        with (
            open_descriptor(self.path, os.O_RDONLY) as source,
            open_descriptor(self.new_path, os.O_WRONLY | os.O_CREAT) as destination,
        ):
            return os.copy_file_range(
                source, destination, self.length, self.offset, self.choose_size()
            )

    def make_directory(self):
        os.mkdir(self.new_path)

    def make_symlink(self):
        os.symlink(self.random.choice(NAMES), self.new_path)

    def link_file(self):
        os.link(self.path, self.new_path, follow_symlinks=False)

    def unlink_file(self):
        os.unlink(self.path)

    def remove_directory(self):
        os.rmdir(self.path)

    def rename_entry(self):
        flags = self.random.choice([0, 0, 1, 2])  # RENAME_NOREPLACE and RENAME_EXCHANGE.
        check_libc_result(LIBC.renameat2(0, self.path.encode(), 0, self.new_path.encode(), flags))

    def change_mode(self):
        os.chmod(self.path, 0o700 | self.random.randrange(0o100))

    def set_times(self):
        os.utime(self.path, ns=(0, self.random.randrange(10**17)), follow_symlinks=False)

    def set_xattr(self):
        flags = self.random.choice([0, os.XATTR_CREATE, os.XATTR_REPLACE])
        os.setxattr(self.path, f"user.{self.random.choice('ab')}", self.random.randbytes(9), flags)

    def remove_xattr(self):
        if self.random.random() < 0.3:
            os.setxattr(self.path, "user.a", b"")
        os.removexattr(self.path, "user.a")

    def stat_entry(self):
        return describe_inode(self.path)

    def list_directory(self):
        return sorted(os.listdir(os.path.dirname(self.path)))


WEIGHTS = {
    "create_file": 8,
    "write_file": 8,
    "read_file": 10,
    "truncate_file": 3,
    "punch_hole": 2,
    "copy_range": 2,
    "make_directory": 5,
    "make_symlink": 1,
    "link_file": 3,
    "unlink_file": 8,
    "remove_directory": 8,
    "rename_entry": 10,
    "change_mode": 2,
    "set_times": 3,
    "set_xattr": 2,
    "remove_xattr": 1,
    "stat_entry": 12,
    "list_directory": 6,
}


@pytest.mark.parametrize("seed", SEEDS)
def test_mounts_behave_like_a_local_directory(start_cluster, tmp_path, seed):
    cluster = start_cluster(hosts=HOST_COUNT)
    local_root = tmp_path / "local"
    local_root.mkdir()
    generator = random.Random(seed)
    # Long runs on one host exercise owned directories; short ones, recalls and invalidations.
    switch_probability = [0.9, 0.2, 0.005][seed % 3]
    host_index = 0
    succeeded_names = set()
    for index in range(OPERATION_COUNT):
        if generator.random() < switch_probability:
            host_index = generator.randrange(HOST_COUNT)
        if index % 500 == 499:
            # After a second without changes, every host can fill its caches again.
            time.sleep(1.1)
            for other_index in range(HOST_COUNT):
                assert describe_tree(cluster.get_mount(other_index)) == describe_tree(local_root)
        arguments = generator.random(), list_paths(local_root)
        expected = Operation(local_root, *arguments).get_outcome()
        operation = Operation(cluster.get_mount(host_index), *arguments)
        assert operation.get_outcome() == expected, f"operation {index}: {vars(operation)}"
        if expected[0] == "ok":
            succeeded_names.add(operation.name)

    assert succeeded_names == set(WEIGHTS)
    cluster.kill("host-*")
    cluster.start("host-*")
    assert describe_tree(cluster.get_mount(0)) == describe_tree(local_root)


@pytest.mark.parametrize("seed", SEEDS)
def test_hosts_agree_at_once_after_concurrent_operations(start_cluster, seed):
    cluster = start_cluster(hosts=HOST_COUNT, write_wait="1s")
    mounts = [cluster.get_mount(index) for index in range(HOST_COUNT)]

    def run_operations(mount, thread_seed):
        generator = random.Random(thread_seed)
        paths = list_paths(mount)
        for _ in range(30):
            operation = Operation(mount, generator.random(), paths)
            assert operation.get_outcome() != ("error", "EIO"), vars(operation)

    generator = random.Random(seed)
    with concurrent.futures.ThreadPoolExecutor(3 * HOST_COUNT) as pool:
        for _ in range(6):
            list(pool.map(run_operations, mounts * 3, iter(generator.random, None)))
            expected = describe_tree(mounts[0])
            for delay in (0, 1.5):
                time.sleep(delay)
                assert [describe_tree(mount) for mount in mounts] == [expected] * HOST_COUNT
    cluster.assert_consistent()
