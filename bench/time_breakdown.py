#!/usr/bin/env python3
"""Prints where the time of one `multi_machine.py write` run went, as JSON.

DIRECTORY has a subdirectory for each machine, with the output of machine_sampler.py as
`samples.jsonl`. That of a host machine also has the run's --timeline-file.
"""

import argparse
import json
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

from local_cluster import Report
from machine_sampler import Counters
from stamped_files import compute_percentiles

# For each phase, the steps of a file's timeline at which the phase starts and ends.
PHASES = {
    "write": ("start", "closed"),
    "commit": ("start", "visible"),
    "read": ("read_start", "verified"),
}
REQUESTS = {
    "create_and_write": ("start", "written"),
    "fsync": ("written", "synced"),
    "close": ("synced", "closed"),
    "visibility": ("synced", "visible"),
    "read": ("read_start", "verified"),
}
MIN_REPORTED_RATE = 0.005

Stream = list[dict[str, float]]


@dataclass
class Machine:
    name: str
    samples: list[Counters]
    streams: list[Stream]  # Empty for a node.

    def compute_rates(self, start_time: float, end_time: float) -> Counters:
        """Returns each counter's increase per second."""
        first, last = (
            min(self.samples, key=lambda sample: abs(sample["time"] - time))
            for time in (start_time, end_time)
        )
        seconds = max(last["time"] - first["time"], 1e-3)
        return {key: (last[key] - first.get(key, 0)) / seconds for key in last if key != "time"}


def load_machine(directory: Path, timeline_name: str) -> Machine:
    lines = (directory / "samples.jsonl").read_text().split("\n")[:-1]
    path = directory / timeline_name
    streams = json.loads(path.read_text())["timelines"] if path.exists() else []
    return Machine(directory.name, [json.loads(line) for line in lines], streams)


def summarize_rates(rates: Sequence[Counters]) -> Report:
    """Returns the mean and the maximum of each rate. A request's `sum` is its mean concurrency."""
    values = defaultdict(list)
    for key in sorted(set().union(*rates)):
        values[key] = [machine_rates.get(key, 0) for machine_rates in rates]
    return {
        key: [round(mean(series), 3), round(max(series), 3)]
        for key, series in values.items()
        if mean(series) >= MIN_REPORTED_RATE
    }


def describe_phase(machines: Sequence[Machine], first_step: str, last_step: str) -> Report:
    hosts = [machine for machine in machines if machine.streams]
    start_time = min(stream[0][first_step] for host in hosts for stream in host.streams)
    ends = sorted(
        (stream[-1][last_step], host.name) for host in hosts for stream in host.streams
    )
    tail_index = len(ends) * 9 // 10
    tail_time, end_time = ends[tail_index][0], ends[-1][0]
    tail_names = [name for _, name in ends[tail_index:]]
    groups = {
        "nodes": [machine for machine in machines if not machine.streams],
        "hosts": hosts,
        "last_hosts": [host for host in hosts if host.name in tail_names],
    }
    rates = {machine.name: machine.compute_rates(start_time, tail_time) for machine in machines}
    return {
        "seconds": {
            "half": round(median(time for time, _ in ends) - start_time, 1),
            "90%": round(tail_time - start_time, 1),
            "last": round(end_time - start_time, 1),
        },
        "machines_of_the_last_tenth": len(groups["last_hosts"]),
        "until_90%": {
            name: summarize_rates([rates[machine.name] for machine in group])
            for name, group in groups.items()
        },
        "nodes_in_the_tail": summarize_rates(
            [node.compute_rates(tail_time, end_time) for node in groups["nodes"]]
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("timeline_name", help="the file name of --timeline-file")
    arguments = parser.parse_args()
    directories = arguments.directory.iterdir()
    machines = [load_machine(directory, arguments.timeline_name) for directory in directories]
    files = [file for machine in machines for stream in machine.streams for file in stream]
    report = {name: describe_phase(machines, *steps) for name, steps in PHASES.items()}
    report["file_ms"] = {
        name: compute_percentiles([file[last] - file[first] for file in files], scale=1000)
        for name, (first, last) in REQUESTS.items()
    }
    print(json.dumps(report, indent=1))


if __name__ == "__main__":
    main()
