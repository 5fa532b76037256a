#!/usr/bin/env python3
"""Measures how soon a pool serves again after nodes have restarted while another is dead.

The clock runs from the start command until one host has committed new files in many directories,
and another host has verified them.
"""

import argparse
import os
import time
from pathlib import Path

from local_cluster import HIVEFS, LocalCluster, run_command, start_cluster

DIRECTORY_COUNT = 64
FILE_SIZE = 256 * 1024


def commit_and_verify_files(cluster: LocalCluster) -> None:
    contents = {f"{index}/file": os.urandom(FILE_SIZE) for index in range(DIRECTORY_COUNT)}
    for name, content in contents.items():
        path = cluster.get_mount(0) / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    run_command(HIVEFS, "drain", cluster.get_mount(0))
    for name, content in contents.items():
        if (cluster.get_mount(1) / name).read_bytes() != content:
            raise SystemExit(f"{name} differs on the second mount")


def measure_start(cluster: LocalCluster, targets: list[str]) -> float:
    start_time = time.monotonic()
    cluster.run_cluster_command("start", *targets)
    commit_and_verify_files(cluster)
    return round(time.monotonic() - start_time, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=12, help="five or more, in three racks")
    arguments = parser.parse_args()
    survivors = [f"node-{index}" for index in range(1, arguments.nodes)]
    flags = ("--nodes", arguments.nodes, "--racks=3", "--fault-injection", "--journal-size=64MiB")
    with start_cluster(arguments.directory, *flags) as cluster:
        commit_and_verify_files(cluster)
        cluster.run_cluster_command("power-cut", "*")
        print("site power cut, all return:", measure_start(cluster, ["*"]), "s", flush=True)
        cluster.run_cluster_command("power-cut", "*")
        print("site power cut:", measure_start(cluster, [*survivors, "host-*"]), "s", flush=True)
        cluster.run_cluster_command("start", "node-0")
        cluster.wait_until_healthy()
        cluster.run_cluster_command("kill", "node-0")
        durations = []
        for node in survivors:
            cluster.run_cluster_command("kill", node)
            durations.append(measure_start(cluster, [node]))
        print(f"rolling restart: {min(durations)} to {max(durations)} s for each node")


if __name__ == "__main__":
    main()
