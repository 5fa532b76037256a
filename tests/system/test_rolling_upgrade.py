"""A pool of the previous release is upgraded while it serves (docs/administration/upgrades.md)."""

import itertools
import os
import shlex
import shutil
import signal
import subprocess
import time

import pytest

from harness.commands import HIVEFS, REPOSITORY, run_command, wait_until
from harness.files import KIB, generate_bytes, write_file
from harness.releases import (
    NEWEST_LEVEL,
    NEWEST_STAMP_VERSION,
    PREVIOUS_HIVEFS,
    RELEASE_LEVELS,
    read_stamp_version,
    start_previous_cluster,
    with_each_release,
)
from harness.threads import repeat_in_threads

MAX_CALL_SECONDS = 5
REQUIRED_RELEASE = "hivefs 0.4.1"
NEWEST_STAMP_VERSIONS = [NEWEST_STAMP_VERSION] * 3


@pytest.fixture
def previous_cluster(start_cluster):
    """3 nodes and 2 hosts of the previous release."""
    return start_previous_cluster(start_cluster, fault_injection=True)


@pytest.fixture
def upgraded_cluster(previous_cluster):
    """The nodes run this release, the hosts the previous one, and both levels are 0."""
    write_file(previous_cluster.get_mount(0) / "file", b"before the upgrade")
    previous_cluster.drain(0)
    previous_cluster.restart_with(HIVEFS, *previous_cluster.nodes)
    return previous_cluster


class Exchange:
    """Each host in turn publishes a file, which the other reads. Every call is timed."""

    def __init__(self, cluster):
        self._mounts = [cluster.get_mount(index) for index in range(2)]
        self._indexes = itertools.count()
        self.durations = []

    def exchange_file(self):
        index = next(self._indexes)
        writer, reader = (self._mounts[(index + offset) % 2] for offset in range(2))
        name = f"exchange-{os.urandom(8).hex()}"
        content = generate_bytes(200 * KIB, seed=index)
        self._time_call((writer / name).mkdir)
        self._time_call(write_file, writer / name / "file", content)
        self._time_call((writer / name / "file").rename, writer / f"{name}.published")
        assert self._time_call((reader / f"{name}.published").read_bytes) == content
        self._time_call((reader / name).rmdir)
        if index % 8 > 1:
            self._time_call((reader / f"{name}.published").unlink)

    def _time_call(self, function, *arguments):
        start_time = time.monotonic()
        result = function(*arguments)
        self.durations.append(time.monotonic() - start_time)
        return result


def exchange_files(cluster):
    exchange = Exchange(cluster)
    for _ in range(16):
        exchange.exchange_file()


def list_stamp_versions(cluster):
    return [read_stamp_version(cluster, node) for node in cluster.nodes]


def list_member_levels(cluster, kind):
    members = cluster.query_admin("upgrade", "status")[kind]
    return {member["name"]: member["level"] for member in members}


def run_refused_finish(cluster, *flags):
    """Returns the error message, and requires that the refusal has changed nothing."""
    state = cluster.get_levels(), list_stamp_versions(cluster)
    result = cluster.run_admin("upgrade", "finish", *flags, check=False)
    assert result.returncode == 1 and REQUIRED_RELEASE in result.stderr, result.stderr
    assert (cluster.get_levels(), list_stamp_versions(cluster)) == state
    return result.stderr


def run_restart_script(cluster, program, *arguments, **options):
    steps = (
        shlex.join([str(program), "cluster", action, str(cluster.directory)]) + ' "$1"'
        for action in ("stop", "start")
    )
    command = [REPOSITORY / "packaging/restart-nodes", "--config", cluster.admin_config]
    command += ["--command", " && ".join(steps), *arguments]
    environment = {**os.environ, "PATH": f"{HIVEFS.parent}:{os.environ['PATH']}"}
    return run_command(*command, env=environment, **options)


def test_new_pool_starts_at_the_newest_levels(cluster):
    status = cluster.query_admin("upgrade", "status")
    assert status["node_level"] == status["host_level"] == status["newest_level"]
    assert read_stamp_version(cluster, "node-0") == NEWEST_STAMP_VERSION
    assert "The upgrade is finished." in cluster.run_admin("upgrade", "status").stdout
    levels = cluster.query_admin("upgrade", "finish", "--hosts")
    assert levels == {"node_level": NEWEST_LEVEL, "host_level": NEWEST_LEVEL}


