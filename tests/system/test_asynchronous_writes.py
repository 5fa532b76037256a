"""Writes through io_uring and AIO destroy no bytes of another host, whatever /proc shows."""

import concurrent.futures
import contextlib
import errno
import os
import subprocess
import threading
import time

import pytest

from harness.async_io import (
    FILE_POSITION,
    IORING_OP_READ,
    IORING_OP_WRITE,
    IOSQE_FIXED_FILE,
    open_ring,
    read_with_ring,
    requires_x86_64,
    start_ring_write,
    write_with_aio,
    write_with_ring,
)
from harness.commands import wait_until
from harness.files import MIB
from harness.posix import (
    KERNEL_VERSION,
    expect_errno,
    open_descriptor,
    open_yielding_descriptor,
    requires_root,
)

pytestmark = [pytest.mark.kernel, requires_x86_64, pytest.mark.usefixtures("direct_io_mode")]
requires_unadvanced_positions = pytest.mark.skipif(
    KERNEL_VERSION < (6, 12), reason="without O_DIRECT, io_uring advances each position"
)


def block_in_write_call(seconds):
    """An io_uring worker that starts meanwhile shows write(2) in /proc for ever."""
    output_descriptor, input_descriptor = os.pipe()
    with open(output_descriptor, "rb") as output, open(input_descriptor, "wb") as pipe:
        timer = threading.Timer(seconds, output.read, [MIB])
        timer.start()
        pipe.write(bytes(MIB))
        pipe.flush()
        timer.join()


def compute_for(seconds):
    """An io_uring worker that starts meanwhile shows no system call."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        sum(range(100_000))


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_refused_ring_write_truncates_nothing(start_cluster, flags):
    cluster = start_cluster(write_wait="1s")
    path, owner_path = (cluster.get_mount(index) / "file" for index in range(2))
    with contextlib.ExitStack() as stack:
        with open_descriptor(owner_path, os.O_WRONLY | os.O_CREAT | os.O_SYNC) as owner:
            os.write(owner, b"first,")
            descriptor = stack.enter_context(open_descriptor(path, os.O_WRONLY | flags))
            wait_for_result = stack.enter_context(start_ring_write(descriptor, b"ring", 4096))
            # The write fails after 1 s. Its truncation would wait another second for the owner.
            compute_for(1.5)
            os.write(owner, b"second")
        assert wait_for_result() in (-errno.EBUSY, 4)
    assert [each.read_bytes()[:12] for each in (path, owner_path)] == 2 * [b"first,second"]


@pytest.mark.parametrize("remote_content", [b"first,second", b"1"], ids=["grown", "shrunk"])
def test_ring_append_is_refused_at_an_outdated_size(mounts, remote_content):
    path, owner_path = (mount / "log" for mount in mounts)
    with contextlib.ExitStack() as stack:
        with open_descriptor(owner_path, os.O_WRONLY | os.O_CREAT | os.O_SYNC) as owner:
            os.write(owner, b"first,")
            descriptor = stack.enter_context(open_descriptor(path, os.O_WRONLY))
            with_append = (descriptor, b"ring", 0, os.RWF_APPEND)
            wait_for_result = stack.enter_context(start_ring_write(*with_append))
            block_in_write_call(0.5)
            os.ftruncate(owner, len(remote_content))
            os.pwrite(owner, remote_content, 0)
        result = wait_for_result()
        if result == -errno.EINTR:
            result = stack.enter_context(start_ring_write(*with_append))()
        assert result == 4
    assert owner_path.read_bytes() == remote_content + b"ring"


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_WRONLY | os.O_DIRECT], ids=["plain", "direct"])
def test_refused_aio_append_applies_no_further_request(mounts, flags):
    path, owner_path = (mount / "log" for mount in mounts)
    content, record = b"o" * 3 * MIB, b"a" * 3 * MIB
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        with open_descriptor(owner_path, os.O_WRONLY | os.O_CREAT) as owner:
            descriptor = stack.enter_context(open_descriptor(path, flags))
            append = executor.submit(write_with_aio, descriptor, record, 0, os.RWF_APPEND)
            time.sleep(0.3)
            os.write(owner, content)
        result = append.result()
        if result == -errno.EINTR:
            result = write_with_aio(descriptor, record, 0, os.RWF_APPEND)
        assert result == len(record)
    assert (owner_path.read_bytes() == content + record) is True


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_aio_append_that_gets_ebusy_overwrites_nothing_with_its_next_request(start_cluster, flags):
    cluster = start_cluster(write_wait="1s")
    path, owner_path = (cluster.get_mount(index) / "log" for index in range(2))
    content, record = b"o" * 4 * MIB, b"a" * 3 * MIB
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        for delay in (0.9, 1, 1.1):
            with open_descriptor(owner_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as owner:
                descriptor = os.open(path, os.O_WRONLY | flags)
                append = executor.submit(write_with_aio, descriptor, record, 0, os.RWF_APPEND)
                time.sleep(0.3)
                os.write(owner, content)
                time.sleep(delay - 0.3)
            append.result()
            os.close(descriptor)
            assert owner_path.read_bytes().startswith(content)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_ring_read_of_a_direct_descriptor_ends_with_the_file(mounts, flags):
    path, owner_path = (mount / "file" for mount in mounts)
    owner_path.write_bytes(b"0123456789")
    with (
        open_descriptor(owner_path, os.O_RDWR),
        open_descriptor(path, os.O_RDWR | flags) as descriptor,
    ):
        assert read_with_ring(descriptor, 35, 0) == b"0123456789"


def test_partly_refused_ring_write_reports_only_bytes_that_it_has_written(mounts):
    path, remote_path = (mount / "image" for mount in mounts)
    data = b"X" * MIB + b"Y" * MIB
    with contextlib.ExitStack() as stack:
        with open_descriptor(remote_path, os.O_WRONLY | os.O_CREAT) as owner:
            os.write(owner, b"a" * MIB)
            descriptor = stack.enter_context(open_descriptor(path, os.O_WRONLY | os.O_DIRECT))
            os.write(owner, b"b" * MIB)  # The second request starts at the outdated size.
        count = write_with_ring(descriptor, data, 0)
        if count == -errno.EINTR:
            count = write_with_ring(descriptor, data, 0)
    assert count > 0
    assert remote_path.read_bytes().startswith(data[:count])


def test_ring_requests_advance_the_file_position(mounts):
    for flags in (0, os.O_DIRECT):
        path, remote_path = (mount / f"file-{flags}" for mount in mounts)
        records = [b"first,", b"second,", b"third"]
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT | flags) as descriptor:
            for record in records:
                assert write_with_ring(descriptor, record, FILE_POSITION) == len(record)
        assert remote_path.read_bytes() == b"".join(records)
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        for record in records:
            assert read_with_ring(descriptor, len(record), FILE_POSITION) == record


@contextlib.contextmanager
def open_without_ownership(mounts, flags):
    with contextlib.ExitStack() as stack:
        with open_descriptor(mounts[1] / "file", os.O_WRONLY | os.O_CREAT):
            descriptor = stack.enter_context(open_descriptor(mounts[0] / "file", flags))
        yield descriptor


def advances_position(mounts, flags=os.O_RDWR):
    """Returns whether the kernel advances a direct descriptor's position after a ring's write."""
    (mounts[1] / "file").write_bytes(b"..")
    with open_without_ownership(mounts, flags) as descriptor:
        assert write_with_ring(descriptor, b".", FILE_POSITION) == 1
        return os.lseek(descriptor, 0, os.SEEK_CUR) == 1


def write_at_position(descriptor, data, uses_ring):
    """Returns the write's count or negative errno."""
    if uses_ring:
        return write_with_ring(descriptor, data, FILE_POSITION)
    try:
        return os.write(descriptor, data)
    except OSError as error:
        return -error.errno


