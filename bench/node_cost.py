#!/usr/bin/env python3
"""Measures the nodes' CPU time for each logical GB, and prints one JSON object for each row.

Each row gets a new cluster with 4 hosts. Set HIVEFS_PROGRAM to measure another build.
At the default size, a row of streams needs about 35 GB of memory, most of it in --directory.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from local_cluster import (
    BUILD_DIRECTORY,
    COMMAND_TIMEOUT_SECONDS,
    LocalCluster,
    Report,
    start_cluster,
)

MIB = 2**20
FILE_SIZE = 64 * MIB
LIBRARY_SIZE = 128 * MIB
# In a shorter run, the first touches of memory and the wait for the last file distort the figures.
STREAM_MEBIBYTES = 1024
FILE_MEBIBYTES = 512
BLOCK_SIZE = 4096
WRITES_PER_FSYNC = 1024
# Node count and chunk shard count.
LAYOUTS = {
    "3-nodes": (3, 6),
    "96-shards": (24, 96),
    "768-shards": (24, 768),
    "mixed": (24, 768),
    "binaries": (3, 6),
    "overwrites": (3, 6),
}
REQUEST_COUNT_PATTERN = re.compile(
    r'^hivefs_node_request_duration_seconds_count\{operation="(.*)"\} (\S+)$', re.MULTILINE
)
SWITCH_COUNT_PATTERN = re.compile(r"ctxt_switches:\s+(\d+)")


def count_tcp_segments() -> int:
    """Returns the segments that all processes of this network namespace have sent."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


class CostMeter:
    def __init__(self, cluster: LocalCluster, counts_requests: bool) -> None:
        self.pids = {role: cluster.list_pids(role) for role in ("node", "host")}
        self.http_addresses = [
            address
            for path in cluster.directory.glob("config/node-*/node.toml")
            for address in re.findall(r'http_address = "(.*)"', path.read_text())
            if counts_requests
        ]

    def read_cpu_seconds(self, role: str) -> float:
        # This is the clock id that clock_getcpuclockid(3) returns.
        return sum(time.clock_gettime((~pid << 3) | 2) for pid in self.pids[role])

    def count_context_switches(self) -> collections.Counter[str]:
        """Returns a count for each thread of the nodes, because threads may exit."""
        counts: collections.Counter[str] = collections.Counter()
        for pid in self.pids["node"]:
            for path in Path(f"/proc/{pid}/task").glob("*/status"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    values = SWITCH_COUNT_PATTERN.findall(path.read_text())
                    counts[str(path)] = sum(map(int, values))
        return counts

    def count_requests(self) -> collections.Counter[str]:
        counts: collections.Counter[str] = collections.Counter()
        for address in self.http_addresses:
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=60) as response:
                for name, count in REQUEST_COUNT_PATTERN.findall(response.read().decode()):
                    counts[name] += int(float(count))
        return counts

    @contextlib.contextmanager
    def measure_cost(self, unit_count: float) -> Iterator[Report]:
        """Fills the yielded report with the cost of each of `unit_count` units of work."""
        report: Report = {}
        start_counts = self.count_requests()
        start_switch_counts = self.count_context_switches()
        start_segment_count = count_tcp_segments()
        start_cpu_seconds = {role: self.read_cpu_seconds(role) for role in self.pids}
        start_time = time.monotonic()
        yield report
        report["rate"] = round(unit_count / (time.monotonic() - start_time), 3)
        for role, seconds in start_cpu_seconds.items():
            report[f"{role}_cpu"] = round((self.read_cpu_seconds(role) - seconds) / unit_count, 3)
        report["tcp_segments"] = round((count_tcp_segments() - start_segment_count) / unit_count)
        switch_count = (self.count_context_switches() - start_switch_counts).total()
        report["node_context_switches"] = round(switch_count / unit_count)
        for name, count in (self.count_requests() - start_counts).most_common(6):
            report.setdefault("requests", {})[name] = round(count / unit_count)


def run_streams(mounts: list[Path], meter: CostMeter, size: int, *flags: str) -> list[Report]:
    """Returns the costs of writing `size` bytes on each mount, and of reading them on another."""
    library_size = LIBRARY_SIZE if any(flag.startswith("--duplicates") for flag in flags) else 0
    gigabytes = (len(mounts) * size + library_size) / 1e9
    command = [str(BUILD_DIRECTORY / "mount_benchmark"), "--pause", "--keep", f"--size={size}"]
    command += ["--pregenerate", f"--file-size={FILE_SIZE}", *flags, *map(str, mounts)]
    with contextlib.ExitStack() as stack:
        # The meter starts first, because it would miss the writes while it reads its counters.
        with meter.measure_cost(gigabytes) as write_cost:
            process = stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            assert process.stdout is not None
            process.stdout.readline()
        with meter.measure_cost(gigabytes) as read_cost:
            output, _ = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    report = json.loads(output)
    write_cost["rate"] = report["committed_gb_per_second"]
    write_cost["visibility_p99_ms"] = report["visibility_lag_ms"]["p99"]
    return [write_cost, read_cost]


