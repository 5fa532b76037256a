#!/usr/bin/env python3
"""Runs a scenario with nodes and hosts on separate machines (docs/reference/scale.md).

`configure` creates DIRECTORY. Copy it to every machine, and start node N on its machine with
`hivefs cluster start DIRECTORY node-N`. Then run the same scenario on all host machines, whose
clocks must agree. They synchronize through files in the pool. Machine 0 requires a clean
`fsck --deep`, and prints JSON.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bystanders import BASELINE_SECONDS, compare_phases, run_bystanders
from killed_jobs import run_killed_jobs
from local_cluster import HIVEFS, LocalCluster, Report, run_command, run_paused_mount_benchmark
from pool_member import combine_reports
from replay_storm import Storm, add_data_arguments
from stamped_files import compute_percentiles

BARRIER_TIMEOUT_SECONDS = 300
POLL_SECONDS = 0.2
BYSTANDER_PAUSE_SECONDS = 0.1


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def publish_report(path: Path, report: Report) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_text(json.dumps(report))
    temporary_path.rename(path)


def wait_for_report(path: Path) -> Report:
    deadline = time.monotonic() + BARRIER_TIMEOUT_SECONDS
    while not path.exists():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{path} is missing after {BARRIER_TIMEOUT_SECONDS} s")
        time.sleep(POLL_SECONDS)
    return dict(json.loads(path.read_text()))


class Machine:
    """One host machine. It has one more mount than `arguments.mounts`, for the barriers."""

    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.settled_time: float | None = None
        first_index = arguments.index * arguments.mounts
        self.host_indexes = range(first_index, first_index + arguments.mounts)
        self.mounts = [cluster.get_mount(index) for index in self.host_indexes]
        barrier_index = arguments.machines * arguments.mounts + arguments.index
        names = [f"host-{index}" for index in (barrier_index, *self.host_indexes)]
        cluster.run_cluster_command("start", *names)
        self.barrier_directory = cluster.get_mount(barrier_index) / f"run-{arguments.run}"

    def pass_barrier(self, name: str, report: Report) -> tuple[float, list[Report]]:
        """Returns a common Unix time about 1 s ahead and, on machine 0, each machine's `report`."""
        directory = self.barrier_directory / name
        publish_report(directory / "reports" / str(self.arguments.index), report)
        reports = []
        if self.arguments.index == 0:
            indexes = range(self.arguments.machines)
            reports = [wait_for_report(directory / "reports" / str(index)) for index in indexes]
            publish_report(directory / "passed", {"time": time.time() + 1})
        return wait_for_report(directory / "passed")["time"], reports

    def count_elections(self) -> int:
        nodes = self.cluster.query_admin("status", check=False)["nodes"]
        return sum(node.get("election_count", 0) for node in nodes)

    def settle_pool(self) -> None:
        """Machine 0 runs `gc --wait` once all machines have committed, and before any reads."""
        self.pass_barrier("committed", {})
        if self.arguments.index == 0 and not self.arguments.no_settle:
            self.cluster.query_admin("gc", "--wait")
            self.settled_time = time.time()
        self.pass_barrier("settled", {})

    def run_write(self) -> Report:
        start_time = int(self.pass_barrier("mounted", {})[0]) + self.arguments.setup_seconds
        flags = [f"--start-time={start_time}", f"--max-seconds={self.arguments.seconds}", "--keep"]
        if self.arguments.timeline_file:
            flags.append("--timelines")
        with run_killed_jobs(self.mounts if self.arguments.kill_jobs else []) as job_report:
            own_report = run_paused_mount_benchmark(
                self.mounts, self.settle_pool, *flags, *self.arguments.flags
            )
        if self.arguments.timeline_file:
            self.arguments.timeline_file.write_text(json.dumps(own_report))
            del own_report["timelines"]
        _, reports = self.pass_barrier("verified", own_report | {"jobs": job_report})
        if not reports:
            return {}
        end_time = max(report["start_unix_seconds"] + report["seconds"] for report in reports)
        logical_gb = sum(report["logical_gb"] for report in reports)
        file_count = sum(report["fsync_ms"]["count"] for report in reports)
        return {
            "files_per_second": round(file_count / (end_time - start_time)),
            "logical_gb": round(logical_gb, 2),
            "seconds": round(end_time - start_time, 2),
            "settled_seconds": self.settled_time and round(self.settled_time - start_time, 2),
            "committed_gb_per_second": round(logical_gb / (end_time - start_time), 3),
            "machine_gb_per_second": compute_percentiles(
                [report["committed_gb_per_second"] for report in reports]
            ),
            "latest_start_seconds": round(
                max(report["start_unix_seconds"] for report in reports) - start_time, 2
            ),
            "max_visibility_lag_ms": max(report["visibility_lag_ms"]["max"] for report in reports),
            "verified_read_gb_per_second": round(
                sum(report["verified_read_gb_per_second"] for report in reports), 2
            ),
        } | combine_reports([report["jobs"] for report in reports])

    def run_storm(self) -> Report:
        arguments = self.arguments
        storm_machine_count = arguments.machines - arguments.bystander_machines
        is_bystander = arguments.index >= storm_machine_count
        storm = Storm(self.cluster, self.host_indexes, arguments, arguments.run)
        if not is_bystander:
            storm.fill_journals()
        self.pass_barrier("filled", {})
        with run_bystanders(
            self.mounts if is_bystander else [], BYSTANDER_PAUSE_SECONDS
        ) as samples:
            start_time = self.pass_barrier("started", {})[0] + BASELINE_SECONDS
            replay: Report = {"seconds": [], "end_time": 0}
            if not is_bystander:
                delay = arguments.restart_seconds * arguments.index / storm_machine_count
                sleep_until(start_time + delay)
                replay = {"seconds": storm.replay_journals(0), "end_time": time.time()}
            verification_time, replays = self.pass_barrier("replayed", replay)
        replay_seconds = [value for replay in replays for value in replay["seconds"]]
        summary = storm.summarize_replay(replay_seconds) if replays else {}
        sleep_until(verification_time)
        if not is_bystander:
            storm.verify_files(storm_machine_count * arguments.mounts)
        _, reports = self.pass_barrier("verified", {"samples": samples})
        if not reports:
            return {}
        end_time = max(replay["end_time"] for replay in replays)
        samples = [sample for report in reports for sample in report["samples"]]
        return (
            compare_phases(samples, start_time, end_time)
            | summary
            | {"seconds": round(end_time - start_time, 1)}
            | {"verification_seconds": round(time.time() - verification_time, 1)}
        )


