"""Open bugs of revocations."""

import pytest

from harness.backups import Backup


@pytest.mark.xfail(reason="revocations are stored only on the data disks", strict=False)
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
