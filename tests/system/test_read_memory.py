"""The memory that reads take in the mount process."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.async_io import call_without_io_uring
from harness.commands import run_command
from harness.files import MIB
from harness.posix import open_descriptor


@pytest.fixture(name="cluster")
def start_cluster_with_small_mount(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_cluster_command("stop", "host-1")
    config_path = cluster.get_config_path("host-1")
    config = re.sub(r"(?m)^memory.*\n", "", config_path.read_text())
    config_path.write_text(config.replace("[mount]", '[mount]\nmemory = "64MiB"'))
    call_without_io_uring(cluster.start, "host-1")  # One call then has many requests in flight.
    return cluster


def test_a_large_direct_read_is_not_buffered_whole(cluster):
    paths = [cluster.get_mount(index) / "image" for index in range(2)]
    run_command("dd", "if=/dev/urandom", f"of={paths[0]}", "bs=1M", "count=768", timeout=300)
    cluster.drain(0)
    run_command("dd", f"if={paths[1]}", "of=/dev/null", "iflag=direct", "bs=768M", timeout=300)
    status = Path(f"/proc/{cluster.list_targets()['host-1']['pid']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    print(f"peak resident memory: {peak_mib} MiB")
    assert peak_mib < 400


def test_concurrent_reads_end_while_idle_files_exceed_the_extent_budget(cluster):
    writer, reader = cluster.get_mount(0), cluster.get_mount(1)
    base, block = os.urandom(64 * MIB), os.urandom(1024)
    offsets = range(0, 4 * len(base), len(base))
    expected = bytearray(base[:MIB])
    (writer / "base").write_bytes(base)
    for index in range(40):
        run_command("cp", writer / "base", writer / f"idle-{index}")
    with open(writer / "base", "rb") as source, open(writer / "image", "wb") as image:
        for offset in offsets:
            os.copy_file_range(source.fileno(), image.fileno(), len(base), 0, offset)
            for start in range(0, len(expected), 2 * len(block)):
                os.pwrite(image.fileno(), block, offset + start)
                expected[start : start + len(block)] = block
    cluster.drain(0)
    with ExitStack() as files, ThreadPoolExecutor(len(offsets)) as pool:
        for index in range(40):
            files.enter_context(open(reader / f"idle-{index}", "rb")).read(1)
        image = files.enter_context(open_descriptor(reader / "image", os.O_RDONLY | os.O_DIRECT))

        def read_range(offset):
            starts = range(offset, offset + MIB, MIB // 8)
            return b"".join(os.pread(image, MIB // 8, start) for start in starts)

        reads = [pool.submit(read_range, offset) for offset in offsets]
        try:
            assert all(read.result(10) == expected for read in reads)
        except TimeoutError:
            cluster.kill("host-1")
            raise
