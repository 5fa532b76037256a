"""Adding, removing, replacing and restarting nodes, and GC while that happens."""

import json
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import KIB, MIB, generate_bytes, hash_file, overwrite_blocks, write_file
from harness.redundancy import Redundancy
from harness.writer import write_continuously


def list_nodes(cluster):
    return {node["name"]: node for node in cluster.query_admin("node", "list")["nodes"]}


def list_replica_sets(cluster, path):
    extents = cluster.query_admin("info", path)["extents"]
    assert extents
    return [{replica["node"] for replica in extent["replicas"]} for extent in extents]


def assert_exact_replicas(cluster, replica_count=3):
    chunk_count = cluster.assert_consistent()["chunk_count"]
    counts = [node.get("chunk_count", 0) for node in list_nodes(cluster).values()]
    if not (code := cluster.get_status()["erasure_code"]):
        assert sum(counts) == replica_count * chunk_count > 0
        return
    mount = cluster.get_mount(0)
    paths = [f"/{path.relative_to(mount)}" for path in mount.rglob("*") if path.is_file()]
    reports = [cluster.query_admin("info", path, "--max-extents=100000") for path in paths]
    extents = [extent for report in reports for extent in report["extents"]]
    chunks = {extent["hash"]: extent["replicas"] for extent in extents}
    assert len(chunks) == chunk_count > 0
    redundancy = Redundancy.from_erasure_code(code)
    assert sum(counts) == sum(map(redundancy.count_expected_records, chunks.values()))


@pytest.mark.parametrize("replica_count", [1, 2, 3, 5])
def test_every_node_is_replaced_under_load(start_cluster, replica_count):
    node_count = max(3, replica_count)
    cluster = start_cluster(nodes=node_count, replicas=replica_count, gc_interval="200ms")
    digest = write_file(cluster.get_mount(0) / "file", generate_bytes(16 * MIB, seed=-1))
    with write_continuously(cluster.get_mount(0), cluster.get_mount(1)):
        cluster.up(nodes=2 * node_count)
        for index in range(node_count):
            cluster.run_admin("node", "remove", f"node-{index}")
            cluster.kill(f"node-{index}")
    assert set(list_nodes(cluster)) == {f"node-{node_count + index}" for index in range(node_count)}
    assert_exact_replicas(cluster, replica_count)
    assert hash_file(cluster.get_mount(1) / "file") == digest