def get_warm_up_size(size: int) -> int:
    """A warm-up opens the connections, and lets the upload windows and allocators grow."""
    return max(size // 2 // FILE_SIZE, 1) * FILE_SIZE


def measure_streams(cluster: LocalCluster, meter: CostMeter, size: int) -> Report:
    mounts = cluster.list_mounts()
    run_streams(mounts, meter, get_warm_up_size(size))
    seed = f"--seed={random.getrandbits(63)}"
    new_cost, read_cost = run_streams(mounts, meter, size, seed)
    # The same seed gives the same data, which mounts that have not seen it now write.
    mounts = mounts[2:] + mounts[:2]
    duplicate_cost, _ = run_streams(mounts, meter, size, seed, "--shared-directory=duplicates")
    return {"new": new_cost, "cold_reads": read_cost, "duplicates": duplicate_cost}


def measure_mixed_streams(cluster: LocalCluster, meter: CostMeter, size: int) -> Report:
    mounts = cluster.list_mounts()
    flags = [f"--library-seed={random.getrandbits(63)}", f"--library-size={LIBRARY_SIZE}"]
    flags.append("--segment-size=4MiB")
    # This stores the library, so that each later run writes it as duplicates.
    run_streams(mounts, meter, get_warm_up_size(size), "--duplicates=30", *flags)
    return {
        f"duplicates_{percent}": run_streams(
            mounts, meter, size, f"--duplicates={percent}", *flags
        )[0]
        for percent in (30, 80)
    }


def wait_for_size(path: Path, size: int) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not path.exists() or path.stat().st_size != size:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{path} does not reach {size} bytes")
        time.sleep(0.01)


def publish_file(cluster: LocalCluster, name: str, content: bytes | bytearray) -> None:
    with open(cluster.get_mount(0) / name, "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file)
    wait_for_size(cluster.get_mount(1) / name, len(content))


def verify_file(cluster: LocalCluster, name: str, content: bytes | bytearray) -> None:
    if (cluster.get_mount(1) / name).read_bytes() != content:
        raise RuntimeError(f"another mount reads other bytes from {name}")


def measure_binaries(cluster: LocalCluster, meter: CostMeter, size: int) -> Report:
    command = ["tar", "--create", "--sort=name", "--directory=/usr", "bin", "lib"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        archive = process.stdout.read(size)
        process.kill()
    with meter.measure_cost(len(archive) / 1e9) as cost:
        publish_file(cluster, "binaries.tar", archive)
    verify_file(cluster, "binaries.tar", archive)
    nodes = cluster.query_admin("status", check=False)["nodes"]
    return cost | {"stored_ratio": round(max(n["stored_bytes"] for n in nodes) / len(archive), 4)}


def measure_overwrites(cluster: LocalCluster, meter: CostMeter, size: int) -> Report:
    """The unit is a million writes, so CPU times are in microseconds for each write."""
    image = bytearray(os.urandom(size))
    publish_file(cluster, "image", image)
    write_count = size // BLOCK_SIZE // 8
    with meter.measure_cost(write_count / 1e6) as cost:
        with open(cluster.get_mount(0) / "image", "r+b", buffering=0) as file:
            for index in range(1, write_count + 1):
                # The last write extends the file, which shows when all have committed.
                offset = size if index == write_count else random.randrange(0, size, BLOCK_SIZE)
                block = os.urandom(BLOCK_SIZE)
                image[offset : offset + BLOCK_SIZE] = block
                os.pwrite(file.fileno(), block, offset)
                if index % WRITES_PER_FSYNC == 0 or index == write_count:
                    os.fsync(file)
        wait_for_size(cluster.get_mount(1) / "image", len(image))
    verify_file(cluster, "image", image)
    return cost


def run_row(row: str, arguments: argparse.Namespace) -> Report:
    node_count, shard_count = LAYOUTS[row]
    flags = [f"--nodes={node_count}", f"--chunk-shards={shard_count}", "--hosts=4", "--http"]
    with start_cluster(arguments.directory, *flags, *arguments.cluster_flags) as cluster:
        cluster.wait_until_healthy()
        measure = {
            "mixed": measure_mixed_streams,
            "binaries": measure_binaries,
            "overwrites": measure_overwrites,
        }.get(row, measure_streams)
        is_one_file = row in ("binaries", "overwrites")
        mebibytes = arguments.mebibytes or (FILE_MEBIBYTES if is_one_file else STREAM_MEBIBYTES)
        return measure(cluster, CostMeter(cluster, arguments.requests), mebibytes * MIB)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument(
        "--mebibytes",
        type=int,
        help=f"for each mount (default {STREAM_MEBIBYTES}) or file (default {FILE_MEBIBYTES})",
    )
    parser.add_argument(
        "--directory", type=Path, default=Path("/dev/shm"), help="parent of the cluster's directory"
    )
    parser.add_argument("--requests", action="store_true", help="count the nodes' requests")
    parser.add_argument("cluster_flags", nargs="*", help="after --: flags of `cluster up`")
    arguments = parser.parse_args()
    for row in arguments.rows:
        print(json.dumps({"row": row} | run_row(row, arguments)), flush=True)


if __name__ == "__main__":
    main()
