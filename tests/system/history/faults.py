"""Injects recorded faults into a local cluster. Each lasts until its context manager exits."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.commands import HIVEFS, run_command

MAX_CHUNK_SHARD_COUNT = 32


class FaultInjector:
    def __init__(self, cluster, recorder, workers, generator):
        self._cluster, self._recorder = cluster, recorder
        self._workers, self.random = workers, generator
        self.hosts = workers.hosts
        self.nodes = [name for name in cluster.list_targets() if name.startswith("node-")]
        self.counts = Counter()
        # A copy, so that the splits do not change which other faults a seed selects.
        self._split_random = random.Random()
        self._split_random.setstate(generator.getstate())
        self._split_executor, self._split = ThreadPoolExecutor(1), None

    @contextlib.contextmanager
    def crash(self, targets, kind="power_cut"):
        """`kind` is "power_cut", "kill" or, for nodes, "stop"."""
        hosts = [target for target in targets if target in self.hosts]
        with self.record_fault(kind, targets):
            if kind == "power_cut":
                self._cut_power(targets)
            else:
                self._cluster.run_cluster_command(kind, *targets)
            self._workers.stop(hosts)
            yield
            with self._record_mounts(hosts):
                self._cluster.start(*targets)
        self._workers.start(hosts)

    @contextlib.contextmanager
    def cut_offline(self, host):
        """Cuts the power while the journal holds the only copy of confirmed writes."""
        with contextlib.ExitStack() as crash:
            with self.partition(host):
                time.sleep(self.random.uniform(0.2, 1))
                crash.enter_context(self.crash([host]))
            yield

    def remount(self, host):
        """Ends the jobs of `host`, unmounts it cleanly, and mounts it again."""
        self._workers.stop([host])
        with self.record_fault("stop", [host]):
            self._cluster.run_cluster_command("stop", host)
            with self._record_mounts([host]):
                self._cluster.start(host)
        self._workers.start([host])

    def start_mount(self, host, **details):
        """Mounts the crashed `host` early. Its workers start when the crash ends."""
        with self._recorder.record_call("mount", host=host, details=details):
            self._cluster.start(host)

    def interrupt_recovery(self, host):
        """Starts the crashed `host`, and cuts its power again within milliseconds."""
        mount = self._cluster.directory / "interrupted-mount"
        mount.mkdir(exist_ok=True)
        command = [HIVEFS, "mount", mount, "-f", "--config", self._cluster.get_config_path(host)]
        with open(self._cluster.directory / f"logs/{host}.log", "a") as log:
            with self._record_mounts([host]), subprocess.Popen(command, stderr=log) as process:
                time.sleep(self.random.uniform(0.01, 0.08))
                process.kill()
        run_command("fusermount3", "-uzq", mount, check=False)
        self._cut_power([host])
        self.counts.update(["host_power_cut", "host_power_cut_during_recovery"])

    @contextlib.contextmanager
    def pause(self, target):
        with self.record_fault("pause", [target]):
            self._cluster.pause(target)
            yield
            self._cluster.resume(target)

    @contextlib.contextmanager
    def partition(self, target, **options):
        with self.record_fault("partition", [target], details=options):
            self._cluster.partition(target, **options)
            yield
            self._cluster.heal(target)

    @contextlib.contextmanager
    def delay_links(self, target):
        """Widens races. The target stays connected, so the checks make no allowance for it."""
        self.counts["slow_link"] += 1
        self._cluster.partition(target, delay_ms=self.random.choice([2, 10, 30]))
        yield
        self._cluster.heal(target)

    def copy_disk(self, node):
        """Returns the path of a copy of the disk of `node`, as of a power cut."""
        copy = self._cluster.directory / "disk-copy"
        with self.crash([node]):
            run_command("cp", "-a", "--sparse=always", self._cluster.directory / node, copy)
        return copy

    @contextlib.contextmanager
    def replace_disk(self, node, copy=None):
        """Restarts `node` with the result of copy_disk, or with an empty disk."""
        disk = self._cluster.directory / node
        with self.crash([node]):
            shutil.rmtree(disk)
            if copy:
                copy.rename(disk)
            else:
                disk.mkdir(mode=0o700)
            self.counts["restored_disk" if copy else "wiped_disk"] += 1
            yield

    def flip_bits(self, node):
        """Damages the containers of the running `node`."""
        for path in sorted((self._cluster.directory / node).glob("containers/*.chunks")):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                for _ in range(20):
                    offset = self.random.randint(0, path.stat().st_size)
                    if byte := os.pread(file.fileno(), 1, offset):
                        flipped = byte[0] ^ (1 << self.random.randrange(8))
                        os.pwrite(file.fileno(), bytes([flipped]), offset)
                        self.counts["bit_flip"] += 1

    @contextlib.contextmanager
    def replace_node(self, node):
        """Adds a node and removes `node`. The replicas move while the body runs."""
        node_count = len(self._cluster.list_targets()) - len(self.hosts)
        self._cluster.up(nodes=node_count + 1)
        removal = self._cluster.run_admin("node", "remove", node, "--timeout=300ms", check=False)
        yield
        if removal.returncode != 0:
            removal = self._cluster.run_admin("node", "remove", node, check=False)
            assert removal.returncode == 0 or "has no node" in removal.stderr, removal.stderr
        self._cluster.kill(node)
        shutil.rmtree(self._cluster.directory / node)
        self.nodes[self.nodes.index(node)] = f"node-{node_count}"
        self.counts["replaced_node"] += 1

    def start_shard_split(self):
        """Splits a random chunk shard in the background, unless the previous split is running."""
        if self._split is None or self._split.done():
            self.wait_for_shard_split()
            self._split = self._split_executor.submit(self._split_shard)

    def wait_for_shard_split(self):
        if self._split is not None:
            self._split.result()

    def _split_shard(self):
        # Either command fails if other faults leave no quorum, and the second below level 1.
        listing = self._cluster.run_admin("shard", "list", "--json", check=False)
        shards = json.loads(listing.stdout)["shards"] if listing.returncode == 0 else []
        if 0 < len(shards) < MAX_CHUNK_SHARD_COUNT:
            time.sleep(self._split_random.uniform(0, 0.3))
            arguments = ("shard", "split", self._split_random.choice(shards)["id"], "--timeout=5s")
            if self._cluster.run_admin(*arguments, check=False).returncode == 0:
                self.counts["shard_split"] += 1

    def assert_all_running(self):
        states = self._cluster.list_targets()
        assert [name for name in self.hosts + self.nodes if not states[name]["pid"]] == []

    def _cut_power(self, targets):
        report = self._cluster.cut_power(*targets, seed=self.random.getrandbits(32))
        for losses in report["targets"].values():
            self.counts.update(losses)

    def record_fault(self, kind, targets, **fields):
        self.counts.update(f"{target.partition('-')[0]}_{kind}" for target in targets)
        return self._record_calls("fault", kind, targets, **fields)

    def _record_mounts(self, hosts):
        return self._record_calls("mount", "", hosts)

    @contextlib.contextmanager
    def _record_calls(self, kind, path, targets, **fields):
        with contextlib.ExitStack() as calls:
            for target in targets:
                calls.enter_context(self._recorder.record_call(kind, path, host=target, **fields))
            yield
