"""Files commit ahead of an earlier one that has a chunk on an unavailable shard."""

import os

import pytest

from harness.commands import run_command, wait_until
from harness.files import MIB, generate_bytes

CONTENT = generate_bytes(2 * MIB)


@pytest.mark.parametrize("fault", ["none", "power cut", "eviction"])
def test_a_chunk_on_an_unavailable_shard_delays_no_later_file(start_cluster, fault):
    cluster = start_cluster(
        nodes=3, hosts=2, replicas=1, metadata_shards=1, chunk_shards=3, fault_injection=True
    )
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    with open(local / "first", "wb", 0) as first, open(local / "second", "wb") as second:
        cluster.drain(0)
        cluster.kill("node-2")
        assert first.write(CONTENT) == len(CONTENT)
        os.fsync(first.fileno())
        second.truncate(1)
    try:
        assert run_command("stat", "-c%s", remote / "second", timeout=10).stdout == "1\n"
        run_command("sh", "-c", 'printf more >> "$0"', remote / "second", timeout=10)
        if fault != "none":
            cluster.cut_power("host-0")
    finally:
        cluster.start("node-2")
    if fault == "eviction":
        cluster.run_admin("host", "evict", "host-0", "--force")
    cluster.start("host-0")
    if fault == "eviction":
        wait_until(lambda: list(remote.glob("lost+found/*/first")), 30)
        assert [path.read_bytes() for path in remote.glob("lost+found/*/*")] == [CONTENT]
    else:
        cluster.drain(0)
        assert (remote / "first").read_bytes() == CONTENT
    assert (remote / "second").read_bytes() == b"\0more"
    cluster.run_admin("fsck", "--deep")
