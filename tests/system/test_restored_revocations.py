"""The data disks return to a backup that precedes a revocation."""

import pytest

from harness.backups import Backup


def test_a_restore_of_all_disks_keeps_revocations(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    cluster.down()
    backup = Backup(cluster, ["node-0"])
    cluster.start("node-0")
    cluster.run_admin("host", "forget", "host-0")
    cluster.down()
    backup.restore()
    cluster.start("node-0")
    with pytest.raises(AssertionError, match="revoked"):
        cluster.start("host-0")


def test_a_removed_node_returns_with_its_backup_and_a_renewed_credential(start_cluster):
    cluster = start_cluster(nodes=4, hosts=0, metadata_shards=1, chunk_shards=2)
    cluster.kill("node-*")
    backup = Backup(cluster, [f"node-{index}" for index in range(4)])
    cluster.start("node-*")
    cluster.run_admin("node", "remove", "node-3")
    cluster.down()
    backup.restore()
    cluster.run_admin("credential", "renew", cluster.get_config_path("node-3").with_suffix(".pem"))
    cluster.start("node-*")
    cluster.wait_until_healthy()
    assert len(cluster.get_status()["nodes"]) == 4
