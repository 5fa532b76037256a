"""A restore returns the metadata shards to different times."""

from harness.backups import Backup
from harness.commands import wait_until
from harness.files import MIB, generate_bytes, write_file


def is_readable(path):
    try:
        path.read_bytes()
    except OSError:
        return False
    return True


def test_damaged_paths_are_right_after_a_lost_directory_rename(start_cluster):
    cluster = start_cluster(nodes=8, hosts=2, metadata_shards=8, chunk_shards=8)
    nodes = [f"node-{index}" for index in range(8)]
    late_node = nodes.pop(0)
    shots = [cluster.get_mount(0) / f"shot-{index}" for index in range(24)]
    for shot in shots:
        shot.mkdir()
    cluster.run_cluster_command("stop", "host-*")
    cluster.start("host-0")
    for shot in shots:
        for name in ("current", "next"):
            (shot / name).mkdir()
            write_file(shot / name / "frame", b"intact")
    cluster.run_cluster_command("stop", "host-0")
    cluster.kill("node-*")
    backups = [Backup(cluster, nodes)]
    cluster.start("node-*", "host-0")
    for shot in shots:
        write_file(shot / "next/frame", generate_bytes(2 * MIB))
        for source, target in [("current", "old"), ("next", "current"), ("old", "next")]:
            (shot / source).rename(shot / target)
    cluster.run_cluster_command("stop", "host-0")
    cluster.wait_until_healthy()
    cluster.kill("node-*")
    backups.append(Backup(cluster, [late_node]))  # One node's backup is later than the others.
    for backup in backups:
        backup.restore()
    cluster.start("node-*", "host-1")
    wait_until(lambda: "files lack chunks" in cluster.run_admin("status").stdout, 60)

    mount = cluster.get_mount(1)
    for options in ([], ["--repair"]):
        report = cluster.query_admin("fsck", *options, check=False)
        assert (report["namespace_errors"] == 0) == bool(options)
        unreadable_paths = {path for path in mount.glob("*/*/frame") if not is_readable(path)}
        assert {mount / path[1:] for path in report["damaged_paths"]} == unreadable_paths
