#!/usr/bin/env python3
"""Runs one scale scenario on a new local cluster with real mounts, and prints JSON.

Every scenario verifies its data from another host, and ends with a clean `fsck --deep`.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import sys
import sysconfig
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from local_cluster import (
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    get_status_field,
    run_command,
    run_mount_benchmark,
    start_cluster,
)
from stamped_files import compute_percentiles

HOT_CHUNK_SIZE = 4096
MAX_CLONE_SIZE = 1 << 30
# A file that repeats 64 KiB of random bytes is one of three kinds, depending on the chunk
# boundaries in those bytes. 75%, 14% and 11% of all seeds give these kinds.
PERIODIC_LIBRARY_SEEDS = {"same_chunk": 1, "cycle_of_chunks": 2, "no_boundary": 13}
TOOLCHAIN_HEADERS = Path("/usr/include/asm-generic")
TOOLCHAIN_SCRIPT = "import argparse, asyncio, email.parser, json, unittest; print(json.__file__)"


def summarize_node_cpu(seconds: list[float]) -> Report:
    median = max(statistics.median(seconds), 0.01)
    return {
        "node_cpu_seconds": [round(value, 2) for value in seconds],
        "max_over_median_node_cpu": round(max(seconds) / median, 2),
    }


def measure_node_cpu(cluster: LocalCluster, run_load: Callable[[], Report]) -> Report:
    start_seconds = {pid: get_cpu_seconds(pid) for pid in cluster.list_pids("node")}
    report = run_load()
    seconds = [get_cpu_seconds(pid) - start for pid, start in start_seconds.items()]
    return report | summarize_node_cpu(seconds)


def get_memory_kib(pid: int, field: str) -> int:
    text = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return int(text.partition(f"\n{field}:")[2].split()[0])


def get_watchdog_kib(host_pid: int, field: str) -> int:
    children = Path(f"/proc/{host_pid}/task/{host_pid}/children").read_text().split()
    return sum(get_memory_kib(int(child), field) for child in children)


# The resident set includes program and library pages, which all hosts of the machine share.
HOST_MEMORY_MEASURES: dict[str, Callable[[int], int]] = {
    "host_and_watchdog_peak_mib": lambda pid: (
        get_status_field(pid, "VmHWM") + get_watchdog_kib(pid, "Private_Dirty")
    ),
    "host_and_watchdog_proportional_mib": lambda pid: (
        get_memory_kib(pid, "Pss") + get_watchdog_kib(pid, "Pss")
    ),
}


def run_on_all_hosts(mounts: list[Path], run_program: Callable[[Path], None]) -> Report:
    start_time = time.monotonic()
    with ThreadPoolExecutor(128) as executor:
        list(executor.map(run_program, mounts))
    return {"hosts": len(mounts), "seconds": round(time.monotonic() - start_time, 2)}


def install_python(directory: Path) -> None:
    """Copies this interpreter and its standard library."""
    library = Path(sysconfig.get_path("stdlib"))
    ignore = shutil.ignore_patterns("config-*", "site-packages", "test")
    shutil.copytree(library, directory / sys.platlibdir / library.name, ignore=ignore)
    (directory / "bin").mkdir()
    shutil.copy(sys.executable, directory / "bin/python")


def start_python(mount: Path) -> None:
    output = run_command(mount / "python/bin/python", "-IBS", "-c", TOOLCHAIN_SCRIPT)
    if not output.startswith(bytes(mount)):
        raise ValueError(f"the interpreter on {mount} imported {output!r}")


def read_headers(mounts: list[Path]) -> Report:
    """Installs a program and headers on one host. Every host runs it, and it reads the headers."""
    shutil.copytree(TOOLCHAIN_HEADERS, mounts[0] / "toolchain")
    shutil.copy("/usr/bin/cat", mounts[0] / "toolchain")
    headers = sorted(TOOLCHAIN_HEADERS.glob("*.h"))
    expected = b"".join(header.read_bytes() for header in headers)

    def run_program(mount: Path) -> None:
        paths = [mount / "toolchain" / header.name for header in headers]
        if run_command(mount / "toolchain/cat", *paths) != expected:
            raise ValueError(f"the headers differ on {mount}")

    return run_on_all_hosts(mounts, run_program)


def run_density(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    mounts = cluster.list_mounts()
    pids = {role: cluster.list_pids(role) for role in ("host", "node")}
    size = f"--size={arguments.size}"
    with ThreadPoolExecutor() as executor:
        frame_flags = (size, "--file-size=1MiB", "--segment-size=1MiB", "--rename")
        image_flags = (size, "--duplicates=80", "--segment-size=2MiB", "--library-size=128MiB")
        read_flags = ("--workload=hot-read", f"--file-size={arguments.size}")
        loads = {
            "frames": executor.submit(run_mount_benchmark, mounts[0::4], *frame_flags),
            "images": executor.submit(run_mount_benchmark, mounts[1::4], *image_flags),
            "reads": executor.submit(run_mount_benchmark, mounts[2::4], *read_flags),
            "toolchain": executor.submit(read_headers, mounts[3::4]),
        }
        report: Report = {name: load.result() for name, load in loads.items()}
    for role, role_pids in pids.items():
        for name, field, unit in (("peak_mib", "VmHWM", 1024), ("threads", "Threads", 1)):
            values = [get_status_field(pid, field) // unit for pid in role_pids]
            report[f"{role}_{name}"] = {"median": statistics.median(values), "max": max(values)}
    for name, measure_kib in HOST_MEMORY_MEASURES.items():
        report[name] = compute_percentiles(list(map(measure_kib, pids["host"])), 1 / 1024)
    cluster.check_consistency()
    start_seconds = sum(map(get_cpu_seconds, pids["host"] + pids["node"]))
    time.sleep(arguments.idle_seconds)
    idle_seconds = sum(map(get_cpu_seconds, pids["host"] + pids["node"])) - start_seconds
    return report | {"idle_cores": round(idle_seconds / arguments.idle_seconds, 2)}


def run_hot_file(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    mounts = cluster.list_mounts()
    flags = ("--workload=hot-read", f"--file-size={arguments.size}", "--keep")
    install_python(mounts[0] / "python")
    run_command(HIVEFS, "drain", mounts[0])
    return {
        "image": measure_node_cpu(cluster, lambda: run_mount_benchmark(mounts, *flags)),
        "headers": measure_node_cpu(cluster, lambda: read_headers(mounts)),
        "python": measure_node_cpu(cluster, lambda: run_on_all_hosts(mounts, start_python)),
    }


def run_hot_duplicates(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    """Directories are spread over all metadata shards, so that only the chunks are hot."""

    def write_duplicates(library_size: str, segment_size: str, library_seed: int) -> Report:
        flags = [f"--size={arguments.size}", "--duplicates=100", "--zipf=0"]
        flags += [f"--library-size={library_size}", f"--segment-size={segment_size}"]
        flags += [f"--seed={library_seed}", f"--library-seed={library_seed}"]
        flags.append(f"--directories={40 * arguments.nodes}")
        flags += ["--keep", "--server-pids=" + ",".join(map(str, cluster.list_pids("node")))]
        flags.append("--client-pids=" + ",".join(map(str, cluster.list_pids("host"))))
        report = run_mount_benchmark(cluster.list_mounts(), *flags)
        # A new mount has an empty page cache, so no phase pays for evicting the previous one's.
        cluster.run_cluster_command("stop", "host-*")
        cluster.run_cluster_command("start", "host-*")
        return summarize_node_cpu(report.pop("cpu_seconds_by_server")) | report

    image_size = f"{arguments.image_mib}MiB"
    report = {
        "spread": write_duplicates(f"{16 * arguments.image_mib}MiB", image_size, 100),
        "same_image": write_duplicates(image_size, image_size, 101),
    }
    for name, library_seed in PERIODIC_LIBRARY_SEEDS.items():
        report[name] = write_duplicates("64KiB", "64KiB", library_seed)
    return report


def repeat_chunk(file: BinaryIO, chunk: bytes, count: int) -> None:
    """Writes `chunk`, and clones the start of the file to its end until it has `count` copies."""
    size = file.write(chunk)
    while size < count * len(chunk):
        if size < 2 * MAX_CLONE_SIZE:  # A clone may copy the bytes of an uncommitted source.
            run_command(HIVEFS, "drain", Path(file.name).parents[1])
        length = min(size, MAX_CLONE_SIZE, count * len(chunk) - size)
        size += os.copy_file_range(file.fileno(), file.fileno(), length, 0, size)
    run_command(HIVEFS, "drain", Path(file.name).parents[1])


def count_references(cluster: LocalCluster, files: list[BinaryIO], count: int) -> Report:
    """The files are too large to read whole: this reads samples, and fsck counts every extent."""
    mounts = cluster.list_mounts()
    chunk = bytes(byte | 1 for byte in os.urandom(HOT_CHUNK_SIZE))
    (mounts[0] / "single").write_bytes(chunk)
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(mounts)) as executor:
        list(executor.map(lambda file: repeat_chunk(file, chunk, count), files))
    report: Report = {"clone_seconds": round(time.monotonic() - start_time, 1)}
    for writer, reader in zip(mounts, mounts[1:] + mounts[:1]):
        with open(reader / writer.name / "repeated", "rb", buffering=0) as file:
            for index in range(count - 1, -1, -(count // 100 + 1)):
                if os.pread(file.fileno(), len(chunk), index * len(chunk)) != chunk:
                    raise ValueError(f"host {writer.name}: copy {index} of the chunk differs")
    report["full"] = cluster.check_consistency()
    extent = cluster.query_admin("info", "/single")["extents"][0]
    report["reference_count"] = extent["reference_count"]
    if report["reference_count"] != count * len(mounts) + 1:
        raise ValueError(f"expected {count * len(mounts) + 1} references: {report}")
    return report


def run_hot_references(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    mounts = cluster.list_mounts()
    # The files stay open for writing, because `gc --wait` would otherwise re-chunk them.
    with contextlib.ExitStack() as stack:
        files: list[BinaryIO] = []
        for mount in mounts:
            (mount / mount.name).mkdir()
            files.append(stack.enter_context(open(mount / mount.name / "repeated", "w+b", 0)))
        report = count_references(cluster, files, -(-arguments.references // len(mounts)))

    (mounts[0] / "single").unlink()
    for mount in mounts:
        shutil.rmtree(mount / mount.name)
    report["empty"] = cluster.check_consistency()
    if report["empty"]["chunk_count"] != 0:
        raise ValueError(f"expected no chunk after the deletion: {report}")
    return report


SCENARIOS = {
    "density": run_density,
    "hot-file": run_hot_file,
    "hot-duplicates": run_hot_duplicates,
    "hot-references": run_hot_references,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--journal-size", default="8MiB")
    parser.add_argument("--size", default="16MiB", help="bytes that each host writes or reads")
    parser.add_argument("--image-mib", type=int, default=64, help="in hot-duplicates")
    parser.add_argument("--references", type=int, default=1 << 32, help="in hot-references")
    parser.add_argument("--idle-seconds", type=int, default=20, help="in density")
    arguments = parser.parse_args()
    flags = [f"--nodes={arguments.nodes}", f"--hosts={arguments.hosts}"]
    flags.append(f"--journal-size={arguments.journal_size}")
    with start_cluster(arguments.directory, *flags) as cluster:
        report = SCENARIOS[arguments.scenario](cluster, arguments)
        print(json.dumps(report | cluster.check_consistency()))


if __name__ == "__main__":
    main()
