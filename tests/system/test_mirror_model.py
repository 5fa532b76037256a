"""Compares a mirror with its source after each of a random sequence of changes and faults."""

import contextlib
import functools
import os
import random
import subprocess
import time

import pytest

from harness.commands import HIVEFS
from harness.files import MIB, write_file
from harness.mirrors import (
    FOUR_NODE_OPTIONS,
    get_mirror_error,
    list_snapshot_names,
    lose_entries_that_node_1_lacks,
    run_mirror,
    start_mirror_pool,
    stop_replicating_to_node_1,
)
from harness.posix import requires_root
from harness.random_trees import change_randomly, walk_snapshot
from harness.snapshot_mounts import mount_snapshot

pytestmark = requires_root
REPLICATED_OPTIONS = {"replicas": 3, "chunk_shards": 4, **FOUR_NODE_OPTIONS}
CODED_OPTIONS = {"nodes": 3, "erasure_code": "2+1", "metadata_shards": 3, "chunk_shards": 2}
MIRROR_NODE_CAPACITY = 128 * MIB


def read_tree(root):
    """Adds each file's link count, from which later runs count, to the state of walk_snapshot."""
    links, states = walk_snapshot(root)
    for (_, _, inode), path in links.items():
        if states[inode]["content"] is not False:
            states[inode]["link_count"] = (root / path.lstrip("/")).lstat().st_nlink
    return links, states


class MirrorModel:
    """The source has no other writer, so its live tree is the expected copy of each run."""

    def __init__(self, source, mirror, seed):
        self.source, self.mirror = source, mirror
        self.root = source.get_mount(0)
        self.generator = random.Random(seed)
        self.copied_name = self.copied_tree = None

    def change_files(self, count=40):
        for _ in range(count):
            change_randomly(self.root, self.generator)

    def run_and_compare(self):
        report = run_mirror(self.mirror, self.source)
        self.copied_name, self.copied_tree = report["snapshot"]["name"], read_tree(self.root)
        with mount_snapshot(self.mirror, self.copied_name) as mount:
            assert read_tree(mount.path) == self.copied_tree
        self.mirror.run_admin("mirror", "verify", "--source", self.source.admin_config)
        return report

    @contextlib.contextmanager
    def start_run(self):
        """Yields at a random step of a run, and then kills it."""
        command = [HIVEFS, "mirror", "run", "--config", self.mirror.admin_config]
        command += ["--source", self.source.admin_config]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                time.sleep(self.generator.uniform(0, 0.4))
                yield process
            finally:
                process.kill()

    def interrupt_runs(self):
        for _ in range(3):
            with self.start_run():
                pass
            self.change_files(15)

    def restart_node_during_run(self, pool):
        node = f"node-{self.generator.randrange(3)}"
        with self.start_run() as process:
            pool.kill(node)
            pool.start(node)
            assert process.wait(120) == 0

    def split_chunk_shard_during_run(self, pool):
        pool.wait_until_healthy()
        shard = self.generator.choice(pool.query_admin("shard", "list")["shards"])
        with self.start_run() as process:
            pool.run_admin("shard", "split", shard["id"])
            assert process.wait(120) == 0

    def overfill_mirror(self):
        paths = [self.root / f"large-{index}" for index in range(8)]
        for path in paths:
            write_file(path, os.urandom(MIRROR_NODE_CAPACITY // 5))
        assert "full" in get_mirror_error("run", self.mirror, self.source)
        for path in paths:
            path.unlink()
        self.change_files()

    @staticmethod
    def remove_unknown_snapshots(pool):
        for name in list_snapshot_names(pool, "unknown"):
            pool.run_admin("snapshot", "remove", name)

    def lose_mirror_entries(self):
        stop_replicating_to_node_1(self.mirror)
        run_mirror(self.mirror, self.source)
        self.change_files()
        with self.start_run():
            pass
        lose_entries_that_node_1_lacks(self.mirror)
        self.remove_unknown_snapshots(self.mirror)
        self.change_files()

    def lose_and_repair_source_entries(self):
        """Only renames are lost, so that every file keeps its chunks."""
        self.source.drain(0)
        stop_replicating_to_node_1(self.source)
        paths = sorted(self.root.glob("*/*"))
        for index, path in enumerate(self.generator.sample(paths, min(len(paths), 12))):
            path.rename(self.root / f"renamed-{index}")
        self.source.run_cluster_command("stop", "host-0")
        lose_entries_that_node_1_lacks(self.source)
        self.remove_unknown_snapshots(self.source)
        self.source.start("host-0")
        self.mirror.run_admin("mirror", "run", "--source", self.source.admin_config, check=False)
        self.source.run_admin("fsck", "--repair")

    def destroy_source_and_promote(self):
        self.change_files()
        later_tree = read_tree(self.root)
        with self.start_run():
            self.source.kill_all()
        output = self.mirror.run_admin("mirror", "promote").stdout
        self.mirror.start("host-0")
        expected_tree = self.copied_tree if f"{self.copied_name}," in output else later_tree
        assert read_tree(self.mirror.get_mount(0)) == expected_tree


@pytest.mark.parametrize("coded_pool", ["source", "mirror"])
def test_promoted_mirror_matches_the_model(start_cluster, coded_pool, choose_size):
    """The pool with replicas loses log entries. With --full-size the seed is random."""
    seed = choose_size(1, random.randrange(1 << 32))
    print(f"seed {seed}")
    is_source_coded = coded_pool == "source"
    source = start_cluster(hosts=1, **(CODED_OPTIONS if is_source_coded else REPLICATED_OPTIONS))
    mirror = start_mirror_pool(
        start_cluster,
        node_capacity=MIRROR_NODE_CAPACITY,
        **(REPLICATED_OPTIONS if is_source_coded else CODED_OPTIONS),
    )
    model = MirrorModel(source, mirror, seed)
    lose_entries = (
        model.lose_mirror_entries if is_source_coded else model.lose_and_repair_source_entries
    )
    splits = [
        functools.partial(model.split_chunk_shard_during_run, pool) for pool in (source, mirror)
    ]
    events = [
        model.interrupt_runs,
        model.overfill_mirror,
        lose_entries,
        lambda: model.restart_node_during_run(source),
        lambda: model.restart_node_during_run(mirror),
        *splits,
    ]
    model.generator.shuffle(events)
    # A pool refuses splits until an audit has ended its warning `data_lost`.
    last_index = max(map(events.index, [lose_entries, *splits]))
    events.remove(lose_entries)
    events.insert(last_index, lose_entries)
    model.change_files(120)
    model.run_and_compare()
    for event in events:
        model.change_files()
        event()
        model.run_and_compare()
    model.destroy_source_and_promote()
    mirror.assert_consistent()
