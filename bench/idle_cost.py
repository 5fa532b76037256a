#!/usr/bin/env python3
"""Prints the number of cores that the nodes of an idle pool use, as one JSON object.

Set HIVEFS_PROGRAM to measure another build.
"""

import argparse
import json
import time
from pathlib import Path

from local_cluster import start_cluster
from node_cost import CostMeter

# A started node monitors all others until 5 s after its replicas have recovered.
SETTLING_SECONDS = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=96)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("cluster_flags", nargs="*", help="for `cluster up`, after --")
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", "--hosts=0", *arguments.cluster_flags]
    with start_cluster(arguments.directory, *flags) as cluster:
        cluster.wait_until_healthy()
        time.sleep(SETTLING_SECONDS)
        with CostMeter(cluster, counts_requests=False).measure_cost(arguments.seconds) as cost:
            time.sleep(arguments.seconds)
    print(json.dumps({"nodes": arguments.nodes, "idle_cores": cost["node_cpu"]}))


if __name__ == "__main__":
    main()
