"""A host is evicted while its applications have cached pages, mappings, locks and calls."""

import concurrent.futures
import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import write_file
from harness.offline_writes import write_durably

PAGE = mmap.PAGESIZE
BASE = b"b" * (3 * PAGE + 100)
# Each child of the test's own process would write the page back when it closes the descriptor.
DIRTY_MAPPING_PROGRAM = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[0] = ord("l")
print("dirty", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="16MiB", write_wait="5s")


@pytest.fixture
def open_descriptor(cluster):
    """Returns os.open for descriptors whose close may fail."""
    descriptors = []

    def open_path(path, flags):
        descriptors.append(os.open(path, flags))
        return descriptors[-1]

    yield open_path
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)


@contextlib.contextmanager
def partition_until_salvage(cluster):
    """The body must evict host-0."""
    cluster.drain(0)
    cluster.partition("host-0")
    try:
        yield
    finally:
        cluster.heal("host-0")
    wait_until(lambda: "continues as journal" in cluster.read_log("host-0"))
    write_file(cluster.get_mount(0) / "after-salvage", b"")


def evict_host(cluster):
    cluster.run_admin("host", "evict", "host-0", "--force")


def assert_io_error(call, *arguments):
    with pytest.raises(OSError) as error:
        call(*arguments)
    assert error.value.errno == errno.EIO


def assert_read_fails(descriptor, offset):
    with pytest.raises(OSError) as error:
        os.pread(descriptor, PAGE, offset)
    assert error.value.errno in (errno.EIO, errno.ESTALE)


def assert_load_fails(mapping, offset):
    if (child := os.fork()) == 0:
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        os._exit(mapping[offset])
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGBUS


def try_store(mapping, offset):
    """Stores a byte and syncs it in a child process, because the store may raise SIGBUS."""
    if (child := os.fork()) == 0:
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        with contextlib.suppress(OSError):
            mapping[offset] = ord("s")
            mapping.flush()
            os._exit(0)
        os._exit(1)
    return os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("new_size", [None, 10, 5 * PAGE, 9 * PAGE])
def test_a_new_reader_gets_the_committed_version(cluster, mounts, open_descriptor, new_size):
    write_file(mounts[1] / "file", BASE)
    reader = open_descriptor(mounts[0] / "file", os.O_RDONLY)
    writer = open_descriptor(mounts[0] / "file", os.O_WRONLY)
    expected = b"n" * new_size if new_size else BASE
    with partition_until_salvage(cluster):
        write_durably(writer, b"l" * 5 * PAGE)
        assert os.pread(reader, 10 * PAGE, 0) == b"l" * 5 * PAGE
        evict_host(cluster)
        if new_size:
            write_file(mounts[1] / "file", expected)
    assert_read_fails(reader, 0)
    reader = open_descriptor(mounts[0] / "file", os.O_RDONLY)
    assert os.pread(reader, 10 * PAGE, 0) == expected
    assert os.fstat(reader).st_size == len(expected)
    assert_io_error(open, mounts[0] / "file", "ab")
    run_hivefs("drain", mounts[0], "--acknowledge-loss")
    with open(mounts[0] / "file", "ab") as file:
        file.write(b"appended")
    assert (mounts[1] / "file").read_bytes() == expected + b"appended"


def test_only_the_readers_of_a_discarded_version_fail(cluster, mounts, open_descriptor):
    writer = open(mounts[0] / "temporary", "wb")
    write_durably(writer.fileno(), BASE)
    write_durably(open_descriptor(mounts[0] / "committed", os.O_WRONLY | os.O_CREAT), BASE)
    committed_reader = open_descriptor(mounts[0] / "committed", os.O_RDONLY)
    os.rename(mounts[0] / "temporary", mounts[0] / "frame")
    reader = open_descriptor(mounts[0] / "frame", os.O_RDONLY)
    with partition_until_salvage(cluster):
        with writer:
            write_durably(writer.fileno(), b"l" * 8 * PAGE)
        mapping = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
        assert mapping[:PAGE] == os.pread(reader, PAGE, 0) == b"l" * PAGE
        evict_host(cluster)
    with mapping:
        # This gives the kernel the size and the pages of the committed version.
        assert (mounts[0] / "frame").read_bytes() == BASE
        for offset in (5 * PAGE, 0):
            assert_read_fails(reader, offset)
            assert_load_fails(mapping, offset)
    assert os.pread(committed_reader, 8 * PAGE, 0) == BASE


