#!/usr/bin/env python3
"""Times small-file work on a new local cluster whose hosts have a round-trip time to the nodes.

It prints one line of JSON for each row, and a last one with all rates. Each clock stops when the
work is committed, and another mount verifies the result. HIVEFS_PROGRAM selects another build.
"""

import argparse
import concurrent.futures
import contextlib
import functools
import itertools
import json
import os
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from local_cluster import (
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    run_command,
    start_cluster,
    start_distant_hosts,
)
from metadata_benchmark import create_archive, require
from stamped_files import BLOCK_SIZE, BlockId, create_file, verify_blocks, write_blocks

# After this time a host has released what it has changed, and a new directory is an existing one.
RELEASE_SECONDS = 1.5
VERIFIED_FILE_COUNT = 40
OTHER_USER = 65534


@dataclass
class Benchmark:
    cluster: LocalCluster
    options: argparse.Namespace
    work_directory: Path

    def measure_work(self, work: Callable[[], int]) -> Report:
        """`work` returns the number of its files."""
        pids = {role: self.cluster.list_pids(role) for role in ("host", "node")}
        mounts = self.cluster.list_mounts()
        start_cpu = {role: sum(map(get_cpu_seconds, pids[role])) for role in pids}
        start_time = time.monotonic()
        file_count = work()
        with concurrent.futures.ThreadPoolExecutor(len(mounts)) as pool:
            list(pool.map(functools.partial(run_command, HIVEFS, "drain"), mounts))
        report = {"files_per_second": round(file_count / (time.monotonic() - start_time))}
        time.sleep(RELEASE_SECONDS)
        for role in pids:
            seconds = sum(map(get_cpu_seconds, pids[role])) - start_cpu[role]
            report[f"{role}_cpu_us_per_file"] = round(1e6 * seconds / file_count)
        return report

    def measure_command(self, tree: "Tree", *command: object) -> Report:
        def work() -> int:
            run_command(*command)
            return len(tree.contents)

        return self.measure_work(work)


