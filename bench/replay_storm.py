#!/usr/bin/env python3
"""Restarts many hosts with full journals while others keep working, and prints JSON.

Each storm host fsyncs data while it is partitioned, and then loses power. A quarter of that data is
already in the hive, a quarter is the same on all storm hosts, and half is unique. Another host
verifies every byte, and the run ends with a clean `fsck --deep`.
"""

import argparse
import json
import random
import re
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from local_cluster import HIVEFS, LocalCluster, Report, get_status_field, run_command, start_cluster
from stamped_files import (
    BlockId,
    compute_percentiles,
    create_file,
    verify_blocks,
    wait_until_visible,
    write_blocks,
)

JOURNAL_FILL_FRACTION = 0.85
BLOCKS_PER_MIB = 4
BLOCK_SIZE = (1 << 20) // BLOCKS_PER_MIB
STORED_STREAM, SHARED_STREAM = -1, -3
BYSTANDER_FILE_SIZE = 32 << 10
BYSTANDERS_PER_PROCESS = 32
BASELINE_SECONDS = 5
SLOW_REPLAY_SECONDS = 60

# The start time, and the seconds for each of MEASURES.
Sample = tuple[float, float, float, float]
MEASURES = ("write_and_fsync_ms", "visibility_lag_ms", "read_ms")


def run_bystander(mounts: list[Path], index: int, stop_path: Path) -> list[Sample]:
    """About once a second, writes a file on one of `mounts` and reads it on the next."""
    samples: list[Sample] = []
    while not stop_path.exists():
        time.sleep(random.uniform(0, 2))
        name = f"bystanders-{index // BYSTANDERS_PER_PROCESS}/{index}-{len(samples)}"
        block_ids = [(int(mounts[index].name), len(samples))]
        descriptor = create_file(mounts[index] / name)
        start_time = time.monotonic()
        write_blocks(descriptor, block_ids, BYSTANDER_FILE_SIZE)
        fsync_time = time.monotonic()
        path = mounts[(index + 1) % len(mounts)] / name
        lag = wait_until_visible(path, BYSTANDER_FILE_SIZE, fsync_time)
        verify_blocks(path, block_ids, BYSTANDER_FILE_SIZE)
        read_seconds = time.monotonic() - fsync_time - lag
        samples.append((start_time, fsync_time - start_time, lag, read_seconds))
    return samples


def run_bystander_group(mounts: list[Path], first_index: int, stop_path: Path) -> list[Sample]:
    (mounts[first_index] / f"bystanders-{first_index // BYSTANDERS_PER_PROCESS}").mkdir()
    indexes = range(first_index, min(first_index + BYSTANDERS_PER_PROCESS, len(mounts)))
    with ThreadPoolExecutor(len(indexes)) as executor:
        groups = executor.map(lambda index: run_bystander(mounts, index, stop_path), indexes)
        return [sample for group in groups for sample in group]


