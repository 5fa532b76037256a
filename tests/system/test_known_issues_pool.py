"""Open bugs of time limits and credentials."""

import os
import subprocess
import time

from harness.files import MIB
from harness.known_issues import expect_known_issue
from harness.offline_writes import open_while_partitioned, write_durably


def test_a_replay_ends_within_ten_seconds(start_cluster):
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], os.urandom(16 * MIB))
    cluster.partition("host-0", rate="256KiB")
    cluster.start("host-0")
    with expect_known_issue(
        "a journal admits more than the hive may take in 10 s", match="timed out"
    ):
        cluster.drain(0, timeout=10)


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
            with expect_known_issue(
                "only the hive knows whether the change has applied",
                raises=subprocess.TimeoutExpired,
                is_race=True,
            ):
                process.wait(3)
        finally:
            cluster.kill("host-0")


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
    with expect_known_issue(
        "other hosts read only committed changes", match="No space", is_race=True
    ):
        assert (result.stderr, result.stdout) == (b"", content[-16:])