class Tree:
    """A local tree, its archive, and the path of its copy on the first and second mount."""

    def __init__(self, benchmark: Benchmark, name: str, file_count: int) -> None:
        self.source = benchmark.work_directory / name
        self.archive = self.source.with_suffix(".tar")
        self.contents = create_archive(benchmark.options.tree, file_count, self.archive)
        self.copy, self.remote_copy = (benchmark.cluster.get_mount(host) / name for host in (0, 1))
        self.unpack_archive(self.source)

    def unpack_archive(self, directory: Path) -> None:
        run_command("tar", "-xf", self.archive, f"--one-top-level={directory}")

    def make_existing_copy(self) -> None:
        self.unpack_archive(self.copy)
        run_command(HIVEFS, "drain", self.copy)
        time.sleep(RELEASE_SECONDS)

    def verify_copy(self, uid: int = 0) -> None:
        for name in list(self.contents)[:: max(1, len(self.contents) // VERIFIED_FILE_COUNT)]:
            path = self.remote_copy / name
            require(path.read_bytes() == (self.source / name).read_bytes(), f"{path} differs")
            require(path.stat().st_uid == uid, f"{path} does not belong to user {uid}")


def list_blocks(stream: int, index: int, size: int) -> list[BlockId]:
    block_count = max(1, size // BLOCK_SIZE)
    return [(stream, index * block_count + offset) for offset in range(block_count)]


def publish_files(directory: Path, size: int, end_time: float) -> tuple[int, int]:
    """Creates, writes, syncs, closes and renames files. Returns their stream and their count."""
    stream = os.getpid()
    for index in itertools.count():
        if time.monotonic() > end_time:
            break
        path = directory / f"{stream}-{index}"
        descriptor = create_file(path.with_suffix(".tmp"))
        write_blocks(descriptor, list_blocks(stream, index, size), min(size, BLOCK_SIZE))
        path.with_suffix(".tmp").rename(path)
    return stream, index


def measure_publishing(benchmark: Benchmark, name: str, size: int, writer_count: int) -> Report:
    """Each host runs `writer_count` processes, all in one directory."""
    directories = [mount / name for mount in benchmark.cluster.list_mounts()]
    directories[0].mkdir()
    counts: dict[int, int] = {}

    def work() -> int:
        end_time = time.monotonic() + benchmark.options.seconds
        publish = functools.partial(publish_files, size=size, end_time=end_time)
        with concurrent.futures.ProcessPoolExecutor(len(directories) * writer_count) as pool:
            counts.update(pool.map(publish, directories * writer_count))
        return sum(counts.values())

    report = benchmark.measure_work(work)
    files = [(stream, index) for stream, count in counts.items() for index in range(count)]
    names = {f"{stream}-{index}" for stream, index in files}
    require(set(os.listdir(directories[1])) == names, f"the listing of {name} differs")
    for stream, index in files[:: max(1, len(files) // VERIFIED_FILE_COUNT)]:
        path = directories[1] / f"{stream}-{index}"
        verify_blocks(path, list_blocks(stream, index, size), min(size, BLOCK_SIZE))
    return report


def measure_new_rsync(benchmark: Benchmark, name: str) -> Report:
    tree = Tree(benchmark, name, 4 * benchmark.options.file_count)
    report = benchmark.measure_command(tree, "rsync", "-a", f"{tree.source}/", tree.copy)
    tree.verify_copy()
    return report


def measure_repeated_rsync(benchmark: Benchmark, name: str) -> Report:
    """Each file has changed."""
    tree = Tree(benchmark, name, benchmark.options.file_count)
    tree.make_existing_copy()
    for file_name, content in tree.contents.items():
        (tree.source / file_name).write_bytes(b"changed" + content)
    report = benchmark.measure_command(tree, "rsync", "-a", f"{tree.source}/", tree.copy)
    tree.verify_copy()
    return report


def measure_chown(benchmark: Benchmark, name: str) -> Report:
    tree = Tree(benchmark, name, 2 * benchmark.options.file_count)
    tree.make_existing_copy()
    report = benchmark.measure_command(tree, "chown", "-R", OTHER_USER, tree.copy)
    tree.verify_copy(OTHER_USER)
    return report


def measure_untar(benchmark: Benchmark, name: str, overwrites: bool) -> Report:
    tree = Tree(benchmark, name, (1 if overwrites else 4) * benchmark.options.file_count)
    if overwrites:
        tree.make_existing_copy()
    target = f"--one-top-level={tree.copy}"
    report = benchmark.measure_command(tree, "tar", "-xf", tree.archive, target)
    tree.verify_copy()
    return report


def measure_parallel_untar(benchmark: Benchmark, name: str) -> Report:
    """The trees of one host go to random metadata shards."""
    file_count = 2 * benchmark.options.file_count
    trees = [Tree(benchmark, f"{name}-{index}", file_count) for index in range(4)]

    def work() -> int:
        with concurrent.futures.ThreadPoolExecutor(len(trees)) as pool:
            list(pool.map(Tree.unpack_archive, trees, [tree.copy for tree in trees]))
        return sum(len(tree.contents) for tree in trees)

    report = benchmark.measure_work(work)
    for tree in trees:
        tree.verify_copy()
    return report


def measure_removal(benchmark: Benchmark, name: str) -> Report:
    tree = Tree(benchmark, name, 4 * benchmark.options.file_count)
    tree.make_existing_copy()
    report = benchmark.measure_command(tree, "rm", "-r", tree.copy)
    require(not tree.remote_copy.exists(), f"{tree.remote_copy} remains")
    return report


ROWS: dict[str, Callable[[Benchmark, str], Report]] = {
    "publish-1": functools.partial(measure_publishing, size=4096, writer_count=1),
    "publish-4": functools.partial(measure_publishing, size=4096, writer_count=4),
    "frames": functools.partial(measure_publishing, size=8 * BLOCK_SIZE, writer_count=1),
    "rsync-new": measure_new_rsync,
    "rsync-existing": measure_repeated_rsync,
    "chown": measure_chown,
    "untar": functools.partial(measure_untar, overwrites=False),
    "untar-existing": functools.partial(measure_untar, overwrites=True),
    "untar-4": measure_parallel_untar,
    "rm": measure_removal,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--round-trip-ms", type=float, default=2, help="0 omits the relay")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=3, help="of a publishing row")
    parser.add_argument("--tree", type=Path, default=Path("/usr/include"))
    parser.add_argument("--file-count", type=int, default=500, help="faster rows take multiples")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        work_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
        host_flag = f"--hosts={0 if options.round_trip_ms else options.hosts}"
        cluster = stack.enter_context(start_cluster(options.directory, host_flag))
        if options.round_trip_ms:
            stack.enter_context(start_distant_hosts(cluster, options.hosts, options.round_trip_ms))
        cluster.wait_until_healthy()
        time.sleep(RELEASE_SECONDS)  # A new leader delays changes for one lease.
        benchmark = Benchmark(cluster, options, Path(work_directory))
        rates = {}
        for name in options.rows:
            report = ROWS[name](benchmark, name)
            rates[name] = report["files_per_second"]
            print(json.dumps({"row": name} | report), flush=True)
        print(json.dumps(rates))


if __name__ == "__main__":
    main()
