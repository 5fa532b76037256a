#!/usr/bin/env python3
"""Runs a mixed load with random faults on a nearly full local cluster, and prints JSON.

Each host publishes, overwrites and deletes files of uneven sizes. Another host verifies each file
before its deletion. Half of the nodes and hosts never restart, so that their leaks accumulate. The
report has the median of each resource in each tenth of the run. `fsck --deep` must be clean.
"""

import argparse
import collections
import contextlib
import errno
import itertools
import json
import os
import random
import statistics
import sys
import threading
import time
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from local_cluster import LocalCluster, Report, get_status_field, start_cluster
from stamped_files import (
    BLOCK_SIZE,
    VISIBILITY_TIMEOUT_SECONDS,
    BlockId,
    compute_percentiles,
    create_file,
    generate_block,
    verify_blocks,
    write_blocks,
)

MIB = 1 << 20
SMALL_BLOCK_SIZE = 16 << 10
# Block counts and block sizes of new files, with their weights.
FILE_SHAPES = {(1, SMALL_BLOCK_SIZE): 90, (2, BLOCK_SIZE): 9, (24, BLOCK_SIZE): 1}
DUPLICATE_SHARE = 0.3
OVERWRITE_SHARE = 0.1
ERROR_DELAY_SECONDS = 0.1
MAX_FAULT_SECONDS = 8
INTERVAL_COUNT = 10
# A fault's command, and the command that ends it.
RESTARTS = [("kill", "start"), ("power-cut", "start")]
INTERRUPTIONS = [("pause", "resume"), ("partition", "heal")]


@dataclass
class ConfirmedFile:
    name: Path
    block_ids: list[BlockId]
    block_size: int

    def count_distinct_bytes(self) -> int:
        return self.block_size * sum(stream != 0 for stream, _ in self.block_ids)


