"""Runs workers on a cluster, injects recorded faults, and checks the history."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from harness.commands import run_command
from history.checker import FINAL_READER, VISIBILITY_SECONDS, Checker
from history.content import BLOCK_SIZE
from history.events import Recorder, load_history
from history.worker import BLOCK_COUNT, DIRECTORIES, OPERATION_GROUPS, Worker, open_descriptor


class Audit:
    """Each fault is a context manager that lasts until its exit."""

    def __init__(self, cluster, history_directory, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.hosts = [name for name in cluster.list_targets() if name.startswith("host-")]
        self.nodes = [name for name in cluster.list_targets() if name.startswith("node-")]
        self.counts = Counter()
        self._history_directory = history_directory
        self._recorder = Recorder(history_directory / "audit")
        self._worker_names = (f"{seed}.{index}" for index in itertools.count())
        self._workers = {}

    def start_workers(self):
        self._history_directory.mkdir()
        root = self.cluster.get_mount(0)
        for name in DIRECTORIES:
            (root / name).mkdir()
        for host in self.hosts:
            (root / "blocks" / host).write_bytes(bytes(BLOCK_COUNT * BLOCK_SIZE))
        self.cluster.drain(0)
        for host in self.hosts:
            self._start_host_workers(host)

    def kill_workers(self):
        for worker in itertools.chain(*self._workers.values()):
            worker.kill()

    @contextlib.contextmanager
    def crash(self, targets, is_power_cut=True):
        hosts = [target for target in targets if target in self.hosts]
        name = "power_cut" if is_power_cut else "kill"
        with self._record_fault(name, targets, hosts, ends_process=True):
            if is_power_cut:
                report = self.cluster.cut_power(*targets, seed=self.random.getrandbits(32))
                for losses in report["targets"].values():
                    self.counts.update(losses)
            else:
                self.cluster.kill(*targets)
            for host in hosts:
                # A store to a mapping of the dead mount raises SIGBUS.
                assert self._stop_host_workers(host) <= {0, -signal.SIGBUS}
            yield
            self.cluster.start(*targets)
        for host in hosts:
            self._start_host_workers(host)

    @contextlib.contextmanager
    def pause(self, target):
        with self._record_fault("pause", [target], [target]):
            self.cluster.pause(target)
            yield
            self.cluster.resume(target)

    @contextlib.contextmanager
    def partition(self, target, **options):
        hosts = [target] if target in self.hosts else self.hosts
        with self._record_fault("partition", [target], hosts):
            self.cluster.partition(target, **options)
            yield
            self.cluster.heal(target)

    @contextlib.contextmanager
    def replace_disk(self, node, is_wiped):
        """Restarts `node` with an empty disk, or with a copy that is a second old."""
        disk = self.cluster.directory / node
        copy = self.cluster.directory / "disk-copy"
        if is_wiped:
            copy.mkdir(mode=0o700)
        else:
            with self.crash([node]):
                run_command("cp", "-a", "--sparse=always", disk, copy)
            time.sleep(1)
        with self.crash([node]):
            shutil.rmtree(disk)
            copy.rename(disk)
            self.counts["wiped_disk" if is_wiped else "restored_disk"] += 1
            yield

    def flip_bits(self, node):
        """Damages the stored chunks of the running `node`."""
        for path in (self.cluster.directory / node / "containers").iterdir():
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                offset = file.seek(self.random.randint(0, path.stat().st_size))
                if byte := file.read(1):
                    file.seek(offset)
                    file.write(bytes([byte[0] ^ 1]))
                    self.counts["bit_flip"] += 1

    def replace_node(self, node):
        node_count = len(self.cluster.list_targets()) - len(self.hosts)
        self.cluster.up(nodes=node_count + 1)
        self.cluster.run_admin("node", "remove", node)
        self.cluster.kill(node)
        self.nodes[self.nodes.index(node)] = f"node-{node_count}"
        self.counts["replaced_node"] += 1

    def assert_all_running(self):
        states = self.cluster.list_targets()
        assert [name for name in self.hosts + self.nodes if not states[name]["pid"]] == []

    def find_violations(self):
        """Ends the load, reads everything with an empty cache, audits the pool, and checks."""
        self.assert_all_running()
        for host in self.hosts:
            assert self._stop_host_workers(host) == {0}
        for index in range(len(self.hosts)):
            self.cluster.drain(index, VISIBILITY_SECONDS)
        self.cluster.cut_power(*self.hosts)
        self.cluster.start(*self.hosts)
        self.cluster.run_admin("gc", "--wait", "--scrub")
        with contextlib.chdir(self.cluster.get_mount(0)):
            reader = Worker(self._history_directory, FINAL_READER, 0, FINAL_READER)
            reader.read_all_keys(load_history(self._history_directory))
        with self._recorder.record_call("fsck", FINAL_READER) as event:
            event.value = self.cluster.query_admin("fsck", "--deep", check=False)
        history = load_history(self._history_directory)
        self.counts.update(event.kind for event in history if event.end < float("inf"))
        return list(Checker(history).find_violations())

    @contextlib.contextmanager
    def _record_fault(self, name, targets, affected_hosts, ends_process=False):
        self.counts.update(f"{target.partition('-')[0]}_{name}" for target in targets)
        with contextlib.ExitStack() as calls:
            for host in {*targets, *affected_hosts}:
                calls.enter_context(self._recorder.record_call("fault", host, name, ends_process))
            yield

    def _start_host_workers(self, host):
        # -P keeps the mount out of the module search path.
        command = [sys.executable, "-P", "-S", "-m", "history.worker", self._history_directory]
        # The worker changes the directory itself, because that blocks while the hive is down.
        with open_descriptor(self.cluster.get_mount(self.hosts.index(host)), os.O_PATH) as mount:
            command += [host, str(len(self.hosts))]
            self._workers[host] = [
                subprocess.Popen(
                    [*command, next(self._worker_names), str(mount), *operations],
                    env={"PYTHONPATH": Path(__file__).parents[1]},
                    pass_fds=[mount],
                    stdin=subprocess.PIPE,
                )
                for operations in OPERATION_GROUPS
            ]

    def _stop_host_workers(self, host):
        """Returns the set of exit codes."""
        for worker in self._workers[host]:
            worker.stdin.close()
        return {worker.wait(timeout=120) for worker in self._workers[host]}
