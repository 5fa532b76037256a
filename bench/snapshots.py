#!/usr/bin/env python3
"""Measures snapshots on local clusters, and prints one JSON object for each row.

create: snapshots beside bulk writers, and the latency of fsync on another host meanwhile.
cost-0, cost-100: bulk writes, and small files through the client library and a mount, beside that
many snapshots.
delete: the rate at which the versions of removed snapshots are merged and dropped.
diff: the rate of `snapshot diff` for removed and added files, and its time for one change.
mirror: the first copy of small files and of a large one to a second pool, and an update.
restore: reads and `cp -a` from a snapshot, and from the live tree.
"""

import argparse
import json
import os
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import (
    BUILD_DIRECTORY,
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    run_command,
    run_mount_benchmark,
    start_cluster,
)

FILES_PER_DIRECTORY = 1000


def run_snapshot_command(cluster: LocalCluster, *arguments: object) -> None:
    run_command(HIVEFS, "snapshot", *arguments, "--config", cluster.directory / "admin.toml")


def load_files(cluster: LocalCluster, action: str, name: str, file_count: int, size: int) -> Report:
    """Runs `pool_load` as a further host."""
    command = [BUILD_DIRECTORY / "pool_load", action, name, f"--file-size={size}", "--streams=8"]
    command += [f"--config={cluster.directory}/config/host-0/host.toml"]
    command += [f"--journal={cluster.directory}/load.journal", f"--files={FILES_PER_DIRECTORY}"]
    command += [f"--directories={max(1, file_count // FILES_PER_DIRECTORY)}"]
    return dict(json.loads(run_command(*command)))


def get_percentile_ms(durations: list[float], fraction: float) -> float | None:
    if not durations:
        return None
    return round(1000 * sorted(durations)[int(fraction * (len(durations) - 1))], 1)


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def time_syncs(path: Path, stop: threading.Event) -> list[tuple[float, float]]:
    """Returns the start and the end of each fsync. They start at most every 10 ms."""
    intervals = []
    with open(path, "wb", buffering=0) as file:
        while not stop.wait(0.01):
            file.write(os.urandom(4096))
            start_time = time.monotonic()
            os.fsync(file.fileno())
            intervals.append((start_time, time.monotonic()))
    return intervals


def measure_creation(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    load_files(cluster, "write", "idle", arguments.idle_files, 0)
    *writer_mounts, sync_mount = cluster.list_mounts()
    flags = ["--size=1024GiB", f"--duplicates={arguments.duplicates}"]
    flags += [f"--max-seconds={arguments.seconds}", f"--streams={min(len(writer_mounts), 16)}"]
    stop = threading.Event()
    cuts: list[tuple[float, float]] = []
    exact_count = 0
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_mount_benchmark, writer_mounts, *flags)
        syncs = executor.submit(time_syncs, sync_mount / "synced", stop)
        try:
            deadline = time.monotonic() + arguments.seconds
            while not stop.wait(0.3) and (start_time := time.monotonic()) < deadline:
                reply = cluster.query_admin("snapshot", "create", f"cut-{len(cuts)}")
                cuts.append((start_time, time.monotonic()))
                exact_count += not reply["lacking_hosts"]
        finally:
            stop.set()
    latencies: dict[bool, list[float]] = {False: [], True: []}
    for begin, end in syncs.result():
        latencies[any(first < end and begin < last for first, last in cuts)].append(end - begin)
    logs = "".join(path.read_text() for path in cluster.directory.glob("logs/node-*.log"))
    durations = [end - begin for begin, end in cuts]
    return {
        "idle_files": arguments.idle_files,
        "load_gb_per_second": load.result()["committed_gb_per_second"],
        "snapshots": len(cuts),
        "exact_snapshots": exact_count,
        "repeated_cuts": logs.count("a cut for snapshot"),
        "create_p50_ms": get_percentile_ms(durations, 0.5),
        "create_max_ms": get_percentile_ms(durations, 1),
        "syncs_during_cuts": len(latencies[True]),
        "fsync_p99_ms_during_cuts": get_percentile_ms(latencies[True], 0.99),
        "fsync_p99_ms_otherwise": get_percentile_ms(latencies[False], 0.99),
    }


