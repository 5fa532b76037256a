"""Open cases in which a slow or unavailable node delays commits."""

import os
import subprocess
import time

from harness.known_issues import expect_known_issue
from harness.threads import repeat_in_threads


def test_a_chunk_on_an_unavailable_shard_delays_no_later_file(start_cluster):
    cluster = start_cluster(nodes=3, hosts=2, replicas=1, metadata_shards=1, chunk_shards=3)
    directory = cluster.get_mount(0)
    with open(directory / "first", "wb") as first, open(directory / "second", "wb") as second:
        cluster.drain(0)
        cluster.kill("node-2")
        first.write(os.urandom(1 << 20))
        first.flush()
        os.fsync(first.fileno())
        second.truncate(1)
    command = ["timeout", "-sKILL", "4", "stat", "-c%s", cluster.get_mount(1) / "second"]
    size = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    cluster.start("node-2")
    with expect_known_issue("a host's records commit in order on each metadata shard"):
        assert size == "1\n"


def test_a_slow_node_among_long_stalls_delays_no_commit(start_cluster):
    cluster = start_cluster(nodes=5, hosts=1, fault_injection=True)

    def stall_nodes():
        cluster.pause("node-*")
        time.sleep(0.9)
        cluster.resume("node-*")
        time.sleep(0.4)

    with repeat_in_threads(stall_nodes, 1):
        time.sleep(4)
        cluster.partition("node-2", rate="300KiB")
        (cluster.get_mount(0) / "file").write_bytes(os.urandom(3 << 20))
        with expect_known_issue(
            "the stalls explain the node's slow probes for 8 rounds",
            match="timed out",
            is_race=True,
        ):
            cluster.drain(0, timeout=10)
