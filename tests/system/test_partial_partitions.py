"""A cut link between two processes is bypassed through a node that reaches both."""

import time

import pytest

from harness.commands import wait_until
from harness.files import generate_bytes


@pytest.mark.parametrize(
    "target, peers, one_way",
    [
        ("host-0", ["node-0"], "incoming"),
        ("host-0", ["node-1", "node-2"], None),
        ("node-0", ["node-1"], "outgoing"),
    ],
)
def test_work_continues_while_a_link_is_cut(start_cluster, target, peers, one_way):
    cluster = start_cluster(fault_injection=True)
    writer, reader = (cluster.get_mount(index) for index in range(2))
    for peer in peers:
        cluster.partition(target, peer=peer, one_way=one_way)
    # New directories spread over all shards, so these steps need every link.
    for index in range(24):
        start_time = time.monotonic()
        content = generate_bytes(1 << 20, seed=index)
        (writer / "temporary").write_bytes(content)
        (writer / str(index)).mkdir()
        (writer / "temporary").rename(writer / str(index) / "file")
        cluster.drain(0, timeout=15)
        assert (reader / str(index) / "file").read_bytes() == content
        assert time.monotonic() - start_time < 15
    wait_until(lambda: "relaying through" in cluster.read_log(target))
    assert "link_down" in [warning["code"] for warning in cluster.get_status()["warnings"]]
    assert not cluster.get_status()["can_stop_node"]
    cluster.assert_consistent()
    cluster.heal(target)
    wait_until(lambda: "needs no relay any more" in cluster.read_log(target))
