"""`hivefs mirror` with the nodes, commands and holds of release 0.4.0."""

import json
import random

from harness.commands import HIVEFS, run_command
from harness.mirrors import list_snapshot_names, read_copied_tree, run_mirror
from harness.posix import requires_root
from harness.random_trees import change_randomly, walk_snapshot
from harness.releases import LEVEL_1_HIVEFS, start_previous_cluster

pytestmark = requires_root


def test_both_releases_update_one_mirror_and_stored_holds_stay(start_cluster):
    source, mirror = (
        start_previous_cluster(start_cluster, LEVEL_1_HIVEFS, nodes=1, replicas=1, hosts=1)
        for _ in range(2)
    )
    mirror.run_cluster_command("stop", "host-0")
    generator = random.Random(1)

    def change_and_run(program):
        for _ in range(60):
            change_randomly(source.get_mount(0), generator)
        pools = ("--config", mirror.admin_config, "--source", source.admin_config)
        report = json.loads(run_command(program, "mirror", "run", "--json", *pools).stdout)
        run_command(HIVEFS, "mirror", "verify", *pools)
        return report

    change_and_run(HIVEFS)
    # Release 0.4.0 stores its own hold like that of an operator.
    held_name = change_and_run(LEVEL_1_HIVEFS)["snapshot"]["name"]
    assert change_and_run(HIVEFS)["has_compared_all_files"]
    report = change_and_run(HIVEFS)
    assert not report["has_compared_all_files"]
    name = report["snapshot"]["name"]
    assert "last complete copy" in mirror.run_admin("snapshot", "remove", name, check=False).stderr
    for pool in (source, mirror):
        pool.run_admin("snapshot", "hold", name)
        pool.restart_with(HIVEFS, "node-0")

    assert not change_and_run(HIVEFS)["has_compared_all_files"]
    report = run_mirror(mirror, source, "--keep=1")
    for pool in (source, mirror):
        assert list_snapshot_names(pool) == [held_name, name, report["snapshot"]["name"]]
    mirror.run_admin("mirror", "promote")
    mirror.start("host-0")
    assert walk_snapshot(mirror.get_mount(0)) == read_copied_tree(source, report)
    mirror.assert_consistent()
