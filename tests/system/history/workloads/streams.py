"""Each host writes files that exceed a small journal, while the other hosts read them.

The name "HOST.WRITE_SIZE.SEED" determines the content. The value of a file's register is the size
of its whole writes.
"""

import contextlib
import errno
import itertools
import os
import random
import time

from history.content import SEGMENT_SIZE, describe_difference, pick_segment
from history.workloads.workload import Workload, get_key, write_fully

WRITE_SIZES = (100_000, 128 * 1024, 1024 * 1024)
FILE_SIZES = (2**20, 2**20, 2**22, 2**22, 12 * 2**20, 40 * 2**20)
MAX_FILLER_MEBIBYTES = 1024


def parse_name(path):
    return [int(field) for field in os.path.basename(path).split(".")[1:3]]


def generate_writes(path):
    """Yields the data of each write. Most of it is duplicate if the seed is odd."""
    write_size, seed = parse_name(path)
    generator, data = random.Random(seed), b""
    while True:
        while len(data) < write_size:
            is_duplicate = seed % 2 and generator.random() < 0.8
            data += pick_segment(generator) if is_duplicate else generator.randbytes(SEGMENT_SIZE)
        yield data[:write_size]
        data = data[write_size:]


def describe_stream(path, size):
    write_size, seed = parse_name(path)
    return f"{size - size % write_size}:{seed:08x}"


def verify_stream(path):
    """Returns the register's value, and the details of the reads."""
    size, longest_seconds, begin = 0, 0, time.monotonic()
    with open(path, "rb") as file:
        for expected in generate_writes(path):
            data = file.read(len(expected))
            longest_seconds = max(longest_seconds, time.monotonic() - begin)
            difference = describe_difference(data, expected, size)
            size, begin = size + len(data), time.monotonic()
            if data != expected:
                details = {"difference": difference, "longest_read_seconds": longest_seconds}
                return describe_stream(path, size), details


class StreamWriter(Workload):
    mean_delay_seconds = 3

    def create_files(self):
        os.mkdir("streams")

    def run_step(self):
        names = [name for name in os.listdir("streams") if name.startswith(self.host)]
        for name in self.random.sample(names, len(names))[1:]:
            self.remove_name(f"streams/{name}")
        write_size, seed = self.random.choice(WRITE_SIZES), self.random.getrandbits(32)
        write_count = self.random.choice(FILE_SIZES) // write_size
        self.write_stream(f"streams/{self.host}.{write_size}.{seed}", write_count)

    def write_stream(self, path, write_count):
        flags = os.O_WRONLY | os.O_CREAT | self.pick_direct_flag()
        key, size, unconfirmed_ids = get_key(path), 0, []
        writes = {key: describe_stream(path, 0)}
        with self.open_file(path, flags, unconfirmed_ids, writes=writes) as descriptor:
            for data in itertools.islice(generate_writes(path), write_count):
                size += len(data)
                writes = {key: describe_stream(path, size)}
                with self.record_call("write", path, unconfirmed_ids, writes=writes):
                    write_fully(descriptor, data)
                if self.random.random() < 2 / write_count:
                    self.sync_randomly(descriptor, path, 0, unconfirmed_ids)


class StreamReader(Workload):
    mean_delay_seconds = 1.5

    def run_step(self):
        if names := os.listdir("streams"):
            self.read_stream(f"streams/{self.random.choice(names)}")

    def read_final_state(self):
        for name in self.read_directory("streams", "durability"):
            self.read_stream(f"streams/{name}", "durability")

    def read_stream(self, path, promise=None):
        value, details = None, {}
        with self.record_call("scan_stream", path, promise=promise) as result:
            with contextlib.suppress(FileNotFoundError):
                value, details = verify_stream(path)
            result.update(reads={get_key(path): value}, details=details)


class PoolFiller(StreamWriter, StreamReader):
    def fill_pool(self):
        """Writes new data until it gets ENOSPC, and returns the file's path."""
        path = f"streams/filler.{2**20}.{2 * self.random.getrandbits(31)}"
        try:
            self.write_stream(path, MAX_FILLER_MEBIBYTES)
        except OSError as error:
            if error.errno == errno.ENOSPC:
                return path
            raise
        raise AssertionError(f"no ENOSPC after {MAX_FILLER_MEBIBYTES} MiB")
