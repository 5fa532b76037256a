#!/usr/bin/env python3
"""Measures `mount --snapshot` on a local cluster, and prints one JSON object for each row.

The toolchain is this machine's Python and its C and C++ headers. Times are in milliseconds.

warm: the median of alternating runs from a local directory, a snapshot mount and an ordinary one.
cold: the first run on a new mount of each kind, and on a snapshot mount with a filled disk cache.
fleet: the nodes' CPU time while many new mounts of each kind start Python and the compiler.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import HIVEFS, LocalCluster, Report, run_command, start_cluster

PYTHON_VERSION = "python{}.{}".format(*sys.version_info[:2])
MODULES = "argparse, asyncio, json, logging, http.client, email.message, unittest, dataclasses"
HEADERS = "'#include <%s>\\n' algorithm iostream map memory string thread vector"
INCLUDES = "include/c++/* include/*-linux-gnu/c++/* compiler include/*-linux-gnu include"
# Each runs in the toolchain's directory.
SCRIPTS = {
    "python": f"PYTHONHOME=$PWD exec bin/python -S -B -c 'import {MODULES}'",
    "compile": f"printf {HEADERS} | c++ -E -xc++ -nostdinc $(printf -- '-I%s ' {INCLUDES}) -",
    "find": "find include lib -size +1G",
    "tar": "tar -cf - include | wc -c",
    "list": "find directory -size +1G",
    "read": "dd if=image of=/dev/null bs=1M status=none",
}
START_SCRIPTS = ("python", "compile")


def build_toolchain(root: Path, arguments: argparse.Namespace) -> None:
    for name in ("bin", "lib", "directory"):
        (root / name).mkdir(parents=True)
    shutil.copy(f"/usr/bin/{PYTHON_VERSION}", root / "bin/python")
    run_command("cp", "-a", f"/usr/lib/{PYTHON_VERSION}", root / "lib")
    run_command("cp", "-a", "/usr/include", root)
    compiler_headers = run_command("c++", "-print-file-name=include").decode().strip()
    run_command("cp", "-a", compiler_headers, root / "compiler")
    for index in range(arguments.entries):
        (root / f"directory/frame-{index}").touch()
    with open(root / "image", "wb") as image:
        for _ in range(arguments.image_mebibytes):
            image.write(os.urandom(1 << 20))


def time_script(name: str, directory: Path) -> float:
    start_time = time.monotonic()
    command = ["sh", "-ec", f'cd "$0"; {SCRIPTS[name]}', str(directory)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return round(1000 * (time.monotonic() - start_time), 1)


@contextlib.contextmanager
def mount_toolchain(cluster: LocalCluster, kind: str, *flags: str) -> Iterator[Path]:
    """`kind` is "snapshot", "cached" or "live"."""
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    command = [str(HIVEFS), "mount", "-f", str(directory), *flags]
    command += [f"--config={cluster.directory}/config/host-0/host.toml"]
    if kind == "live":
        command += ["--read-only", f"--journal={directory}.journal", "--journal-size=2MiB"]
    else:
        command += ["--snapshot=tools"]
    if kind == "cached":
        command += [f"--cache-directory={cluster.directory}/cache"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            while not os.path.ismount(directory):
                if process.poll() is not None:
                    raise subprocess.CalledProcessError(process.returncode, command)
                time.sleep(0.005)
            yield directory / "tools"
        finally:
            process.terminate()


def measure_warm(cluster: LocalCluster, local: Path, arguments: argparse.Namespace) -> Report:
    report = {}
    with mount_toolchain(cluster, "snapshot") as snapshot, mount_toolchain(cluster, "live") as live:
        paths = {"local": local, "snapshot": snapshot, "live": live}
        for name in (*START_SCRIPTS, "find"):
            runs = [
                {kind: time_script(name, path) for kind, path in paths.items()}
                for _ in range(arguments.runs + 1)
            ]
            del runs[0]
            report[name] = {kind: statistics.median(run[kind] for run in runs) for kind in paths}
    return report


def measure_cold(cluster: LocalCluster, _local: Path, _arguments: argparse.Namespace) -> Report:
    report: Report = {}
    for name in SCRIPTS:
        report[name] = {}
        # The second run with a cache replaces the one that fills it.
        for kind in ("cached", "snapshot", "live", "cached"):
            with mount_toolchain(cluster, kind) as path:
                report[name][kind] = time_script(name, path)
    return report


def get_run_milliseconds(pid: int) -> float:
    clock = (~pid << 3) | 2  # What clock_getcpuclockid(3) returns.
    return 1000 * time.clock_gettime(clock)


def measure_fleet(cluster: LocalCluster, _local: Path, arguments: argparse.Namespace) -> Report:
    report = {}
    pids = cluster.list_pids("node")
    for kind in ("snapshot", "live"):
        totals = [0.0] * len(pids)
        # Only 16 mounts exist at a time, and their start does not count.
        for _ in range(max(1, arguments.hosts // 16)):
            with contextlib.ExitStack() as stack, ThreadPoolExecutor(16) as executor:
                mounts = [mount_toolchain(cluster, kind) for _ in range(16)]
                paths = list(executor.map(stack.enter_context, mounts))
                start_times = [get_run_milliseconds(pid) for pid in pids]
                for name in START_SCRIPTS:
                    list(executor.map(time_script, [name] * len(paths), paths))
                for index, pid in enumerate(pids):
                    totals[index] += get_run_milliseconds(pid) - start_times[index]
        report[kind] = {
            "node_ms_per_host": round(sum(totals) / max(16, arguments.hosts // 16 * 16), 1),
            "busiest_to_median": round(max(totals) / statistics.median(totals), 2),
        }
    return report


ROWS = {"warm": measure_warm, "cold": measure_cold, "fleet": measure_fleet}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--directory", type=Path, help="parent of the cluster and the local copy")
    parser.add_argument("--runs", type=int, default=11, help="in the warm row")
    parser.add_argument("--hosts", type=int, default=32, help="in the fleet row; a multiple of 16")
    parser.add_argument("--entries", type=int, default=20000, help="of the large directory")
    parser.add_argument("--image-mebibytes", type=int, default=256)
    parser.add_argument("cluster_flags", nargs="*", help="of `cluster up`, after --")
    arguments = parser.parse_args()
    flags = arguments.cluster_flags or ["--nodes=12", "--hosts=1", "--journal-size=256MiB"]
    with start_cluster(arguments.directory, *flags) as cluster:
        local = cluster.directory / "tools"
        build_toolchain(local, arguments)
        run_command("cp", "-a", local, cluster.get_mount(0))
        run_command(HIVEFS, "drain", cluster.get_mount(0))
        cluster.query_admin("snapshot", "create", "tools")
        cluster.query_admin("gc", "--wait")
        for row in arguments.rows:
            print(json.dumps({"row": row} | ROWS[row](cluster, local, arguments)), flush=True)


if __name__ == "__main__":
    main()
