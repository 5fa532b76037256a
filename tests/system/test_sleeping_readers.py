"""Reads at the end of a file that grows or shrinks, compared byte for byte.

On Linux 6.1 and 6.12, a read call keeps its pages while it sleeps on the next one, which an
extending write has locked. So these tests matter most in `make kernel-test`.
"""

import contextlib
import ctypes
import errno
import mmap
import multiprocessing
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.async_io import IORING_OP_READ, open_ring, requires_x86_64
from harness.known_issues import expect_known_issue
from harness.posix import KERNEL_VERSION, open_descriptor
from test_kernel_size import hold_lock, open_on_each_host

pytestmark = [pytest.mark.kernel, requires_x86_64]

TAIL_SIZE = 6000
READ_SIZE = 60_000  # It fits into a pipe.
ROUND_COUNT = 8
MAY_REFUSE_WRITES = KERNEL_VERSION < (7, 3)
PATTERN = bytes(1 + offset % 251 for offset in range(5 * mmap.PAGESIZE))


def ignore_invalidated_pages(read):
    """A refused write invalidates its pages, also in a pipe (docs/reference/known-issues.md)."""

    def read_valid_pages(descriptor, size, offset):
        try:
            return read(descriptor, size, offset)
        except OSError as error:
            if error.errno not in (errno.ENODATA, errno.EIO):
                raise
            return b""

    return read_valid_pages


def read_with_sendfile(descriptor, size, offset):
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, size), 0)


def read_with_splice(descriptor, size, offset):
    read_end, write_end = os.pipe()
    with open(read_end, "rb"):
        with open(write_end, "wb"):
            os.splice(descriptor, write_end, size, offset_src=offset)
        return os.read(read_end, size)


def read_with_io_uring(descriptor, size, offset):
    buffer = ctypes.create_string_buffer(size)
    # A delayed request could start, and wait for the mount, while this thread has Python's lock.
    with open_ring() as run_request:
        count = run_request(IORING_OP_READ, descriptor, buffer, offset)
    assert count >= 0, os.strerror(-count)
    return buffer.raw[:count]


def read_with_mapping(descriptor, size, offset):
    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
        return mapping[offset : offset + size]


READ_FUNCTIONS = [os.pread, read_with_sendfile, read_with_splice, read_with_io_uring]


def assert_reads_match(results, content):
    """`results` has pairs of an offset and the bytes that a call has returned for it."""
    assert any(data for _, data in results)
    for offset, data in results:
        expected = bytes(content[offset : offset + len(data)])
        if data != expected:
            index = len(os.path.commonprefix([data, expected]))
            assert data[index:][:8] == expected[index:][:8], f"at offset {offset + index}"


@contextlib.contextmanager
def read_in_process(path, read, choose_offset):
    """Repeats `read` during the block. Yields a set, which then has the distinct results.

    `choose_offset` gets the highest size that the process has seen.
    """
    connection, child_connection = multiprocessing.Pipe()

    def read_repeatedly():
        results, size = set(), 0
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            child_connection.send("open")
            while not child_connection.poll(0.002):
                offset = choose_offset(size)
                if data := read(descriptor, READ_SIZE, offset):
                    results.add((offset, data))
                    size = max(size, offset + len(data))
        child_connection.send(results)

    process = multiprocessing.get_context("fork").Process(target=read_repeatedly, daemon=True)
    process.start()
    child_connection.close()
    try:
        connection.recv()
        results = set()
        yield results
        connection.send("stop")
        results.update(connection.recv())
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def read_in_processes(path, read_functions, choose_offset):
    """Yields the result of `read_in_process` for each function."""
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(read_in_process(path, read, choose_offset))
            for read in read_functions
        ]


@contextlib.contextmanager
def open_appender(path, is_cached):
    """An appender stays cached if it opens beside a descriptor that can have a writable mapping."""
    with contextlib.ExitStack() as stack:
        with open_descriptor(path, os.O_RDWR if is_cached else os.O_RDONLY):
            descriptor = stack.enter_context(open_descriptor(path, os.O_WRONLY | os.O_APPEND))
        yield descriptor


@pytest.mark.parametrize("is_cached", [False, True], ids=["plain", "cached"])
def test_readers_beside_two_appenders_get_the_bytes_of_the_file(start_cluster, is_cached):
    """Each second append of host 0 follows one of host 1, and so has an outdated offset."""
    cluster = start_cluster(nodes=1)
    path, remote_path = (cluster.get_mount(index) / "log" for index in range(2))
    content = bytearray(b"-")
    path.write_bytes(content)
    may_refuse_writes = MAY_REFUSE_WRITES and is_cached
    read_functions = [os.pread, read_with_io_uring, read_with_mapping]
    for read in (read_with_sendfile, read_with_splice):
        read_functions.append(ignore_invalidated_pages(read) if may_refuse_writes else read)
    with (
        read_in_processes(path, read_functions, lambda size: max(0, size - TAIL_SIZE)) as readers,
        open_appender(path, is_cached) as local,
        open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as remote,
    ):
        for descriptor in (local, remote, local) * ROUND_COUNT:
            record = bytes([random.randint(1, 255)]) * random.randint(2000, 9000)
            # The mount may refuse a cached request beside a splice. Python repeats the call after
            # EINTR, but the refusal of a later request makes it short.
            count = os.write(descriptor, record)
            assert may_refuse_writes or count == len(record)
            content += record[:count]
            time.sleep(random.choice([0, 0.05]))
    assert remote_path.read_bytes() == content
    for results in readers:
        assert_reads_match(results, content)


