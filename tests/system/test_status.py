"""The health that `status` reports, the commands that it advises, and its figures."""

import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.offline_writes import open_while_partitioned, write_durably
from harness.posix import open_descriptor


def list_warnings(status, code):
    return [warning for warning in status["warnings"] if warning["code"] == code]


def wait_for_advised_commands(cluster, code):
    """Returns the arguments of each hivefs command in the first warning with `code`."""
    warning = wait_until(lambda: list_warnings(cluster.get_status(), code), description=code)[0]
    return [command.split() for command in re.findall(r"`hivefs (.*?)`", warning["action"])]


def test_full_pool_is_degraded_until_the_advice_is_followed(start_cluster):
    cluster = start_cluster(hosts=1, journal_size="8MiB", node_capacity="64MiB")
    with pytest.raises(OSError, match="No space"):
        for seed in range(128):
            write_file(cluster.get_mount(0) / str(seed), generate_bytes(MIB, seed))
            cluster.drain(0)
    assert cluster.get_status()["health"] == "degraded"
    (command,) = wait_for_advised_commands(cluster, "pool_full")
    for path in cluster.get_mount(0).iterdir():
        path.unlink()
    cluster.drain(0)
    cluster.run_admin(*command)
    cluster.wait_until_healthy()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a tmpfs")
def test_full_first_disk_degrades_health_although_another_has_space(start_cluster):
    cluster = start_cluster(hosts=1, disks=2)
    cluster.kill("node-0")
    mount_point = cluster.directory / "node-0" / "disk-0"
    run_command("mount", "-t", "tmpfs", "-o", "size=200m", "disk", mount_point)
    cluster.start("node-0")
    cluster.wait_until_healthy()
    with pytest.raises(OSError, match="No space"):
        (mount_point / "filler").write_bytes(bytes(200 * MIB))
    wait_until(lambda: list_warnings(cluster.get_status(), "first_disk_full"))
    assert cluster.get_status()["health"] == "degraded"
    (mount_point / "filler").unlink()
    cluster.wait_until_healthy()


def test_host_whose_journal_has_failed_degrades_health_until_it_mounts_again(start_cluster):
    cluster = start_cluster(hosts=1, fault_injection=True)
    cluster.wait_until_healthy()
    cluster.run_cluster_command("disk-fault", "host-0", sync_error=1, write_error=1)
    with pytest.raises(OSError, match="Input/output"):
        wait_until(lambda: not write_file(cluster.get_mount(0) / "file", b"content"))
    status = cluster.get_status()
    assert status["health"] == "degraded"
    assert "host-0" in list_warnings(status, "host_failed")[0]["message"]
    cluster.kill("host-0")
    cluster.run_cluster_command("disk-fault", "host-0")
    cluster.start("host-0")
    cluster.wait_until_healthy()


def test_host_whose_uploads_cannot_finish_degrades_health(start_cluster):
    cluster = start_cluster(hosts=1, fault_injection=True)
    with open_descriptor(cluster.get_mount(0) / "file", os.O_WRONLY | os.O_CREAT) as descriptor:
        cluster.drain(0)
        cluster.partition("host-0")
        write_durably(descriptor, generate_bytes(40 * MIB))
        cluster.partition("host-0", rate="256KiB")

        def get_health_with_backlog():
            status = cluster.get_status()
            return list_warnings(status, "host_backlog") and status["health"]

        assert wait_until(get_health_with_backlog) == "degraded"
        cluster.heal("host-0")
    cluster.wait_until_healthy()


def test_healthy_pool_survives_the_loss_of_a_second_rack(start_cluster):
    cluster = start_cluster(nodes=6, hosts=0, racks=3, dead_node_timeout="1s")
    cluster.kill("node-0", "node-3")
    cluster.collect_garbage()  # It returns once the replicas have moved to the other racks.
    cluster.start("node-0", "node-3")
    wait_until(lambda: cluster.get_status()["health"] == "ok", timeout=60, interval=0)
    cluster.kill("node-1", "node-4")
    wait_until(lambda: cluster.get_status()["health"] == "degraded")


