"""Readers whose calls send no request, and the probe of all threads that keeps them exact."""

import contextlib
import os
import subprocess
import sys
import threading
import time

import pytest

from harness.posix import open_descriptor

LINE = b"x" * 99 + b"\n"


@contextlib.contextmanager
def starve_a_thread():
    """Runs a process that is always runnable, and almost never gets its processor."""
    processor = str(max(os.sched_getaffinity(0)))
    command = ["taskset", "-c", processor, sys.executable, "-c", "while True: pass"]
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
        time.sleep(0.5)
        os.sched_setscheduler(process.pid, os.SCHED_IDLE, os.sched_param(0))
        yield


@pytest.mark.kernel
def test_a_starved_thread_does_not_delay_growth_beside_a_reader(mounts):
    """That thread needs about 6 s for the 10 ms of CPU time that would prove it harmless."""
    path = mounts[0] / "log"
    path.write_bytes(LINE)
    durations = []
    with open_descriptor(path, os.O_RDONLY) as reader, starve_a_thread():
        for _ in range(5):
            assert os.pread(reader, 4096, 0) == LINE
            start_time = time.monotonic()
            path.write_bytes(LINE)
            durations.append(time.monotonic() - start_time)
    assert sorted(durations)[2] < 2


@pytest.mark.kernel
def test_sendfile_of_new_threads_beside_a_sole_writer_returns_no_zeros(mounts):
    path = mounts[0] / "log"
    results = []

    def send_file(descriptor):
        with open(os.memfd_create("copy"), "rb") as copy:
            size = os.sendfile(copy.fileno(), descriptor, 0, 1 << 20)
            results.append(os.pread(copy.fileno(), size, 0))

    with (
        open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer,
        open_descriptor(path, os.O_RDONLY) as reader,
    ):
        for count in range(1, 21):
            thread = threading.Thread(target=send_file, args=[reader])
            thread.start()
            assert os.write(writer, LINE) == len(LINE)
            thread.join()
            assert os.pread(reader, 1 << 20, 0) == count * LINE
    assert len(results) == 20
    assert all(result == len(result) // len(LINE) * LINE for result in results)


def test_tail_follows_a_sole_writer_without_delaying_each_write(mounts):
    """A probe of all threads for each write would take minutes."""
    path = mounts[0] / "log"
    line_count = 20_000
    with (
        open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer,
        open(os.memfd_create("output"), "rb") as output,
        subprocess.Popen(["tail", "-c", "+1", "-f", path], stdout=output) as tail,
    ):
        try:
            deadline = time.monotonic() + 60
            for _ in range(line_count):
                os.write(writer, LINE)
                assert time.monotonic() < deadline
            while os.fstat(output.fileno()).st_size < line_count * len(LINE):
                assert time.monotonic() < deadline
                time.sleep(0.02)
        finally:
            tail.kill()
        assert (os.pread(output.fileno(), 1 << 22, 0) == line_count * LINE) is True
