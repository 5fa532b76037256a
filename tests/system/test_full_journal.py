"""A partitioned host fills its journal: `write` waits, and no accepted byte waits for the hive."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import KIB, MIB
from harness.known_issues import expect_known_issue
from harness.offline_writes import open_while_partitioned

# Writes to its standard output, and records in a file how many writes have returned.
WRITER = """
import itertools, os, random, sys
size, stride = map(int, sys.argv[2:])
progress = os.open(sys.argv[1], os.O_WRONLY)
for index in itertools.count():
    assert os.pwrite(1, random.Random(index).randbytes(size), index * stride) == size
    os.pwrite(progress, b"%12d" % (index + 1), 0)
"""


@contextlib.contextmanager
def fill_journal(cluster, size, stride):
    """Yields a descriptor, a process whose write to it waits, and the count of accepted writes."""
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    progress = cluster.directory / "progress"
    progress.write_text("0")

    def has_stopped():
        count = int(progress.read_text())
        time.sleep(1.5)
        return 0 < count == int(progress.read_text())

    with contextlib.ExitStack() as stack, open_while_partitioned(cluster, ["file"]) as descriptors:
        command = [sys.executable, "-c", WRITER, progress, str(size), str(stride)]
        writer = stack.enter_context(subprocess.Popen(command, stdout=descriptors["file"]))
        try:
            wait_until(has_stopped, timeout=60)
            yield descriptors["file"], writer, int(progress.read_text())
        finally:
            os.kill(mount_pid, signal.SIGKILL)  # A subprocess would block in closing the file.
            writer.kill()


@pytest.mark.parametrize(("size", "stride"), [(MIB, MIB), (KIB, KIB), (4 * KIB, 8 * KIB), (1, 9)])
def test_fsync_of_accepted_writes_does_not_wait_for_the_hive(start_cluster, size, stride):
    cluster = start_cluster(nodes=1, fault_injection=True, journal_size="4MiB")
    journal = cluster.directory / "host-0/journal"
    with ThreadPoolExecutor(1) as pool, fill_journal(cluster, size, stride) as state:
        descriptor, writer, write_count = state
        # The kernel's fsync needs the inode lock, which the waiting write holds.
        writer.kill()
        pool.submit(os.fsync, descriptor).result(5)
    report = json.loads(run_hivefs("journal", "inspect", journal, "--json").stdout)
    assert report["used_bytes"] > 2 * MIB
    cluster.start("host-0")
    cluster.drain(0)
    with open(cluster.get_mount(1) / "file", "rb") as file:
        for index in range(write_count):
            file.seek(index * stride)
            assert file.read(size) == random.Random(index).randbytes(size), index


def test_a_killed_process_that_waits_for_journal_space_ends_in_half_a_second(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, fault_injection=True, journal_size="2MiB")
    with fill_journal(cluster, 64 * KIB, 64 * KIB) as (_, writer, _):
        writer.kill()
        with expect_known_issue(
            "a call that waits for journal space may take 2 s",
            raises=subprocess.TimeoutExpired,
            is_race=True,
        ):
            writer.wait(0.5)


def test_fsync_does_not_wait_for_a_write_to_its_file(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, fault_injection=True, journal_size="2MiB")
    with ThreadPoolExecutor(1) as pool, fill_journal(cluster, KIB, KIB) as (descriptor, _, _):
        with expect_known_issue(
            "the kernel's fsync needs the inode lock of the write", raises=TimeoutError
        ):
            pool.submit(os.fsync, descriptor).result(2)
