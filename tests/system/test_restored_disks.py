"""Nodes restart in turn with disks that were copied, file by file, while they stored chunks."""

import shutil

import pytest

from harness.commands import run_command
from harness.files import KIB, generate_bytes, hash_file, write_file
from harness.threads import repeat_in_threads

NODES = ["node-0", "node-1", "node-2"]


@pytest.mark.parametrize("disks", ["disk-0", "disk-1", "disk-0+disk-1"])
@pytest.mark.erasure_codes("4+2")
def test_health_waits_for_the_repair_of_restored_disks(start_cluster, tmp_path, disks):
    cluster = start_cluster(disks=2)
    hashes = {}

    def commit_file():
        name = str(len(hashes))
        content = generate_bytes(256 * KIB, len(hashes))
        hashes[name] = write_file(cluster.get_mount(0) / name, content)
        cluster.drain(0)

    for _ in range(8):
        commit_file()
    with repeat_in_threads(commit_file, 1):
        for node in NODES:  # A file can vanish during the copy.
            run_command("cp", "-a", cluster.directory / node, tmp_path / node, check=False)
    for _ in range(16):
        commit_file()
    cluster.collect_garbage()

    for node in NODES:
        cluster.run_cluster_command("stop", node)
        for disk in disks.split("+"):
            shutil.rmtree(cluster.directory / node / disk)
            shutil.move(tmp_path / node / disk, cluster.directory / node / disk)
        cluster.start(node)
        cluster.wait_until_healthy()
    assert {name: hash_file(cluster.get_mount(1) / name) for name in hashes} == hashes
    cluster.assert_consistent()
