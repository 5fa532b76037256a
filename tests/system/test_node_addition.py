"""`node add` whose reply is lost."""

import shutil

from harness.commands import wait_until


def test_node_add_can_be_repeated_while_the_sole_voter_awaits_the_new_node(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, metadata_shards=1, chunk_shards=1)
    address = cluster.get_status()["nodes"][0]["address"].split(":")[0]
    arguments = ("node", "add", f"second={address}:18000")
    admin_config = cluster.admin_config.read_text()
    cluster.run_admin(*arguments)
    node_directory = cluster.directory / "config/second"
    expected_config = (node_directory / "node.toml").read_text()
    stored_map = next((cluster.directory / "node-0").rglob("pool.map"))
    wait_until(lambda: b"second" in stored_map.read_bytes())

    # This is the state after a crash between the commit of the request and its reply.
    cluster.kill("node-0")
    shutil.rmtree(node_directory)
    cluster.admin_config.write_text(admin_config)
    cluster.start("node-0")

    cluster.run_admin(*arguments)
    assert (node_directory / "node.toml").read_text() == expected_config
    assert [node["name"] for node in cluster.get_status()["nodes"]] == ["node-0", "second"]
