#!/usr/bin/env python3
"""Measures the slowest requests of a pool at peak load, before and during one fault. Prints JSON.

Four mounts write at full speed, and four more each write a small file and read their neighbour's.
Each fault gets a new cluster, whose data is verified and must pass `fsck --deep`.
"""

import argparse
import contextlib
import json
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

from bystanders import run_bystanders, summarize_samples
from local_cluster import LocalCluster, Report, run_mount_benchmark, start_cluster

BULK_FLAGS = ("--duplicates=80", "--library-size=64MiB", "--file-size=64MiB", "--size=64GiB")
BYSTANDER_PAUSE_SECONDS = 0.01
RESTART_INTERVAL_SECONDS = 5


@contextlib.contextmanager
def repeat_in_background(function: Callable[[], object]) -> Iterator[None]:
    stop_event = threading.Event()

    def repeat() -> None:
        while not stop_event.is_set():
            function()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@contextlib.contextmanager
def degrade_links(cluster: LocalCluster, *, nodes: list[str], flag: str) -> Iterator[None]:
    cluster.run_cluster_command("partition", *nodes, flag)
    yield
    cluster.run_cluster_command("heal", *nodes)


@contextlib.contextmanager
def slow_down_disks(cluster: LocalCluster, *, nodes: list[str]) -> Iterator[None]:
    cluster.run_cluster_command("disk-fault", *nodes, "--write-rate=25MiB")
    yield
    cluster.run_cluster_command("disk-fault", *nodes)


def slow_down_processors(cluster: LocalCluster, *, count: int) -> AbstractContextManager[None]:
    """Lets `count` nodes run for a fifth of the time."""
    pids = cluster.list_pids("node")[1 : 1 + count]

    def run_cycle() -> None:
        for number, seconds in ((signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.01)):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)

    return repeat_in_background(run_cycle)


def restart_node(cluster: LocalCluster, *, command: str) -> AbstractContextManager[None]:
    def run_cycle() -> None:
        cluster.run_cluster_command(command, "node-1")
        cluster.run_cluster_command("start", "node-1")
        time.sleep(RESTART_INTERVAL_SECONDS)

    return repeat_in_background(run_cycle)


def flood_with_small_files(cluster: LocalCluster) -> AbstractContextManager[None]:
    flags = ("--streams=32", "--file-size=1KiB", "--size=1MiB", "--max-seconds=2", "--keep")
    return repeat_in_background(partial(run_mount_benchmark, [cluster.get_mount(8)] * 2, *flags))


FAULTS: dict[str, Callable[[LocalCluster], AbstractContextManager[None]]] = {
    "delay": partial(degrade_links, nodes=["node-1"], flag="--delay-ms=40"),
    "slow-link": partial(degrade_links, nodes=["node-1"], flag="--rate=25MiB"),
    "two-slow-links": partial(degrade_links, nodes=["node-1", "node-2"], flag="--rate=25MiB"),
    "slow-disk": partial(slow_down_disks, nodes=["node-1"]),
    "two-slow-disks": partial(slow_down_disks, nodes=["node-1", "node-2"]),
    "slow-processor": partial(slow_down_processors, count=1),
    "two-slow-processors": partial(slow_down_processors, count=2),
    "restarts": partial(restart_node, command="stop"),
    "crashes": partial(restart_node, command="kill"),
    "flood": flood_with_small_files,
}


def measure_phase(cluster: LocalCluster, seconds: int) -> Report:
    mounts = cluster.list_mounts()
    with run_bystanders(mounts[4:8], BYSTANDER_PAUSE_SECONDS) as samples:
        bulk = run_mount_benchmark(mounts[:4], *BULK_FLAGS, f"--max-seconds={seconds}", "--keep")
    start_time = bulk["start_unix_seconds"]
    summary = summarize_samples([s for s in samples if 0 <= s[0] - start_time < bulk["seconds"]])
    return {
        "gb_per_second": round(bulk["committed_gb_per_second"], 2),
        "bulk_lag_p99_ms": round(bulk["visibility_lag_ms"]["p99"]),
        "small_lag_p99_ms": round(summary["visibility_lag_ms"]["p99"]),
        "small_read_p99_ms": round(summary["read_ms"]["p99"]),
    }


def measure_fault(fault: str, arguments: argparse.Namespace) -> Report:
    """Gives each figure for the healthy pool, the fault's start, and the time after that."""
    flags = [f"--nodes={arguments.nodes}", "--racks=3", "--hosts=9", "--fault-injection"]
    flags += ["--journal-size=256MiB", *arguments.cluster_flags]
    with start_cluster(arguments.directory, *flags) as cluster:
        phases = [measure_phase(cluster, arguments.seconds)]
        with FAULTS[fault](cluster):
            phases += [measure_phase(cluster, arguments.seconds) for _ in range(2)]
            warnings = cluster.query_admin("status", check=False)["warnings"]
        cluster.check_consistency()
    report = {key: [phase[key] for phase in phases] for key in phases[0]}
    return report | {"warnings": sorted({warning["code"] for warning in warnings})}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=4, help="of writing in each phase")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("cluster_flags", nargs="*", help="after --: flags of `cluster up`")
    arguments = parser.parse_args()
    for fault in arguments.faults:
        print(fault, json.dumps(measure_fault(fault, arguments), separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
