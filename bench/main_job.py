#!/usr/bin/env python3
"""Runs the data rows of docs/reference/performance.md, and prints one JSON object for each.

Each row gets a new hivefs cluster with 4 hosts and default settings, unless --mounts names the
mount points of any filesystem.
"""

import argparse
import contextlib
import json
import os
import time
from dataclasses import dataclass
from pathlib import Path

from killed_jobs import run_killed_jobs
from local_cluster import (
    COMMAND_TIMEOUT_SECONDS,
    LocalCluster,
    Report,
    run_paused_mount_benchmark,
    start_cluster,
)

REPLICA_COUNT = 3
ROW_FLAGS = {
    "write-0": "--size={size}",
    "write-50": "--size={size} --duplicates=50",
    "write-80": "--size={size} --duplicates=80",
    "write-100": "--size={size} --duplicates=100",
    "stream-0": "--size={size} --streams=1",
    "stream-100": "--size={size} --streams=1 --duplicates=100",
    "mount-100": "--size={file_size} --streams=16 --one-mount --duplicates=100",
    "open-1": "--workload=open --streams=1",
    "open-16": "--workload=open --streams=16",
    "open-beside-writers": "--workload=open --streams=1 --writers=4",
    "fsync": "--workload=fsync",
    "frames": "--size={size} --streams=1 --file-size=8MiB --rename",
    "frames-private": "--size={size} --streams=1 --file-size=8MiB --rename --private",
    "hot-read": "--workload=hot-read --file-size={file_size}",
    "write-4k": "--size={small_size} --streams=1 --write-size=4KiB",
    "write-odd": "--size={file_size} --streams=1 --write-size=70001",
    "write-rdwr": "--size={file_size} --streams=1 --read-write",
    "write-header": "--size={file_size} --streams=1 --rewrite-header",
    "random-write": "--workload=fsync --writes-per-fsync=1024",
    "random-read": "--workload=random-read --file-size={file_size}",
    "mmap": "--workload=mmap --file-size={small_size}",
    "clone": "--workload=clone --file-size={file_size}",
}


@dataclass
class Target:
    mounts: list[Path]
    server_pids: list[int]
    client_pids: list[int]
    server_directory: Path | None
    cluster: LocalCluster | None = None


def wait_until_replicated(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        status = cluster.query_admin("status", check=False)
        copy_count = sum(node["chunk_count"] for node in status["nodes"])
        if copy_count == REPLICA_COUNT * status["chunk_count"] and status["repair_count"] == 0:
            return
    raise TimeoutError(f"the replicas differ after {COMMAND_TIMEOUT_SECONDS} s")


def evict_pages(directory: Path, mounts: list[Path]) -> None:
    """Evicts the files below `directory`, except those in `mounts`, from the page cache."""
    for entry in list(os.scandir(directory)):
        with contextlib.suppress(FileNotFoundError):
            if entry.is_dir(follow_symlinks=False) and Path(entry).resolve() not in mounts:
                evict_pages(Path(entry), mounts)
            elif entry.is_file(follow_symlinks=False):
                with open(entry, "rb") as file:
                    os.fdatasync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_row(flags: list[str], target: Target) -> Report:
    replication_seconds = 0.0

    def prepare_reads() -> None:
        nonlocal replication_seconds
        commit_time = time.monotonic()
        if target.cluster:
            wait_until_replicated(target.cluster)
        replication_seconds = time.monotonic() - commit_time
        if target.server_directory:
            evict_pages(target.server_directory, [mount.resolve() for mount in target.mounts])

    pid_flags = [f"--server-pids={pid}" for pid in target.server_pids]
    pid_flags += [f"--client-pids={pid}" for pid in target.client_pids]
    report = run_paused_mount_benchmark(
        target.mounts, prepare_reads, "--pregenerate", *flags, *pid_flags
    )
    if target.cluster and "logical_gb" in report:
        seconds = report["seconds"] + replication_seconds
        report["replicated_gb_per_second"] = round(report["logical_gb"] / seconds, 3)
    return report


def run_row_on_new_cluster(flags: list[str], arguments: argparse.Namespace) -> Report:
    cluster_flags = [f"--nodes={arguments.nodes}", "--hosts=4"]
    if arguments.slow_link:
        cluster_flags.append("--fault-injection")
    with start_cluster(arguments.directory, *cluster_flags) as cluster:
        pids = cluster.list_pids("node"), cluster.list_pids("host")
        target = Target(cluster.list_mounts(), *pids, cluster.directory, cluster)
        if arguments.slow_link:
            cluster.run_cluster_command("partition", "node-1", "--rate", arguments.slow_link)
            target.cluster = None  # The reads start while the slow node lacks its copies.
        with run_killed_jobs(target.mounts if arguments.kill_jobs else []) as job_report:
            report = run_row(flags, target)
        if arguments.slow_link:
            warnings = cluster.query_admin("status", check=False)["warnings"]
            report["warnings"] = [warning["message"] for warning in warnings]
            cluster.run_cluster_command("heal", "node-1")
        if arguments.slow_link or arguments.kill_jobs:
            report |= job_report | cluster.check_consistency()
        return report


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROW_FLAGS, default=list(ROW_FLAGS))
    parser.add_argument("--size", default="4608MiB", help="bytes per stream in the bulk rows")
    parser.add_argument("--file-size", default="1GiB", help="bytes in the single-file rows")
    parser.add_argument("--small-size", default="128MiB", help="bytes in write-4k and mmap")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=REPLICA_COUNT, help="three or more")
    parser.add_argument("--slow-link", metavar="RATE", help="bytes per second of one node's link")
    parser.add_argument(
        "--kill-jobs", action="store_true", help="also run jobs that are killed at random"
    )
    parser.add_argument("--mounts", nargs="+", type=Path, help="two or more; one stream each")
    parser.add_argument("--server-pids", nargs="*", type=int, default=[], help="with --mounts")
    parser.add_argument("--client-pids", nargs="*", type=int, default=[], help="with --mounts")
    parser.add_argument(
        "--server-directory", type=Path, help="with --mounts: files to evict before each read"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    for row in arguments.rows:
        flags = ROW_FLAGS[row].format_map(vars(arguments)).split()
        if arguments.mounts:
            pids = arguments.server_pids, arguments.client_pids
            report = run_row(flags, Target(arguments.mounts, *pids, arguments.server_directory))
        else:
            report = run_row_on_new_cluster(flags, arguments)
        print(json.dumps({"row": row} | report), flush=True)


if __name__ == "__main__":
    main()
