#!/usr/bin/env python3
"""Compares an erasure code with three replicas on 12 nodes, and prints one JSON object for each.

Rates are in GB/s and CPU times in s/GB, except for random reads: reads/s and ms for each read.
"""

import argparse
import contextlib
import functools
import json
import mmap
import os
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import HIVEFS, LocalCluster, Report, run_command, start_cluster
from node_cost import MIB, CostMeter

HOST_COUNT = 4
FILE_SIZE = 16 * MIB
RANDOM_READ_SIZE = 4096
RANDOM_READ_COUNT = 1500  # For each mount.
RANDOM_READERS_PER_MOUNT = 4


class Workload:
    def __init__(self, cluster: LocalCluster, size: int) -> None:
        self.cluster = cluster
        self.contents = [os.urandom(FILE_SIZE) for _ in range(size // FILE_SIZE)]
        self.gigabytes = len(self.contents) * FILE_SIZE / 1e9

    def get_path(self, file_index: int, host_offset: int) -> Path:
        return self.cluster.get_mount((file_index + host_offset) % HOST_COUNT) / str(file_index)

    def measure_writes(self) -> Report:
        def write_files(host_index: int) -> None:
            for index in range(host_index, len(self.contents), HOST_COUNT):
                self.get_path(index, 0).write_bytes(self.contents[index])
            run_command(HIVEFS, "drain", self.cluster.get_mount(host_index))

        with CostMeter(self.cluster, False).measure_cost(self.gigabytes) as cost:
            with ThreadPoolExecutor(HOST_COUNT) as executor:
                list(executor.map(write_files, range(HOST_COUNT)))
        status = self.cluster.query_admin("status", check=False)
        return cost | {
            "container_ratio": round(status["container_bytes"] / status["distinct_bytes"], 3),
            "unconverted_chunks": status.get("unconverted_chunk_count"),
        }

    def restart_processes(self, *targets: str) -> None:
        """Empties the caches of the targets."""
        self.cluster.run_cluster_command("kill", *targets)
        self.cluster.run_cluster_command("up")
        self.cluster.wait_until_healthy()

    def measure_sequential_reads(self, file_count: int, reader_count: int = 1) -> Report:
        def verify_file(job: int) -> None:
            index, host_offset = divmod(job, reader_count)
            if self.get_path(index, 1 + host_offset).read_bytes() != self.contents[index]:
                raise RuntimeError(f"file {index} has other bytes")

        gigabytes = file_count * reader_count * FILE_SIZE / 1e9
        with CostMeter(self.cluster, False).measure_cost(gigabytes) as cost:
            with ThreadPoolExecutor(HOST_COUNT) as executor:
                list(executor.map(verify_file, range(file_count * reader_count)))
        return cost

    def measure_random_reads(self) -> Report:
        def verify_blocks(reader: int) -> None:
            indexes = range(reader % HOST_COUNT, len(self.contents), HOST_COUNT)
            files = {i: os.open(self.get_path(i, 1), os.O_RDONLY | os.O_DIRECT) for i in indexes}
            block = mmap.mmap(-1, RANDOM_READ_SIZE)
            for index in random.choices(indexes, k=RANDOM_READ_COUNT // RANDOM_READERS_PER_MOUNT):
                offset = random.randrange(0, FILE_SIZE, RANDOM_READ_SIZE)
                os.preadv(files[index], [block], offset)
                if block[:] != self.contents[index][offset : offset + RANDOM_READ_SIZE]:
                    raise RuntimeError(f"file {index} has other bytes at offset {offset}")
            for descriptor in files.values():
                os.close(descriptor)

        reader_count = HOST_COUNT * RANDOM_READERS_PER_MOUNT
        meter = CostMeter(self.cluster, False)
        with meter.measure_cost(HOST_COUNT * RANDOM_READ_COUNT / 1000) as cost:
            with ThreadPoolExecutor(reader_count) as executor:
                list(executor.map(verify_blocks, range(reader_count)))
        return cost | {"rate": round(cost["rate"] * 1000)}


@contextlib.contextmanager
def evict_index(cluster: LocalCluster) -> Iterator[None]:
    """Keeps dropping the runs of all chunk tables from the page cache."""
    descriptors = [os.open(path, os.O_RDONLY) for path in cluster.directory.glob("*/index/*.run")]
    if not descriptors:
        raise RuntimeError("the chunk tables are still in memory; raise --mebibytes")
    stop_event = threading.Event()

    def evict_runs() -> None:
        while not stop_event.wait(0.001):
            for descriptor in descriptors:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    with ThreadPoolExecutor() as executor:
        executor.submit(evict_runs)
        try:
            yield
        finally:
            stop_event.set()
    for descriptor in descriptors:
        os.close(descriptor)


def measure_cached_index(workload: Workload) -> Report:
    file_count = len(workload.contents)
    report = {"writes": workload.measure_writes()}
    report["cold_reads"] = workload.measure_sequential_reads(file_count)
    workload.restart_processes("*")
    report["random_reads"] = workload.measure_random_reads()
    workload.restart_processes("host-*")
    workload.measure_sequential_reads(file_count // 2, reader_count=2)
    workload.restart_processes("host-*")
    report["hot_reads"] = workload.measure_sequential_reads(file_count // 2, HOST_COUNT)
    workload.restart_processes("*")
    workload.cluster.run_cluster_command("kill", "node-1", "node-2")
    report["reads_without_two_nodes"] = workload.measure_sequential_reads(file_count)
    return report


def measure_uncached_index(workload: Workload) -> Report:
    """Nodes with little memory keep their chunk tables in runs."""
    for index in range(12):
        workload.cluster.set_option(f"node-{index}", "node.memory", "64MiB")
    workload.restart_processes("node-*")
    workload.measure_writes()
    report = {}
    for name, evicts in (("cached", False), ("uncached", True)):
        workload.restart_processes("*")
        with evict_index(workload.cluster) if evicts else contextlib.nullcontext():
            report[f"{name}_cold_reads"] = workload.measure_sequential_reads(len(workload.contents))
        workload.restart_processes("*")
        with evict_index(workload.cluster) if evicts else contextlib.nullcontext():
            report[f"{name}_random_reads"] = workload.measure_random_reads()
    return report


def measure_limited_disks(workload: Workload, disk_rate: str) -> Report:
    workload.cluster.run_cluster_command("disk-fault", "node-*", f"--write-rate={disk_rate}")
    return {"writes": workload.measure_writes()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profiles", nargs="+", default=["replicas", "4+2"], help="or any K+M")
    parser.add_argument("--mebibytes", type=int, default=1024, help="of all files")
    parser.add_argument(
        "--directory", type=Path, default=Path("/dev/shm"), help="parent of the cluster's directory"
    )
    parser.add_argument(
        "--uncached-index", action="store_true", help="needs a --directory on a real disk"
    )
    parser.add_argument("--disk-rate", help="only writes, with this limit on each node's disk")
    parser.add_argument("cluster_flags", nargs="*", help="after --: flags of `cluster up`")
    arguments = parser.parse_args()
    measure: Callable[[Workload], Report] = measure_cached_index
    if arguments.uncached_index:
        measure = measure_uncached_index
    elif arguments.disk_rate:
        measure = functools.partial(measure_limited_disks, disk_rate=arguments.disk_rate)
        arguments.cluster_flags.append("--fault-injection")
    for profile in arguments.profiles:
        flags = ["--nodes=12", f"--hosts={HOST_COUNT}", "--journal-size=300MiB"]
        flags += ["--dead-node-timeout=1h", *arguments.cluster_flags]
        if profile != "replicas":
            flags.append(f"--erasure-code={profile}")
        with start_cluster(arguments.directory, *flags) as cluster:
            cluster.wait_until_healthy()
            report = measure(Workload(cluster, arguments.mebibytes * MIB))
        print(json.dumps({"profile": profile} | report), flush=True)


if __name__ == "__main__":
    main()
