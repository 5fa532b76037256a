#!/usr/bin/env python3
"""Measures how long a split pauses a chunk shard, for several sizes of its index.

It needs `ninja -C build split_pause`. Each size starts a new local cluster of three nodes.
"""

import argparse
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, run_command, start_cluster

CLUSTER_FLAGS = ("--hosts=0", "--metadata-shards=1", "--gc-interval=24h")


def measure_split(directory: Path | None, chunk_count: int, flags: list[str]) -> None:
    with start_cluster(directory, *CLUSTER_FLAGS) as cluster:
        cluster.wait_until_healthy()
        (config_path,) = (cluster.directory / "config" / "node-0").glob("*.toml")
        output = run_command(BUILD_DIRECTORY / "split_pause", config_path, chunk_count, *flags)
        print(output.decode(), end="")
        for line in cluster.get_log_path("node-0").read_text().splitlines():
            if "split the replica" in line:
                print(f"  {line[line.index('split the replica') :]}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="The parent of the cluster's directory")
    parser.add_argument("--chunks", type=int, nargs="+", default=[10_000, 2_000_000])
    parser.add_argument("--no-gc", action="store_true", help="All chunks stay GC candidates")
    arguments = parser.parse_args()
    for chunk_count in arguments.chunks:
        measure_split(arguments.directory, chunk_count, ["--no-gc"] if arguments.no_gc else [])


if __name__ == "__main__":
    main()