class HostLoad:
    def __init__(self, mount: Path, reader_mount: Path, max_bytes: float, rate: float) -> None:
        self.mount, self.reader_mount = mount, reader_mount
        self.max_bytes, self.rate = max_bytes, rate
        self.stream = int(mount.name) + 1
        self.indexes = itertools.count()
        self.files: collections.deque[ConfirmedFile] = collections.deque()
        self.distinct_bytes = 0
        # Names that an interrupted or refused call may have left.
        self.unconfirmed_names: set[Path] = set()
        self.restart_count = 0
        self.restart_lock = threading.Lock()
        self.counts: collections.Counter[str] = collections.Counter()
        self.step_seconds: list[float] = []

    def run_until(self, stopped: threading.Event) -> None:
        while not stopped.is_set():
            with self.restart_lock:
                restart_count = self.restart_count
            start_time, start_bytes = time.monotonic(), self.counts["written_bytes"]
            try:
                self.run_step()
                self.step_seconds.append(time.monotonic() - start_time)
            except OSError as error:
                if error.errno != errno.ENOSPC and restart_count == self.restart_count:
                    raise
                self.counts["enospc" if error.errno == errno.ENOSPC else "interrupted"] += 1
                stopped.wait(ERROR_DELAY_SECONDS)
            stopped.wait((self.counts["written_bytes"] - start_bytes) / self.rate)

    def run_step(self) -> None:
        self.remove_unconfirmed_names()
        if self.distinct_bytes > self.max_bytes:
            self.retire_oldest_file()
        elif self.files and random.random() < OVERWRITE_SHARE:
            self.overwrite_block(self.files.pop())
        else:
            self.publish_file()

    def remove_unconfirmed_names(self) -> None:
        for name in self.unconfirmed_names:
            (self.mount / name).unlink(missing_ok=True)
        self.unconfirmed_names.clear()

    def retire_oldest_file(self) -> None:
        self.verify_file(self.files[0])
        self.unconfirm_file(self.files.popleft())
        self.remove_unconfirmed_names()

    def generate_block_id(self) -> BlockId:
        if random.random() < DUPLICATE_SHARE:
            return (0, int(random.paretovariate(1)) % 32)
        return (self.stream, next(self.indexes))

    def publish_file(self) -> None:
        ((block_count, block_size),) = random.choices(list(FILE_SHAPES), list(FILE_SHAPES.values()))
        directory = Path(random.choice(["shared", f"own-{self.stream}"]))
        name = directory / f"{self.stream}-{next(self.indexes)}"
        block_ids = [self.generate_block_id() for _ in range(block_count)]
        file = ConfirmedFile(name, block_ids, block_size)
        temporary_name = name.with_suffix(".tmp")
        self.unconfirmed_names |= {name, temporary_name}
        (self.mount / directory).mkdir(exist_ok=True)
        self.counts["written_bytes"] += block_count * block_size
        write_blocks(create_file(self.mount / temporary_name), file.block_ids, block_size)
        (self.mount / temporary_name).rename(self.mount / name)
        with contextlib.ExitStack() as stack:
            descriptor = os.open(self.mount / directory, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            os.fsync(descriptor)
        self.confirm_file(file)

    def overwrite_block(self, file: ConfirmedFile) -> None:
        self.unconfirm_file(file)
        index = random.randrange(len(file.block_ids))
        file.block_ids[index] = self.generate_block_id()
        self.counts["written_bytes"] += file.block_size
        with open(self.mount / file.name, "r+b", buffering=0) as output:
            block = generate_block(file.block_ids[index], file.block_size)
            if os.pwrite(output.fileno(), block, index * file.block_size) < len(block):
                raise OSError(errno.ENOSPC, f"short write to {file.name}")
            os.fsync(output.fileno())
        self.confirm_file(file)

    def confirm_file(self, file: ConfirmedFile) -> None:
        self.unconfirmed_names.clear()
        self.files.append(file)
        self.distinct_bytes += file.count_distinct_bytes()

    def unconfirm_file(self, file: ConfirmedFile) -> None:
        self.unconfirmed_names.add(file.name)
        self.distinct_bytes -= file.count_distinct_bytes()

    def verify_file(self, file: ConfirmedFile) -> None:
        """A recent file can be absent or older on the reader, until its writer has committed it."""
        deadline = time.monotonic() + VISIBILITY_TIMEOUT_SECONDS
        while True:
            try:
                verify_blocks(self.reader_mount / file.name, file.block_ids, file.block_size)
                self.counts["verified_files"] += 1
                return
            except (FileNotFoundError, ValueError) as error:
                self.counts["repeated_verifications"] += 1
                if time.monotonic() > deadline:
                    raise ValueError(f"confirmed file {file.name} is absent or wrong") from error
                time.sleep(1)


def inject_fault(
    cluster: LocalCluster, launcher: Executor, loads: list[HostLoad], node_count: int
) -> str:
    """Returns the name of the fault, once it has ended."""
    seconds = random.uniform(0, MAX_FAULT_SECONDS)
    if random.random() < 0.1:
        name = f"soak-{random.getrandbits(32)}"
        cluster.run_admin("snapshot", "create", name, check=False)
        time.sleep(seconds)
        cluster.run_admin("snapshot", "remove", name, check=False)
        return "snapshot"
    role, count = random.choice([("node", node_count), ("host", len(loads))])
    index = random.randrange(count)
    commands = random.choice(INTERRUPTIONS + RESTARTS * (index >= count // 2))
    with contextlib.ExitStack() as stack:
        if role == "host" and commands in RESTARTS:
            stack.enter_context(loads[index].restart_lock)
            loads[index].restart_count += 1
        launcher.submit(cluster.run_cluster_command, commands[0], f"{role}-{index}").result()
        time.sleep(seconds)
        launcher.submit(cluster.run_cluster_command, commands[1], f"{role}-{index}").result()
    return f"{role}_{commands[0]}"


def count_allocated_mib(path: Path) -> float:
    byte_count = 0
    for file in [path, *path.rglob("*")]:
        with contextlib.suppress(FileNotFoundError):
            byte_count += 512 * file.stat().st_blocks
    return byte_count / MIB


def sample_resources(cluster: LocalCluster, pids: dict[str, list[int]]) -> dict[str, float]:
    """Returns the maximum of each resource over `pids`, and the pool's fill and queues."""
    sample: dict[str, float] = {}
    for role, role_pids in pids.items():
        for name, field, unit in (("memory_mib", "RssAnon", 1024), ("threads", "Threads", 1)):
            sample[f"{role}_{name}"] = max(get_status_field(pid, field) for pid in role_pids) / unit
        sample[f"{role}_descriptors"] = max(len(os.listdir(f"/proc/{pid}/fd")) for pid in role_pids)
        sample[f"{role}_log_file_mib"] = count_allocated_mib(cluster.get_log_path(f"{role}-0"))
    for name in ("log", "store", "index", "spill"):
        sample[f"node_{name}_mib"] = count_allocated_mib(cluster.directory / "node-0" / name)
    status = cluster.query_admin("status", check=False)
    for name in ("repair_count", "chunk_count"):
        sample[name] = status[name] or 0
    used_shares = [
        1 - node["available_bytes"] / node["capacity_bytes"]
        for node in status["nodes"]
        if node["capacity_bytes"]
    ]
    return sample | {"fullest_node_percent": 100 * max(used_shares)}


def run_soak(cluster: LocalCluster, launcher: Executor, arguments: argparse.Namespace) -> Report:
    mounts = cluster.list_mounts()
    pids = {role: cluster.list_pids(role) for role in ("node", "host")}
    pids = {role: role_pids[: len(role_pids) // 2] for role, role_pids in pids.items()}
    available_bytes = cluster.query_admin("status")["available_bytes"]
    max_bytes = available_bytes * arguments.fill_percent / 100 / len(mounts)
    readers = mounts[: len(mounts) // 2]
    loads = [
        HostLoad(mount, readers[(index + 1) % len(readers)], max_bytes, arguments.mib_rate * MIB)
        for index, mount in enumerate(mounts)
    ]
    counts: collections.Counter[str] = collections.Counter()
    intervals: list[dict[str, float]] = []
    stopped = threading.Event()
    executor = ThreadPoolExecutor(len(loads))
    futures: list[Future[None]] = [executor.submit(load.run_until, stopped) for load in loads]
    try:
        for _ in range(INTERVAL_COUNT):
            end_time = time.monotonic() + 60 * arguments.minutes / INTERVAL_COUNT
            samples: list[dict[str, float]] = []
            while not samples or time.monotonic() < end_time:
                counts[inject_fault(cluster, launcher, loads, arguments.nodes)] += 1
                time.sleep(random.uniform(0, MAX_FAULT_SECONDS))
                samples.append(sample_resources(cluster, pids))
                for future in filter(Future.done, futures):
                    future.result()
            medians = {key: statistics.median(each[key] for each in samples) for key in samples[0]}
            intervals.append({name: round(value, 1) for name, value in medians.items()})
            print(json.dumps(intervals[-1]), file=sys.stderr)
    finally:
        stopped.set()
    for load, future in zip(loads, futures):
        future.result()
        # The deletions make room for the writes that a full pool has left in the journals.
        for _ in range(len(load.files) // 2):
            load.retire_oldest_file()
    for load in loads:
        for file in load.files:
            load.verify_file(file)
        counts += load.counts
    report: Report = {name: [each[name] for each in intervals] for name in intervals[0]}
    step_seconds = [seconds for load in loads for seconds in load.step_seconds]
    return report | dict(counts) | {"step_ms": compute_percentiles(step_seconds, 1000)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--hosts", type=int, default=6, help="at least 4")
    parser.add_argument("--node-capacity", default="1GiB")
    parser.add_argument("--fill-percent", type=float, default=85, help="of the available space")
    parser.add_argument("--mib-rate", type=float, default=2, help="each host's MiB/s, at most")
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", f"--hosts={arguments.hosts}", "--fault-injection"]
    flags += [f"--node-capacity={arguments.node_capacity}", "--journal-size=64MiB"]
    with start_cluster(arguments.directory, *flags) as cluster, ProcessPoolExecutor(1) as launcher:
        # A child of this process would inherit open files, and wait to close those of a paused
        # mount. So the launcher, which starts before the load, runs the commands of the faults.
        launcher.submit(cluster.wait_until_healthy).result()
        report = run_soak(cluster, launcher, arguments)
        cluster.wait_until_healthy()
        print(json.dumps(report | {"final": cluster.check_consistency()}))


if __name__ == "__main__":
    main()