def test_readers_beside_remote_truncations_get_no_zeros(start_cluster):
    """Each version of the file is a prefix of PATTERN."""
    cluster = start_cluster(nodes=1)
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    remote_path.write_bytes(PATTERN)

    def reopen_file():
        """Makes the readers' host apply the file's size."""
        os.close(os.open(path, os.O_RDONLY))

    with (
        read_in_processes(path, READ_FUNCTIONS, lambda _: random.randrange(5000)) as readers,
        open_descriptor(remote_path, os.O_WRONLY) as writer,
        ThreadPoolExecutor() as executor,
    ):
        for _ in range(2 * ROUND_COUNT):
            size = random.randrange(2 * mmap.PAGESIZE)
            os.ftruncate(writer, size)
            os.fsync(writer)
            update = executor.submit(reopen_file)
            time.sleep(random.uniform(0, 0.02))
            assert os.pwrite(writer, PATTERN[size:], size) == len(PATTERN) - size
            os.fsync(writer)
            reopen_file()
            update.result()
    for results in readers:
        assert_reads_match(results, PATTERN)


def start_reads(executor, descriptor, offset):
    """Returns a future for each kind of read call. These may have to wait for a write."""
    reads = [executor.submit(read, descriptor, READ_SIZE, offset) for read in READ_FUNCTIONS]
    wait(reads, timeout=2)
    return reads


@pytest.mark.parametrize("flags", [os.O_APPEND, 0], ids=["append", "explicit_offset"])
def test_reads_that_start_while_an_extension_awaits_the_ownership(start_cluster, flags):
    cluster = start_cluster(nodes=1, write_wait="120s")
    mounts = [cluster.get_mount(index) for index in range(2)]
    with (
        open_on_each_host(mounts, os.O_RDWR | flags) as (local, remote),
        ThreadPoolExecutor(8) as executor,
    ):
        with hold_lock(local):
            os.write(local, b"a" * 4000)
        with hold_lock(remote):
            os.pwrite(remote, b"b" * 10, 4000)
            assert os.pread(local, 4000, 0) == b"a" * 4000
            write = executor.submit(os.pwrite, local, b"c" * 200, 4020)
            wait([write], timeout=2)
            reads = start_reads(executor, local, 0)
            os.pwrite(remote, b"d" * 10, 4010)
        assert write.result() == 200
        results = [(0, read.result()) for read in reads]
    content = b"a" * 4000 + b"b" * 10 + b"d" * 10 + b"c" * 200
    assert (mounts[1] / "log").read_bytes() == content
    assert_reads_match(results, content)


@pytest.mark.parametrize("is_cached", [False, True], ids=["plain", "cached"])
def test_reads_that_start_while_an_append_awaits_journal_space(start_cluster, is_cached):
    cluster = start_cluster(nodes=1, hosts=1, journal_size="2MiB")
    path = cluster.get_mount(0) / "log"
    node_pid = cluster.list_targets()["node-0"]["pid"]
    content = bytearray(b"x" * 1000)  # Each record then crosses a page boundary.
    path.write_bytes(content)
    with (
        open_descriptor(path, os.O_RDONLY) as reader,
        open_appender(path, is_cached) as writer,
        ThreadPoolExecutor(8) as executor,
    ):
        # A subprocess could not end this pause: its close of `writer` would wait for the write.
        os.kill(node_pid, signal.SIGSTOP)
        try:
            while True:
                offset = len(content) - 1000
                # A page that is up to date lets the write continue into the next one.
                assert os.pread(reader, 1000, offset) == content[offset:]
                record = os.urandom(mmap.PAGESIZE).replace(b"\0", b"x")
                content += record
                write = executor.submit(os.write, writer, record)
                if wait([write], timeout=2).not_done:
                    break
            reads = start_reads(executor, reader, offset)
        finally:
            os.kill(node_pid, signal.SIGCONT)
        assert write.result() == len(record)
        assert_reads_match([(offset, read.result()) for read in reads], content)


@pytest.mark.skipif(not MAY_REFUSE_WRITES, reason="no reader sleeps with its pages")
@pytest.mark.parametrize("is_cached", [False, True], ids=["plain", "cached"])
def test_appends_beside_readers_get_no_eintr(start_cluster, is_cached):
    cluster = start_cluster(nodes=1)
    paths = [cluster.get_mount(index) / "log" for index in (0, 0, 1)]
    paths[0].write_bytes(b"-")
    write_once = ctypes.CDLL(None).write  # os.write repeats the call after EINTR.

    def count_failed_appends(descriptor):
        failure_count, deadline = 0, time.monotonic() + 10
        while time.monotonic() < deadline:
            record = bytes([random.randint(1, 255)]) * random.randint(2000, 9000)
            failure_count += write_once(descriptor, record, len(record)) != len(record)
            time.sleep(random.choice([0, 0.05]))
        return failure_count

    read_functions = [os.pread] * 3
    for read in (read_with_sendfile, read_with_splice):
        read_functions.append(ignore_invalidated_pages(read) if is_cached else read)
    with contextlib.ExitStack() as stack:
        readers = stack.enter_context(
            read_in_processes(paths[0], read_functions, lambda size: max(0, size - TAIL_SIZE))
        )
        descriptors = [stack.enter_context(open_appender(path, is_cached)) for path in paths]
        executor = stack.enter_context(ThreadPoolExecutor(len(paths)))
        failure_count = sum(executor.map(count_failed_appends, descriptors))
    content = paths[2].read_bytes()
    for results in readers:
        assert_reads_match(results, content)
    with expect_known_issue(
        "the mount refuses a cached write beside a sleeping reader", is_race=True, applies=is_cached
    ):
        assert failure_count == 0
