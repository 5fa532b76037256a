"""Hosts that write and read small files during a replay storm, and their latencies."""

import contextlib
import os
import random
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from local_cluster import Report
from stamped_files import compute_percentiles, create_file, generate_block, wait_until_visible

FILE_SIZE = 32 << 10
BYSTANDERS_PER_DIRECTORY = 32
BASELINE_SECONDS = 5
VISIBILITY_POLL_SECONDS = 0.005

# The Unix time of the write, and the seconds for each of MEASURES.
Sample = tuple[float, float, float, float]
MEASURES = ("write_and_fsync_ms", "visibility_lag_ms", "read_ms")


def measure_file(write_path: Path, read_path: Path, content: bytes) -> Sample:
    """Times only system calls: `content` is generated before, and compared afterwards."""
    descriptor = create_file(write_path)
    unix_time, start_time = time.time(), time.monotonic()
    os.write(descriptor, content)
    os.fsync(descriptor)
    os.close(descriptor)
    fsync_time = time.monotonic()
    lag = wait_until_visible(read_path, len(content), fsync_time, VISIBILITY_POLL_SECONDS)
    descriptor = os.open(read_path, os.O_RDONLY)
    actual = os.read(descriptor, len(content) + 1)
    read_seconds = time.monotonic() - fsync_time - lag
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)
    if actual != content:
        raise ValueError(f"{read_path} differs from what was written to {write_path}")
    return unix_time, fsync_time - start_time, lag, read_seconds


class Bystanders:
    def __init__(self, mounts: list[Path], mean_pause_seconds: float, stop_path: Path) -> None:
        self.mounts = mounts
        self.mean_pause_seconds = mean_pause_seconds
        self.stop_path = stop_path
        self.first_stream = random.getrandbits(62)

    def get_directory_name(self, index: int) -> str:
        return f"bystanders-{self.first_stream}-{index // BYSTANDERS_PER_DIRECTORY}"

    def create_directories(self) -> None:
        for index in range(0, len(self.mounts), BYSTANDERS_PER_DIRECTORY):
            (self.mounts[index] / self.get_directory_name(index)).mkdir()

    def run_host(self, index: int) -> list[Sample]:
        """Writes files on mount `index`, and reads each on the next mount."""
        writer, reader = self.mounts[index], self.mounts[(index + 1) % len(self.mounts)]
        samples: list[Sample] = []
        while not self.stop_path.exists():
            name = f"{self.get_directory_name(index)}/{index}-{len(samples)}"
            content = bytes(generate_block((self.first_stream + index, len(samples)), FILE_SIZE))
            time.sleep(random.uniform(0, 2 * self.mean_pause_seconds))
            samples.append(measure_file(writer / name, reader / name, content))
        return samples


@contextlib.contextmanager
def run_bystanders(mounts: list[Path], mean_pause_seconds: float) -> Iterator[list[Sample]]:
    """Yields a list that holds all samples once the block has ended.

    Each bystander is a process, because threads would add their wait for the interpreter's lock.
    """
    samples: list[Sample] = []
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(max(len(mounts), 1)) as executor,
    ):
        bystanders = Bystanders(mounts, mean_pause_seconds, Path(directory) / "stop")
        bystanders.create_directories()
        hosts = [executor.submit(bystanders.run_host, index) for index in range(len(mounts))]
        try:
            yield samples
        finally:
            bystanders.stop_path.touch()
        samples += [sample for host in hosts for sample in host.result()]


def summarize_samples(samples: Sequence[Sample]) -> Report:
    return {
        measure: compute_percentiles([sample[1 + index] for sample in samples], 1000)
        for index, measure in enumerate(MEASURES)
    }


def compare_phases(samples: Sequence[Sample], start_time: float, end_time: float) -> Report:
    """Summarizes the samples before and during a storm, whose bounds are Unix times."""

    def summarize_interval(start: float, end: float) -> Report:
        return summarize_samples([sample for sample in samples if start <= sample[0] < end])

    seconds = [
        summarize_interval(start_time + second, start_time + second + 1)
        for second in range(-3, int(end_time - start_time) + 1)
    ]
    return {
        "bystanders_before": summarize_interval(start_time - BASELINE_SECONDS, start_time),
        "bystanders_during": summarize_interval(start_time, end_time),
        "bystander_p99_from_second_minus_3": {
            measure: [second[measure].get("p99") for second in seconds] for measure in MEASURES
        },
    }