class Storm:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.mounts = cluster.list_mounts()[: arguments.hosts]
        self.names = [f"host-{index}" for index in range(arguments.hosts)]
        self.quarter_count = int(arguments.journal_mib * BLOCKS_PER_MIB * JOURNAL_FILL_FRACTION / 4)

    def list_blocks(self, *streams: int) -> list[BlockId]:
        return [
            (stream, quarter * self.quarter_count + index)
            for quarter, stream in enumerate(streams)
            for index in range(self.quarter_count)
        ]

    def list_host_blocks(self, index: int) -> list[BlockId]:
        return self.list_blocks(STORED_STREAM, SHARED_STREAM, index, index)

    def drain_hosts(self) -> None:
        for mount in self.mounts:
            run_command(HIVEFS, "drain", mount)

    def fill_journals(self) -> None:
        stored_blocks = self.list_blocks(STORED_STREAM)
        write_blocks(create_file(self.mounts[0] / "stored"), stored_blocks, BLOCK_SIZE)
        descriptors = [create_file(mount / f"storm-{mount.name}") for mount in self.mounts]
        self.drain_hosts()
        self.cluster.run_cluster_command("partition", *self.names)
        contents = map(self.list_host_blocks, range(len(self.mounts)))
        with ThreadPoolExecutor(128) as executor:
            list(executor.map(partial(write_blocks, size=BLOCK_SIZE), descriptors, contents))
        self.cluster.run_cluster_command("power-cut", *self.names)
        self.cluster.run_cluster_command("heal", *self.names)

    def interrupt_replay(self) -> None:
        """Slow links make sure that no replay has finished when the last host is mounted."""
        rate = f"--rate={(self.arguments.journal_mib << 20) // SLOW_REPLAY_SECONDS}"
        self.cluster.run_cluster_command("partition", *self.names, rate)
        self.cluster.run_cluster_command("start", *self.names)
        time.sleep(1)
        self.cluster.run_cluster_command("power-cut", *self.names)
        self.cluster.run_cluster_command("heal", *self.names)
        self.cluster.run_cluster_command("kill", "node-0")

    def restart_hosts(self) -> None:
        if self.arguments.faults:
            self.interrupt_replay()
        start_time = time.monotonic()
        group_count = min(self.arguments.restart_seconds + 1, len(self.names))
        for second in range(group_count):
            time.sleep(max(0.0, start_time + second - time.monotonic()))
            self.cluster.run_cluster_command("start", *self.names[second::group_count])
        self.drain_hosts()

    def verify_host(self, index: int) -> None:
        path = self.mounts[index - 1] / f"storm-{index}"
        verify_blocks(path, self.list_host_blocks(index), BLOCK_SIZE)

    def search_logs(self, role: str, pattern: str) -> list[str]:
        paths = self.cluster.directory.glob(f"logs/{role}-*.log")
        return [match for path in paths for match in re.findall(pattern, path.read_text())]

    def summarize_replay(self) -> Report:
        hosts = self.cluster.query_admin("host", "list")["hosts"]
        statuses = [host for host in hosts if host["name"] in self.names]
        quarter_size = self.quarter_count * BLOCK_SIZE
        missing_bytes = quarter_size * (1 + 2 * len(self.names))
        replay_times = list(map(int, self.search_logs("host", r"replayed \d+ records in (\d+) ms")))
        peaks = [get_status_field(pid, "VmHWM") for pid in self.cluster.list_pids("node")]
        return {
            "journaled_gb": round(4 * quarter_size * len(self.names) / 1e9, 2),
            "missing_gb": round(missing_bytes / 1e9, 2),
            "uploaded_over_missing": round(
                sum(status["uploaded_bytes"] for status in statuses) / missing_bytes, 3
            ),
            "replay_seconds": compute_percentiles(replay_times, 0.001),
            "node_peak_mib": max(peaks) // 1024,
        }


def run_storm(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    storm = Storm(cluster, arguments)
    storm.fill_journals()
    bystanders = cluster.list_mounts()[arguments.hosts :]
    first_indexes = range(0, len(bystanders), BYSTANDERS_PER_PROCESS)
    stop_path = cluster.directory / "stop"
    election_count = len(storm.search_logs("node", "leads shard"))
    with ProcessPoolExecutor(len(first_indexes) + 1) as executor:
        groups = [
            executor.submit(run_bystander_group, bystanders, index, stop_path)
            for index in first_indexes
        ]
        try:
            time.sleep(BASELINE_SECONDS)
            start_time = time.monotonic()
            storm.restart_hosts()
            report: Report = {"seconds": round(time.monotonic() - start_time, 1)}
        finally:
            stop_path.touch()
        samples = [sample for group in groups for sample in group.result()]
    report["election_count"] = len(storm.search_logs("node", "leads shard")) - election_count
    for phase, is_storm in (("bystanders_before", False), ("bystanders_during", True)):
        selected = [sample for sample in samples if (sample[0] >= start_time) == is_storm]
        report[phase] = {
            measure: compute_percentiles([sample[1 + index] for sample in selected], 1000)
            for index, measure in enumerate(MEASURES)
        }
    cluster.run_cluster_command("start", "node-0")
    cluster.wait_until_healthy()
    report |= storm.summarize_replay()
    with ThreadPoolExecutor(8) as verifiers:
        list(verifiers.map(storm.verify_host, range(arguments.hosts)))
    return report | cluster.check_consistency()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--hosts", type=int, default=300, help="hosts that lose power")
    parser.add_argument("--bystanders", type=int, default=500, help="hosts that keep working")
    parser.add_argument("--journal-mib", type=int, default=16)
    parser.add_argument("--restart-seconds", type=int, default=0, help="0 starts all at once")
    parser.add_argument(
        "--faults", action="store_true", help="kill a node and cut the hosts' power during replay"
    )
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", f"--hosts={arguments.hosts + arguments.bystanders}"]
    flags += [f"--journal-size={arguments.journal_mib}MiB", "--fault-injection"]
    with start_cluster(arguments.directory, *flags) as cluster:
        print(json.dumps(run_storm(cluster, arguments)))


if __name__ == "__main__":
    main()