@pytest.mark.parametrize("upgraded_nodes", [["node-0"], ["node-1", "node-2"]], ids="+".join)
def test_mixed_pool_serves_both_releases(previous_cluster, upgraded_nodes):
    """The two cases are complementary, so each release leads each shard in one of them."""
    cluster = previous_cluster
    cluster.restart_with(HIVEFS, *upgraded_nodes, "host-1")
    wait_until(lambda: all(node["leader_count"] for node in cluster.get_status()["nodes"]))
    assert list_member_levels(cluster, "hosts") == {"host-0": 0, "host-1": NEWEST_LEVEL}
    expected_levels = {node: NEWEST_LEVEL * (node in upgraded_nodes) for node in cluster.nodes}
    assert list_member_levels(cluster, "nodes") == expected_levels
    exchange_files(cluster)
    cluster.assert_consistent()
    for arguments in (["gc", "--wait"], ["fsck", "--deep"], ["status", "--check"]):
        run_command(PREVIOUS_HIVEFS, *arguments, "--config", cluster.admin_config)
    # A complete revocation needs node level 1.
    notice = cluster.run_admin("host", "forget", "host-1", "--accept-data-loss").stdout
    for message, node in itertools.product([run_refused_finish(cluster), notice], cluster.nodes):
        assert (f"{node} runs hivefs 0.3.0" in message) == (node not in upgraded_nodes)


@pytest.mark.timeout(400)
@with_each_release
def test_no_call_fails_or_stalls_while_the_script_restarts_the_nodes(start_cluster, old_program):
    cluster = start_previous_cluster(start_cluster, old_program, nodes=5)
    cluster.restart_with(HIVEFS, "host-1")
    exchange = Exchange(cluster)
    with repeat_in_threads(exchange.exchange_file, 4):
        for program, level in (
            (HIVEFS, NEWEST_LEVEL),
            (old_program, RELEASE_LEVELS[old_program]),
            (HIVEFS, NEWEST_LEVEL),
        ):
            run_restart_script(cluster, program, *cluster.nodes)
            assert list_member_levels(cluster, "nodes") == dict.fromkeys(cluster.nodes, level)
        cluster.run_admin("upgrade", "finish")
        time.sleep(1)
    print(f"{len(exchange.durations)} calls, the longest {max(exchange.durations):.2f} s")
    assert len(exchange.durations) > 100 and max(exchange.durations) < MAX_CALL_SECONDS
    cluster.assert_consistent()


def test_script_restarts_no_node_while_another_is_down(cluster):
    cluster.kill("node-2")
    pid = cluster.list_targets()["node-0"]["pid"]
    result = run_restart_script(cluster, HIVEFS, "--timeout=2", "node-0", "node-1", check=False)
    assert result.returncode == 1 and "not restarted: node-0 node-1" in result.stderr
    assert cluster.list_targets()["node-0"]["pid"] == pid


def test_script_stops_at_a_failed_restart(cluster):
    pid = cluster.list_targets()["node-0"]["pid"]
    result = run_restart_script(cluster, HIVEFS, "node-9", "node-0", check=False)
    assert result.returncode == 1 and "the restart of node-9 failed" in result.stderr
    assert cluster.list_targets()["node-0"]["pid"] == pid