@pytest.mark.erasure_codes("4+2")
def test_dead_node_is_replaced_within_its_rack_and_rejoins(start_cluster, redundancy):
    def is_spread_evenly(nodes):
        """A small chunk of an erasure-coded pool has three copies."""
        racks = sorted(int(name[-1]) % 3 for name in nodes)
        return racks in ([0, 1, 2], sorted(redundancy.record_count // 3 * [0, 1, 2]))

    cluster = start_cluster(nodes=redundancy.record_count + 3, racks=3, dead_node_timeout="1s")
    digest = write_file(cluster.get_mount(0) / "file", generate_bytes(16 * MIB))
    cluster.drain(0)
    cluster.kill("node-0")
    wait_until(
        lambda: all(
            is_spread_evenly(nodes - {"node-0"}) for nodes in list_replica_sets(cluster, "/file")
        )
    )
    assert_exact_replicas(cluster)

    cluster.start("node-0")
    assert_exact_replicas(cluster)
    assert list_nodes(cluster)["node-0"]["chunk_count"] > 0
    assert all(map(is_spread_evenly, list_replica_sets(cluster, "/file")))
    assert hash_file(cluster.get_mount(1) / "file") == digest


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.erasure_codes("4+2")
def test_returning_node_settles_at_the_exact_replica_count(cluster, mounts, redundancy, is_wiped):
    digests = {"before": write_file(mounts[0] / "before", generate_bytes(8 * MIB, seed=1))}
    cluster.kill("node-1")
    digests["after"] = write_file(mounts[0] / "after", generate_bytes(8 * MIB, seed=2))
    cluster.drain(0)
    if is_wiped:
        shutil.rmtree(cluster.directory / "node-1")
    cluster.start("node-1")
    cluster.wait_until_healthy()
    if redundancy.erasure_code:  # The chunks of the outage still have whole copies on other nodes.
        assert cluster.query_admin("fsck")["under_replicated_chunks"] == 0
    else:
        assert len({node["chunk_count"] for node in list_nodes(cluster).values()}) == 1
    assert_exact_replicas(cluster)
    cluster.kill("node-0")
    assert {name: hash_file(mounts[1] / name) for name in digests} == digests


def test_rolling_restart_causes_no_error_and_leaders_return(cluster, mounts):
    def get_leader_counts():
        return [node["leader_count"] for node in list_nodes(cluster).values()]

    with write_continuously(*mounts):
        for name in list_nodes(cluster):
            cluster.run_cluster_command("stop", name)
            cluster.start(name)
            cluster.wait_until_healthy()
        wait_until(lambda: sorted(get_leader_counts()) == [4, 4, 5])
    assert_exact_replicas(cluster)


def test_restart_beside_a_dead_node_waits_for_confirm_disk(cluster, mounts):
    digest = write_file(mounts[0] / "file", generate_bytes(MIB))
    cluster.drain(0)
    cluster.kill("node-0", "node-1")
    cluster.start("node-1")
    wait_until(lambda: cluster.get_status()["health"] == "unavailable")
    output = cluster.run_admin("status").stdout
    assert "until it hears from node-0" in output
    assert "hivefs node confirm-disk node-1" in output
    cluster.run_admin("node", "confirm-disk", "node-1")
    assert hash_file(mounts[1] / "file") == digest
    wait_until(lambda: cluster.get_status()["health"] == "degraded")
    assert cluster.run_admin("status", "--check", check=False).returncode == 1


def test_two_empty_disks_stop_the_pool_until_data_loss_is_accepted(cluster, mounts):
    digest = write_file(mounts[0] / "file", generate_bytes(MIB))
    cluster.drain(0)
    cluster.collect_garbage()
    names = ["node-0", "node-1"]
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start(*names)
    wait_until(lambda: "disks: node-0, node-1" in cluster.run_admin("status").stdout)
    assert cluster.run_admin("node", "confirm-disk", "node-0", check=False).returncode == 1
    for name in names:
        cluster.run_admin("node", "confirm-disk", name, "--accept-data-loss")
    assert hash_file(mounts[1] / "file") == digest
    assert_exact_replicas(cluster)


def test_removal_of_a_needed_or_unknown_node_is_refused(cluster):
    assert "the pool needs 3" in cluster.run_admin("node", "remove", "node-0", check=False).stderr
    assert "no node" in cluster.run_admin("node", "remove", "node-7", check=False).stderr
    assert [node["state"] for node in list_nodes(cluster).values()] == ["up"] * 3


def test_image_written_while_a_node_joins_equals_a_local_copy(
    cluster, mounts, redundancy, tmp_path
):
    def write_image(path):
        run_command("qemu-img", "create", "-f", "qcow2", path, "256M")
        offsets = random.Random(1).sample(range(0, 256 * MIB, 64 * KIB), 1500)
        commands = []
        for index, offset in enumerate(offsets):
            commands += ["-c", f"aio_write -q -P {index % 256} {offset} 60k", "-c", "sleep 1"]
        run_command("qemu-io", "--nocache", *commands, "-c", "aio_flush", path)

    with ThreadPoolExecutor() as executor:
        writers = executor.map(write_image, [mounts[0] / "image", tmp_path / "image"])
        cluster.up(nodes=redundancy.record_count + 1)
        list(writers)
    run_command("qemu-img", "check", mounts[1] / "image")
    run_command("qemu-img", "compare", mounts[1] / "image", tmp_path / "image")
    assert_exact_replicas(cluster)
    assert list_nodes(cluster)[f"node-{redundancy.record_count}"]["chunk_count"] > 0


def apply_random_changes(directory, contents, generator):
    """Creates, overwrites, clones and deletes files, and mirrors that in `contents`."""
    for _ in range(40):
        name = f"file-{generator.randrange(16)}"
        source = generator.choice(sorted(contents)) if contents else None
        operation = generator.choice(["create", "overwrite", "clone", "delete"])
        if operation == "create" or source in (None, name):
            contents[name] = bytearray(generate_bytes(MIB, generator.randrange(24)))
            write_file(directory / name, contents[name])
        elif operation == "overwrite":
            offset, block = generator.randrange(MIB // 2), generator.randbytes(5000)
            contents[source][offset : offset + len(block)] = block
            with open(directory / source, "r+b") as file:
                file.seek(offset)
                file.write(block)
        elif operation == "clone":
            run_command("cp", directory / source, directory / name)
            contents[name] = contents[source].copy()
        else:
            (directory / source).unlink()
            del contents[source]


@pytest.mark.erasure_codes("4+2")
def test_counts_stay_exact_through_churn_replays_and_membership_changes(start_cluster, redundancy):
    node_count = redundancy.record_count + 1
    cluster = start_cluster(
        nodes=node_count, gc_interval="50ms", dead_node_timeout="2s", fault_injection=True
    )
    contents, generator = {}, random.Random(1)
    for disturb_cluster in (
        lambda: cluster.kill("node-0"),
        lambda: cluster.up(nodes=node_count + 1),
        lambda: cluster.run_admin("node", "remove", "node-1"),
        lambda: cluster.wait_until_healthy() or cluster.partition("node-2"),
        lambda: cluster.heal("node-2"),
        lambda: cluster.wait_until_healthy() or cluster.cut_power("node-3"),
        lambda: cluster.up(nodes=node_count + 2),
    ):
        with ThreadPoolExecutor() as executor:
            disturbance = executor.submit(disturb_cluster)
            apply_random_changes(cluster.get_mount(0), contents, generator)
            disturbance.result()
        apply_random_changes(cluster.get_mount(0), contents, generator)
        cluster.cut_power("host-0")
        cluster.start("host-0")
    cluster.drain(0)
    assert_exact_replicas(cluster)
    paths = list(cluster.get_mount(1).iterdir())
    assert {path.name for path in paths} == set(contents)
    assert [path.name for path in paths if path.read_bytes() != contents[path.name]] == []

    for path in paths:
        path.unlink()
    assert cluster.assert_consistent()["chunk_count"] == 0
    containers = cluster.directory.glob("node-[!1]/containers/**/*")
    assert sum(path.stat().st_size for path in containers if path.is_file()) < MIB


def start_blocked_move(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    write_file(cluster.get_mount(0) / "file", generate_bytes(8 * MIB))
    cluster.drain(0)
    cluster.collect_garbage()
    for path in cluster.directory.rglob("*.chunks"):
        content = bytearray(path.read_bytes())
        for offset in range(100 * KIB, len(content), 100 * KIB):
            content[offset] ^= 1
        overwrite_blocks(path, content)
    cluster.up(nodes=2)
    wait_until(lambda: "move_blocked" in cluster.run_admin("status").stdout, timeout=60)
    return cluster


def test_a_blocked_move_lets_its_restarted_node_reclaim_space(start_cluster):
    cluster = start_blocked_move(start_cluster)
    addresses = [node["address"] for node in cluster.get_status()["nodes"]]
    config = cluster.admin_config.with_name("node-1-admin.toml")
    config.write_text(cluster.admin_config.read_text().replace(*addresses))

    def restart_and_check_handover():
        """A replica that leaves later keeps its copies of new chunks, which is a known issue."""
        cluster.kill("node-0")  # Seals the container that the damaged chunks keep.
        status = json.loads(run_hivefs("status", "--json", "--config", config, check=False).stdout)
        cluster.start("node-0")
        available_count = status["shard_count"] - status["leaderless_shard_count"]
        return available_count == status["nodes"][1]["replica_count"]

    wait_until(restart_and_check_handover, timeout=90, interval=2)
    write_file(cluster.get_mount(0) / "garbage", generate_bytes(64 * MIB, 1))
    cluster.drain(0)
    cluster.kill("node-0")
    cluster.start("node-0")
    (cluster.get_mount(0) / "garbage").unlink()
    cluster.drain(0)
    result = cluster.run_admin("gc", "--wait", "--timeout=15s", check=False)
    problems = result.stderr.splitlines()[1:]
    assert result.returncode == 1
    assert problems and all("could not be repaired" in problem for problem in problems)
    containers = (cluster.directory / "node-0").rglob("*.chunks")
    assert sum(path.stat().st_size for path in containers) < 12 * MIB


def test_a_blocked_move_lets_the_metadata_shards_grow(start_cluster):
    cluster = start_blocked_move(start_cluster)
    cluster.up(nodes=3)
    wait_until(lambda: list_nodes(cluster)["node-2"]["replica_count"] > 0, timeout=60)
