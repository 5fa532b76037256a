"""Known issues in which the kernel or the mount waits although the caller needs no result."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.known_issues import expect_known_issue
from harness.posix import open_descriptor

MAPPER_SCRIPT = """
import mmap, os, sys
size = 32 << 20
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, size)
mapping = mmap.mmap(descriptor, size)
mapping[:] = os.urandom(size)
print(flush=True)
sys.stdin.read()
"""


def test_a_killed_process_with_a_dirty_mapping_ends_while_the_journal_is_full(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, journal_size="2MiB")
    command = [sys.executable, "-c", MAPPER_SCRIPT, cluster.get_mount(0) / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        cluster.pause("node-0")
        try:
            process.kill()
            # The kernel may have written the pages back before the pause.
            with expect_known_issue("an exit waits for its writebacks", is_race=True):
                wait_until(lambda: process.poll() is not None, 3)
        finally:
            cluster.resume("node-0")


def test_an_idle_priority_reader_of_another_file_delays_no_write(start_cluster, pytestconfig):
    if not pytestconfig.getoption("full_size"):
        pytest.skip("it also stalls the mounts of concurrent tests")
    path = start_cluster(nodes=1, hosts=1).get_mount(0) / "log"
    prefix = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    commands = [["dd", "if=/dev/zero", "of=/dev/null", "bs=16M"]]
    commands += [["sh", "-c", "while :; do :; done"]] * 4
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer, ThreadPoolExecutor() as pool:
        os.write(writer, b"first line\n")
        with open_descriptor(path, os.O_RDONLY) as reader:

            def follow_log():
                for _ in range(3):
                    os.pread(reader, 4096, 0)
                    os.write(writer, b"line\n")

            processes = [subprocess.Popen([*prefix, *command]) for command in commands]
            try:
                with open(f"/proc/{processes[0].pid}/io", "rb", buffering=0) as counters:
                    wait_until(lambda: int(os.pread(counters.fileno(), 64, 0).split()[1]) > 1 << 25)
                os.sched_setscheduler(processes[0].pid, os.SCHED_IDLE, os.sched_param(0))
                writes = pool.submit(follow_log)
                with expect_known_issue("growth waits for each runnable reader", is_race=True):
                    wait_until(writes.done, 3)
            finally:
                for process in reversed(processes):
                    process.kill()
                    process.wait()
            writes.result()
