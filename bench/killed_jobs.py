"""Jobs that a scheduler kills at random and restarts, beside a benchmark.

A restarted job repeats the frame that its predecessor did not confirm. So a call of a killed job
that takes effect late damages a confirmed frame.
"""

import contextlib
import fcntl
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Report
from stamped_files import verify_blocks, write_blocks

FRAME_SIZE = 256 << 10
FRAME_PAUSE_SECONDS = 0.01
MAX_JOB_SECONDS = 0.5


def write_frames(directory: Path, stream: int, first_index: int) -> None:
    """Prints the index of each frame once it is durable under both of its names."""
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for index in itertools.count(first_index):
            output_directory, link = directory / str(index), directory / f"{index}.link"
            output_directory.mkdir(exist_ok=True)
            for path in (link, *output_directory.iterdir()):
                path.unlink(missing_ok=True)
            output_directory.rmdir()
            output_directory.mkdir()
            temporary_path = directory / "frame.tmp"
            descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            write_blocks(descriptor, [(stream, index)], FRAME_SIZE)
            os.link(temporary_path.rename(output_directory / "frame"), link)
            os.write(sys.stdout.fileno(), b"%d\n" % index)
            time.sleep(FRAME_PAUSE_SECONDS)


class KilledJob:
    def __init__(self, mount: Path) -> None:
        self.stream = random.getrandbits(62)
        self.directory = mount / f"job-{self.stream}"
        self.directory.mkdir()
        self.frame_count = 0
        self.exit_seconds: list[float] = []

    def restart_until_stopped(self, stopped: threading.Event) -> None:
        while not stopped.is_set():
            command = (sys.executable, __file__, self.directory, self.stream, self.frame_count)
            with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
                time.sleep(random.uniform(0, MAX_JOB_SECONDS))
                process.kill()
                kill_time = time.monotonic()
                self.frame_count += len(process.communicate()[0].split())
            self.exit_seconds.append(time.monotonic() - kill_time)
            if process.returncode != -signal.SIGKILL:
                raise subprocess.CalledProcessError(process.returncode, process.args)

    def verify_frames(self, mount: Path) -> None:
        for index in range(self.frame_count):
            for name in (f"{index}/frame", f"{index}.link"):
                path = mount / self.directory.name / name
                verify_blocks(path, [(self.stream, index)], FRAME_SIZE)


@contextlib.contextmanager
def run_killed_jobs(mounts: Sequence[Path]) -> Iterator[Report]:
    """Runs a job on each of `mounts`. At the end, verifies it on the next, and fills the report."""
    jobs = [KilledJob(mount) for mount in mounts]
    stopped = threading.Event()
    report: Report = {}
    with ThreadPoolExecutor(len(jobs) or 1) as executor:
        futures = [executor.submit(job.restart_until_stopped, stopped) for job in jobs]
        try:
            yield report
        finally:
            stopped.set()
    for index, (job, future) in enumerate(zip(jobs, futures)):
        future.result()
        job.verify_frames(mounts[(index + 1) % len(mounts)])
    if exit_seconds := [seconds for job in jobs for seconds in job.exit_seconds]:
        report["killed_job_count"] = len(exit_seconds)
        report["verified_frame_count"] = sum(job.frame_count for job in jobs)
        report["max_job_exit_seconds"] = round(max(exit_seconds), 2)


if __name__ == "__main__":
    write_frames(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