@pytest.mark.parametrize(
    "node_count, dead_count, expected_subcommands",
    [(4, 1, ["remove"]), (3, 1, ["add"]), (3, 2, [])],
)
def test_node_removal_is_advised_only_where_it_finishes(
    start_cluster, node_count, dead_count, expected_subcommands
):
    cluster = start_cluster(nodes=node_count, hosts=0)
    cluster.wait_until_healthy()
    cluster.kill(*(f"node-{index}" for index in range(dead_count)))
    expected_health = "degraded" if expected_subcommands else "unavailable"
    wait_until(lambda: cluster.get_status()["health"] == expected_health)
    commands = wait_for_advised_commands(cluster, "node_down")
    assert [command[1] for command in commands] == expected_subcommands
    if expected_subcommands == ["remove"]:
        cluster.run_admin(*commands[0])
        cluster.wait_until_healthy()


def test_advised_command_ends_the_wait_of_an_empty_disk(start_cluster):
    cluster = start_cluster(hosts=0)
    cluster.kill("node-0", "node-1")
    shutil.rmtree(cluster.directory / "node-1")
    cluster.start("node-1")
    wait_until(lambda: cluster.get_status()["health"] == "unavailable")
    (command,) = wait_for_advised_commands(cluster, "restart_wait")
    cluster.run_admin(*command)
    wait_until(lambda: cluster.get_status()["health"] == "degraded")


def test_advised_commands_evict_and_forget_a_dead_host(start_cluster):
    cluster = start_cluster(hosts=1, fault_injection=True)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"content")
    for code in ("host_offline", "host_evicted"):
        for command in wait_for_advised_commands(cluster, code):
            cluster.run_admin(*command)
    assert cluster.get_status()["hosts"] == []


def test_hosts_stay_connected_while_nodes_are_added(start_cluster):
    cluster = start_cluster(hosts=1, fault_injection=True)
    cluster.partition("host-0", delay_ms=150)  # The host connects to new nodes a second late.
    states = set()
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.up, nodes=6)
        is_last_sample = False
        while not is_last_sample:
            is_last_sample = addition.done()
            states |= {host["state"] for host in cluster.query_admin("host", "list")["hosts"]}
        addition.result()
    assert states == {"connected"}


def test_space_equals_that_of_df(start_cluster):
    cluster = start_cluster(nodes=4, hosts=1, node_capacity="256MiB")
    write_file(cluster.get_mount(0) / "file", generate_bytes(8 * MIB))
    cluster.drain(0)
    cluster.collect_garbage()
    status, space = cluster.get_status(), os.statvfs(cluster.get_mount(0))
    assert status["capacity_bytes"] // space.f_frsize == space.f_blocks
    assert status["available_bytes"] // space.f_frsize == space.f_bavail


def test_deduplication_ratio_shows_its_terms_and_is_never_below_one(cluster, mounts):
    for name in ("first", "second"):
        write_file(mounts[0] / name, generate_bytes(4 * MIB))
    write_file(mounts[0] / "small", generate_bytes(MIB, seed=1))
    os.truncate(mounts[0] / "small", 100 * MIB)
    cluster.drain(0)
    cluster.collect_garbage()  # A writer that pauses leaves a provisional chunk.
    expected_text = "1.80x deduplication (9.00 MiB / 5.00 MiB)"
    assert expected_text in cluster.run_admin("status").stdout

    for name in ("first", "second"):
        os.truncate(mounts[0] / name, 0)
    cluster.drain(0)
    assert cluster.get_status()["deduplication_ratio"] is None
    assert "at least 4.00 MiB is garbage" in cluster.run_admin("status").stdout


def test_node_list_shows_each_version(start_cluster):
    version = run_hivefs("--version").stdout.split()[-1]
    table = start_cluster(hosts=0).run_admin("node", "list").stdout
    header, *rows = map(str.split, table.splitlines())
    assert [row[header.index("VERSION")] for row in rows] == [version] * 3


def test_status_warns_of_a_writer_whose_status_is_late(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, fault_injection=True)
    with open_descriptor(cluster.get_mount(0) / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        cluster.drain(0)
        cluster.partition("host-0", delay_ms=1700, rate="20KiB")
        write_durably(descriptor, generate_bytes(4 * MIB))  # The upload takes 200 s.
        time.sleep(15)  # Until the failure detector has adapted, the host is listed as offline.
        assert any("host-0" in warning["message"] for warning in cluster.get_status()["warnings"])
        cluster.heal("host-0")
