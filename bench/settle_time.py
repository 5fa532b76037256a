#!/usr/bin/env python3
"""Times `gc --wait` after nodes have missed copies, on a new local cluster, and prints JSON."""

import argparse
import json
import time
from pathlib import Path

from local_cluster import LocalCluster, Report, get_cpu_seconds, run_mount_benchmark, start_cluster

MIB = 1 << 20
RACK_COUNT = 3


def sum_cpu_seconds(cluster: LocalCluster) -> float:
    return sum(get_cpu_seconds(pid) for pid in cluster.list_pids("node"))


def measure_settling(arguments: argparse.Namespace, fault: str) -> Report:
    flags = [f"--nodes={arguments.nodes}", f"--racks={RACK_COUNT}", "--hosts=4"]
    flags += [f"--chunk-shards={32 * arguments.nodes}", f"--metadata-shards={8 * arguments.nodes}"]
    flags += ["--journal-size=128MiB", "--dead-node-timeout=1h", "--fault-injection"]
    with start_cluster(arguments.directory, *flags) as cluster:
        cluster.wait_until_healthy()
        rack = [f"node-{index}" for index in range(1, arguments.nodes, RACK_COUNT)]
        if fault == "rack":
            cluster.run_cluster_command("kill", *rack)
        else:
            cluster.run_cluster_command("partition", "node-1", "--rate=5MiB")
        sizes = [f"--size={arguments.size}", "--file-size=16MiB"]
        run_mount_benchmark(cluster.list_mounts(), *sizes, "--keep")
        cluster.run_cluster_command("heal", "node-1")
        for node in rack if fault == "rack" else ["node-1"]:
            cluster.run_cluster_command("partition", node, f"--rate={arguments.rate}")
        if fault == "rack":
            cluster.run_cluster_command("start", *rack)
        start_cpu_seconds = sum_cpu_seconds(cluster)
        start_time = time.monotonic()
        report = cluster.query_admin("gc", "--wait")
        seconds = time.monotonic() - start_time
        cpu_seconds = sum_cpu_seconds(cluster) - start_cpu_seconds
        cluster.run_cluster_command("heal", "node-*")
        status = cluster.query_admin("status", check=False)
        cluster.check_consistency()
        return {
            "seconds": round(seconds, 2),
            "cpu_seconds": round(cpu_seconds, 1),
            "distinct_mib": status["distinct_bytes"] // MIB,
            "stored_ratio": round(report["container_bytes"] / status["distinct_bytes"], 3),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--size", default="256MiB", help="bytes that each of four hosts writes")
    parser.add_argument("--rate", default="200MiB", help="of the link of each repairing node")
    parser.add_argument("--faults", nargs="+", choices=("link", "rack"), default=("link", "rack"))
    arguments = parser.parse_args()
    print(json.dumps({fault: measure_settling(arguments, fault) for fault in arguments.faults}))


if __name__ == "__main__":
    main()
