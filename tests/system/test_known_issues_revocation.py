"""Open bugs of revocations."""

import shutil

import pytest


@pytest.mark.xfail(reason="the process has no source for the revocation", strict=False)
def test_a_new_process_that_reaches_only_a_revoked_node_takes_no_map(start_cluster, tmp_path):
    cluster = start_cluster(hosts=0, metadata_shards=1, chunk_shards=1)
    credential = cluster.get_config_path("node-0").with_suffix(".pem")
    renewed = shutil.copy(credential, tmp_path / "renewed.pem")
    cluster.run_admin("credential", "renew", renewed)
    cluster.kill("node-0")
    cluster.run_admin("credential", "revoke-older", renewed)
    cluster.kill("node-*")
    cluster.start("node-0")
    assert "node-1" not in cluster.run_admin("node", "list", check=False).stdout
