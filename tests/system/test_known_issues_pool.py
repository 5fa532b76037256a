"""Open bugs of time limits and credentials."""

import os
import subprocess
import time

import pytest

from harness.files import MIB
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.mark.xfail(reason="a journal admits more than the hive may take in 10 s", strict=False)
def test_a_replay_ends_within_ten_seconds(start_cluster):
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], os.urandom(16 * MIB))
    cluster.partition("host-0", rate="256KiB")
    cluster.start("host-0")
    cluster.drain(0, timeout=10)


@pytest.mark.xfail(reason="only the hive knows whether the change has applied", strict=False)
def test_a_killed_process_ends_although_its_change_has_entered_a_partition(start_cluster):
    cluster = start_cluster(fault_injection=True)
    directory = cluster.get_mount(0) / "directory"
    (cluster.get_mount(1) / "directory").mkdir()
    cluster.drain(1)
    command = ["sh", "-c", "stat . && read line; exec chmod 700 ."]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=directory, **pipes) as process:
        process.stdout.readline()
        cluster.partition("host-0", one_way="incoming")
        process.stdin.close()
        time.sleep(1)
        process.kill()
        try:
            process.wait(3)
        finally:
            cluster.kill("host-0")


@pytest.mark.xfail(reason="other hosts read only committed changes", strict=False)
def test_a_file_with_uncommitted_changes_is_readable_in_an_exhausted_pool(start_cluster):
    cluster = start_cluster(
        nodes=1, node_capacity="64MiB", journal_size="128MiB", fault_injection=True
    )
    content = os.urandom(80 * MIB)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], content)
    cluster.start("host-0")
    command = ["timeout", "-sKILL", "20", "tail", "-c16", cluster.get_mount(1) / "file"]
    result = subprocess.run(command, capture_output=True, check=False)
    cluster.kill("host-0")
    assert (result.stderr, result.stdout) == (b"", content[-16:])
