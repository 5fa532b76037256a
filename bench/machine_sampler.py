#!/usr/bin/env python3
"""Prints this machine's cumulative counters as one line of JSON per interval, until it is killed.

time_breakdown.py reads the output.
"""

import argparse
import contextlib
import json
import os
import re
import time
import urllib.request
from collections import Counter
from pathlib import Path

from local_cluster import get_cpu_seconds

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(r'request_duration_seconds_(sum|count)\{operation="(.*)"\} (\S+)')

Counters = dict[str, float]


def read_cpu_counters() -> Counters:
    """Returns seconds for each processor."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    divisor = os.sysconf("SC_CLK_TCK") * (os.cpu_count() or 1)
    return {f"cpu.{name}": int(value) / divisor for name, value in zip(CPU_FIELDS, ticks)}


def read_process_counters() -> Counters:
    """Returns seconds for each processor, summed by program name."""
    counters: Counters = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The process has exited.
            if (seconds := get_cpu_seconds(int(path.name))) >= 0.1:
                key = "process." + re.split("[/\n]", (path / "comm").read_text())[0]
                counters[key] = counters.get(key, 0) + seconds / (os.cpu_count() or 1)
    return counters


def read_disk_counters() -> Counters:
    counters: Counter[str] = Counter()
    for path in Path("/sys/block").glob("*/device"):
        fields = [int(field) for field in (path.parent / "stat").read_text().split()]
        counters.update(read_bytes=512 * fields[2], written_bytes=512 * fields[6], busy=fields[9])
    return {f"disk.{key}": n / (1000 if key == "busy" else 1) for key, n in counters.items()}


def read_network_counters(interface: str) -> Counters:
    directory = Path("/sys/class/net") / interface / "statistics"
    keys = ("rx_bytes", "tx_bytes")
    return {f"network.{key}": int((directory / key).read_text()) for key in keys}


def read_request_counters(url: str) -> Counters:
    with urllib.request.urlopen(url, timeout=10) as reply:
        matches = METRIC_PATTERN.findall(reply.read().decode())
    return {f"request.{kind}.{operation}": float(value) for kind, operation, value in matches}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", default="lo", help="that carries the pool's traffic")
    parser.add_argument("--metrics-url", help="of the node on this machine")
    parser.add_argument("--interval", type=float, default=0.5, help="in seconds")
    arguments = parser.parse_args()
    while True:
        sample = {"time": time.time()} | read_cpu_counters() | read_process_counters()
        sample |= read_disk_counters() | read_network_counters(arguments.interface)
        if arguments.metrics_url:
            sample |= read_request_counters(arguments.metrics_url)
        print(json.dumps({key: round(value, 3) for key, value in sample.items()}), flush=True)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
