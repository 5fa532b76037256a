"""Commands report `up`, `clean` and `holds nothing` only on evidence."""

import os
import tomllib

from harness.commands import run_hivefs, wait_until
from harness.files import KIB, write_file
from harness.threads import repeat_in_threads


def test_init_keeps_a_data_directory_absolute(tmp_path):
    """The operator copies only the node's own directory to /etc/hivefs."""
    flags = ["--replicas=1", "--node=127.0.0.1:1", f"--data-directory={tmp_path}/disk"]
    run_hivefs("init", tmp_path, *flags)
    config = tomllib.loads((tmp_path / "config/node-0/node.toml").read_text())
    assert config["node"]["data_directories"] == [f"{tmp_path}/disk"]
    assert config["credential"] == "node.pem"


def test_a_node_whose_address_leads_to_another_is_down(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, replicas=1)
    [address] = tomllib.loads(cluster.admin_config.read_text())["nodes"]
    ip_address, port = address.split(":")
    cluster.run_admin("node", "add", f"alias=[::ffff:{ip_address}]:{port}")
    [warning] = [item for item in cluster.get_status()["warnings"] if item["code"] == "node_down"]
    assert "leads to another node, node-0" in warning["message"]


def test_fsck_is_clean_during_writes_with_two_replicas(start_cluster):
    cluster = start_cluster(hosts=1, replicas=2)

    def write_next_file():
        write_file(cluster.get_mount(0) / os.urandom(8).hex(), os.urandom(64 * KIB))

    with repeat_in_threads(write_next_file, 1):
        wait_until(lambda: cluster.query_admin("fsck")["unsettled_chunks"] > 0)
    cluster.drain(0)
    cluster.assert_consistent()
