#!/usr/bin/env python3
"""Offers a local hive multiples of the write load that it can take, and prints JSON.

A quarter of the hosts first write without pause, which gives the peak. Then all hosts are paced to
offer each multiple of it. All data is new. Another host verifies every byte, and each step ends
with a clean `fsck --deep`.
"""

import argparse
import json
import shutil
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from local_cluster import HIVEFS, LocalCluster, Report, get_status_field, run_command, start_cluster
from stamped_files import (
    BLOCK_SIZE,
    BlockId,
    compute_percentiles,
    create_file,
    verify_blocks,
    wait_until_visible,
    write_blocks,
)

BLOCKS_PER_FILE = 4
FILE_SIZE = BLOCKS_PER_FILE * BLOCK_SIZE


@dataclass
class Writer:
    stream: int
    directory: Path
    reader_directory: Path  # The same directory on another host.
    start_time: float
    end_time: float
    bytes_per_second: float

    def list_blocks(self, file_index: int) -> list[BlockId]:
        first_index = file_index * BLOCKS_PER_FILE
        return [(self.stream, first_index + index) for index in range(BLOCKS_PER_FILE)]

    def write_files(self) -> list[float]:
        """Returns the visibility lag of each file."""
        self.directory.mkdir()
        lags: list[Future[float]] = []
        with ThreadPoolExecutor(1) as observer:
            while True:
                index = len(lags)
                due_time = self.start_time + index * FILE_SIZE / self.bytes_per_second
                if max(due_time, time.monotonic()) >= self.end_time:
                    return [lag.result() for lag in lags]
                time.sleep(max(0.0, due_time - time.monotonic()))
                write_blocks(create_file(self.directory / str(index)), self.list_blocks(index))
                path = self.reader_directory / str(index)
                lags.append(observer.submit(wait_until_visible, path, FILE_SIZE, time.monotonic()))

    def verify_and_remove_files(self, file_count: int) -> None:
        for index in range(file_count):
            verify_blocks(self.reader_directory / str(index), self.list_blocks(index))
        shutil.rmtree(self.directory)
        run_command(HIVEFS, "drain", self.directory.parent)


def offer_load(cluster: LocalCluster, host_count: int, seconds: float, rate: float) -> Report:
    mounts = cluster.list_mounts()
    start_time = time.monotonic() + 1
    writers = []
    for index in range(host_count):
        stream = time.monotonic_ns()
        directories = mounts[index] / str(stream), mounts[index - 1] / str(stream)
        times = start_time, start_time + seconds
        writers.append(Writer(stream, *directories, *times, rate / host_count))
    with ProcessPoolExecutor(host_count) as executor:
        lags = list(executor.map(Writer.write_files, writers))
        elapsed_seconds = max(seconds, time.monotonic() - start_time)
        file_counts = [len(host_lags) for host_lags in lags]
        peaks = [get_status_field(pid, "VmHWM") for pid in cluster.list_pids("node")]
        list(executor.map(Writer.verify_and_remove_files, writers, file_counts))
    cluster.check_consistency()
    return {
        "committed_gb_per_second": round(sum(file_counts) * FILE_SIZE / elapsed_seconds / 1e9, 3),
        "min_over_mean_host_share": round(min(file_counts) * host_count / sum(file_counts), 2),
        "visibility_lag_seconds": compute_percentiles([lag for group in lags for lag in group]),
        "node_peak_mib": max(peaks) // 1024,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--journal-size", default="256MiB")
    parser.add_argument("--seconds", type=float, default=10, help="of each step")
    parser.add_argument("--load-factors", type=float, nargs="+", default=[1, 2])
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", f"--hosts={arguments.hosts}"]
    flags.append(f"--journal-size={arguments.journal_size}")
    with start_cluster(arguments.directory, *flags) as cluster:
        peak = offer_load(cluster, max(1, arguments.hosts // 4), arguments.seconds, float("inf"))
        report = {"peak": peak}
        for factor in arguments.load_factors:
            rate = factor * peak["committed_gb_per_second"] * 1e9
            report[f"{factor:g}x"] = offer_load(cluster, arguments.hosts, arguments.seconds, rate)
        print(json.dumps(report))


if __name__ == "__main__":
    main()
