"""Commands report `up`, `clean` and `holds nothing` only on evidence, and refuse bad input."""

import errno
import os
import tomllib

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import KIB, write_file
from harness.posix import expect_errno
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
    result = cluster.run_admin("node", "confirm-disk", "alias", "--accept-data-loss", check=False)
    assert "leads to another node, node-0" in result.stderr


def test_fsck_is_clean_during_writes_with_two_replicas(start_cluster):
    cluster = start_cluster(hosts=1, replicas=2)

    def write_next_file():
        write_file(cluster.get_mount(0) / os.urandom(8).hex(), os.urandom(64 * KIB))

    with repeat_in_threads(write_next_file, 1):
        wait_until(lambda: cluster.query_admin("fsck")["unsettled_chunks"] > 0)
    cluster.drain(0)
    cluster.assert_consistent()


def test_commands_replace_neither_the_authority_nor_a_configuration(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=0, replicas=1)
    [address] = tomllib.loads(cluster.admin_config.read_text())["nodes"]
    (tmp_path / "link").symlink_to(cluster.directory)
    paths = [cluster.directory / "authority.pem", cluster.get_config_path("node-0")]
    expected = [path.read_bytes() for path in paths]
    for arguments in (
        ["node", "add", f"node-0={address}"],
        ["credential", "issue", "--role=admin", "--name=a", tmp_path / "link/authority.pem"],
    ):
        assert cluster.run_admin(*arguments, check=False).returncode == 1
    assert [path.read_bytes() for path in paths] == expected


def test_info_escapes_a_missing_name(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, replicas=1)
    message = cluster.run_admin("info", "/\x1b[2J", check=False).stderr
    assert "No such file" in message and "\x1b" not in message


def test_mount_options_are_checked_and_work_as_in_fstab(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    cluster.run_cluster_command("stop", "host-0")
    config = cluster.get_config_path("host-0")
    command = ["mount", cluster.get_mount(0), "--config", config]
    assert "expected at least" in run_hivefs(*command, "--memory=384", check=False).stderr
    run_hivefs(*command, "-o", "read-only,no-polling=true,foreground=false")
    with expect_errno(errno.EROFS):
        (cluster.get_mount(0) / "file").touch()
    run_command("fusermount3", "-u", cluster.get_mount(0))
    config.write_text(config.read_text().replace('"64MiB"', '"1MiB"'))
    assert "mount.journal_size" in run_hivefs(*command, check=False).stderr


def test_fsck_names_a_dead_holder_although_another_voter_has_its_copies(start_cluster):
    cluster = start_cluster(hosts=1, replicas=2)
    cluster.kill("node-1")
    write_file(cluster.get_mount(0) / "file", os.urandom(4096 * KIB))
    cluster.drain(0)
    [node] = cluster.query_admin("fsck", check=False)["unchecked_nodes"]
    assert node.startswith("node-1")
