#!/usr/bin/env python3
"""Measures how long commits stall when a node is killed or paused while all hosts write."""

import argparse
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from local_cluster import HIVEFS, LocalCluster, run_command, start_cluster

DIRECTORY_COUNT = 16
FAULT_SECONDS = 4
FILE_INTERVAL_SECONDS = 0.1


def commit_files(
    cluster: LocalCluster, host: int, file_size: int, stop_event: Event
) -> list[tuple[float, float]]:
    """Writes and drains one new file after another. Returns each one's start and end time."""
    mount = cluster.directory / "mnt" / str(host)
    intervals = []
    for index in itertools.cycle(range(DIRECTORY_COUNT)):
        start_time = time.monotonic()
        directory = mount / f"{host}-{index}"
        directory.mkdir(exist_ok=True)
        (directory / "file").write_bytes(os.urandom(file_size))
        run_command(HIVEFS, "drain", mount)
        intervals.append((start_time, time.monotonic()))
        if stop_event.wait(start_time + FILE_INTERVAL_SECONDS - time.monotonic()):
            break
    return intervals


def measure_faults(cluster: LocalCluster, host_count: int, file_size: int) -> None:
    stop_event = Event()
    faults = []
    with ThreadPoolExecutor(host_count) as executor:
        writers = [
            executor.submit(commit_files, cluster, host, file_size, stop_event)
            for host in range(host_count)
        ]
        try:
            time.sleep(2)
            for (fault, repair), node in itertools.product(
                [("kill", "start"), ("pause", "resume")], ["node-0", "node-1", "node-2"]
            ):
                fault_time = time.monotonic()
                cluster.run_cluster_command(fault, node)
                time.sleep(FAULT_SECONDS)
                repair_time = time.monotonic()
                cluster.run_cluster_command(repair, node)
                cluster.wait_until_healthy()
                time.sleep(2)
                faults.append((f"{fault} {node}", fault_time, repair_time))
                faults.append((f"{repair} {node}", repair_time, time.monotonic()))
        finally:
            stop_event.set()
    intervals = [interval for writer in writers for interval in writer.result()]
    for name, begin, end in faults:
        longest = max(stop - start for start, stop in intervals if start < end and stop > begin)
        print(f"{name:14} longest commit {longest:.2f} s in the next {end - begin:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the temporary cluster")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--file-size", type=int, default=1 << 19, help="bytes, 10 files/s per host")
    options = parser.parse_args()
    flags = ("--nodes", options.nodes, "--hosts", options.hosts, "--journal-size", "64MiB")
    with start_cluster(options.directory, *flags) as cluster:
        measure_faults(cluster, options.hosts, options.file_size)
        cluster.check_consistency()


if __name__ == "__main__":
    main()
