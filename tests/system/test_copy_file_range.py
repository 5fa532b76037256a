"""Copies beside a writer and in a full pool, and the chunks of joined copies."""

import contextlib
import ctypes
import errno
import os
import time

import pytest

from harness.commands import run_command, wait_until
from harness.files import MIB, generate_blocks, generate_bytes, write_file
from harness.posix import expect_errno, open_descriptor, requires_root
from harness.signalled_copies import count_misreported_copies, interrupt_copy
from harness.threads import repeat_in_threads


def test_copy_of_a_continuously_written_file_ends(start_cluster):
    cluster = start_cluster(fault_injection=True, hosts=1)
    mount = cluster.get_mount(0)
    content = generate_bytes(2 * MIB)
    write_file(mount / "source", content)
    cluster.drain(0)
    cluster.partition("host-0", delay_ms=50)
    deadline = time.monotonic() + 20
    with open_descriptor(mount / "source", os.O_WRONLY) as descriptor:

        def rewrite_block():
            if time.monotonic() < deadline:
                os.pwrite(descriptor, content[MIB : MIB + 4096], MIB)
            time.sleep(0.001)

        with repeat_in_threads(rewrite_block, 1):
            run_command("cp", mount / "source", mount / "copy")
            assert time.monotonic() < deadline
    assert (mount / "copy").read_bytes() == content


def is_synced_after_gc(cluster, descriptor):
    cluster.collect_garbage()
    try:
        os.fsync(descriptor)
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


@pytest.mark.parametrize(("access_mode", "offset"), [(os.O_WRONLY, 100), (os.O_RDWR, 4096)])
def test_a_copy_that_shares_no_page_with_a_mapping_needs_no_space(
    start_cluster, access_mode, offset
):
    cluster = start_cluster(hosts=1, node_capacity="128MiB", journal_size="8MiB")
    mount = cluster.get_mount(0)
    content = generate_bytes(200_001, seed=1)
    write_file(mount / "source", content)
    with (
        open_descriptor(mount / "source", os.O_RDONLY) as source,
        open_descriptor(mount / "copy", access_mode | os.O_CREAT) as destination,
    ):
        cluster.drain(0)
        with expect_errno(errno.ENOSPC):
            write_file(mount / "filler", generate_blocks(512 * MIB))
        assert os.copy_file_range(source, destination, MIB, 0, offset) == len(content)
        assert (mount / "copy").read_bytes() == bytes(offset) + content
        # The journal may be too full for the copy's record, which the close has to sync.
        (mount / "filler").unlink()
        wait_until(lambda: is_synced_after_gc(cluster, destination), timeout=60)


@pytest.mark.parametrize("size", [500_000, 4 * MIB])
def test_an_interrupted_copy_reports_what_it_has_copied(mounts, size):
    assert count_misreported_copies(mounts[0], size) == 0


def test_write_after_an_interrupted_copy_of_the_same_bytes_takes_effect(mounts):
    path, remote_path = (mount / "copy" for mount in mounts)
    (mounts[0] / "source").write_bytes(b"A" * 1000)
    path.write_bytes(b"0" * 4096)
    with open_descriptor(path, os.O_RDONLY), contextlib.ExitStack() as stack:
        interrupt_copy(mounts[0])
        with open_descriptor(remote_path, os.O_WRONLY) as remote:
            writer = stack.enter_context(open_descriptor(path, os.O_RDWR))
            os.pread(writer, 4096, 0)
            os.pwrite(remote, b"B" * 1000, 100)
        os.pwrite(writer, b"A" * 1000, 100)
    assert remote_path.read_bytes()[100:1100] == b"A" * 1000


@requires_root
@pytest.mark.parametrize("open_count", [1, 2])
def test_write_after_the_own_copy_is_not_refused(mounts, open_count):
    libc = ctypes.CDLL(None, use_errno=True)  # os.pwrite would repeat the call after EINTR.
    path, source_path = mounts[0] / "archive", mounts[0] / "payload"
    source_path.write_bytes(b"p" * 5000)
    path.write_bytes(b"old")
    for _ in range(50):
        with contextlib.ExitStack() as stack:
            source = stack.enter_context(open_descriptor(source_path, os.O_RDONLY))
            for _ in range(open_count):
                descriptor = stack.enter_context(open_descriptor(path, os.O_RDWR | os.O_TRUNC))
            assert os.copy_file_range(source, descriptor, 5000, 0, 100) == 5000
            assert libc.pwrite(descriptor, b"header", 6, ctypes.c_long(0)) == 6
    assert (mounts[1] / "archive").read_bytes() == b"header".ljust(100, b"\0") + b"p" * 5000


def test_joined_copies_end_as_the_chunks_of_a_sequential_write(start_cluster):
    cluster = start_cluster(hosts=1)
    mount = cluster.get_mount(0)
    part_size = 30_000
    content = generate_bytes(20 * part_size)
    write_file(mount / "sequential", content)
    with open_descriptor(mount / "joined", os.O_WRONLY | os.O_CREAT) as destination:
        for offset in range(0, len(content), part_size):
            write_file(mount / "part", content[offset : offset + part_size])
            with open_descriptor(mount / "part", os.O_RDONLY) as source:
                assert os.copy_file_range(source, destination, part_size) == part_size
            (mount / "part").unlink()
    cluster.drain(0)

    def is_deduplicated():
        cluster.collect_garbage()
        return cluster.get_status()["distinct_bytes"] == len(content)

    wait_until(is_deduplicated)
    assert (mount / "joined").read_bytes() == content
