"""Runs the audit on a local cluster."""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from history.checks import check_history
from history.faults import FaultInjector
from history.pool_state import PoolInspector, record_drain
from history.records import Recorder, load_history

WORKER_TIMEOUT_SECONDS = 120


class Workers:
    """The worker processes of all hosts."""

    def __init__(self, cluster, record_directory, seed):
        self.hosts = [name for name in cluster.list_targets() if name.startswith("host-")]
        self.mounts = {host: cluster.get_mount(index) for index, host in enumerate(self.hosts)}
        self._record_directory = record_directory
        self._seeds = (f"{seed}.{index}" for index in itertools.count())
        self._processes = {}

    def start(self, hosts):
        self._spawn_processes("work", hosts)
        for host in hosts:
            assert self._processes[host].stdout.readline() == b"started\n"

    def stop(self, hosts):
        for host in hosts:
            self._processes[host].terminate()
        self._join_processes(hosts)

    def run_command(self, command, hosts):
        self._spawn_processes(command, hosts)
        self._join_processes(hosts)

    def kill_all(self):
        for process in self._processes.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    def _spawn_processes(self, command, hosts):
        for host in hosts:
            arguments = [f"--records={self._record_directory}", f"--mount={self.mounts[host]}"]
            arguments += [f"--name={host}", f"--host-count={len(self.hosts)}"]
            arguments += [f"--seed={next(self._seeds)}"] * (command == "work")
            self._processes[host] = subprocess.Popen(
                # -P keeps the mount out of the module search path.
                [sys.executable, "-P", "-S", "-m", "history", command, *arguments],
                env={**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])},
                stdout=subprocess.PIPE,
                process_group=0,
            )

    def _join_processes(self, hosts):
        for host in hosts:
            self._processes[host].communicate(timeout=WORKER_TIMEOUT_SECONDS)
            assert self._processes.pop(host).returncode == 0


class Audit:
    def __init__(self, cluster, record_directory, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.workers = Workers(cluster, record_directory, seed)
        self._record_directory = record_directory
        self._drained_log_sizes = {}
        self.recorder = Recorder(record_directory, self.workers.hosts[0])
        # The injector's draws depend on the nodes' files, so it must not share the generator.
        self.faults = FaultInjector(cluster, self.recorder, self.workers, random.Random(seed))

    def start_load(self, prepare_pool=lambda: None):
        """Calls `prepare_pool` once the initial files exist."""
        self.workers.run_command("create", self.workers.hosts[:1])
        self.drain_host(self.workers.hosts[0])
        prepare_pool()
        self.workers.start(self.workers.hosts)
        self._start_time = time.monotonic()

    def get_elapsed_seconds(self):
        return time.monotonic() - self._start_time

    def drain_host(self, host, acknowledges_loss=False):
        """Discarded stores count as a loss. Their msync has failed, and the checks judge that."""

        def is_loss_expected():
            log = self.cluster.read_log(host)[self._drained_log_sizes.get(host, 0):]
            has_other_loss = "lost uncommitted changes" in log or "journal damage" in log
            return acknowledges_loss or ("stores to a mapping of" in log and not has_other_loss)

        has_loss = record_drain(self.recorder, self.workers.mounts[host], host, is_loss_expected)
        if has_loss:
            self._drained_log_sizes[host] = len(self.cluster.read_log(host))
        return has_loss

    @contextlib.contextmanager
    def enter_workload(self, workload_class, host):
        """Yields a workload that runs in this process, in the mount of `host`."""
        recorder = Recorder(self._record_directory, host)
        with contextlib.chdir(self.workers.mounts[host]):
            yield workload_class(recorder, self.workers.hosts, self.random.random())

    def check_promises(self):
        """Ends the load, reads everything with warm and with empty caches, and returns a Report."""
        hosts = self.workers.hosts
        self.faults.assert_all_running()
        self.workers.stop(hosts)
        for host in hosts:
            self.drain_host(host)
        self.workers.run_command("read", hosts)
        self.cluster.cut_power(*hosts)
        self.cluster.start(*hosts)
        self.cluster.run_admin("gc", "--wait", "--scrub")
        self.workers.run_command("read", hosts[:1])
        mount = self.cluster.get_mount(0)
        PoolInspector(self.recorder, mount, self.cluster.admin_config, True).record_states()
        self.faults.assert_all_running()
        return check_history(load_history(self._record_directory))
