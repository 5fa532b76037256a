"""A new process must not take its shard map from a node whose credential is revoked."""

import shutil
import time

import pytest

from harness.commands import run_hivefs
from harness.known_issues import expect_known_issue


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, metadata_shards=1, chunk_shards=1)


def leave_only_a_revoked_node(cluster, tmp_path):
    """Node 0 has missed its revocation."""
    credential = cluster.get_config_path("node-0").with_suffix(".pem")
    renewed = shutil.copy(credential, tmp_path / "renewed.pem")
    cluster.run_admin("credential", "renew", renewed)
    cluster.kill("node-0")
    cluster.run_admin("credential", "revoke-older", renewed)
    time.sleep(2)  # A running host fetches the map in the background.
    cluster.kill("*")
    cluster.start("node-0")


def assert_mount_is_refused(cluster, tmp_path, *flags):
    (tmp_path / "mount").mkdir(exist_ok=True)
    flags += ("--config", cluster.get_config_path("host-0"), "--connect-timeout=1s", "-f")
    result = run_hivefs("mount", tmp_path / "mount", *flags, check=False, timeout=20)
    assert "only 1 of the 3 configured nodes" in result.stderr


def test_a_new_process_that_reaches_only_a_revoked_node_takes_no_map(cluster, tmp_path):
    leave_only_a_revoked_node(cluster, tmp_path)
    result = cluster.run_admin("node", "list", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "only 1 of the 3 configured nodes" in result.stderr
    assert "--allow-minority" in result.stderr
    assert_mount_is_refused(cluster, tmp_path)
    for _ in range(2):  # The first attempt creates the journal.
        assert_mount_is_refused(cluster, tmp_path, "--journal", tmp_path / "new-journal")


def test_a_host_that_has_missed_the_revocation_takes_no_map(cluster, tmp_path):
    cluster.run_cluster_command("stop", "host-0")
    leave_only_a_revoked_node(cluster, tmp_path)
    with expect_known_issue(
        "it cannot be told from a remount while two nodes are down", raises=pytest.fail.Exception
    ):
        with pytest.raises(AssertionError, match="configured nodes"):
            cluster.start("host-0")


def test_a_host_mounts_again_with_a_minority(cluster):
    (cluster.get_mount(0) / "file").write_text("content")
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill("node-1", "node-2")
    cluster.start("host-0")
    cluster.start("node-*")
    assert (cluster.get_mount(0) / "file").read_text() == "content"


def test_an_operator_can_inspect_a_minority(cluster):
    cluster.kill("host-0", "node-1", "node-2")
    assert "node-1" in cluster.run_admin("node", "list", "--allow-minority").stdout
    status = cluster.query_admin("status")
    assert status["health"] == "unavailable"
    assert {"minority_answered", "node_down"} <= {entry["code"] for entry in status["warnings"]}


def test_a_repeated_address_is_no_majority(cluster):
    address = f'"{cluster.get_status()["nodes"][0]["address"]}"'
    config = cluster.admin_config.read_text()
    assert address in config
    cluster.admin_config.write_text(config.replace(address, ", ".join([address] * 3)))
    cluster.kill("host-0", "node-1", "node-2")
    result = cluster.run_admin("node", "list", check=False)
    assert result.returncode == 1 and "only 1 of the 3 configured nodes" in result.stderr


def test_nodes_are_added_before_any_of_them_starts(cluster):
    address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
    for index in range(5):
        cluster.run_admin("node", "add", f"new-{index}={address}:{18000 + index}")
    cluster.kill("host-0", "node-1", "node-2")
    result = cluster.run_admin("node", "add", f"last={address}:18010", check=False)
    assert "only 1 of the 8 configured nodes" in result.stderr
