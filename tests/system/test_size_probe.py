"""The size from `stat` is readable, also if the mount's probe of the kernel's size is slow."""

import contextlib
import ctypes
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.commands import wait_until
from harness.files import MIB
from harness.posix import open_descriptor

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL


@contextlib.contextmanager
def pause_access_threads(mount_pid):
    ptrace = ctypes.CDLL(None).ptrace
    with contextlib.ExitStack() as stack:
        for task in Path(f"/proc/{mount_pid}/task").iterdir():
            thread_id = int(task.name)
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (task / "comm").read_text() != "fuse-access\n":
                    continue
                if ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
                    pytest.skip("ptrace is not permitted")
                stack.callback(ptrace, PTRACE_DETACH, thread_id, None, None)
                ptrace(PTRACE_INTERRUPT, thread_id, None, None)
                os.waitpid(thread_id, WAIT_FOR_THREADS)
        yield


@pytest.mark.parametrize("pause_seconds", [0.5, 7])
def test_size_from_fstat_is_readable_although_its_probe_is_slow(start_cluster, pause_seconds):
    cluster = start_cluster(nodes=1, hosts=1, journal_size="8MiB")
    node_pid, mount_pid = (cluster.list_targets()[name]["pid"] for name in ("node-0", "host-0"))
    content = os.urandom(128 * MIB)
    with (
        open_descriptor(cluster.get_mount(0) / "file", os.O_RDWR | os.O_CREAT) as descriptor,
        ThreadPoolExecutor() as pool,
    ):
        os.write(descriptor, content[:1])
        os.kill(node_pid, signal.SIGSTOP)  # The write then waits after some of its requests.
        try:
            write = pool.submit(os.write, descriptor, content)
            wait_until(lambda: os.fstat(descriptor).st_blocks > 1)
            time.sleep(0.5)
            # Concurrent probes start several threads. A later one would not be paused.
            list(pool.map(os.fstat, [descriptor] * 200))
            with pause_access_threads(mount_pid):
                read = pool.submit(
                    lambda: os.pread(descriptor, 1, os.fstat(descriptor).st_size - 1)
                )
                time.sleep(pause_seconds)
        finally:
            os.kill(node_pid, signal.SIGCONT)
        assert write.result() == len(content)
        assert len(read.result()) == 1