@requires_root
@pytest.mark.parametrize("size", [6, 2 * MIB + 6])
@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR | os.O_DIRECT], ids=["plain", "direct"])
def test_write_at_a_position_that_a_ring_has_not_advanced_overwrites_nothing(mounts, flags, size):
    expected_result = size if advances_position(mounts, flags) else -errno.ESPIPE
    # Some kernels do advance the position for a write that extends the file.
    (mounts[1] / "file").write_bytes(b"." * 4 * size)
    expected = b"a" * size
    with open_without_ownership(mounts, flags) as descriptor:
        assert write_with_ring(descriptor, expected, FILE_POSITION) == size
        for uses_ring in (True, True, False):
            result = write_at_position(descriptor, b"b" * size, uses_ring)
            assert result == expected_result
            expected += b"b" * max(result, 0)
        os.lseek(descriptor, 0, os.SEEK_END)
        assert write_with_ring(descriptor, b"end", FILE_POSITION) == 3
        assert os.pwrite(descriptor, b"a", 0) == 1
    assert ((mounts[1] / "file").read_bytes() == expected.ljust(4 * size, b".") + b"end") is True


@requires_root
def test_ring_read_at_the_position_repeats_no_bytes(mounts):
    is_advanced = advances_position(mounts)
    (mounts[1] / "file").write_bytes(b"first,second")
    with open_without_ownership(mounts, os.O_RDWR) as descriptor:
        assert read_with_ring(descriptor, 6, FILE_POSITION) == b"first,"
        if is_advanced:
            assert read_with_ring(descriptor, 6, FILE_POSITION) == b"second"
        else:
            with expect_errno(errno.ESPIPE):
                read_with_ring(descriptor, 6, FILE_POSITION)


@requires_root
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_explicit_offset_can_repeat_the_position(mounts, flags):
    with open_without_ownership(mounts, os.O_RDWR | flags) as descriptor:
        for write in 2 * [write_with_ring, write_with_aio, os.pwrite]:
            assert write(descriptor, b"header", 0) == 6
            assert read_with_ring(descriptor, 6, 0) == b"header"
        assert os.read(descriptor, 6) == b"header"