def test_a_dirty_mapping_affects_no_new_descriptor(cluster, mounts):
    write_file(mounts[1] / "file", BASE)
    expected = b"n" * len(BASE)
    command = [sys.executable, "-c", DIRTY_MAPPING_PROGRAM, mounts[0] / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"dirty\n"
        with partition_until_salvage(cluster):
            evict_host(cluster)
            write_file(mounts[1] / "file", expected)
        assert (mounts[0] / "file").read_bytes() == expected
        with open(mounts[0] / "file", "r+b") as file:
            write_durably(file.fileno(), b"n", 1)
    assert (mounts[1] / "file").read_bytes() == expected


@pytest.mark.parametrize("is_owner", [True, False])
def test_an_old_mapping_cannot_write_through_a_new_one(cluster, mounts, open_descriptor, is_owner):
    write_file(mounts[1] / "file", BASE)
    stale = open_descriptor(mounts[0] / "file", os.O_RDWR)
    open_descriptor(mounts[0] / "owned", os.O_RDWR | os.O_CREAT)
    with mmap.mmap(stale, 0) as old_mapping:
        if not is_owner:
            # A descriptor that uses locks yields the ownership while it has none.
            fcntl.flock(stale, fcntl.LOCK_UN)
            write_file(mounts[1] / "file", BASE)
        fcntl.flock(stale, fcntl.LOCK_EX)
        assert old_mapping[:] == BASE
        with partition_until_salvage(cluster):
            evict_host(cluster)
        with open(mounts[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as new_mapping:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            assert new_mapping[:] == BASE
            assert not try_store(old_mapping, 0)
            new_mapping[1] = ord("n")
            new_mapping.flush()
    assert (mounts[1] / "file").read_bytes() == b"bn" + BASE[2:]


def test_the_kernel_drops_lost_attributes(cluster, mounts, open_descriptor):
    directory = mounts[0] / "shot"
    directory.mkdir()
    writer = open_descriptor(directory / "old", os.O_WRONLY | os.O_CREAT)
    with partition_until_salvage(cluster):
        os.fchmod(writer, 0o400)
        write_durably(writer, b"lost")
        evict_host(cluster)
    assert (directory / "old").stat().st_mode == (mounts[1] / "shot/old").stat().st_mode
    assert (directory / "old").read_bytes() == b""


@pytest.mark.parametrize("publish", [os.rename, os.link])
def test_an_append_does_not_hide_lost_changes(cluster, mounts, publish):
    paths = [mounts[0] / "appended", mounts[0] / "rewritten"]
    files = [open(path, "wb") for path in paths]
    with partition_until_salvage(cluster):
        for file in files:
            with file:
                file.write(b"first part")
        evict_host(cluster)
    assert_io_error(open, paths[0], "ab")
    paths[1].write_bytes(b"second part")
    assert_io_error(publish, paths[0], mounts[0] / "frame")
    publish(paths[1], mounts[0] / "frame")


def test_a_truncation_does_not_extend_the_committed_version(cluster, mounts):
    path = mounts[0] / "file"
    file = open(path, "wb")
    with partition_until_salvage(cluster):
        with file:
            file.write(BASE)
        evict_host(cluster)
    assert_io_error(os.truncate, path, 10)
    assert [(mount / "file").read_bytes() for mount in mounts[:2]] == 2 * [b""]
    assert_io_error(os.rename, path, mounts[0] / "frame")
    assert [each.read_bytes() for each in mounts[1].glob("lost+found/*/file")] == [BASE]


def test_a_creation_that_spans_the_salvage_is_durable(cluster, mounts):
    (mounts[1] / "shot").mkdir()
    write_file(mounts[0] / "shot/first", BASE)
    with concurrent.futures.ThreadPoolExecutor() as pool, partition_until_salvage(cluster):
        creation = pool.submit(write_file, mounts[0] / "shot/file", BASE)
        evict_host(cluster)
    cluster.cut_power("host-0")
    cluster.start("host-0")
    cluster.drain(0)
    if error := creation.exception():
        assert error.errno == errno.EIO
    else:
        assert (mounts[1] / "shot/file").read_bytes() == BASE
