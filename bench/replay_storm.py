#!/usr/bin/env python3
"""Restarts many hosts with full journals while others keep working, and prints JSON.

Each storm host fsyncs data while it is partitioned, and then loses power. A share of that data is
unique. Half of the rest is already in the hive, and half is new but the same on all storm hosts.
Another host verifies every byte, and the run ends with a clean `fsck --deep`.
"""

import argparse
import contextlib
import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from pathlib import Path

from bystanders import BASELINE_SECONDS, compare_phases, run_bystanders
from local_cluster import (
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    get_status_field,
    run_command,
    start_cluster,
)
from stamped_files import BlockId, compute_percentiles, create_file, verify_blocks, write_blocks

JOURNAL_FILL_FRACTION = 0.85
BLOCKS_PER_MIB = 4
BLOCK_SIZE = (1 << 20) // BLOCKS_PER_MIB
STORED_STREAM, SHARED_STREAM = -1, -3
SLOW_REPLAY_SECONDS = 25
REPLAY_TIMEOUT_SECONDS = 300
CORES = sorted(os.sched_getaffinity(0))
CORE_SHARES = {"node": (0.0, 0.5), "bystander": (0.5, 0.75), "storm": (0.75, 1.0)}


def get_process_start_time(pid: int) -> float:
    """Returns a Unix time, rounded down to the kernel's tick."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot_time + int(fields[19]) / os.sysconf("SC_CLK_TCK")


class Storm:
    """The storm hosts of one machine. Storms with different `seed` values share no data."""

    def __init__(
        self, cluster: LocalCluster, indexes: range, arguments: argparse.Namespace, seed: int = 0
    ) -> None:
        self.cluster = cluster
        self.indexes = indexes
        self.seed = seed
        self.has_own_directories = arguments.own_directories
        self.mounts = [cluster.get_mount(index) for index in indexes]
        self.names = [f"host-{index}" for index in indexes]
        block_count = int(arguments.journal_mib * BLOCKS_PER_MIB * JOURNAL_FILL_FRACTION)
        self.unique_count = block_count * arguments.unique_percent // 100
        self.shared_count = (block_count - self.unique_count) // 2

    def list_blocks(self, stream: int, count: int) -> list[BlockId]:
        return [((self.seed << 20) + stream, index) for index in range(count)]

    def list_host_blocks(self, index: int) -> list[BlockId]:
        return (
            self.list_blocks(STORED_STREAM, self.shared_count)
            + self.list_blocks(SHARED_STREAM, self.shared_count)
            + self.list_blocks(index, self.unique_count)
        )

    def get_file_name(self, stream: int) -> str:
        name = f"storm-{self.seed}-{stream}"
        return f"{name}/file" if self.has_own_directories and stream >= 0 else name

    def set_fault_injection(self, is_enabled: bool) -> None:
        """Fault injection slows a host, so it is off during the timed replay."""
        for name in self.names:
            fault_directory = str(self.cluster.directory.resolve() / "faults" / name)
            self.cluster.set_option(name, "fault_directory", is_enabled and fault_directory)

    def drain_hosts(self) -> None:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(partial(run_command, HIVEFS, "drain"), self.mounts))

    def cut_power(self) -> None:
        self.cluster.run_cluster_command("power-cut", *self.names)
        self.cluster.run_cluster_command("heal", *self.names)
        self.cluster.run_cluster_command("stop", *self.names)  # Removes the dead mounts.
        for name in self.names:
            with open(self.cluster.directory / name / "journal", "rb") as journal:
                os.fsync(journal.fileno())
                os.posix_fadvise(journal.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            self.cluster.get_log_path(name).unlink()

    def fill_journals(self) -> None:
        self.cluster.run_cluster_command("stop", *self.names)
        self.set_fault_injection(True)
        self.cluster.run_cluster_command("start", *self.names)
        if 0 in self.indexes:
            descriptor = create_file(self.mounts[0] / self.get_file_name(STORED_STREAM))
            write_blocks(descriptor, self.list_blocks(STORED_STREAM, self.shared_count), BLOCK_SIZE)
        descriptors = []
        for index, mount in zip(self.indexes, self.mounts):
            path = mount / self.get_file_name(index)
            path.parent.mkdir(exist_ok=True)
            descriptors.append(create_file(path))
        self.drain_hosts()
        self.cluster.run_cluster_command("partition", *self.names)
        contents = map(self.list_host_blocks, self.indexes)
        with ThreadPoolExecutor(128) as executor:
            list(executor.map(partial(write_blocks, size=BLOCK_SIZE), descriptors, contents))
        self.cut_power()

    def interrupt_replay(self) -> None:
        """Slow links make sure that no replay has finished when the last host is mounted."""
        rate = f"--rate={self.unique_count * BLOCK_SIZE // SLOW_REPLAY_SECONDS}"
        self.cluster.run_cluster_command("partition", *self.names, rate)
        self.cluster.run_cluster_command("start", *self.names)
        time.sleep(1)
        self.cut_power()

    def wait_for_replay(self, name: str) -> float:
        """Returns the Unix time of the last commit in the replay of host `name`."""
        deadline = time.monotonic() + REPLAY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            log = self.cluster.get_log_path(name).read_text()
            if match := re.search(r"^(\S+ \S+) info: replayed \d+ records", log, re.MULTILINE):
                return datetime.fromisoformat(match[1]).timestamp()
            time.sleep(0.05)
        raise TimeoutError(f"{name} has not replayed after {REPLAY_TIMEOUT_SECONDS} s")

    def replay_journals(self, restart_seconds: int) -> list[float]:
        """Starts the hosts evenly over `restart_seconds`.

        Returns each host's seconds from the start of its process to its last commit.
        """
        self.set_fault_injection(False)
        start_time = time.monotonic()
        group_count = min(restart_seconds + 1, len(self.names))
        for second in range(group_count):
            time.sleep(max(0.0, start_time + second - time.monotonic()))
            self.cluster.run_cluster_command("start", *self.names[second::group_count])
        end_times = {name: self.wait_for_replay(name) for name in self.names}
        targets = json.loads(self.cluster.run_cluster_command("list", "--json"))["targets"]
        pids = {target["name"]: target.get("pid") for target in targets}
        return [end_times[name] - get_process_start_time(pids[name]) for name in self.names]

    def verify_files(self, host_count: int) -> None:
        """Each host reads the file of another one of all `host_count` storm hosts."""

        def verify_file(reader_index: int) -> None:
            index = (reader_index + host_count // 2) % host_count
            path = self.cluster.get_mount(reader_index) / self.get_file_name(index)
            verify_blocks(path, self.list_host_blocks(index), BLOCK_SIZE)

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(verify_file, self.indexes))

    def summarize_replay(self, replay_seconds: list[float]) -> Report:
        """`replay_seconds` has an entry for each storm host of every machine."""
        host_count = len(replay_seconds)
        names = {f"host-{index}" for index in range(host_count)}
        hosts = self.cluster.query_admin("host", "list")["hosts"]
        uploaded_bytes = sum(host["uploaded_bytes"] for host in hosts if host["name"] in names)
        missing_bytes = BLOCK_SIZE * (self.shared_count + host_count * self.unique_count)
        return {
            "journaled_gb": round(len(self.list_host_blocks(0)) * BLOCK_SIZE * host_count / 1e9, 2),
            "missing_gb": round(missing_bytes / 1e9, 2),
            "uploaded_over_missing": round(uploaded_bytes / missing_bytes, 3),
            "replay_seconds": compute_percentiles(replay_seconds),
        }


def assign_cores(role: str, pids: list[int], is_enabled: bool) -> None:
    """Confines the processes, and those that they start, to the share of the cores for `role`."""
    start, end = (round(fraction * len(CORES)) for fraction in CORE_SHARES[role])
    for pid in pids if is_enabled else []:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has ended, or belongs to io_uring.
                os.sched_setaffinity(int(thread.name), CORES[start:end])


def run_storm(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    storm = Storm(cluster, range(arguments.hosts), arguments)
    storm.fill_journals()
    bystander_pids = cluster.list_pids("host")[arguments.hosts :]
    assign_cores("node", cluster.list_pids("node"), arguments.separate_cores)
    assign_cores("bystander", [os.getpid(), *bystander_pids], arguments.separate_cores)
    with run_bystanders(cluster.list_mounts()[arguments.hosts :], 1) as samples:
        assign_cores("storm", [os.getpid()], arguments.separate_cores)
        time.sleep(BASELINE_SECONDS)
        start_time = time.time()
        election_count = cluster.count_logged_elections()
        if arguments.faults:
            storm.interrupt_replay()
            cluster.run_cluster_command("kill", "node-0")
        node_seconds = {pid: get_cpu_seconds(pid) for pid in cluster.list_pids("node")}
        replay_seconds = storm.replay_journals(arguments.restart_seconds)
        end_time = time.time()
        cpu_seconds = {
            "nodes": sum(get_cpu_seconds(pid) - start for pid, start in node_seconds.items()),
            "storm_hosts": sum(map(get_cpu_seconds, cluster.list_pids("host")[: arguments.hosts])),
        }
    report = compare_phases(samples, start_time, end_time)
    report["seconds"] = round(end_time - start_time, 1)
    report["cpu_seconds"] = {role: round(seconds, 1) for role, seconds in cpu_seconds.items()}
    cluster.run_cluster_command("start", "node-0")
    cluster.wait_until_healthy()
    report |= storm.summarize_replay(replay_seconds)
    storm.verify_files(arguments.hosts)
    report["election_count"] = cluster.count_logged_elections() - election_count
    peaks = [get_status_field(pid, "VmHWM") for pid in cluster.list_pids("node")]
    return report | {"node_peak_mib": max(peaks) // 1024} | cluster.check_consistency()


def add_data_arguments(
    parser: argparse.ArgumentParser, journal_mib: int, unique_percent: int
) -> None:
    parser.add_argument("--journal-mib", type=int, default=journal_mib)
    parser.add_argument("--unique-percent", type=int, default=unique_percent)
    parser.add_argument(
        "--own-directories", action="store_true", help="otherwise all files are in one directory"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--hosts", type=int, default=300, help="hosts that lose power")
    parser.add_argument("--bystanders", type=int, default=500, help="hosts that keep working")
    add_data_arguments(parser, journal_mib=16, unique_percent=50)
    parser.add_argument("--restart-seconds", type=int, default=0, help="0 starts all at once")
    parser.add_argument(
        "--faults", action="store_true", help="kill a node and cut the hosts' power during replay"
    )
    parser.add_argument(
        "--separate-cores",
        action="store_true",
        help="give nodes, bystanders and storm hosts their own cores, as on separate machines",
    )
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", f"--hosts={arguments.hosts + arguments.bystanders}"]
    flags.append(f"--journal-size={arguments.journal_mib}MiB")
    with start_cluster(arguments.directory, *flags) as cluster:
        print(json.dumps(run_storm(cluster, arguments)))


if __name__ == "__main__":
    main()
