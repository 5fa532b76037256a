"""A node whose credential was revoked while it was down."""

import shutil
import tomllib

from harness.commands import run_hivefs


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
    assert "revoked" in result.stderr
