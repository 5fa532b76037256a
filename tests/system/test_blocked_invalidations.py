"""Kernel invalidations that wait for a page lock delay no other file."""

import concurrent.futures
import contextlib
import fcntl
import mmap
import os
import time
from pathlib import Path

from harness.commands import wait_until

BLOCKED_FILE_COUNT = 80
REQUEST_ARRIVAL_SECONDS = 0.5
# About 1.5 s after a write has begun to wait, the mount knows that its locked page is not up to
# date, and lets the locks succeed without dropping that page.
MAX_SETUP_SECONDS = 1.25
MAX_ATTEMPT_COUNT = 5


def count_threads_at_page_locks(process_id):
    count = 0
    for path in Path(f"/proc/{process_id}/task").glob("*/wchan"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            count += "folio_wait_bit" in path.read_text()
    return count


@contextlib.contextmanager
def open_writer_and_reader(path):
    with open(path, "wb", buffering=0) as writer, open(path, "rb") as reader:
        yield writer, reader


def try_write_beside_blocked_invalidations(local, remote, mount_pid):
    """Returns False if a slow disk has delayed the setup, and the locks have then succeeded."""
    with (
        contextlib.ExitStack() as local_stack,
        concurrent.futures.ThreadPoolExecutor(2 * BLOCKED_FILE_COUNT + 1) as pool,
        contextlib.ExitStack() as remote_stack,
    ):
        files, owners = [], []
        for name in map(str, range(BLOCKED_FILE_COUNT)):
            file = local_stack.enter_context(open(local / name, "w+b", buffering=0))
            fcntl.lockf(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_UN)
            owner = remote_stack.enter_context(open(remote / name, "r+b", buffering=0))
            fcntl.lockf(owner, fcntl.LOCK_EX, 1)
            owner.write(b"x" * 2 * mmap.PAGESIZE)
            os.fsync(owner.fileno())
            assert os.fstat(file.fileno()).st_size == 2 * mmap.PAGESIZE
            assert os.pread(file.fileno(), 1, mmap.PAGESIZE) == b"x"
            files.append(file)
            owners.append(owner)
        # A create needs the nodes' disks, which can take longer than the locks stay blocked.
        writer, reader = local_stack.enter_context(open_writer_and_reader(local / "other"))
        # Each write locks a page and waits for the ownership. Each lock then invalidates that page.
        start_time = time.monotonic()
        blocked = [pool.submit(os.pwrite, file.fileno(), b"local", 1) for file in files]
        time.sleep(REQUEST_ARRIVAL_SECONDS)
        # The mount polls open files, so it could apply an earlier change before the page is locked.
        for owner in owners:
            os.pwrite(owner.fileno(), b"REMOTE", 0)
        list(pool.map(os.fsync, owners))  # Concurrent calls share the journal's syncs.
        blocked += [pool.submit(fcntl.lockf, file, fcntl.LOCK_SH, 1, 1) for file in files]
        wait_until(lambda: count_threads_at_page_locks(mount_pid) >= BLOCKED_FILE_COUNT)
        is_setup_late = time.monotonic() - start_time > MAX_SETUP_SECONDS

        pool.submit(writer.write, b"data").result(timeout=10)
        assert reader.read() == b"data"
        are_all_blocked = not any(future.done() for future in blocked)
        assert are_all_blocked or is_setup_late

        # The invalidations stay blocked for as long as the writes do.
        writer, reader = local_stack.enter_context(open_writer_and_reader(local / "new"))
        pool.submit(writer.write, b"data").result(timeout=10)
        assert reader.read() == b"data"
        assert not any(future.done() for future in blocked[:BLOCKED_FILE_COUNT])
        assert count_threads_at_page_locks(mount_pid) >= BLOCKED_FILE_COUNT
    for future in blocked:
        future.result()
    return are_all_blocked


def test_write_completes_while_invalidations_of_other_files_are_blocked(cluster, mounts):
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    for name in map(str, range(MAX_ATTEMPT_COUNT)):
        (mounts[0] / name).mkdir()
        if try_write_beside_blocked_invalidations(mounts[0] / name, mounts[1] / name, mount_pid):
            return
    raise AssertionError(f"the write preceded the locks in none of {MAX_ATTEMPT_COUNT} attempts")