def measure_cost(cluster: LocalCluster, arguments: argparse.Namespace, count: int) -> Report:
    for index in range(100):
        (cluster.get_mount(0) / f"before-{index}").write_bytes(os.urandom(4096))
        if index < count:
            run_snapshot_command(cluster, "create", index)
    # Otherwise only the pool without snapshots would be measured directly after its start.
    cluster.query_admin("gc", "--wait")
    pids = cluster.list_pids("node")
    start_seconds = sum(map(get_cpu_seconds, pids))
    small = load_files(cluster, "write", "small", arguments.files, 4096)
    small_seconds = sum(map(get_cpu_seconds, pids)) - start_seconds
    start_time = time.monotonic()
    run_command("cp", "-a", arguments.tree, cluster.get_mount(0) / "tree")
    run_command(HIVEFS, "drain", cluster.get_mount(0))
    copy_seconds = time.monotonic() - start_time
    copy_cpu_seconds = sum(map(get_cpu_seconds, pids)) - start_seconds - small_seconds
    entry_count = sum(1 for _ in arguments.tree.rglob("*"))
    server_flag = f"--server-pids={','.join(map(str, pids))}"
    flags = (f"--size={arguments.size}", "--duplicates=80", "--pregenerate", server_flag)
    bulk = run_mount_benchmark(cluster.list_mounts(), *flags)
    return {
        "library_files_per_second": round(small["files"] / small["seconds"]),
        "library_node_cpu_us_per_file": round(1e6 * small_seconds / small["files"]),
        "mount_files_per_second": round(entry_count / copy_seconds),
        "mount_node_cpu_us_per_file": round(1e6 * copy_cpu_seconds / entry_count),
        "bulk_gb_per_second": bulk["committed_gb_per_second"],
        "node_cpu_seconds_per_gb": bulk["server_cpu_seconds_per_gb"],
    }


