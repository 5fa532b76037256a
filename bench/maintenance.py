#!/usr/bin/env python3
"""Times fsck, the scrub, the repair of a wiped node and GC on a new local cluster; prints JSON."""

import argparse
import json
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from local_cluster import LocalCluster, run_mount_benchmark, start_cluster


def repair_wiped_node(cluster: LocalCluster) -> None:
    cluster.run_cluster_command("start", "node-0")
    cluster.wait_until_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--size", default="1GiB", help="bytes that each of two hosts writes")
    parser.add_argument("--file-size", default="64MiB")
    arguments = parser.parse_args()
    report = {}

    def time_step(name: str, action: Callable[[], object]) -> None:
        start_time = time.monotonic()
        action()
        report[f"{name}_seconds"] = round(time.monotonic() - start_time, 2)

    with start_cluster(arguments.directory, "--nodes=3", "--hosts=2") as cluster:
        mounts = cluster.list_mounts()
        sizes = [f"--{name}-size={arguments.file_size}" for name in ("file", "segment")]
        run_mount_benchmark(mounts, f"--size={arguments.size}", *sizes, "--keep")
        cluster.query_admin("gc", "--wait")
        status = cluster.query_admin("status")
        report |= {name: status[name] for name in ("distinct_bytes", "chunk_count")}
        time_step("fsck", partial(cluster.query_admin, "fsck"))
        time_step("deep_fsck", partial(cluster.query_admin, "fsck", "--deep"))
        time_step("scrub", partial(cluster.query_admin, "gc", "--wait", "--scrub"))

        cluster.run_cluster_command("stop", "node-0")
        shutil.rmtree(cluster.directory / "node-0")
        time_step("repair", partial(repair_wiped_node, cluster))
        cluster.query_admin("fsck", "--deep")

        for directory in mounts[0].iterdir():
            shutil.rmtree(directory)
        time_step("gc_of_everything", partial(cluster.query_admin, "gc", "--wait"))
        if cluster.check_consistency()["chunk_count"] != 0:
            raise ValueError("expected no chunk after the deletion")
    print(json.dumps(report))


if __name__ == "__main__":
    main()
