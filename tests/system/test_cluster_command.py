"""The process management of `hivefs cluster`."""

import errno
import subprocess

import pytest

from harness.commands import run_hivefs


def get_states(cluster):
    return {name: target["state"] for name, target in cluster.list_targets().items()}


def test_up_restores_killed_and_paused_targets_and_adds_hosts(cluster):
    (cluster.get_mount(0) / "file").write_text("content")
    cluster.kill("host-0", "node-0")
    cluster.pause("node-1")
    states = list(get_states(cluster).values())
    assert states == ["stopped", "paused", "running", "stopped", "running"]
    cluster.up(hosts=3)
    assert set(get_states(cluster).values()) == {"running"}
    assert (cluster.get_mount(2) / "file").read_text() == "content"


def test_added_nodes_continue_the_racks(start_cluster):
    cluster = start_cluster(hosts=0, racks=4)
    cluster.up(nodes=5)
    racks = [node["rack"] for node in cluster.query_admin("node", "list")["nodes"]]
    assert racks == ["rack-0", "rack-1", "rack-2", "rack-3", "rack-0"]


def test_write_to_a_killed_host_fails_and_down_removes_its_mount(cluster):
    cluster.kill("host-0")
    with pytest.raises(OSError, match=f"Errno {errno.ENOTCONN}"):
        (cluster.get_mount(0) / "file").write_text("content")
    cluster.down()
    assert set(get_states(cluster).values()) == {"stopped"}
    with open("/proc/self/mounts") as mount_table:
        assert str(cluster.directory) not in mount_table.read()


def test_process_with_a_reused_pid_is_not_signalled(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0)
    cluster.down()
    pid_path = cluster.directory / "run/node-0.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_path.write_text(f"{unrelated_process.pid} {pid_path.read_text().partition(' ')[2]}")
        cluster.kill("node-0")
    assert unrelated_process.returncode == 0


def test_bad_requests_are_refused_and_stop_nothing(cluster):
    for subcommand, arguments, expected_error in (
        ("kill", ["node-0", "node-9"], 'no target matches "node-9"'),
        ("power-cut", ["node-0"], "--fault-injection"),
        ("up", ["--fault-injection"], "which is running"),
        ("up", ["--nodes=2"], "cannot shrink"),
        ("up", ["--replicas=2"], "cannot change"),
    ):
        result = run_hivefs("cluster", subcommand, cluster.directory, *arguments, check=False)
        assert result.returncode == 1
        assert expected_error in result.stderr
    assert set(get_states(cluster).values()) == {"running"}


def test_up_waits_for_nodes_that_answer_late(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0)
    node_id = cluster.list_targets()["node-0"]["pid"]
    # `up` resumes a paused node once, so this pauses it repeatedly.
    script = f"timeout 6 sh -c 'while kill -STOP {node_id}; do :; done'; kill -CONT {node_id}"
    with subprocess.Popen(["sh", "-c", script]):
        cluster.up(nodes=1, hosts=0)
    assert cluster.get_status()["leaderless_shard_count"] == 0
