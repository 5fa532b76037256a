"""Hosts that write and read small files during a replay storm, and their latencies."""

import contextlib
import random
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from local_cluster import Report
from stamped_files import (
    compute_percentiles,
    create_file,
    verify_blocks,
    wait_until_visible,
    write_blocks,
)

FILE_SIZE = 32 << 10
BYSTANDERS_PER_PROCESS = 32
BASELINE_SECONDS = 5

# The Unix time of the write, and the seconds for each of MEASURES.
Sample = tuple[float, float, float, float]
MEASURES = ("write_and_fsync_ms", "visibility_lag_ms", "read_ms")


class Bystanders:
    def __init__(self, mounts: list[Path], mean_pause_seconds: float, stop_path: Path) -> None:
        self.mounts = mounts
        self.mean_pause_seconds = mean_pause_seconds
        self.stop_path = stop_path
        self.first_stream = random.getrandbits(62)

    def get_directory_name(self, index: int) -> str:
        return f"bystanders-{self.first_stream}-{index // BYSTANDERS_PER_PROCESS}"

    def run_host(self, index: int) -> list[Sample]:
        """Writes files on mount `index`, and reads each on the next mount."""
        samples: list[Sample] = []
        while not self.stop_path.exists():
            time.sleep(random.uniform(0, 2 * self.mean_pause_seconds))
            name = f"{self.get_directory_name(index)}/{index}-{len(samples)}"
            block_ids = [(self.first_stream + index, len(samples))]
            descriptor = create_file(self.mounts[index] / name)
            unix_time, start_time = time.time(), time.monotonic()
            write_blocks(descriptor, block_ids, FILE_SIZE)
            fsync_time = time.monotonic()
            path = self.mounts[(index + 1) % len(self.mounts)] / name
            lag = wait_until_visible(path, FILE_SIZE, fsync_time)
            verify_blocks(path, block_ids, FILE_SIZE)
            read_seconds = time.monotonic() - fsync_time - lag
            samples.append((unix_time, fsync_time - start_time, lag, read_seconds))
        return samples

    def run_group(self, first_index: int) -> list[Sample]:
        (self.mounts[first_index] / self.get_directory_name(first_index)).mkdir()
        indexes = range(len(self.mounts))[first_index : first_index + BYSTANDERS_PER_PROCESS]
        with ThreadPoolExecutor(len(indexes)) as executor:
            return [sample for group in executor.map(self.run_host, indexes) for sample in group]


@contextlib.contextmanager
def run_bystanders(mounts: list[Path], mean_pause_seconds: float) -> Iterator[list[Sample]]:
    """Yields a list that holds all samples once the block has ended."""
    first_indexes = range(0, len(mounts), BYSTANDERS_PER_PROCESS)
    samples: list[Sample] = []
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(len(first_indexes) + 1) as executor,
    ):
        bystanders = Bystanders(mounts, mean_pause_seconds, Path(directory) / "stop")
        groups = [executor.submit(bystanders.run_group, index) for index in first_indexes]
        try:
            yield samples
        finally:
            bystanders.stop_path.touch()
        samples += [sample for group in groups for sample in group.result()]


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
