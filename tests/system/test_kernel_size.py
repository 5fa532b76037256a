"""Reads and appends use the true size of a file, whatever size the kernel has cached."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import time

import pytest

from harness.files import MIB
from harness.limits import fill_until_refused
from harness.posix import KERNEL_VERSION, open_descriptor, requires_root
from harness.threads import repeat_in_threads

RWF_NOAPPEND = 0x20


@contextlib.contextmanager
def hold_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    yield
    fcntl.flock(descriptor, fcntl.LOCK_UN)


@contextlib.contextmanager
def open_on_each_host(mounts, flags):
    """Yields descriptors that have used a lock, so that their hosts yield the ownership."""
    with contextlib.ExitStack() as stack:
        descriptors = []
        for mount in mounts:
            descriptor = stack.enter_context(open_descriptor(mount / "log", flags | os.O_CREAT))
            with hold_lock(descriptor):
                descriptors.append(descriptor)
        yield descriptors


def get_position(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_CUR)


@pytest.mark.kernel
def test_position_after_a_locked_append_is_the_end_of_the_file(mounts):
    expected = b""
    for flags in (os.O_RDWR | os.O_APPEND, os.O_WRONLY | os.O_APPEND, os.O_RDWR):
        with open_on_each_host(mounts, flags) as descriptors:
            for index, descriptor in enumerate(descriptors * 20):
                record = bytes([index + 1]) * (index * 300 + 1)
                fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
                with hold_lock(descriptor):
                    os.write(descriptor, record)
                    expected += record
                    assert get_position(descriptor) == len(expected)
                    if index % 7 == 6:
                        expected = expected[:index]
                        os.ftruncate(descriptor, index)
        assert [(mount / "log").read_bytes() for mount in mounts] == [expected] * 2


def test_positions_of_concurrent_appenders_locate_their_records(mounts):
    def append_record(index):
        flags = os.O_APPEND | (os.O_RDWR if index % 3 == 0 else os.O_WRONLY)
        with open_descriptor(mounts[index % 2] / "log", flags) as descriptor:
            os.write(descriptor, b"%04d" % index)
            return get_position(descriptor)

    (mounts[0] / "log").touch()
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        positions = list(pool.map(append_record, range(200)))
    content = (mounts[1] / "log").read_bytes()
    assert [int(content[end - 4 : end]) for end in positions] == list(range(200))


def test_read_during_an_unlocked_append_sees_no_misplaced_bytes(mounts):
    records = [bytes([index % 255 + 1]) * 8192 for index in range(300)]
    expected = b"".join(records)
    size = 0

    def read_tails():
        offset = max(0, size - 3 * len(records[0]))
        for descriptor in descriptors:
            tail = os.pread(descriptor, MIB, offset)
            assert tail == expected[offset : offset + len(tail)]

    with (
        open_on_each_host(mounts, os.O_RDWR | os.O_APPEND) as descriptors,
        repeat_in_threads(read_tails, 3),
    ):
        for index, record in enumerate(records):
            size += os.write(descriptors[index % 2], record)
    assert (mounts[0] / "log").read_bytes() == expected


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR])
def test_alternating_appends_through_held_descriptors_keep_every_line(mounts, flags, choose_size):
    lines = [b"%d\n" % index for index in range(choose_size(100, 1000))]
    with open_on_each_host(mounts, flags | os.O_APPEND) as descriptors:
        for index, line in enumerate(lines):
            os.write(descriptors[index % 2], line)
    assert [(mount / "log").read_bytes() for mount in mounts] == [b"".join(lines)] * 2


def test_append_descriptor_can_be_mapped_after_a_remote_append(mounts):
    for mount in mounts:
        with open(mount / "log", "ab") as file:
            file.write(b"line\n")
    with open_descriptor(mounts[0] / "log", os.O_RDWR | os.O_APPEND) as descriptor:
        with mmap.mmap(descriptor, 10) as mapping:
            assert mapping[:] == b"line\n" * 2


@pytest.mark.parametrize("writer_index", [0, 1])
def test_write_can_override_the_append_flag(mounts, writer_index):
    with open_on_each_host(mounts, os.O_RDWR | os.O_APPEND) as descriptors:
        os.write(descriptors[0], b"header")
        os.write(descriptors[writer_index], b", body")
        try:
            os.pwritev(descriptors[0], [b"HEADER"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    assert (mounts[1] / "log").read_bytes() == b"HEADER, body"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
def test_write_can_override_the_append_flag_at_an_outdated_size(mounts):
    with open_on_each_host(mounts, os.O_RDWR | os.O_APPEND) as (local, remote):
        os.write(local, b"header, ")
        os.write(remote, b"body")
        os.pwritev(local, [b"BODY"], 8, RWF_NOAPPEND)
    assert (mounts[1] / "log").read_bytes() == b"header, BODY"


def test_reads_follow_appends_while_invalidations_discard_replies(mounts):
    """No read ends at an old size, or sees the zero padding of an old last page."""
    writer_path, reader_path = (mount / "log" for mount in mounts)
    record = b"x" * 100
    size = writer_path.write_bytes(record)

    def check_tail(descriptor, min_size):
        tail = os.pread(descriptor, MIB, min_size - len(record))
        assert tail.startswith(record) and b"\0" not in tail

    def open_and_check_tail():
        min_size = size
        with open_descriptor(reader_path, os.O_RDONLY) as descriptor:
            for _ in range(3):
                check_tail(descriptor, min_size)

    with (
        repeat_in_threads(open_and_check_tail, 6),
        repeat_in_threads(lambda: os.utime(mounts[0]), 1),
    ):
        for _ in range(2000):
            with open(writer_path, "ab") as file:
                file.write(record)
            size += len(record)


@pytest.mark.parametrize("writer_count", [1, 2])
def test_reader_beside_a_local_appender_sees_no_zeros(mounts, writer_count):
    paths = [mount / "log" for mount in mounts]
    size = paths[0].write_bytes(b"x" * MIB)  # Cached pages prolong the kernel's own invalidation.

    def append_records(path):
        for _ in range(300):
            with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
                for length in (1, 70, 300):
                    os.write(descriptor, b"x" * length)

    def check_content():
        with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
            for offset in (0, *[size] * 10):
                assert os.pread(descriptor, 2 * MIB, offset).find(0) == -1

    with repeat_in_threads(check_content, 4), concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(append_records, paths[:writer_count]))


@pytest.mark.kernel
@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR])
def test_size_from_fstat_is_readable_during_a_local_append(mounts, flags):
    path = mounts[0] / "log"
    path.write_bytes(b"x")
    with (
        open_descriptor(path, flags | os.O_APPEND) as appender,
        open_descriptor(path, os.O_RDONLY) as reader,
        repeat_in_threads(lambda: os.write(appender, b"x" * 5000), 1),
    ):
        for _ in range(500):
            assert os.pread(reader, 1, os.fstat(reader).st_size - 1) == b"x"


@pytest.mark.kernel
def test_size_follows_the_owner_while_a_local_truncation_waits(mounts):
    """The kernel discards every reply's size during a truncation."""
    owner_path, path = (mount / "file" for mount in mounts)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with open(owner_path, "wb", buffering=0) as owner:
            owner.write(b"x" * 9000)
            assert len(path.read_bytes()) == 9000
            truncation = pool.submit(os.truncate, path, 1)
            with pytest.raises(TimeoutError):
                truncation.result(timeout=0.3)
            for size in (20000, 5000, 7000):
                owner.truncate(0)
                os.pwrite(owner.fileno(), b"y" * size, 0)
                assert path.stat().st_size == size
                # A close would wait for the truncation.
                descriptor = os.open(path, os.O_RDONLY)
                truncation.add_done_callback(lambda _, opened=descriptor: os.close(opened))
                assert len(os.read(descriptor, MIB)) == size
        truncation.result()
    assert path.read_bytes() == b"y"