def test_nodes_and_unmounted_hosts_return_to_the_previous_release(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.restart_with(HIVEFS, *cluster.hosts)
    exchange_files(cluster)
    write_file(cluster.get_mount(0) / "file", b"during the upgrade")
    cluster.drain(0)
    cluster.assert_consistent()
    cluster.cut_power(*cluster.nodes)
    cluster.programs |= dict.fromkeys(cluster.nodes, PREVIOUS_HIVEFS)
    cluster.start(*cluster.nodes)
    cluster.restart_with(PREVIOUS_HIVEFS, *cluster.hosts)
    assert (cluster.get_mount(1) / "file").read_bytes() == b"during the upgrade"
    exchange_files(cluster)
    for arguments in (["gc", "--wait"], ["fsck", "--deep"]):
        run_command(PREVIOUS_HIVEFS, *arguments, "--config", cluster.admin_config)


def test_finish_names_a_node_that_is_down(upgraded_cluster):
    upgraded_cluster.kill("node-1")
    assert "node-1 does not answer" in run_refused_finish(upgraded_cluster)


def test_finish_waits_for_a_node_that_is_briefly_silent(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.pause("node-1")
    command = [HIVEFS, "upgrade", "finish", "--config", cluster.admin_config]
    with subprocess.Popen(command) as finish:
        time.sleep(5)  # The connection attempts of the command have failed by then.
        cluster.resume("node-1")
        assert finish.wait(60) == 0


def test_finish_refuses_earlier_nodes_and_administrators_but_no_mount(upgraded_cluster):
    cluster = upgraded_cluster
    assert cluster.query_admin("upgrade", "finish") == {"node_level": NEWEST_LEVEL, "host_level": 0}
    assert list_stamp_versions(cluster) == NEWEST_STAMP_VERSIONS
    result = run_command(PREVIOUS_HIVEFS, "status", "--config", cluster.admin_config, check=False)
    assert result.returncode == 1 and f"requires {REQUIRED_RELEASE}" in result.stderr
    cluster.restart_with(PREVIOUS_HIVEFS, "host-1")
    exchange_files(cluster)

    cluster.run_cluster_command("stop", "node-2")
    cluster.programs["node-2"] = PREVIOUS_HIVEFS
    with pytest.raises(AssertionError, match=f"format version {NEWEST_STAMP_VERSION}"):
        cluster.start("node-2")
    # An empty disk has no stamp, so the other nodes must refuse this one.
    shutil.rmtree(cluster.directory / "node-2")
    cluster.start("node-2")
    wait_until(lambda: f"requires {REQUIRED_RELEASE}" in cluster.read_log("node-0"))
    assert list_member_levels(cluster, "nodes")["node-2"] is None
    exchange_files(cluster)
    cluster.kill("node-2")
    cluster.programs["node-2"] = HIVEFS
    cluster.start("node-2")
    cluster.wait_until_healthy()
    wait_until(lambda: read_stamp_version(cluster, "node-2") == NEWEST_STAMP_VERSION)
    cluster.assert_consistent()


def test_finish_for_hosts_waits_for_earlier_mounts(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.restart_with(HIVEFS, "host-0")
    message = run_refused_finish(cluster, "--hosts")
    assert "host-1" in message and "host-0" not in message
    assert "upgrade_unfinished" in cluster.run_admin("status", "--check").stdout
    cluster.restart_with(HIVEFS, "host-1")
    cluster.run_admin("upgrade", "finish", "--hosts")
    assert "upgrade_unfinished" not in cluster.run_admin("status").stdout
    assert cluster.get_levels() == (NEWEST_LEVEL, NEWEST_LEVEL)
    cluster.run_cluster_command("stop", "host-1")
    cluster.programs["host-1"] = PREVIOUS_HIVEFS
    with pytest.raises(AssertionError, match=f"requires {REQUIRED_RELEASE}"):
        cluster.start("host-1")


def test_forced_finish_keeps_the_writes_of_a_refused_host(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.restart_with(HIVEFS, "host-0")
    content = generate_bytes(300 * KIB, seed=1)
    with open(cluster.get_mount(1) / "journaled", "wb", buffering=0) as file:
        cluster.drain(1)
        cluster.partition("host-1")
        file.write(content)
        os.fsync(file.fileno())
    assert "host-1" in run_refused_finish(cluster, "--hosts")
    cluster.run_admin("upgrade", "finish", "--hosts", "--force")
    cluster.heal("host-1")
    wait_until(lambda: f"requires {REQUIRED_RELEASE}" in cluster.read_log("host-1"))
    cluster.cut_power("host-1")
    assert (cluster.get_mount(0) / "journaled").read_bytes() == b""
    cluster.programs["host-1"] = HIVEFS
    cluster.start("host-1")
    cluster.drain(1)
    assert (cluster.get_mount(0) / "journaled").read_bytes() == content


@pytest.mark.parametrize("step", ["start", "first stamp", "commit"])
def test_finish_survives_a_power_cut_of_all_nodes(upgraded_cluster, step):
    cluster = upgraded_cluster
    has_reached_step = {
        "start": lambda: True,
        "first stamp": lambda: NEWEST_STAMP_VERSION in list_stamp_versions(cluster),
        "commit": lambda: any("raising the node" in log for log in cluster.read_logs().values()),
    }[step]
    pids = [cluster.list_targets()[node]["pid"] for node in cluster.nodes]
    command = [HIVEFS, "upgrade", "finish", "--config", cluster.admin_config]
    with subprocess.Popen(command) as process:
        wait_until(has_reached_step, interval=0)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)  # The power cut itself takes longer than a step.
        process.kill()
    cluster.cut_power(*cluster.nodes)
    stamp_versions = list_stamp_versions(cluster)
    cluster.start(*cluster.nodes)
    cluster.wait_until_healthy()
    assert cluster.get_levels() == (0, 0) or stamp_versions == NEWEST_STAMP_VERSIONS
    cluster.run_admin("upgrade", "finish")
    assert cluster.get_levels() == (NEWEST_LEVEL, 0)
    assert list_stamp_versions(cluster) == NEWEST_STAMP_VERSIONS
    assert (cluster.get_mount(1) / "file").read_bytes() == b"before the upgrade"
    cluster.assert_consistent()
