"""Slow replies do not end the flow control that keeps the commit lag short."""

import time

from harness.files import MIB, generate_bytes, write_file
from harness.offline_writes import write_durably


def test_writers_stay_paced_if_replies_take_over_a_second(start_cluster):
    cluster = start_cluster(hosts=1, fault_injection=True, journal_size="128MiB")
    path = cluster.get_mount(0) / "file"
    cluster.partition("host-0", delay_ms=600, rate="1MiB")
    # The connections measure the new round-trip time meanwhile.
    write_file(path, generate_bytes(MIB, 100))
    cluster.drain(0)
    with open(path, "r+b") as file:
        deadline = time.monotonic() + 5
        for index in range(32):
            write_durably(file.fileno(), generate_bytes(MIB, index), index * MIB)
            if time.monotonic() > deadline:
                break
    cluster.heal("host-0")
    assert index < 16