@pytest.mark.kernel
def test_refused_write_leaves_no_bytes_in_the_page_cache(start_cluster):
    cluster = start_cluster(write_wait="1s")
    mounts = [cluster.get_mount(index) for index in range(2)]
    (mounts[0] / "log").write_bytes(b"content")
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote), hold_lock(remote):
        with mmap.mmap(local, 7, prot=mmap.PROT_READ) as mapping:
            assert (mounts[0] / "log").read_bytes() == mapping[:] == b"content"
            with pytest.raises(OSError, match=os.strerror(errno.EBUSY)):
                os.pwrite(local, b"refused", 0)
            assert [mapping[:], (mounts[0] / "log").read_bytes()] == [b"content"] * 2


@pytest.mark.parametrize("writer_index", [0, 1])
def test_read_during_a_local_truncation_sees_no_zeros(mounts, writer_index):
    for index in range(200):
        (mounts[writer_index] / str(index)).write_bytes(b"x" * 5000)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for path in mounts[0].iterdir():
            with open_descriptor(path, os.O_RDONLY) as descriptor:
                truncation = pool.submit(os.truncate, path, 700)
                while not truncation.done():
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                    assert os.pread(descriptor, 5000, 0).find(0) == -1
                truncation.result()


def test_stat_sees_a_remote_extension_during_a_local_truncation(start_cluster):
    cluster = start_cluster(fault_injection=True)
    remote_path, path = (cluster.get_mount(index) / "file" for index in range(2))
    os.mknod(path)
    cluster.partition("host-0", delay_ms=120)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for local_size in (7, 8):
            time.sleep(2.5)  # The directory becomes cacheable.
            assert remote_path.stat().st_size == path.stat().st_size
            extension = pool.submit(os.truncate, remote_path, 5000)
            time.sleep(0.08)
            # This waits for the revocation of host-0, whose own change does not.
            truncation = pool.submit(os.truncate, path, local_size)
            extension.result()
            assert path.stat().st_size in (5000, local_size)
            truncation.result()


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY, os.O_RDWR | os.O_DIRECT])
def test_append_flag_of_a_call_overwrites_no_remote_bytes(mounts, flags):
    """Python repeats a call that fails with EINTR."""
    expected = b""
    with open_on_each_host(mounts, flags) as descriptors:
        for index, length in enumerate([10, 5000, 4096, 3 * MIB, 2 * MIB + 1, 7, 9000] * 3):
            record = bytes([index + 1]) * length
            assert os.pwritev(descriptors[index % 2], [record], 0, os.RWF_APPEND) == length
            expected += record
            if index % 5 == 4:
                expected = expected[:index]
                os.ftruncate(descriptors[index % 2], index)
    assert [(mount / "log").read_bytes() == expected for mount in mounts] == [True, True]


