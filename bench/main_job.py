#!/usr/bin/env python3
"""Runs the data rows of docs/performance.md, and prints one JSON object for each.

Each row gets a new hivefs cluster of 3 nodes and 4 hosts on default settings, unless --mounts names
four mount points of any filesystem.
"""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path

from local_cluster import run_mount_benchmark, start_cluster

ROW_FLAGS = {
    "write-0": "--size={size}",
    "write-50": "--size={size} --duplicates=50",
    "write-80": "--size={size} --duplicates=80",
    "write-100": "--size={size} --duplicates=100",
    "stream-0": "--size={size} --streams=1",
    "stream-100": "--size={size} --streams=1 --duplicates=100",
    "fsync": "--workload=fsync",
    "frames": "--size=768MiB --streams=1 --file-size=8MiB --segment-size=8MiB --rename",
    "hot-read": "--workload=hot-read --file-size=1GiB",
    "write-4k": "--size=128MiB --streams=1 --write-size=4KiB",
    "write-odd": "--size=512MiB --streams=1 --write-size=70001",
}


def run_row(
    row: str, size: str, mounts: Sequence[Path], server_pids: list[int], client_pids: list[int]
) -> None:
    flags = ROW_FLAGS[row].format(size=size).split()
    for flag, pids in (("--server-pids", server_pids), ("--client-pids", client_pids)):
        flags += [f"{flag}={pid}" for pid in pids]
    print(json.dumps({"row": row} | run_mount_benchmark(mounts, *flags)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROW_FLAGS, default=list(ROW_FLAGS))
    parser.add_argument("--size", default="4608MiB", help="bytes per stream in the write rows")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--mounts", nargs=4, type=Path)
    parser.add_argument("--server-pids", nargs="*", type=int, default=[], help="with --mounts")
    parser.add_argument("--client-pids", nargs="*", type=int, default=[], help="with --mounts")
    arguments = parser.parse_args()
    for row in arguments.rows:
        if arguments.mounts:
            pids = arguments.server_pids, arguments.client_pids
            run_row(row, arguments.size, arguments.mounts, *pids)
            continue
        with start_cluster(arguments.directory, "--hosts=4") as cluster:
            pids = cluster.list_pids("node"), cluster.list_pids("host")
            run_row(row, arguments.size, cluster.list_mounts(), *pids)


if __name__ == "__main__":
    main()
