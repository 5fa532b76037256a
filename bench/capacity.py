#!/usr/bin/env python3
"""Measures how much of its disks a pool uses after growth, with mixed disks and after a failure.

Each row starts a new local cluster, verifies its files from a second host, ends with a clean
`fsck --deep`, and prints one line of JSON.
"""

import argparse
import contextlib
import errno
import itertools
import json
import os
import random
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import (
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    get_status_field,
    run_command,
    start_cluster,
)

MIB = 1 << 20
HEADER_TREE = "/usr/include"
# GC and compaction have made all the room that they can once writes have failed for this long.
FULL_POOL_SECONDS = 4


class Pool:
    """A cluster, and the random files that host 0 has written to it."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.sizes: dict[int, int] = {}
        self.seeds = itertools.count()

    def get_status(self) -> Report:
        return self.cluster.query_admin("status", check=False)

    def list_node_fields(self, field: str) -> list[int]:
        return [node.get(field, 0) for node in self.get_status()["nodes"]]

    def write_file(self, size: int = MIB) -> bool:
        """Returns False after ENOSPC."""
        seed = next(self.seeds)
        path = self.cluster.get_mount(0) / str(seed)
        try:
            path.write_bytes(random.Random(seed).randbytes(size))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            path.unlink(missing_ok=True)
            return False
        self.sizes[seed] = size
        return True

    def remove_file(self, seed: int) -> None:
        (self.cluster.get_mount(0) / str(seed)).unlink()
        del self.sizes[seed]

    def fill(self) -> int:
        """Writes until the pool stays full while nothing moves, and returns the MiB in it."""
        last_progress_time = time.monotonic()
        while time.monotonic() - last_progress_time < FULL_POOL_SECONDS:
            if self.write_file() or self.get_status()["moving_shard_count"]:
                last_progress_time = time.monotonic()
        return sum(self.sizes.values()) // MIB

    def drain(self) -> None:
        run_command(HIVEFS, "drain", self.cluster.get_mount(0))

    def verify(self) -> None:
        self.drain()
        for seed, size in self.sizes.items():
            content = (self.cluster.get_mount(1) / str(seed)).read_bytes()
            if content != random.Random(seed).randbytes(size):
                raise SystemExit(f"file {seed} differs on the second mount")
        self.cluster.query_admin("fsck", "--deep")


@contextlib.contextmanager
def start_pool(arguments: argparse.Namespace, node_count: int, *flags: object) -> Iterator[Pool]:
    flags += ("--nodes", node_count, "--journal-size=16MiB")
    flags += (f"--node-capacity={arguments.node_mebibytes}MiB", *arguments.flags)
    with start_cluster(arguments.directory, *flags) as cluster:
        cluster.wait_until_healthy()
        pool = Pool(cluster)
        yield pool
        pool.verify()


def measure_growth(arguments: argparse.Namespace) -> Report:
    """Grows from 3 to 24 nodes while a host writes."""
    with start_pool(arguments, 3, "--racks=3") as pool:
        for _ in range(arguments.node_mebibytes // 2):
            pool.write_file()
        pool.cluster.run_cluster_command("up", "--nodes=24")
        start_time = time.monotonic()
        while pool.get_status()["health"] != "ok":
            pool.write_file(MIB // 4)
        seconds = time.monotonic() - start_time
        pool.drain()
        pool.cluster.query_admin("gc", "--wait")
        stored = pool.list_node_fields("stored_bytes")
        return {
            "seconds": round(seconds, 1),
            "chunk_shard_count": len(pool.cluster.query_admin("shard", "list")["shards"]),
            "empty_node_count": stored.count(0),
            "fullest_to_mean": round(max(stored) / statistics.mean(stored), 3),
        }


def measure_added_node(arguments: argparse.Namespace) -> Report:
    """Adds a 13th node to a full pool."""
    with start_pool(arguments, 12, "--racks=4") as pool:
        before = pool.fill()
        pool.cluster.run_cluster_command("up", "--nodes=13")
        gain = pool.fill() - before
        return {
            "full_mebibytes": before,
            "gained_mebibytes": gain,
            "fraction_of_share": round(gain / (before / 12), 2),
        }


def fill_resized_pool(arguments: argparse.Namespace, factors: list[float]) -> int:
    """Returns the MiB that the pool takes until its first ENOSPC."""
    with start_pool(arguments, 12, "--racks=4") as pool:
        pool.cluster.run_cluster_command("stop", "node-*")
        for index, factor in zip(range(12), itertools.cycle(factors)):
            capacity = f"{round(arguments.node_mebibytes * factor)}MiB"
            pool.cluster.set_option(f"node-{index}", "node.capacity", capacity)
        pool.cluster.run_cluster_command("start", "node-*")
        pool.cluster.wait_until_healthy()
        while pool.write_file():
            pass
        return len(pool.sizes)


def measure_mixed_disks(arguments: argparse.Namespace) -> Report:
    """Fills 12 nodes of which one in each rack is three times as large, and 12 equal nodes."""
    mixed = fill_resized_pool(arguments, [0.6, 0.6, 1.8])
    equal = fill_resized_pool(arguments, [1])
    return {"mixed_mebibytes": mixed, "equal_mebibytes": equal, "ratio": round(mixed / equal, 3)}


def time_transfers(pool: Pool, samples: list[tuple[float, float]], stop: threading.Event) -> None:
    """Adds the start time and the duration of each write of a file and its read on host 1."""
    while not stop.wait(0.005):
        content, start_time = os.urandom(64 << 10), time.monotonic()
        name = f"transfer-{len(samples)}"
        (pool.cluster.get_mount(0) / name).write_bytes(content)
        if (pool.cluster.get_mount(1) / name).read_bytes() != content:
            raise SystemExit(f"{name} differs on the second mount")
        samples.append((start_time, time.monotonic() - start_time))


def measure_rebuild(arguments: argparse.Namespace) -> Report:
    """Kills one of 12 nodes without racks, whose shards have split for their size."""
    with start_pool(arguments, 12, "--dead-node-timeout=5s") as pool:
        pool.cluster.run_cluster_command("stop", "node-*")
        for name in (f"node-{index}" for index in range(12)):
            # A twentieth of a node, as the default is of a node of 40 TiB.
            split_size = f"{arguments.node_mebibytes // 20}MiB"
            pool.cluster.set_option(name, "node.shard_split_size", split_size)
            pool.cluster.set_option(name, "node.repair_rate", arguments.repair_rate)
        pool.cluster.run_cluster_command("start", "node-*")
        for _ in range(2 * arguments.node_mebibytes):
            pool.write_file()
        pool.drain()
        pool.cluster.query_admin("gc", "--wait")

        samples: list[tuple[float, float]] = []
        stop = threading.Event()

        def poll_status(is_finished: Callable[[Report], bool]) -> float:
            while not is_finished(pool.get_status()):
                time.sleep(0.1)
            return time.monotonic()

        def compute_p99_ms(begin: float, end: float) -> float:
            durations = [
                seconds for start, seconds in samples if begin < start + seconds and start < end
            ]
            return round(1000 * statistics.quantiles(durations, n=100, method="inclusive")[98], 1)

        before = pool.cluster.query_admin("shard", "list")["shards"]
        with ThreadPoolExecutor(1) as executor:
            transfers = executor.submit(time_transfers, pool, samples, stop)
            try:
                start_time = time.monotonic()
                kill_time = poll_status(lambda _: time.monotonic() > start_time + 3)
                pool.cluster.run_cluster_command("kill", "node-0")
                rebuild_time = poll_status(lambda status: bool(status["moving_shard_count"]))
                end_time = poll_status(lambda status: not status["moving_shard_count"])
            finally:
                stop.set()
            transfers.result()
        after = pool.cluster.query_admin("shard", "list")["shards"]
        receivers = {
            holder
            for old, new in zip(before, after, strict=True)
            for holder in set(new["holders"]) - set(old["holders"])
        }
        report = {
            "chunk_shard_count": len(after),
            "receiver_count": len(receivers),
            "seconds": round(end_time - rebuild_time, 1),
            "healthy_p99_ms": compute_p99_ms(start_time, kill_time),
            "rebuild_p99_ms": compute_p99_ms(rebuild_time, end_time),
        }
        pool.cluster.run_cluster_command("start", "node-0")
        pool.cluster.wait_until_healthy()
        pool.cluster.query_admin("gc", "--wait")
        return report


def measure_churn(arguments: argparse.Namespace) -> Report:
    """Replaces random files of 256 KiB at a fixed rate, in a pool that df shows as 90% full."""
    size = MIB // 4
    with start_pool(arguments, 3) as pool:
        while (status := pool.get_status())["available_bytes"] > status["capacity_bytes"] // 10:
            for _ in range(1 + status["available_bytes"] // size // 20):
                pool.write_file(size)
            pool.drain()
        start_time = time.monotonic()
        written_count = refusal_count = 0
        while (elapsed := time.monotonic() - start_time) < arguments.churn_seconds:
            time.sleep(max(written_count * size / MIB / arguments.churn_rate - elapsed, 0))
            pool.remove_file(random.choice(list(pool.sizes)))
            while not pool.write_file(size):
                refusal_count += 1
                time.sleep(0.1)
            written_count += 1
        return {
            "available_mebibytes": status["available_bytes"] // MIB,
            "replaced_mebibytes": written_count * size // MIB,
            "enospc_count": refusal_count,
        }


def measure_small_pool(arguments: argparse.Namespace) -> Report:
    """Times small-file work in a new pool, to compare values of --metadata-shards."""
    with start_pool(arguments, arguments.small_pool_nodes) as pool:
        pids = pool.cluster.list_pids("node")
        report: Report = {}

        def measure_step(name: str, *command: object) -> None:
            cpu_seconds, start_time = sum(map(get_cpu_seconds, pids)), time.monotonic()
            run_command(*command)
            pool.drain()
            report[f"{name}_seconds"] = round(time.monotonic() - start_time, 2)
            report[f"{name}_node_cpu"] = round(sum(map(get_cpu_seconds, pids)) - cpu_seconds, 2)

        tree, remote_tree = (pool.cluster.get_mount(index) / "tree" for index in range(2))
        measure_step("idle", "sleep", 5)
        measure_step("copy", "cp", "-a", HEADER_TREE, tree)
        measure_step("read", "diff", "-r", "--no-dereference", HEADER_TREE, remote_tree)
        measure_step("remove", "rm", "-r", tree)
        report["node_mebibytes"] = max(get_status_field(pid, "VmHWM") for pid in pids) // 1024
        return report


ROWS: dict[str, Callable[[argparse.Namespace], Report]] = {
    "growth": measure_growth,
    "added-node": measure_added_node,
    "mixed-disks": measure_mixed_disks,
    "rebuild": measure_rebuild,
    "churn": measure_churn,
    "small-pool": measure_small_pool,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the clusters' directories")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--node-mebibytes", type=int, default=200, help="node.capacity")
    parser.add_argument("--repair-rate", help="node.repair_rate in the rebuild row")
    parser.add_argument("--churn-rate", type=float, default=1, help="in MiB/s")
    parser.add_argument("--churn-seconds", type=float, default=60)
    parser.add_argument("--small-pool-nodes", type=int, default=3)
    parser.add_argument("flags", nargs="*", help="further flags of `cluster up`, after --")
    arguments = parser.parse_args()
    for row in arguments.rows:
        print(json.dumps({"row": row} | ROWS[row](arguments)), flush=True)


if __name__ == "__main__":
    main()