def test_append_flag_overwrites_nothing_after_an_open_without_the_ownership(mounts):
    with contextlib.ExitStack() as stack:
        with open(mounts[0] / "log", "wb", buffering=0) as owner:
            descriptor = stack.enter_context(open_descriptor(mounts[1] / "log", os.O_WRONLY))
            owner.write(b"first,")
        os.pwritev(descriptor, [b"second"], 0, os.RWF_APPEND)
    assert (mounts[0] / "log").read_bytes() == b"first,second"


def test_overwrite_at_an_outdated_size_needs_one_repetition(mounts):
    libc = ctypes.CDLL(None, use_errno=True)
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote):
        os.pwrite(remote, b"remote", 0)
        if libc.write(local, b"de", 2) != 2:
            assert ctypes.get_errno() == errno.EINTR
            assert os.pread(remote, 6, 0) == b"remote"
            assert libc.write(local, b"de", 2) == 2
    assert (mounts[1] / "log").read_bytes() == b"demote"


@requires_root
def test_concurrent_rewrites_on_one_host_are_not_refused(mounts):
    libc = ctypes.CDLL(None, use_errno=True)

    def rewrite_file():
        with open_descriptor(mounts[0] / "file", os.O_WRONLY | os.O_TRUNC) as descriptor:
            for _ in range(2):
                assert libc.write(descriptor, b"line\n", 5) == 5
            assert libc.ftruncate(descriptor, ctypes.c_long(5)) == 0

    (mounts[1] / "file").write_bytes(b"remote")
    with repeat_in_threads(rewrite_file, 4):
        time.sleep(2)


