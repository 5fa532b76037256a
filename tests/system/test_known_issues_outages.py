"""Open bugs of a host whose hive is unreachable, full or restored."""

import subprocess

from harness.backups import Backup
from harness.files import MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.offline_writes import open_while_partitioned, write_durably

SINGLE_NODE = {"nodes": 1, "metadata_shards": 1, "chunk_shards": 1, "fault_injection": True}


def test_a_full_pool_gives_a_reader_no_enospc(start_cluster):
    cluster = start_cluster(**SINGLE_NODE, node_capacity="16MiB")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], generate_bytes(24 * MIB))
    cluster.start("host-0")
    command = ["timeout", "-sKILL", "15", "head", "-c1", cluster.get_mount(1) / "file"]
    result = subprocess.run(command, capture_output=True, check=False)
    with expect_known_issue(
        "a journal admits more than the pool's reserve", match="No space", is_race=True
    ):
        assert result.returncode == 0, result.stderr


def test_a_restored_hive_accepts_a_confirmed_record(start_cluster):
    cluster = start_cluster(**SINGLE_NODE)
    write_file(cluster.get_mount(1) / "file", b"old")
    cluster.run_cluster_command("stop", "host-1")
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.start("node-0")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"new")
    cluster.kill("node-0")
    backup.restore()
    cluster.start("node-0", "host-0")
    with expect_known_issue("the restored hive does not know the ownership"):
        assert (cluster.get_mount(0) / "file").read_bytes() == b"new"
