#!/usr/bin/env python3
"""Measures a saturated pool's rate and its slow marks, after some nodes have lost throughput.

Each case is RESOURCE:COUNT:RATE, as in link:2:119MiB or disk:1:30MiB, and gets a new cluster.
Four mounts write new data and delete it again, so a run of any length needs little space.
"""

import argparse
import multiprocessing
import os
import re
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from typing import cast

from local_cluster import LocalCluster, start_cluster

MIB = 1 << 20
HOST_COUNT = 4
INTERVAL_SECONDS = 5


def write_files(directory: Path, written_mib: "Synchronized[int]") -> None:
    directory.mkdir()
    block = bytearray(os.urandom(4 * MIB))
    while True:
        with (directory / "new").open("wb", buffering=0) as file:
            for _ in range(16):
                memoryview(block).cast("Q")[::1024] = memoryview(os.urandom(4096)).cast("Q")
                file.write(block)
                with written_mib.get_lock():
                    written_mib.value += 4
        (directory / "new").replace(directory / "old")


def limit_nodes(cluster: LocalCluster, resource: str, nodes: list[str], rate: str) -> None:
    if resource == "link":
        cluster.run_cluster_command("partition", *nodes, f"--rate={rate}")
    else:
        cluster.run_cluster_command("disk-fault", *nodes, f"--write-rate={rate}")


def measure_rate(written_mib: "Synchronized[int]") -> int:
    start_time, start_mib = time.monotonic(), written_mib.value
    time.sleep(INTERVAL_SECONDS)
    return round((written_mib.value - start_mib) / (time.monotonic() - start_time))


def list_marked_nodes(cluster: LocalCluster, node_count: int) -> list[str]:
    """Has a node once for each of its marks."""
    logs = [cluster.get_log_path(f"node-{index}").read_text() for index in range(node_count)]
    return sorted(re.findall(r"node-(\d+) is now marked as slow", "".join(logs)))


def measure_case(case: str, arguments: argparse.Namespace) -> str:
    resource, count, rate = case.split(":")
    flags = [f"--nodes={arguments.nodes}", "--racks=3", f"--hosts={HOST_COUNT}"]
    flags += ["--fault-injection", "--journal-size=64MiB", "--gc-interval=1s"]
    with start_cluster(arguments.directory, *flags, *arguments.cluster_flags) as cluster:
        if arguments.node_rate:
            nodes = [f"node-{index}" for index in range(arguments.nodes)]
            limit_nodes(cluster, resource, nodes, arguments.node_rate)
        written_mib = cast("Synchronized[int]", multiprocessing.Value("q"))
        writers = [
            multiprocessing.Process(
                target=write_files, args=(cluster.get_mount(index) / str(index), written_mib)
            )
            for index in range(HOST_COUNT)
        ]
        try:
            for writer in writers:
                writer.start()
            time.sleep(2)
            healthy_rate = measure_rate(written_mib)
            if slow_nodes := [f"node-{index + 1}" for index in range(int(count))]:
                limit_nodes(cluster, resource, slow_nodes, rate)
            interval_count = arguments.seconds // INTERVAL_SECONDS
            rates = [measure_rate(written_mib) for _ in range(interval_count)]
        finally:
            for writer in writers:
                writer.kill()
        marked_nodes = list_marked_nodes(cluster, arguments.nodes)
    healthy_share = healthy_rate * (1 - int(count) / arguments.nodes)
    share = sum(rates[1:]) / len(rates[1:]) / healthy_share
    return f"{case} MiB/s={healthy_rate} later={rates} marks={marked_nodes} share={share:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["link:2:119MiB"])
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--node-rate", help="limits the same resource of the healthy nodes")
    parser.add_argument("--seconds", type=int, default=20, help="after the fault; at least 10")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("cluster_flags", nargs="*", help="after --: flags of `cluster up`")
    arguments = parser.parse_args()
    for case in arguments.cases:
        print(measure_case(case, arguments), flush=True)


if __name__ == "__main__":
    main()
