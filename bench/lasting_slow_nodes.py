#!/usr/bin/env python3
"""Writes for minutes to a pool whose disks are all limited, some of them far more than the others.

Four hosts write new files of 1 MiB. It prints one line of JSON for each interval,
and ends with the mean rate of the last half as a fraction of the healthy nodes' share.
"""

import argparse
import json
import os
import statistics
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from local_cluster import LocalCluster, get_status_field, start_cluster
from slow_requests import repeat_in_background

FILE_BYTES = 1 << 20
INTERVAL_SECONDS = 10
HEALTHY_INTERVAL_COUNT = 3


def write_next_file(mount: Path, file_counts: Counter[Path]) -> None:
    path = mount / f"{mount.name}-{file_counts[mount]}"
    path.write_bytes(os.urandom(FILE_BYTES))
    file_counts[mount] += 1


def measure_interval(cluster: LocalCluster, file_counts: Counter[Path]) -> float:
    """Prints the state of the pool, and returns the written MiB/s."""
    start_time, start_count = time.monotonic(), file_counts.total()
    time.sleep(INTERVAL_SECONDS)
    status = cluster.query_admin("status", check=False)
    rate = (file_counts.total() - start_count) / (time.monotonic() - start_time)
    memory = max(get_status_field(pid, "RssAnon") for pid in cluster.list_pids("node"))
    report = {
        "mib_per_second": round(rate, 1),
        "repair_count": status["repair_count"],
        "max_node_mib": memory >> 10,
        "warnings": sorted({warning["code"] for warning in status["warnings"]}),
    }
    print(json.dumps(report, separators=(",", ":")), flush=True)
    return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--racks", type=int, default=6)
    parser.add_argument("--slow-nodes", type=int, default=1)
    parser.add_argument("--disk-kib", type=int, default=16384, help="KiB/s of a healthy disk")
    parser.add_argument("--slow-factor", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("cluster_flags", nargs="*", help="after --: flags of `cluster up`")
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", f"--racks={arguments.racks}", "--hosts=4"]
    flags += ["--fault-injection", "--journal-size=64MiB"]
    with start_cluster(arguments.directory, *flags, *arguments.cluster_flags) as cluster:
        cluster.run_cluster_command("disk-fault", "node-*", f"--write-rate={arguments.disk_kib}KiB")
        file_counts: Counter[Path] = Counter()
        with ExitStack() as writers:
            for mount in cluster.list_mounts():
                function = partial(write_next_file, mount, file_counts)
                writers.enter_context(repeat_in_background(function))
            measure = partial(measure_interval, cluster, file_counts)
            healthy_rates = [measure() for _ in range(HEALTHY_INTERVAL_COUNT)]
            slow_nodes = [f"node-{index + 1}" for index in range(arguments.slow_nodes)]
            slow_rate = f"--write-rate={arguments.disk_kib // arguments.slow_factor}KiB"
            cluster.run_cluster_command("disk-fault", *slow_nodes, slow_rate)
            rates = [measure() for _ in range(arguments.seconds // INTERVAL_SECONDS)]
        cluster.run_cluster_command("disk-fault", "node-*")
        cluster.check_consistency()
    healthy_rate = statistics.mean(healthy_rates[1:])
    share = healthy_rate * (1 - arguments.slow_nodes / arguments.nodes)
    fraction = statistics.mean(rates[len(rates) // 2 :]) / share
    print(json.dumps({"fraction_of_share": round(fraction, 2)}))


if __name__ == "__main__":
    main()
