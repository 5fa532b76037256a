"""Kernel invalidations that wait for a page lock delay no other file."""

import concurrent.futures
import contextlib
import fcntl
import mmap
import os
import time

BLOCKED_FILE_COUNT = 80
REQUEST_ARRIVAL_SECONDS = 0.5
# About 1.5 s after a write has begun to wait, the mount knows that its locked page is not up to
# date, and lets the locks succeed without dropping that page.
MAX_SETUP_SECONDS = 1.25
MAX_ATTEMPT_COUNT = 5


def try_write_beside_blocked_invalidations(local, remote):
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
        # Each write locks a page and waits for the ownership. Each lock then invalidates that page.
        start_time = time.monotonic()
        blocked = [pool.submit(os.pwrite, file.fileno(), b"local", 1) for file in files]
        time.sleep(REQUEST_ARRIVAL_SECONDS)
        # The mount polls open files, so it could apply an earlier change before the page is locked.
        for owner in owners:
            os.pwrite(owner.fileno(), b"REMOTE", 0)
        list(pool.map(os.fsync, owners))  # Concurrent calls share the journal's syncs.
        blocked += [pool.submit(fcntl.lockf, file, fcntl.LOCK_SH, 1, 1) for file in files]
        time.sleep(REQUEST_ARRIVAL_SECONDS)
        is_setup_late = time.monotonic() - start_time > MAX_SETUP_SECONDS

        writer = local_stack.enter_context(open(local / "other", "wb", buffering=0))
        reader = local_stack.enter_context(open(local / "other", "rb"))
        pool.submit(writer.write, b"data").result(timeout=10)
        assert reader.read() == b"data"
        are_all_blocked = not any(future.done() for future in blocked)
        assert are_all_blocked or is_setup_late
    for future in blocked:
        future.result()
    return are_all_blocked


def test_write_completes_while_invalidations_of_other_files_are_blocked(mounts):
    for name in map(str, range(MAX_ATTEMPT_COUNT)):
        (mounts[0] / name).mkdir()
        if try_write_beside_blocked_invalidations(mounts[0] / name, mounts[1] / name):
            return
    raise AssertionError(f"the write preceded the locks in none of {MAX_ATTEMPT_COUNT} attempts")
