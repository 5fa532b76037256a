"""A slow disk must not fill the other nodes with the copies that it owes."""

import os
import time

import pytest

from harness.files import MIB, write_file

NODE_MEBIBYTES = 256


@pytest.mark.timeout(600)
def test_a_pool_with_a_slow_disk_fills_without_enospc(start_cluster):
    cluster = start_cluster(
        nodes=6, racks=3, hosts=1, fault_injection=True, node_capacity=NODE_MEBIBYTES * MIB
    )
    cluster.run_cluster_command("disk-fault", "node-0", "--write-rate=3MiB")
    for index in range(2 * NODE_MEBIBYTES * 68 // 100):
        write_file(cluster.get_mount(0) / str(index), os.urandom(MIB))
        time.sleep(1 / 20)  # The pool needs some seconds to slow the writer.
    cluster.drain(0)
