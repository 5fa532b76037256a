"""Local clusters in which some processes run the previous release."""

import os
from pathlib import Path
from unittest import mock

import pytest

from harness.cluster import Cluster
from harness.commands import HIVEFS, REPOSITORY, run_command

PREVIOUS_HIVEFS = Path(
    os.environ.get("HIVEFS_PREVIOUS_PROGRAM", REPOSITORY / "build/previous-release/hivefs")
).resolve()
NEWEST_LEVEL = 2
NEWEST_STAMP_VERSION = 3 + NEWEST_LEVEL


class MixedCluster(Cluster):
    """Starts each target with the program that `programs` has for it."""

    def __init__(self, directory):
        super().__init__(directory)
        self.programs = dict.fromkeys(self.list_targets(), PREVIOUS_HIVEFS)
        self.nodes = [target for target in self.programs if target.startswith("node-")]
        self.hosts = [target for target in self.programs if target.startswith("host-")]

    def start(self, *targets):
        # A mount fails if no node answers.
        for group in (self.nodes, self.hosts):
            for program in (PREVIOUS_HIVEFS, HIVEFS):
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


def start_previous_cluster(start_cluster, **options):
    """Creates a pool with the previous release. `start_cluster` is the fixture of that name."""
    if PREVIOUS_HIVEFS.with_name("unavailable").exists():
        pytest.skip("this tree has no git history from which to build the previous release")
    assert PREVIOUS_HIVEFS.exists(), f"{PREVIOUS_HIVEFS} is missing; run `make previous-release`"
    with mock.patch("harness.commands.HIVEFS", PREVIOUS_HIVEFS):
        cluster = start_cluster(**options)
    return MixedCluster(cluster.directory)


def read_stamp_version(cluster, node):
    """Returns the format version of the first data directory of `node`."""
    return int.from_bytes(min(cluster.directory.glob(f"{node}/**/node.stamp")).read_bytes()[8:12])
