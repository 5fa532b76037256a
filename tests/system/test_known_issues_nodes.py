"""Open cases in which a slow or unavailable node delays commits."""

import os
import subprocess

import pytest


@pytest.mark.xfail(reason="a host's records commit in order on each metadata shard", strict=False)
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
    assert size == "1\n"
