"""Processes of one host rewrite a file with O_TRUNC while others read or map it."""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness.commands import run_command

# Prints the operation and the errno of each failure. os.write would hide EINTR.
WORKER = """
import ctypes, errno, mmap, os, random, sys, time
libc, zeros = ctypes.CDLL(None, use_errno=True), os.open("/dev/zero", os.O_RDONLY)
flags = {"read": os.O_RDONLY, "map": os.O_RDWR, "write": os.O_WRONLY | os.O_TRUNC}
deadline = time.monotonic() + 4
while time.monotonic() < deadline:
    operation, size = random.choice(sys.argv[2:]), random.choice([10, 4096, 300_000])
    descriptor = os.open(sys.argv[1], flags[operation])
    try:
        if operation == "read":
            os.read(descriptor, 600_000)
        elif operation == "map":  # A store beyond the end gives EFAULT, not SIGBUS.
            with mmap.mmap(descriptor, 0) as mapping:
                os.readv(zeros, [mapping])
        elif libc.write(descriptor, os.urandom(size), size) < 0:
            raise OSError(ctypes.get_errno(), "")
    except ValueError:
        pass  # An empty file cannot be mapped.
    except OSError as error:
        print(operation, errno.errorcode[error.errno])
    if libc.close(descriptor) < 0:
        print("close", errno.errorcode[ctypes.get_errno()])
"""


def collect_errors(path, *operations, worker_count=4):
    path.touch()
    command = (sys.executable, "-I", "-c", WORKER, path, *operations)
    with ThreadPoolExecutor(worker_count) as pool:
        workers = [pool.submit(run_command, *command) for _ in range(worker_count)]
    return {line for worker in workers for line in worker.result().stdout.splitlines()}


def test_a_write_after_a_truncating_open_gets_no_eintr_beside_a_mapping(mounts):
    assert "write EINTR" not in collect_errors(mounts[0] / "file", "map", "write")


def test_truncating_writers_block_no_reader(mounts):
    def collect_file_errors(index):
        return collect_errors(mounts[0] / f"file-{index}", "read", "write", worker_count=8)

    with ThreadPoolExecutor(4) as pool:
        assert not set().union(*pool.map(collect_file_errors, range(8)))
