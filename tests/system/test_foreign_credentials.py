"""Commands and running processes refuse the credentials of another pool."""

import shutil
import time
import tomllib

import pytest

from harness.commands import run_hivefs, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, hosts=0, replicas=1)


@pytest.fixture
def other_pool(cluster, tmp_path):
    """Its only node has the name and the address of the cluster's."""
    [address] = tomllib.loads(cluster.admin_config.read_text())["nodes"]
    run_hivefs("init", tmp_path / "other", "--replicas=1", f"--node={address}")
    return tmp_path / "other"


def test_a_running_node_ignores_the_credential(cluster, other_pool):
    path = cluster.get_config_path("node-0").with_suffix(".pem")
    shutil.copy(other_pool / "config/node-0/node.pem", path)
    result = run_hivefs("node", "list", "--config", other_pool / "admin.toml", check=False)
    assert result.returncode == 1
    cluster.run_admin("node", "list")
    assert "belongs to another pool than the running process" in cluster.read_log("node-0")


def replace_credential_of_stopped_node(cluster, other_pool):
    """Returns the path of the node's record of its authority."""
    config = cluster.get_config_path("node-0")
    [record] = wait_until(lambda: list(config.parent.glob("*.authority")))
    cluster.kill("node-0")
    shutil.copy(other_pool / "config/node-0/node.pem", config.with_suffix(".pem"))
    return record


def test_a_node_does_not_start_with_the_credential(cluster, other_pool):
    replace_credential_of_stopped_node(cluster, other_pool)
    config = cluster.get_config_path("node-0")
    result = run_hivefs("node", "run", "--config", config, check=False, timeout=30)
    assert result.returncode == 1 and "belongs to another pool than this node" in result.stderr


def test_a_node_that_first_started_with_the_credential_accepts_its_own(cluster, other_pool):
    """Its connections to itself succeed meanwhile."""
    path = cluster.get_config_path("node-0").with_suffix(".pem")
    own_credential = path.read_bytes()
    replace_credential_of_stopped_node(cluster, other_pool).unlink()
    cluster.start("node-0")
    time.sleep(4)
    path.write_bytes(own_credential)
    cluster.run_admin("node", "list")


def test_a_first_start_with_the_credential_records_no_authority(start_cluster, tmp_path):
    cluster = start_cluster(hosts=0, fault_injection=True)
    address = tomllib.loads(cluster.admin_config.read_text())["nodes"][0]
    run_hivefs("init", tmp_path / "other", "--replicas=1", f"--node={address}")
    path = cluster.get_config_path("node-0").with_suffix(".pem")
    own_credential = path.read_bytes()
    replace_credential_of_stopped_node(cluster, tmp_path / "other").unlink()
    cluster.start("node-0")
    path.write_bytes(own_credential)
    cluster.wait_until_healthy()
    time.sleep(2)
    for _ in range(2):
        cluster.kill("node-0")
        cluster.start("node-0")
        wait_until(lambda: list(path.parent.glob("*.authority")))
        cluster.run_cluster_command("disk-fault", "node-0", read_error=1, path=".authority")


@pytest.mark.parametrize("command", ["renew", "revoke-older"])
def test_a_command_changes_nothing_if_one_file_is_foreign(cluster, other_pool, command):
    paths = [pool / "config/node-0/node.pem" for pool in (cluster.directory, other_pool)]
    expected = [path.read_bytes() for path in paths]
    result = cluster.run_admin("credential", command, *paths, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert f"{paths[1]} belongs to another pool" in result.stderr
    assert [path.read_bytes() for path in paths] == expected
    cluster.wait_until_healthy()


@pytest.mark.parametrize("name", [".", ".."])
def test_a_host_cannot_get_the_directory_of_other_credentials(cluster, name):
    assert "invalid name" in cluster.run_admin("host", "add", name, check=False).stderr


def test_a_node_is_not_added_without_the_authority(cluster):
    (cluster.directory / "authority.pem").unlink()
    assert cluster.run_admin("node", "add", "n1=127.0.0.1:1", check=False).returncode == 1
    assert len(cluster.query_admin("node", "list")["nodes"]) == 1


def test_no_command_issues_a_credential_with_a_foreign_authority(cluster, other_pool):
    shutil.copy(other_pool / "authority.pem", cluster.directory)
    path = cluster.get_config_path("node-0").with_suffix(".pem")
    expected = path.read_bytes()
    for arguments in (
        ["credential", "renew", path],
        ["credential", "issue", "--role=node", "--name=node-0", path],
        ["host", "add", "h1"],
        ["node", "add", "n1=127.0.0.1:1"],
    ):
        result = cluster.run_admin(*arguments, check=False)
        assert result.returncode == 1 and "authority.pem belongs to another pool" in result.stderr
    assert path.read_bytes() == expected
    assert len(cluster.query_admin("node", "list")["nodes"]) == 1