@requires_root
def test_plain_write_at_an_outdated_size_beyond_the_end_is_not_refused(mounts):
    """Only root can always see a caller's system call."""
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote):
        os.write(local, b"old")
        os.ftruncate(remote, 1)
        assert ctypes.CDLL(None).write(local, b"new", 3) == 3
    assert (mounts[1] / "log").read_bytes() == b"o\0\0new"


def test_waiting_write_is_dropped_from_the_page_cache_at_once(start_cluster):
    """The kernel exposes the bytes before it sends the request, so the time cannot be zero."""
    cluster = start_cluster(write_wait="100ms")
    mounts = [cluster.get_mount(index) for index in range(2)]
    (mounts[0] / "log").write_bytes(b"content")
    exposure_seconds = []
    with (
        open_on_each_host(mounts, os.O_RDWR) as (local, remote),
        hold_lock(remote),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        for _ in range(15):
            assert os.pread(local, 7, 0) == b"content"
            write = pool.submit(os.pwrite, local, b"refused", 0)
            times = []
            while not write.done():
                if os.pread(local, 7, 0) != b"content":
                    times.append(time.monotonic())
            assert write.exception().errno == errno.EBUSY
            exposure_seconds.append(times[-1] - times[0] if times else 0)
    assert sorted(exposure_seconds)[2] < 0.005, exposure_seconds


@pytest.mark.parametrize("writer_index", [0, 1])
def test_reads_during_truncations_and_rewrites_see_no_zeros(mounts, writer_index):
    path, writer_path = mounts[0] / "file", mounts[writer_index] / "file"
    writer_path.touch()
    generator = random.Random(1)

    def check_content():
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            for _ in range(20):
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                assert os.pread(descriptor, generator.choice([3000, 9000, MIB]), 0).find(0) == -1

    with repeat_in_threads(check_content, 4), repeat_in_threads(path.stat, 1):
        for _ in range(300):
            writer_path.write_bytes(b"x" * generator.randrange(10_000, 300_000))
            os.truncate(writer_path, generator.randrange(10_000))


def test_refused_writeback_leaves_no_bytes_in_the_page_cache(start_cluster):
    cluster = start_cluster()
    cluster.run_admin("project", "create", "show", "/show", "--max-size", "1MiB")
    directory = cluster.get_mount(0) / "show"
    (directory / "file").write_bytes(b"content")
    fill_until_refused(cluster, directory, errno.EDQUOT)
    with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert mapping[:] == b"content"
        mapping[:] = b"refused"
        with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
            mapping.flush()
        assert (directory / "file").read_bytes() == mapping[:] == b"content"


@pytest.mark.parametrize("truncates_to_zero_first", [False, True])
def test_truncation_during_a_truncating_open_leaves_no_old_bytes(mounts, truncates_to_zero_first):
    """The opener sets the kernel's size to 0, and drops the pages only after unmapping them."""
    path = mounts[0] / "file"
    size = 4 * MIB
    for _ in range(3):
        path.write_bytes(b"x" * size)
        with contextlib.ExitStack() as stack:
            descriptor = stack.enter_context(open_descriptor(path, os.O_RDWR))
            flags = mmap.MAP_PRIVATE | mmap.MAP_POPULATE
            for _ in range(800):
                stack.enter_context(mmap.mmap(descriptor, size, flags, mmap.PROT_READ))
            executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))
            opening = executor.submit(lambda: os.close(os.open(path, os.O_WRONLY | os.O_TRUNC)))
            while os.pread(descriptor, 1, 0) and not opening.done():
                pass
            if truncates_to_zero_first:
                os.ftruncate(descriptor, 0)
            os.ftruncate(descriptor, size)
            assert b"x" not in os.pread(descriptor, 16, size - MIB)
            opening.result()
