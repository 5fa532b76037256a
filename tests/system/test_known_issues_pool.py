"""Open bugs of time limits and credentials."""

import os
import shutil
import subprocess
import time
import tomllib

import pytest

from harness.commands import run_hivefs
from harness.files import MIB
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.mark.xfail(reason="a journal admits more than the hive may take in 10 s", strict=False)
def test_a_replay_ends_within_ten_seconds(start_cluster):
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], os.urandom(16 * MIB))
    cluster.partition("host-0", rate="256KiB")
    cluster.start("host-0")
    cluster.drain(0, timeout=10)


@pytest.mark.xfail(reason="only the hive knows whether the change has applied", strict=False)
def test_a_killed_process_ends_although_its_change_has_entered_a_partition(start_cluster):
    cluster = start_cluster(fault_injection=True)
    directory = cluster.get_mount(0) / "directory"
    (cluster.get_mount(1) / "directory").mkdir()
    cluster.drain(1)
    command = ["sh", "-c", "stat . && read line; exec chmod 700 ."]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=directory, **pipes) as process:
        process.stdout.readline()
        cluster.partition("host-0", one_way="incoming")
        process.stdin.close()
        time.sleep(1)
        process.kill()
        try:
            process.wait(3)
        finally:
            cluster.kill("host-0")


@pytest.mark.xfail(reason="revocations are part of the map", strict=False)
def test_a_new_process_takes_no_map_from_a_revoked_node(start_cluster, tmp_path):
    cluster = start_cluster(hosts=0)
    config = cluster.get_config_path("node-0")
    renewed = shutil.copy(config.with_suffix(".pem"), tmp_path / "renewed.pem")
    cluster.run_admin("credential", "renew", renewed)
    address = tomllib.loads(cluster.admin_config.read_text())["nodes"][0]
    cluster.kill("node-0")
    cluster.run_admin("credential", "revoke-older", renewed)
    cluster.start("node-0")
    admin_config = cluster.directory / "one-node.toml"
    admin_config.write_text(f'nodes = ["{address}"]\ncredential = "admin.pem"\n')
    result = run_hivefs("node", "list", "--config", admin_config, check=False, timeout=20)
    assert result.returncode == 1
