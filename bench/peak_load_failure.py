#!/usr/bin/env python3
"""Kills or pauses one of three nodes while four mounts write at full speed, and prints JSON.

Meanwhile a fifth mount runs 4 KiB writes with fsync, and a sixth reads an uncached file.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, Report, run_mount_benchmark, start_cluster

BLOCK_SIZE = 1 << 20
BLOCK_COUNT = 400
READ_INTERVAL_SECONDS = 0.01
FAULT_DELAY_SECONDS = 1.5


def measure_longest_read(path: Path, blocks: list[bytes]) -> float:
    longest_seconds = 0.0
    with open(path, "rb") as file:
        for expected in blocks:
            start_time = time.monotonic()
            if file.read(BLOCK_SIZE) != expected:
                raise ValueError(f"{path} differs before offset {file.tell()}")
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
            time.sleep(READ_INTERVAL_SECONDS)
    return longest_seconds


def measure_fault(cluster: LocalCluster, fault: str, size: str) -> Report:
    mounts = cluster.list_mounts()
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
    with open(mounts[0] / "file", "wb") as file:
        file.writelines(blocks)
    write_flags = ["--duplicates=80", "--library-size=64MiB", f"--size={size}"]
    fsync_flags = ["--workload=fsync", "--file-size=1MiB"]
    with ThreadPoolExecutor(3) as executor:
        writes = executor.submit(run_mount_benchmark, mounts[:4], *write_flags)
        fsyncs = executor.submit(run_mount_benchmark, mounts[4:], *fsync_flags)
        reads = executor.submit(measure_longest_read, mounts[5] / "file", blocks)
        time.sleep(FAULT_DELAY_SECONDS)
        cluster.run_cluster_command(fault, "node-0")
    if writes.result()["seconds"] < FAULT_DELAY_SECONDS:
        raise SystemExit(f"the writes may have ended before the fault: raise --size above {size}")
    return {
        "fsync_p99_ms": fsyncs.result()["write_and_fsync_ms"]["p99"],
        "longest_fsync_ms": fsyncs.result()["write_and_fsync_ms"]["max"],
        "committed_gb_per_second": writes.result()["committed_gb_per_second"],
        "longest_read_ms": round(1000 * reads.result()),
        "longest_lag_ms": round(writes.result()["visibility_lag_ms"]["max"]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["kill", "pause"])
    parser.add_argument("--size", default="1536MiB", help="bytes that each of four mounts writes")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    arguments = parser.parse_args()
    with start_cluster(arguments.directory, "--hosts=6") as cluster:
        print(json.dumps(measure_fault(cluster, arguments.fault, arguments.size)))


if __name__ == "__main__":
    main()
