"""An audit beside a leaving replica, which receives no more entries."""

import time

from harness.files import MIB, generate_bytes


def test_an_audit_does_not_wait_for_a_leaving_replica(start_cluster):
    cluster = start_cluster(nodes=4, hosts=1, replicas=1, chunk_shards=8, fault_injection=True)
    (cluster.get_mount(0) / "file").write_bytes(generate_bytes(8 * MIB))
    cluster.drain(0)
    cluster.collect_garbage()
    cluster.run_cluster_command("disk-fault", "node-3", read_error=1, path=".chunks")
    cluster.run_admin("node", "remove", "node-3", "--timeout=4s", check=False)
    start_time = time.monotonic()
    result = cluster.run_admin("fsck", check=False)
    assert "copies of" in result.stderr
    assert time.monotonic() - start_time < 18
