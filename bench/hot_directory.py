#!/usr/bin/env python3
"""Has many hosts publish small files in one directory of a new local cluster, and prints JSON.

Each host is a process that creates, writes, closes and renames one file at a time. The clock stops
when all files are committed. Then another host reads each file, a mount lists the directory, and
`fsck --deep` must be clean.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, LocalCluster, Report, get_cpu_seconds, start_cluster
from stamped_files import compute_percentiles

DIRECTORY_NAME = "frames"
START_DELAY_SECONDS = 0.2
CONCURRENT_START_COUNT = 32

Hosts = Sequence["subprocess.Popen[str]"]


def read_report(host: "subprocess.Popen[str]") -> Report:
    assert host.stdout
    line = host.stdout.readline()
    if not line:
        raise subprocess.CalledProcessError(host.wait(), host.args)
    return dict(json.loads(line))


def run_commands(hosts: Hosts, commands: Sequence[str]) -> list[Report]:
    for host, command in zip(hosts, commands):
        print(command, file=host.stdin, flush=True)
    return [read_report(host) for host in hosts]


@contextlib.contextmanager
def start_hosts(cluster: LocalCluster, arguments: argparse.Namespace) -> Iterator[Hosts]:
    hosts: list[subprocess.Popen[str]] = []
    try:
        for first_index in range(0, arguments.hosts, CONCURRENT_START_COUNT):
            for index in range(first_index, arguments.hosts)[:CONCURRENT_START_COUNT]:
                # Journals that share a host's name would watch each other, which costs requests.
                cluster.run_admin("host", "add", f"publisher-{index}")
                config_path = cluster.directory / f"config/publisher-{index}/host.toml"
                shutil.copy(cluster.directory / "config/host-0/host.toml", config_path)
                command = [str(BUILD_DIRECTORY / "publish_load"), DIRECTORY_NAME, str(index)]
                command += [f"--config={config_path}", f"--file-size={arguments.file_size}"]
                if index < arguments.mounts:
                    command.append(f"--mount={cluster.get_mount(index)}")
                else:
                    command.append(f"--journal={cluster.directory}/journal-{index}")
                pipe = subprocess.PIPE
                hosts.append(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))
            for host in hosts[first_index:]:
                read_report(host)
        yield hosts
        for host in hosts:
            print(file=host.stdin, flush=True)
        for host in hosts:
            if host.wait() != 0:
                raise subprocess.CalledProcessError(host.returncode, host.args)
    finally:
        for host in hosts:
            host.kill()


def publish_files(cluster: LocalCluster, hosts: Hosts, seconds: float, counts: list[int]) -> Report:
    """Adds each host's new files to `counts`."""
    pids = {
        "nodes": cluster.list_pids("node"),
        "hosts": cluster.list_pids("host") + [host.pid for host in hosts],
    }
    start_cpu = {pid: get_cpu_seconds(pid) for role in pids for pid in pids[role]}
    command = f"publish {time.time() + START_DELAY_SECONDS} {seconds}"
    reports = run_commands(hosts, [command] * len(hosts))
    cpu_by_pid = {pid: get_cpu_seconds(pid) - start for pid, start in start_cpu.items()}
    cpu = {role: sum(cpu_by_pid[pid] for pid in pids[role]) for role in pids}
    cpu["busiest_node"] = max(cpu_by_pid[pid] for pid in pids["nodes"])
    new_counts = [report["count"] for report in reports]
    counts[:] = map(sum, zip(counts, new_counts))
    return {
        "files_per_second": round(sum(new_counts) / max(report["seconds"] for report in reports)),
        "files_per_host": compute_percentiles(new_counts) | {"min": min(new_counts)},
        "max_publish_ms": max(report["max"] for report in reports),
        "cpu_us_per_file": {name: round(1e6 * cpu[name] / sum(new_counts)) for name in cpu},
    }


def verify_files(cluster: LocalCluster, hosts: Hosts, counts: list[int]) -> Report:
    start_time = time.monotonic()
    commands = [f"verify {index} {count}" for index, count in enumerate(counts)]
    run_commands(hosts, commands[1:] + commands[:1])
    seconds = time.monotonic() - start_time
    names = [f"frame-{host}-{index}" for host, count in enumerate(counts) for index in range(count)]
    if sorted(os.listdir(cluster.get_mount(0) / DIRECTORY_NAME)) != sorted(names):
        raise ValueError("the listing differs from the published names")
    return {"file_count": len(names), "files_per_second": round(len(names) / seconds)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--node-loops", type=int, default=2, help="each node's event_loops")
    parser.add_argument("--hosts", type=int, default=800)
    parser.add_argument("--mounts", type=int, default=32, help="the other hosts skip FUSE")
    parser.add_argument("--journal-size", default="4MiB")
    parser.add_argument("--file-size", default="4KiB")
    parser.add_argument("--warmup-seconds", type=float, default=2, help="reported separately")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    with start_cluster(arguments.directory, f"--nodes={arguments.nodes}", "--hosts=0") as cluster:
        # The launcher divides the cores equally, but one node has most of this load.
        for index in range(arguments.nodes):
            cluster.set_option(f"node-{index}", "event_loops", arguments.node_loops)
        cluster.run_cluster_command("kill", "*")
        flags = (f"--hosts={arguments.mounts}", f"--journal-size={arguments.journal_size}")
        cluster.run_cluster_command("up", *flags)
        cluster.wait_until_healthy()
        (cluster.get_mount(0) / DIRECTORY_NAME).mkdir()
        counts = [0] * arguments.hosts
        with start_hosts(cluster, arguments) as hosts:
            report = {
                "warmup": publish_files(cluster, hosts, arguments.warmup_seconds, counts),
                "publish": publish_files(cluster, hosts, arguments.seconds, counts),
                "verify": verify_files(cluster, hosts, counts),
            }
        print(json.dumps(report | cluster.check_consistency()))


if __name__ == "__main__":
    main()