@requires_root
@pytest.mark.parametrize("variant", ["ring", "aio", "registered", "closed"])
def test_header_write_keeps_the_position_outdated(mounts, variant):
    expected_result = 4 if advances_position(mounts) else -errno.ESPIPE
    (mounts[1] / "file").write_bytes(b"." * 16)
    with contextlib.ExitStack() as stack:
        descriptor = stack.enter_context(open_without_ownership(mounts, os.O_RDWR))
        # Its position equals the header's offset.
        stack.enter_context(open_descriptor(mounts[0] / "file", os.O_RDONLY))
        os.lseek(descriptor, 8, os.SEEK_SET)
        target, flags = (descriptor, 0) if variant in ("ring", "aio") else (0, IOSQE_FIXED_FILE)
        with open_ring(descriptor) as run_request:
            if variant == "closed":
                stack.close()
            assert run_request(IORING_OP_WRITE, target, b"AAAA", FILE_POSITION, flags) == 4
            if variant == "aio":
                assert write_with_aio(descriptor, b"H", 0) == 1
            else:
                assert run_request(IORING_OP_WRITE, target, b"H", 0, flags) == 1
            result = run_request(IORING_OP_WRITE, target, b"BBBB", FILE_POSITION, flags)
    expected = {4: b"H.......AAAABBBB", -errno.ESPIPE: b"H.......AAAA...."}
    assert result == expected_result
    assert (mounts[0] / "file").read_bytes() == expected[result]


@requires_root
@pytest.mark.parametrize("earlier_target", ["other_file", "other_descriptor"])
def test_earlier_ring_entry_does_not_refuse_an_explicit_offset(mounts, earlier_target):
    (mounts[1] / "file").write_bytes(b"." * 16)
    with (
        open_without_ownership(mounts, os.O_RDWR) as descriptor,
        open_descriptor(mounts[0] / "file", os.O_RDONLY) as reader,
        open_descriptor(os.devnull, os.O_WRONLY) as log,
        open_ring(log) as run_request,
    ):
        if earlier_target == "other_file":
            assert run_request(IORING_OP_WRITE, 0, b"log", FILE_POSITION, IOSQE_FIXED_FILE) == 3
        else:
            assert run_request(IORING_OP_READ, reader, bytes(6), FILE_POSITION) == 6
        for _ in range(3):
            assert run_request(IORING_OP_WRITE, descriptor, b"header", 0) == 6


@requires_root
def test_refused_ring_write_can_be_repeated_with_an_explicit_offset(mounts):
    (mounts[1] / "file").write_bytes(b"." * 8)
    with open_without_ownership(mounts, os.O_RDWR) as descriptor, open_ring() as run_request:
        for record in (b"AAAA", b"BBBB"):
            run_request(IORING_OP_WRITE, descriptor, record, FILE_POSITION)
        assert run_request(IORING_OP_WRITE, descriptor, b"BBBB", 4) == 4
    assert (mounts[1] / "file").read_bytes() == b"AAAABBBB"


@requires_root
@requires_unadvanced_positions
def test_registered_file_beside_another_descriptor_overwrites_nothing(mounts):
    is_advanced = advances_position(mounts)
    (mounts[1] / "file").write_bytes(b"." * 16)
    with contextlib.ExitStack() as stack:
        with open_without_ownership(mounts, os.O_RDWR) as descriptor:
            os.lseek(descriptor, 4, os.SEEK_SET)
            run_request = stack.enter_context(open_ring(descriptor))
        reader = stack.enter_context(open_descriptor(mounts[0] / "file", os.O_RDONLY))
        assert run_request(IORING_OP_WRITE, 0, b"first,", FILE_POSITION, IOSQE_FIXED_FILE) == 6
        result = run_request(IORING_OP_WRITE, 0, b"second", FILE_POSITION, IOSQE_FIXED_FILE)
        expected = (6, b"first,second") if is_advanced else (-errno.ESPIPE, b"first,......")
        assert (result, os.pread(reader, 12, 4)) == expected


def test_killed_direct_writer_ends_while_its_host_is_cut_off(start_cluster):
    """The kernel sends the requests of O_DIRECT in the background, and interrupts none of them."""
    cluster = start_cluster(hosts=1, fault_injection=True, journal_size="8MiB")
    path = cluster.get_mount(0) / "image"
    # This process must not have the file open: each child would wait in its close.
    command = ["dd", "if=/dev/urandom", f"of={path}", "bs=4M", "oflag=direct", "status=none"]
    with subprocess.Popen(command) as writer:
        try:
            wait_until(path.exists)
            cluster.partition("host-0")
            time.sleep(3)  # It fills the journal and the host's buffers.
            writer.kill()
            writer.wait(timeout=10)
        finally:
            writer.kill()
            cluster.heal("host-0")


def test_aio_overwrites_and_extends_a_yielded_file(mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    with open_yielding_descriptor(path, os.O_DIRECT) as descriptor:
        remote_path.write_bytes(b"remote")
        assert write_with_aio(descriptor, b"EMO", 1) == 3
        assert write_with_aio(descriptor, b"+aio", 6) == 4
    assert remote_path.read_bytes() == b"rEMOte+aio"
