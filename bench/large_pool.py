#!/usr/bin/env python3
"""Fills a pool with tiny chunks or files, and measures it at sizes ten times apart.

It prints one line of JSON for each step, verifies the data from other hosts, and ends with a clean
`fsck --deep`. By default all members run on this machine. For separate machines, run it once with
--pool and --addresses, copy that directory to each machine, and run it there with --pool, --member
and --directory. Repeating that command resumes after the last finished step.
"""

import argparse
import contextlib
import multiprocessing
import multiprocessing.connection
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, Report, run_command
from pool_member import PoolMember, create_pool

TINY_CHUNK_SIZE = 32
MOUNT_FILE_SIZE = 1 << 20
HOLDER_COUNT = 2
REPAIR_WARNINGS = {"node_down", "catching_up", "repairing"}


class LargePoolScenario:
    def __init__(self, member: PoolMember, arguments: argparse.Namespace) -> None:
        self.member = member
        self.arguments = arguments
        self.query_admin = member.admin.query_admin
        self.ingested_sizes: list[int] = []
        items = arguments.directory_items
        files, chunks = (items, 1) if arguments.unit == "files" else (1, items)
        self.layout = ["--tiny-chunks", f"--files={files}", f"--streams={arguments.streams}"]
        self.layout.append(f"--file-size={chunks * TINY_CHUNK_SIZE}")

    def count_directories(self, item_count: int) -> int:
        """Returns each member's share, rounded up."""
        return int(-(-item_count // (self.member.count * self.arguments.directory_items)))

    def count_written_directories(self, size: int, index: int) -> int:
        """A member writes less than its share if the ingest reaches its time limit."""
        byte_count = self.member.read_report(f"{size} ingest", index)["bytes"]
        return int(byte_count // (self.arguments.directory_items * TINY_CHUNK_SIZE))

    def run_tiny_load(self, action: str, name: str, directory_count: int, *flags: str) -> Report:
        owner = self.member.neighbor if action == "verify" else self.member.index
        directories = f"--directories={directory_count}"
        return self.member.run_load(action, f"{name}-{owner}", directories, *self.layout, *flags)

    def get_status(self) -> Report:
        return self.query_admin("status", check=False)

    def run_epoch(self) -> Report:
        config = self.member.admin.directory / "admin.toml"
        return {"seconds": float(run_command(BUILD_DIRECTORY / "gc_epoch", config))}

    @contextlib.contextmanager
    def run_periodic_epochs(self) -> Iterator[None]:
        stopped = threading.Event()

        def run_epochs() -> None:
            while self.member.index == 0 and not stopped.wait(self.arguments.gc_seconds):
                self.run_epoch()

        with ThreadPoolExecutor() as executor:
            epochs = executor.submit(run_epochs)
            try:
                yield
            finally:
                stopped.set()
            epochs.result()

    def ingest_items(self, name: str, directory_count: int) -> Report:
        limit = f"--seconds={self.arguments.ingest_seconds}"
        with self.run_periodic_epochs(), ThreadPoolExecutor() as executor:
            load = executor.submit(self.run_tiny_load, "write", name, directory_count, limit)
            path = self.member.mount / f"mounted-{name}-{self.member.index}"
            path.write_bytes(make_mount_content(path))
            return load.result()

    def verify_through_mount(self, name: str) -> Report:
        owner = f"{name}-{self.member.neighbor}"
        path = self.member.mount / f"mounted-{owner}"
        check_content(path, path.read_bytes(), make_mount_content(path))
        path = self.member.mount / f"{owner}-0/0"
        expected = run_command(BUILD_DIRECTORY / "pool_load", "print", owner, *self.layout)
        check_content(path, path.read_bytes(), expected)
        return {}

    def collect_garbage(self, expected_count: int) -> Report:
        start_count = self.get_status()["chunk_count"]
        seconds = sum(self.run_epoch()["seconds"] for _ in ("condemn", "delete"))
        deleted_count = start_count - self.get_status()["chunk_count"]
        # Meanwhile the report of each member adds a chunk.
        if deleted_count + self.member.count < expected_count:
            raise ValueError(f"GC deleted {deleted_count} chunks; expected {expected_count}")
        return {"seconds": seconds, "deleted_chunks": deleted_count}

    def restart_node(self) -> Report:
        time.sleep(30 * self.member.poll_seconds)  # Other members need the node to start this step.
        start_time = time.monotonic()
        self.member.kill_process("node")
        self.member.start_node()
        if self.member.index == 0:
            self.member.wait_until(self.is_serving)
        return {"seconds": time.monotonic() - start_time}

    def is_serving(self) -> bool:
        status = self.get_status()
        states = {node["state"] for node in status["nodes"]}
        return status["leaderless_shard_count"] == 0 and states == {"up"}

    def wait_for_repairs(self) -> Report:
        repair_count = self.get_status()["repair_count"]
        while REPAIR_WARNINGS & {warning["code"] for warning in self.get_status()["warnings"]}:
            time.sleep(self.member.poll_seconds)
        return {"chunks": repair_count}

    def run_fsck(self, *flags: str) -> Report:
        min_chunk_count = self.arguments.directory_items * sum(
            self.count_written_directories(size, index)
            for size in self.ingested_sizes
            for index in range(self.member.count)
        )
        start_time = time.monotonic()
        report = {"chunks": self.query_admin("fsck", *flags)["chunk_count"]}
        report["seconds"] = time.monotonic() - start_time
        if report["chunks"] < min_chunk_count:
            raise ValueError(f"expected at least {min_chunk_count} chunks: {report}")
        return report | {"inodes": self.get_status()["inode_count"]}

    def measure_size(self, size: int, added_count: int) -> None:
        step, admin_step = self.member.run_step, self.member.run_admin_step
        load = self.run_tiny_load
        bulk, garbage = f"bulk{size}", f"garbage{size}"
        sample_count = min(self.arguments.sample, added_count)
        sample = self.count_directories(sample_count)
        seed = f"--seed={bulk}-{self.member.neighbor}"
        step(f"{size} write garbage", partial(load, "write", garbage, sample))
        share = self.count_directories(added_count)
        step(f"{size} ingest", partial(self.ingest_items, bulk, share))
        self.ingested_sizes.append(size)
        written = self.count_written_directories(size, self.member.neighbor)
        sampling = f"--sample-interval={max(written // sample, 1)}"
        admin_step(f"{size} last counting epoch", self.run_epoch)
        admin_step(f"{size} repair of lagging replicas", self.wait_for_repairs)
        step(f"{size} restart", self.restart_node)
        write_copies = partial(load, "write", f"copy{size}", written, sampling, seed)
        step(f"{size} duplicates", write_copies)
        step(f"{size} read", partial(load, "verify", bulk, written, sampling))
        step(f"{size} read through mounts", partial(self.verify_through_mount, bulk))
        admin_step(f"{size} settle", partial(self.collect_garbage, 0))
        admin_step(f"{size} epoch with no garbage", self.run_epoch)
        step(f"{size} delete garbage", partial(load, "delete", garbage, sample))
        admin_step(f"{size} collect garbage", partial(self.collect_garbage, sample_count))
        admin_step(f"{size} fsck", self.run_fsck)

    @contextlib.contextmanager
    def hold_unlinked_file(self) -> Iterator[None]:
        """A paused host has a file open that another has unlinked. Afterwards it reads the file."""
        with self.member.run_mount("holder") as holder:
            path = self.member.mount / f"held-{self.member.index}"
            path.write_bytes(make_mount_content(path))
            # A descriptor of this process would block its forks while the mount is paused.
            command = ["sh", "-c", 'exec 3<"$0"; echo; read _; cat <&3', str(holder / path.name)]
            reader = subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert reader.stdout and reader.stdout.read(1) == b"\n"
            path.unlink()
            yield
            self.member.processes["holder"].send_signal(signal.SIGCONT)
            check_content(path, reader.communicate()[0], make_mount_content(path))

    def pause_holder(self) -> Report:
        if self.member.index < HOLDER_COUNT:
            self.member.processes["holder"].send_signal(signal.SIGSTOP)
        return {}

    def run_churn(self, name: str, has_gc: bool) -> Report:
        """Writes files with chunks of the usual size at full rate, and deletes them as fast."""
        flags = ["--directories=1000000", "--files=4", "--file-size=8MiB", "--retain=1"]
        flags.append(f"--seconds={self.arguments.churn_seconds}")
        sizes: list[int] = []
        with self.run_periodic_epochs() if has_gc else contextlib.nullcontext():
            with ThreadPoolExecutor() as executor:
                name = f"{name}-{self.member.index}"
                load = executor.submit(self.member.run_load, "write", name, *flags)
                while self.member.index == 0 and (len(sizes) < 3 or wait([load], 2).not_done):
                    sizes.append(self.get_status()["container_bytes"])
        # GC keeps up if the containers stop growing.
        return load.result() | {
            f"added_bytes_by_third_{third}": max(sizes[: len(sizes) * third // 3]) - sizes[0]
            for third in (1, 2, 3)
            if sizes
        }

    def remove_churn_garbage(self) -> Report:
        """Also waits for the removal of the containers, which would slow the next run."""
        report = self.collect_garbage(0)
        sizes = [self.get_status()["container_bytes"]]
        while len(sizes) < 2 or sizes[-1] < sizes[-2]:
            time.sleep(min(3, self.arguments.churn_seconds / 4))
            sizes.append(self.get_status()["container_bytes"])
        return report

    def measure_churn(self) -> None:
        member = self.member
        with self.hold_unlinked_file() if member.index < HOLDER_COUNT else contextlib.nullcontext():
            member.run_step("open and unlink", dict)
            member.run_admin_step("record the holders", self.run_epoch)
            member.run_step("pause the holders", self.pause_holder)
            for index in range(2 * self.arguments.churn_rounds):
                name = f"churn {index} with{'' if index % 2 else 'out'} GC"
                member.run_step(name, partial(self.run_churn, f"churn{index}", index % 2 == 1))
                member.run_admin_step(f"churn {index} settle", self.remove_churn_garbage)

    def run_steps(self) -> None:
        arguments = self.arguments
        sizes = [arguments.count // 10**power for power in reversed(range(arguments.sizes))]
        added_counts = {size: size - previous for size, previous in zip(sizes, [0, *sizes])}
        self.member.run_step("start", dict)
        for size, added_count in added_counts.items():
            self.measure_size(size, added_count)
        if arguments.churn_rounds:
            self.measure_churn()
        sampling = f"--sample-interval={arguments.verify_interval}"
        for size in sizes:
            written = self.count_written_directories(size, self.member.neighbor)
            verify = partial(self.run_tiny_load, "verify", f"bulk{size}", written, sampling)
            self.member.run_step(f"verify the ingest to {size}", verify)
        self.member.run_admin_step("repair of lagging replicas", self.wait_for_repairs)
        self.member.run_admin_step("fsck --deep", partial(self.run_fsck, "--deep"))


def make_mount_content(path: Path) -> bytes:
    return random.Random(path.name).randbytes(MOUNT_FILE_SIZE)


def check_content(path: Path, actual: bytes, expected: bytes) -> None:
    if actual != expected:
        raise ValueError(f"{path}: the {len(actual)} bytes differ from the {len(expected)} written")


def run_member(arguments: argparse.Namespace, pool: Path, index: int, paths: list[Path]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    member = PoolMember(pool, index, paths, arguments.node_memory)
    with member.run_processes():
        LargePoolScenario(member, arguments).run_steps()


def run_local_members(arguments: argparse.Namespace, directory: Path) -> None:
    host = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
    addresses = [f"{host}:{7400 + index}" for index in range(arguments.members)]
    create_pool(directory / "pool", addresses, arguments.journal_size)
    running: dict[object, multiprocessing.Process] = {}
    try:
        for index in range(arguments.members):
            parameters = (arguments, directory / "pool", index, [directory / str(index)])
            process = multiprocessing.Process(target=run_member, args=parameters)
            process.start()
            running[process.sentinel] = process
        while running:
            sentinels = [process.sentinel for process in running.values()]
            process = running.pop(multiprocessing.connection.wait(sentinels)[0])
            process.join()
            if process.exitcode != 0:
                sys.exit(f"a member has exited with status {process.exitcode}")
    finally:
        for process in running.values():
            process.terminate()
        for process in running.values():
            process.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flag = parser.add_argument
    add_flag("unit", choices=("chunks", "files"), help="each file has one distinct chunk")
    add_flag("--count", type=int, default=20_000_000, help="the final number of chunks or files")
    add_flag("--sizes", type=int, default=3, help="how many sizes to measure")
    add_flag("--sample", type=int, default=200_000, help="items to look up and delete at each size")
    add_flag("--directory-items", type=int, default=4096, help="chunks or files in a directory")
    add_flag("--streams", type=int, default=8, help="concurrent directories of each member")
    add_flag("--gc-seconds", type=float, default=60, help="the pause between epochs in an ingest")
    add_flag("--ingest-seconds", type=float, default=1e9, help="ends each ingest early")
    add_flag("--verify-interval", type=int, default=1, help="finally read one in N directories")
    add_flag("--churn-rounds", type=int, default=0, help="pairs of runs without and with GC")
    add_flag("--churn-seconds", type=float, default=60, help="the length of each run")
    add_flag("--node-memory", default="2GiB")
    add_flag("--journal-size", default="128MiB")
    add_flag("--members", type=int, default=3, help="on this machine")
    add_flag("--directory", type=Path, action="append", help="for data; repeatable with --member")
    add_flag("--pool", type=Path, help="the configuration of members on separate machines")
    add_flag("--addresses", nargs="+", metavar="HOST:PORT", help="create --pool for these members")
    add_flag("--member", type=int, help="run the member with this index in --addresses")
    arguments = parser.parse_args()
    if not arguments.pool:
        with tempfile.TemporaryDirectory(dir=(arguments.directory or [None])[0]) as directory:
            run_local_members(arguments, Path(directory).resolve())
    elif arguments.addresses:
        create_pool(arguments.pool, arguments.addresses, arguments.journal_size)
    elif arguments.member is not None and arguments.directory:
        paths = [path.resolve() for path in arguments.directory]
        run_member(arguments, arguments.pool, arguments.member, paths)
    else:
        parser.error("--pool needs --addresses, or --member and --directory")


if __name__ == "__main__":
    main()
