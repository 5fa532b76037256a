"""Local clusters in which some processes run an earlier release."""

import os
from pathlib import Path
from unittest import mock

import pytest

from harness.cluster import Cluster
from harness.commands import HIVEFS, REPOSITORY, run_command

RELEASE_DIRECTORY = Path(
    os.environ.get("HIVEFS_RELEASE_DIRECTORY", REPOSITORY / "build/previous-release")
).resolve()
PREVIOUS_HIVEFS = RELEASE_DIRECTORY / "0.3.0/hivefs"
LEVEL_1_HIVEFS = RELEASE_DIRECTORY / "0.4.0/hivefs"
RELEASE_LEVELS = {PREVIOUS_HIVEFS: 0, LEVEL_1_HIVEFS: 1}
NEWEST_LEVEL = 2
NEWEST_STAMP_VERSION = 3 + NEWEST_LEVEL

with_each_release = pytest.mark.parametrize(
    "old_program", RELEASE_LEVELS, ids=lambda program: program.parent.name
)


class MixedCluster(Cluster):
    """Starts each target with the program that `programs` has for it."""

    def __init__(self, directory, old_program=PREVIOUS_HIVEFS):
        super().__init__(directory)
        self.programs = dict.fromkeys(self.list_targets(), old_program)
        self.nodes = [target for target in self.programs if target.startswith("node-")]
        self.hosts = [target for target in self.programs if target.startswith("host-")]

    def start(self, *targets):
        # A mount fails if no node answers.
        for group in (self.nodes, self.hosts):
            for program in (*RELEASE_LEVELS, HIVEFS):
                names = [name for name in targets if name in group]
                if names := [name for name in names if self.programs[name] == program]:
                    run_command(program, "cluster", "start", self.directory, *names)

    def restart_with(self, program, *targets):
        """Stops each target cleanly and starts it with `program`, one at a time."""
        for target in targets:
            self.wait_until_healthy()
            self.programs[target] = program
            self.run_cluster_command("stop", target)
            self.start(target)
        self.wait_until_healthy()

    def get_levels(self):
        """Returns the node level and the host level."""
        status = self.query_admin("upgrade", "status")
        return status["node_level"], status["host_level"]


def start_previous_cluster(start_cluster, old_program=PREVIOUS_HIVEFS, **options):
    """Creates a pool with `old_program`. `start_cluster` is the fixture of that name."""
    if old_program.with_name("unavailable").exists():
        pytest.skip("this tree has no git history from which to build the earlier release")
    assert old_program.exists(), f"{old_program} is missing; run `make previous-release`"
    with mock.patch("harness.commands.HIVEFS", old_program):
        cluster = start_cluster(**options)
    return MixedCluster(cluster.directory, old_program)


def read_stamp_version(cluster, node):
    """Returns the format version of the first data directory of `node`."""
    return int.from_bytes(min(cluster.directory.glob(f"{node}/**/node.stamp")).read_bytes()[8:12])