def configure_pool(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    flags = [f"--node=node-{index}={address}" for index, address in enumerate(arguments.nodes)]
    run_command(HIVEFS, "init", cluster.directory, *flags, *arguments.init_flags)
    for index, address in enumerate(arguments.nodes):
        name, port = f"node-{index}", address.partition("@")[0].rpartition(":")[2]
        cluster.set_option(name, "http_address", arguments.node_http_address)
        cluster.set_option(name, "node.listen_address", f"{arguments.listen_host}:{port}")
        cluster.set_option(name, "node.data_directories", [f"../../{name}"])

    def add_host(index: int) -> None:
        name = f"host-{index}"
        run_command(HIVEFS, "host", "add", name, "--config", cluster.directory / "admin.toml")
        cluster.set_option(name, "http_address", None)
        cluster.set_option(name, "mount.journal", f"../../{name}/journal")
        cluster.set_option(name, "mount.journal_size", arguments.journal_size)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_host, range(arguments.hosts)))


def run_scenario(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    try:
        machine = Machine(cluster, arguments)
        election_count = machine.count_elections() if arguments.index == 0 else 0
        report = arguments.run_machine(machine)
        if arguments.index == 0:
            report["election_count"] = machine.count_elections() - election_count
            print(json.dumps(report if arguments.no_fsck else report | cluster.check_consistency()))
    finally:
        names = [f"host-{mount.name}" for mount in cluster.list_mounts()]
        cluster.run_cluster_command("stop", *names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    commands = parser.add_subparsers(required=True)

    configure = commands.add_parser("configure", help="create the pool's configuration")
    configure.add_argument("nodes", nargs="+", metavar="HOST:PORT[@RACK]")
    configure.add_argument("--hosts", type=int, required=True, help="machines x (mounts + 1)")
    configure.add_argument("--listen-host", default="0.0.0.0")
    configure.add_argument("--journal-size")
    configure.add_argument("--node-http-address", help="for machine_sampler.py --metrics-url")
    configure.add_argument("--init-flag", action="append", default=[], dest="init_flags")
    configure.set_defaults(run_command=configure_pool)

    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--run", type=int, required=True, help="differs from all earlier runs")
    common.add_argument("--index", type=int, required=True, help="of this machine, from 0")
    common.add_argument("--machines", type=int, required=True)
    common.add_argument("--mounts", type=int, default=4, help="on each machine")
    common.add_argument("--no-fsck", action="store_true", help="skip the final GC and fsck")
    common.set_defaults(run_command=run_scenario)

    write = commands.add_parser("write", parents=[common], help="write for a fixed time")
    write.add_argument("--seconds", type=int, default=20)
    write.add_argument("--setup-seconds", type=int, default=5, help="to store the library")
    write.add_argument("--kill-jobs", action="store_true", help="as in main_job.py")
    write.add_argument("--no-settle", action="store_true", help="no `gc --wait` before the reads")
    write.add_argument("--timeline-file", type=Path, help="output for time_breakdown.py")
    write.add_argument("flags", nargs="*", help="for mount_benchmark, after --")
    write.set_defaults(run_machine=Machine.run_write)

    storm = commands.add_parser("storm", parents=[common], help="as replay_storm.py")
    storm.add_argument("--bystander-machines", type=int, default=1, help="the last of --machines")
    storm.add_argument("--restart-seconds", type=int, default=0, help="0 starts all at once")
    add_data_arguments(storm, journal_mib=900, unique_percent=9)
    storm.set_defaults(run_machine=Machine.run_storm)

    arguments = parser.parse_args()
    arguments.run_command(LocalCluster(arguments.directory), arguments)


if __name__ == "__main__":
    main()
