"""An idle snapshot mount follows the changes of the pool's nodes."""

import shutil

from harness.commands import run_command, wait_until
from harness.files import write_file
from harness.posix import requires_root
from harness.snapshot_mounts import mount_snapshot

pytestmark = requires_root


def create_snapshot(cluster):
    directory = cluster.get_mount(0) / "unread/directory"
    directory.mkdir(parents=True)
    write_file(directory / "file", b"content")
    cluster.run_admin("snapshot", "create", "tools")


def read_uncached_file(mount, timeout_seconds):
    path = mount.path / "unread/directory/file"
    return run_command("timeout", "--signal=KILL", timeout_seconds, "cat", path, check=False).stdout


def list_connected_ports(process):
    """Returns the remote ports of the TCP connections of `process`."""
    lines = run_command("ss", "-Htnp", "state", "established").stdout.splitlines()
    return {line.split()[3].rpartition(":")[2] for line in lines if f"pid={process.pid}," in line}


def get_node_port(cluster, name):
    (node,) = [node for node in cluster.get_status()["nodes"] if node["name"] == name]
    return node["address"].rpartition(":")[2]


def test_idle_mount_stops_using_a_revoked_node(start_cluster, tmp_path):
    cluster = start_cluster(hosts=1)
    create_snapshot(cluster)
    port = get_node_port(cluster, "node-0")
    with mount_snapshot(cluster, "tools") as mount:
        wait_until(lambda: port in list_connected_ports(mount.process))
        # node-0 keeps running with its earlier credential.
        renewed_path = shutil.copy(cluster.directory / "config/node-0/node.pem", tmp_path)
        cluster.run_admin("credential", "renew", renewed_path)
        cluster.run_admin("credential", "revoke-older", renewed_path)
        wait_until(lambda: port not in list_connected_ports(mount.process))
        cluster.kill("node-1", "node-2")
        assert read_uncached_file(mount, 3) == ""


def test_idle_mount_reads_after_all_nodes_are_replaced(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1, chunk_shards=1)
    create_snapshot(cluster)
    with mount_snapshot(cluster, "tools") as mount:
        cluster.up(nodes=6)
        for index in range(3):
            cluster.run_admin("node", "remove", f"node-{index}")
            cluster.kill(f"node-{index}")
        assert read_uncached_file(mount, 30) == "content"
