"""A verified write load that runs while a test changes the cluster."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.files import KIB, generate_bytes, hash_file, write_file

FILE_COUNT = 24
WRITE_INTERVAL_SECONDS = 0.01


@contextlib.contextmanager
def write_continuously(writer_directory, reader_directory):
    """Rewrites files through one mount and verifies each through another. Any error fails."""
    stop_event = threading.Event()
    digests = {}

    def write_files():
        for seed in itertools.count():
            name = f"load-{seed % FILE_COUNT}"
            content = generate_bytes(random.Random(seed).randrange(512 * KIB), seed)
            digests[name] = write_file(writer_directory / name, content)
            assert hash_file(reader_directory / name) == digests[name], name
            if stop_event.wait(WRITE_INTERVAL_SECONDS):
                return

    executor = ThreadPoolExecutor(1)
    writer = executor.submit(write_files)
    try:
        yield
    finally:
        stop_event.set()
        executor.shutdown(wait=False)
    writer.result()
    assert {name: hash_file(reader_directory / name) for name in digests} == digests
