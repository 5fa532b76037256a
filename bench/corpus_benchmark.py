#!/usr/bin/env python3
"""Copies each part of a corpus (build_corpus.py) to a new cluster, and prints its cost as JSON.

Another mount compares every byte. Stored bytes are those of one replica, after `gc --wait`.
"""

import argparse
import json
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import HIVEFS, LocalCluster, Report, get_cpu_seconds, run_command, start_cluster

ROWS = ["images", "toolchains", "frames", "clone"]
BLOCK_SIZE = 4096
OVERWRITTEN_SHARE = 0.05


def get_settled_space(cluster: LocalCluster) -> Report:
    run_command(HIVEFS, "drain", cluster.get_mount(0))
    cluster.check_consistency()
    status = cluster.query_admin("status")
    names = ("mapped_bytes", "distinct_bytes", "uploaded_bytes", "chunk_count")
    stored_bytes = status["stored_bytes"] // status["replica_count"]
    return {name: status[name] for name in names} | {"stored_bytes": stored_bytes}


def measure_seconds(cluster: LocalCluster, action: Callable[[], object]) -> dict[str, float]:
    """Returns the wall time of `action`, and the CPU time of all hosts and of all nodes."""
    pids = {role: cluster.list_pids(role) for role in ("host", "node")}

    def read_clocks() -> dict[str, float]:
        cpu_seconds = {role: sum(map(get_cpu_seconds, pids[role])) for role in pids}
        return cpu_seconds | {"wall": time.monotonic()}

    start_seconds = read_clocks()
    action()
    return {name: seconds - start_seconds[name] for name, seconds in read_clocks().items()}


def compute_rates(seconds: dict[str, float], byte_count: int) -> Report:
    gigabytes = byte_count / 1e9
    return {"gb_per_second": round(gigabytes / seconds["wall"], 3)} | {
        f"{role}_cpu_seconds_per_gb": round(seconds[role] / gigabytes, 2)
        for role in ("host", "node")
    }


def measure_copy(cluster: LocalCluster, source: Path, stream_count: int) -> Report:
    """Rates are for mapped bytes, which exclude holes. The second copy is all duplicates."""
    writer, reader = cluster.list_mounts()

    def run_streams(action: Callable[[Path], object]) -> None:
        with ThreadPoolExecutor(stream_count) as executor:
            list(executor.map(action, sorted(source.iterdir())))

    def copy_and_commit(destination: Path) -> None:
        destination.mkdir()
        run_streams(lambda path: run_command("cp", "-R", path, destination))
        run_command(HIVEFS, "drain", writer)

    def compare_copy(copy: Path) -> None:
        flags = ["--recursive", "--brief", "--no-dereference"]
        run_streams(lambda path: run_command("diff", *flags, path, copy / path.name))

    seconds = {"write": measure_seconds(cluster, lambda: copy_and_commit(writer / "first"))}
    space = get_settled_space(cluster)
    seconds["read"] = measure_seconds(cluster, lambda: compare_copy(reader / "first"))
    seconds["duplicate"] = measure_seconds(cluster, lambda: copy_and_commit(writer / "second"))
    compare_copy(reader / "second")
    return space | {name: compute_rates(seconds[name], space["mapped_bytes"]) for name in seconds}


def measure_clone(cluster: LocalCluster, size: int) -> Report:
    """Overwrites random blocks of a clone, and then deletes its base."""
    writer, reader = cluster.list_mounts()
    content = bytearray(os.urandom(size))
    (writer / "base").write_bytes(content)
    run_command("cp", writer / "base", writer / "clone")
    offsets = random.sample(range(0, size, BLOCK_SIZE), int(OVERWRITTEN_SHARE * size / BLOCK_SIZE))
    with open(writer / "clone", "r+b", buffering=0) as file:
        for offset in offsets:
            content[offset : offset + BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
            os.pwrite(file.fileno(), block, offset)

    def measure_added_bytes() -> int:
        stored_bytes = int(get_settled_space(cluster)["stored_bytes"])
        if (reader / "clone").read_bytes() != content:
            raise ValueError(f"{reader / 'clone'} differs from the written content")
        return stored_bytes - size

    report = {"written_bytes": len(offsets) * BLOCK_SIZE, "added_bytes": measure_added_bytes()}
    (writer / "base").unlink()
    return report | {"added_bytes_without_base": measure_added_bytes()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=ROWS)
    parser.add_argument("--streams", type=int, default=4, help="concurrent copies")
    parser.add_argument("--clone-mib", type=int, default=256, help="the size of the cloned file")
    parser.add_argument("--chunk-size", help="passed to `hivefs cluster up`")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    arguments = parser.parse_args()
    cluster_flags = ["--nodes=3", "--hosts=2"]
    if arguments.chunk_size:
        cluster_flags.append(f"--chunk-size={arguments.chunk_size}")
    report = {}
    for row in arguments.rows:
        with start_cluster(arguments.directory, *cluster_flags) as cluster:
            if row == "clone":
                report[row] = measure_clone(cluster, arguments.clone_mib << 20)
            else:
                report[row] = measure_copy(cluster, arguments.corpus / row, arguments.streams)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
