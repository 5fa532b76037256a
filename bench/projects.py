#!/usr/bin/env python3
"""Measures the cost of projects and quotas on local clusters, and prints one JSON object a row.

cost: bulk writes and small files, alternately in a pool without projects, and inside a project of
a second pool whose projects all have a limit.
overshoot: how far a writer at full speed exceeds a limit.
"""

import argparse
import errno
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import (
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    run_command,
    run_mount_benchmark,
    start_cluster,
)

MIB = 1 << 20
PROJECTS_PER_DIRECTORY = 100


def create_project(cluster: LocalCluster, name: str, path: str, max_size: str = "1P") -> None:
    cluster.query_admin("project", "create", name, path, f"--max-size={max_size}")


def get_node_cpu_seconds(cluster: LocalCluster) -> float:
    return sum(map(get_cpu_seconds, cluster.list_pids("node")))


def create_projects(cluster: LocalCluster, count: int) -> Report:
    """The last one is /work."""

    def create_numbered_project(index: int) -> None:
        create_project(cluster, f"p{index}", f"/shows/{index // PROJECTS_PER_DIRECTORY}/{index}")

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(create_numbered_project, range(count - 1)))
    create_project(cluster, "work", "/work")
    report: Report = {"projects_created_per_second": round(count / (time.monotonic() - start_time))}
    start_time = time.monotonic()
    assert len(cluster.query_admin("project", "list")["projects"]) == count
    report["list_seconds"] = round(time.monotonic() - start_time, 2)
    start_time = time.monotonic()
    cluster.query_admin("status")
    return report | {"status_seconds": round(time.monotonic() - start_time, 2)}


def measure_load(cluster: LocalCluster, arguments: argparse.Namespace, name: str) -> Report:
    """Runs the workloads in the directory `name` of the pool's root."""
    directories = [mount / name for mount in cluster.list_mounts()]
    start_time, start_seconds = time.monotonic(), get_node_cpu_seconds(cluster)
    run_command("cp", "-a", arguments.tree, directories[0] / f"tree-{time.time_ns()}")
    run_command(HIVEFS, "drain", cluster.get_mount(0))
    seconds = time.monotonic() - start_time
    cpu_seconds = get_node_cpu_seconds(cluster) - start_seconds
    entry_count = sum(1 for _ in arguments.tree.rglob("*"))
    flags = [f"--size={arguments.size}", "--duplicates=80", "--pregenerate"]
    flags += [f"--server-pids={','.join(map(str, cluster.list_pids('node')))}"]
    flags += [f"--client-pids={','.join(map(str, cluster.list_pids('host')))}"]
    bulk = run_mount_benchmark(directories, *flags)
    return {
        "files_per_second": round(entry_count / seconds),
        "node_cpu_us_per_file": round(1e6 * cpu_seconds / entry_count),
        "bulk_gb_per_second": bulk["committed_gb_per_second"],
        "node_cpu_seconds_per_gb": bulk["server_cpu_seconds_per_gb"],
        "host_cpu_seconds_per_gb": bulk["client_cpu_seconds_per_gb"],
    }


def measure_cost(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    report = create_projects(cluster, arguments.projects)
    with start_cluster(arguments.directory, *arguments.cluster_flags) as plain_cluster:
        (plain_cluster.get_mount(0) / "work").mkdir()
        clusters = {"without": plain_cluster, "with": cluster}
        for name, each in clusters.items():
            each.query_admin("gc", "--wait")
            start_seconds = get_node_cpu_seconds(each)
            time.sleep(1)
            report[f"idle_node_cores_{name}"] = round(get_node_cpu_seconds(each) - start_seconds, 2)
        for _ in range(arguments.repeats):
            for name, each in clusters.items():
                for key, value in measure_load(each, arguments, "work").items():
                    report.setdefault(f"{key}_{name}", []).append(value)
    return dict(sorted(report.items()))


def measure_overshoot(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    """The data is one repeated block, so the writer is as fast as a mount permits."""
    block, limit_count, excess_seconds, rates = os.urandom(MIB), 256, [], []
    for index in range(arguments.repeats):
        create_project(cluster, f"p{index}", f"/p{index}", f"{limit_count}M")
        times = [time.monotonic()]
        with open(cluster.get_mount(0) / f"p{index}/file", "wb", buffering=0) as file:
            try:
                while file.write(block):
                    times.append(time.monotonic())
            except OSError as error:
                if error.errno != errno.EDQUOT:
                    raise
        excess_seconds.append(round(times[-1] - times[limit_count], 2))
        rates.append(round((len(times) - 1) * MIB / (times[-1] - times[0]) / 1e9, 2))
    return {"overshoot_seconds": excess_seconds, "gb_per_second": rates}


ROWS = {"cost": measure_cost, "overshoot": measure_overshoot}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--projects", type=int, default=10000, help="in the cost row")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--size", default="512MiB", help="bytes per stream in the cost row")
    parser.add_argument("--tree", type=Path, default=Path("/usr/include"), help="small files")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each measurement")
    parser.add_argument("cluster_flags", nargs="*", help="of `cluster up`, after --")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.cluster_flags = arguments.cluster_flags or ["--hosts=4", "--journal-size=256MiB"]
    for row in arguments.rows:
        with start_cluster(arguments.directory, *arguments.cluster_flags) as cluster:
            print(json.dumps({"row": row} | ROWS[row](cluster, arguments)), flush=True)


if __name__ == "__main__":
    main()
