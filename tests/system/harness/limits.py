"""Takes a project to its quota, or fills a pool."""

from harness.files import MIB, generate_bytes
from harness.posix import expect_errno


def fill_until_refused(cluster, directory, error_number):
    """A refused write shows that host 0 knows of the limit. A node can refuse a create earlier."""
    with open(directory / "filler", "wb", buffering=0) as file, expect_errno(error_number):
        for seed in range(1000, 10_000):
            cluster.drain(0)  # A backlog could exhaust the pool's reserve.
            file.write(generate_bytes(MIB, seed))
