#!/usr/bin/env python3
"""Times 4 KiB writes with fsync, and untar, with the journal on a disk and idle or busy cores.

With busy cores, one spinning process runs on each core that this script may use. The nodes are on
tmpfs, so that only the journal uses the disk. HIVEFS_PROGRAM selects the program, of any release.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster, run_mount_benchmark, start_cluster
from metadata_benchmark import Benchmark, create_archive


@contextlib.contextmanager
def occupy_cores() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for core in os.sched_getaffinity(0):
            command = ["taskset", "--cpu-list", str(core), "sh", "-c", "while :; do :; done"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        yield


def move_journal(cluster: LocalCluster, path: Path) -> None:
    cluster.run_cluster_command("stop", "host-0")
    cluster.set_option("host-0", "mount.journal", str(path))
    cluster.run_cluster_command("start", "host-0")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--node-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--cores", nargs="+", choices=["idle", "busy"], default=["idle", "busy"])
    parser.add_argument("--seconds", type=int, default=3, help="of each fsync row")
    parser.add_argument("--file-count", type=int, default=1000, help="of each untar row")
    options = parser.parse_args()

    flags = ("--nodes=3", "--hosts=2", "--journal-size=256MiB")
    with (
        tempfile.TemporaryDirectory(dir=options.disk_directory) as disk_directory,
        start_cluster(options.node_directory, *flags) as cluster,
    ):
        move_journal(cluster, Path(disk_directory) / "journal")
        writer, reader = mounts = cluster.list_mounts()
        archive = cluster.directory / "tree.tar"
        contents = create_archive(Path("/usr/include"), options.file_count, archive)
        benchmark = Benchmark(writer, reader, archive, contents, compile_count=0)
        for cores in options.cores:
            with occupy_cores() if cores == "busy" else contextlib.nullcontext():
                fsync_flags = ("--workload=fsync", f"--seconds={options.seconds}")
                report = run_mount_benchmark(mounts, "--file-size=1MiB", *fsync_flags)
                untar_seconds = benchmark.unpack_tree(cores)
            benchmark.read_tree(cores)
            latency = report["write_and_fsync_ms"]
            print(
                f"{cores} cores: {report['writes_per_second']} fsyncs/s, "
                f"p50 {latency['p50']} ms, p99 {latency['p99']} ms; "
                f"untar {benchmark.get_file_rate(untar_seconds)} files/s",
                flush=True,
            )


if __name__ == "__main__":
    main()
