"""A local hivefs cluster for benchmarks, and measurements of its processes."""

import contextlib
import json
import os
import shlex
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
HIVEFS = Path(os.environ.get("HIVEFS_PROGRAM", BUILD_DIRECTORY / "hivefs"))
EXTRA_CLUSTER_FLAGS = shlex.split(os.environ.get("HIVEFS_CLUSTER_FLAGS", ""))
COMMAND_TIMEOUT_SECONDS = 1800

Report = dict[str, Any]


def run_command(*arguments: object, check: bool = True) -> bytes:
    """Returns the standard output."""
    command = [str(argument) for argument in arguments]
    return subprocess.run(
        command, check=check, stdout=subprocess.PIPE, timeout=COMMAND_TIMEOUT_SECONDS
    ).stdout


def run_mount_benchmark(mounts: Sequence[Path], *flags: object) -> Report:
    return dict(json.loads(run_command(BUILD_DIRECTORY / "mount_benchmark", *flags, *mounts)))


def run_paused_mount_benchmark(
    mounts: Sequence[Path], on_committed: Callable[[], object], *flags: object
) -> Report:
    """Calls `on_committed` once all files are visible, and before any is verified."""
    command = list(map(str, (BUILD_DIRECTORY / "mount_benchmark", "--pause", *flags, *mounts)))
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        if process.stdout.readline():
            on_committed()
        output, _ = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return dict(json.loads(output))


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_status_field(pid: int, name: str) -> int:
    """Returns a numeric field of /proc/PID/status, such as Threads or VmHWM (in KiB)."""
    return int(Path(f"/proc/{pid}/status").read_text().partition(f"\n{name}:")[2].split()[0])


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_cluster_command(self, subcommand: str, *arguments: object) -> bytes:
        return run_command(HIVEFS, "cluster", subcommand, self.directory, *arguments)

    def run_admin(self, *arguments: object, check: bool = True) -> bytes:
        return run_command(HIVEFS, *arguments, f"--config={self.directory}/admin.toml", check=check)

    def query_admin(self, *arguments: object, check: bool = True) -> Report:
        return dict(json.loads(self.run_admin(*arguments, "--json", check=check)))

    def get_mount(self, index: int) -> Path:
        return self.directory / "mnt" / str(index)

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def count_logged_elections(self) -> int:
        paths = self.directory.glob("logs/node-*.log")
        return sum(path.read_text().count("leads shard") for path in paths)

    def set_option(self, name: str, option: str, value: object) -> None:
        """Sets `option`, KEY or TABLE.KEY, for the process `name`. A false `value` removes it."""
        (path,) = (self.directory / "config" / name).glob("*.toml")
        table, _, key = option.rpartition(".")
        lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{key} =")]
        if value:
            index = lines.index(f"[{table}]") + 1 if table else 0
            lines.insert(index, f"{key} = {json.dumps(value)}")
        path.write_text("\n".join(lines) + "\n")

    def list_mounts(self) -> list[Path]:
        return sorted((self.directory / "mnt").iterdir(), key=lambda path: int(path.name))

    def list_pids(self, role: str) -> list[int]:
        """`role` is "node" or "host"."""
        targets = json.loads(self.run_cluster_command("list", "--json"))["targets"]
        pids = [target.get("pid") for target in targets if target["name"].startswith(role)]
        return [pid for pid in pids if pid]

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while self.query_admin("status", check=False)["health"] != "ok":
            if time.monotonic() > deadline:
                raise TimeoutError(f"the pool is not healthy after {COMMAND_TIMEOUT_SECONDS} s")
            time.sleep(0.1)

    def check_consistency(self) -> Report:
        """Runs `gc --wait`, and raises an error unless `fsck --deep` is clean."""
        start_time = time.monotonic()
        self.query_admin("gc", "--wait")
        fsck_start_time = time.monotonic()
        report = self.query_admin("fsck", "--deep")
        if count := report["unsettled_chunks"]:
            raise RuntimeError(f"{count} chunks have a temporary copy after gc --wait")
        return {
            "chunk_count": report["chunk_count"],
            "gc_seconds": round(fsck_start_time - start_time, 2),
            "fsck_seconds": round(time.monotonic() - fsck_start_time, 2),
        }


@contextlib.contextmanager
def start_distant_hosts(
    cluster: LocalCluster, host_count: int, round_trip_ms: float
) -> Iterator[None]:
    """Starts the hosts of `cluster` behind a relay that adds `round_trip_ms`. It needs root."""
    addresses = tomllib.loads((cluster.directory / "admin.toml").read_text())["nodes"]
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [str(BUILD_DIRECTORY / "delay_relay"), f"--round-trip-ms={round_trip_ms}"]
    command += [f"--namespace=/proc/{os.getpid()}/ns/net", *addresses]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as relay:
        try:
            if not relay.stdout or not relay.stdout.readline():
                raise subprocess.CalledProcessError(relay.wait(), command)
            start_command = (HIVEFS, "cluster", "up", cluster.directory, f"--hosts={host_count}")
            run_command("nsenter", f"--target={relay.pid}", "--net", *start_command)
            yield
        finally:
            relay.kill()


@contextlib.contextmanager
def start_cluster(parent_directory: Path | None, *flags: object) -> Iterator[LocalCluster]:
    """Yields a cluster started with the `flags` of `cluster up`, then stops and deletes it."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        cluster = LocalCluster(Path(directory) / "pool")
        try:
            cluster.run_cluster_command("up", *flags, *EXTRA_CLUSTER_FLAGS)
            yield cluster
        finally:
            cluster.run_cluster_command("kill", "*")
            cluster.run_cluster_command("down")