def measure_deletion(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    load_files(cluster, "write", "old", arguments.files, 32)
    for name in ("dropped", "merged"):
        run_snapshot_command(cluster, "create", name)
    load_files(cluster, "delete", "old", arguments.files, 32)
    load_files(cluster, "write", "new", arguments.files, 32)
    cluster.query_admin("gc", "--wait")
    pids = cluster.list_pids("node")
    report = {}
    for name in ("merged", "dropped"):
        snapshots = cluster.query_admin("snapshot", "list")["snapshots"]
        row_count = snapshots[-1]["changed_row_count"]
        start_time, start_seconds = time.monotonic(), sum(map(get_cpu_seconds, pids))
        run_snapshot_command(cluster, "remove", name)
        while len(cluster.query_admin("snapshot", "list")["snapshots"]) == len(snapshots):
            time.sleep(0.02)
        cpu_seconds = sum(map(get_cpu_seconds, pids)) - start_seconds
        report[f"{name}_rows"] = row_count
        report[f"{name}_rows_per_second"] = round(row_count / (time.monotonic() - start_time))
        report[f"{name}_node_cpu_us_per_row"] = round(1e6 * cpu_seconds / row_count)
    return report


def measure_diff(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    load_files(cluster, "write", "old", arguments.files, 32)
    run_snapshot_command(cluster, "create", "first")
    load_files(cluster, "write", "new", arguments.files, 32)
    run_snapshot_command(cluster, "create", "added")
    load_files(cluster, "delete", "old", arguments.files, 32)
    run_snapshot_command(cluster, "create", "removed")
    (cluster.get_mount(0) / "file").touch()
    run_snapshot_command(cluster, "create", "one")
    cluster.query_admin("gc", "--wait")
    snapshots = cluster.query_admin("snapshot", "list")["snapshots"]
    report = {}
    for earlier, later in zip(snapshots, snapshots[1:]):
        name, row_count = later["name"], earlier["changed_row_count"]
        seconds = time_call(run_snapshot_command, cluster, "diff", earlier["name"], name)
        report[f"{name}_rows"] = row_count
        report[f"{name}_ms"] = round(1000 * seconds)
    return report


def measure_mirror(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    report = {}
    source_path = cluster.directory / "admin.toml"
    image_path = cluster.get_mount(0) / "image"
    with start_cluster(arguments.directory, "--hosts=1") as mirror:
        mirror.run_cluster_command("stop", "host-0")

        def time_command(name: str, command: str = "run") -> None:
            run_command(HIVEFS, "drain", cluster.get_mount(0))
            start_time = time.monotonic()
            reply = mirror.query_admin("mirror", command, "--source", source_path)
            report[f"{name}_ms"] = round(1000 * (time.monotonic() - start_time))
            if command == "run":
                report[f"{name}_copied_bytes"] = reply["copied_bytes"]

        load_files(cluster, "write", "small", arguments.files, 4096)
        time_command("small")
        with open(image_path, "wb") as image:
            for _ in range(arguments.large_mebibytes):
                image.write(os.urandom(1 << 20))
        time_command("large")
        with open(image_path, "r+b") as image:
            for offset in range(0, arguments.large_mebibytes << 20, 32 << 20):
                os.pwrite(image.fileno(), os.urandom(1 << 20), offset)
        time_command("update")
        time_command("unchanged")
        time_command("verify", "verify")
    return report


def measure_restore(cluster: LocalCluster, arguments: argparse.Namespace) -> Report:
    writer, *readers = cluster.list_mounts()
    shutil.copytree(arguments.tree, writer / "tree", symlinks=True)
    with open(writer / "large", "wb") as file:
        for _ in range(arguments.large_mebibytes):
            file.write(os.urandom(1 << 20))
    run_snapshot_command(cluster, "create", "source")
    report: Report = {"tree_entries": sum(1 for _ in arguments.tree.rglob("*"))}
    for source, reader in zip(("live", "snapshot"), readers):
        root = reader / ".snapshots/source" if source == "snapshot" else reader
        commands = {
            "read_large": ("dd", f"if={root}/large", "of=/dev/null", "bs=1M", "status=none"),
            "read_tree": ("diff", "-r", "--no-dereference", arguments.tree, root / "tree"),
            "reread_tree": ("diff", "-r", "--no-dereference", arguments.tree, root / "tree"),
            "copy_large": ("cp", root / "large", reader / f"large-{source}"),
            "copy_tree": ("cp", "-a", root / "tree", reader / f"tree-{source}"),
        }
        for name, command in commands.items():
            report[f"{name}_{source}_seconds"] = round(time_call(run_command, *command), 3)
    run_command("cmp", writer / "large", writer / "large-snapshot")
    run_command("diff", "-r", "--no-dereference", arguments.tree, writer / "tree-snapshot")
    return report


ROWS: dict[str, Callable[[LocalCluster, argparse.Namespace], Report]] = {
    "create": measure_creation,
    "cost-0": lambda cluster, arguments: measure_cost(cluster, arguments, 0),
    "cost-100": lambda cluster, arguments: measure_cost(cluster, arguments, 100),
    "delete": measure_deletion,
    "diff": measure_diff,
    "mirror": measure_mirror,
    "restore": measure_restore,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--seconds", type=int, default=5, help="duration of the create row")
    parser.add_argument("--idle-files", type=int, default=1000, help="in the create row's pool")
    parser.add_argument("--duplicates", type=int, default=80, help="percent, in the create row")
    parser.add_argument("--files", type=int, default=40000, help="in the cost and delete rows")
    parser.add_argument("--size", default="1GiB", help="bytes per stream in the cost rows")
    parser.add_argument("--tree", type=Path, default=Path("/usr/include"), help="small files")
    parser.add_argument("--large-mebibytes", type=int, default=512)
    parser.add_argument("cluster_flags", nargs="*", help="of `cluster up`, after --")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    flags = arguments.cluster_flags or ["--hosts=4", "--journal-size=256MiB"]
    for row in arguments.rows:
        with start_cluster(arguments.directory, *flags) as cluster:
            print(json.dumps({"row": row} | ROWS[row](cluster, arguments)), flush=True)


if __name__ == "__main__":
    main()
