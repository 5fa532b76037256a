"""Appends to a log continue beside idle appenders, and beside a reader during a partition."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.posix import open_descriptor

APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def append_line(path):
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        os.write(descriptor, b"line\n")


def test_overlapping_idle_appenders_give_another_host_its_turn(mounts):
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        call = None
        while not (call and call.done()):
            stack.enter_context(open_descriptor(mounts[0] / "log", APPEND_FLAGS))
            call = call or pool.submit(append_line, mounts[1] / "log")
            time.sleep(0.2)
    call.result()
    assert (mounts[0] / "log").read_bytes() == b"line\n"


def test_a_disconnected_host_appends_beside_a_reader_of_the_last_page(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, fault_injection=True)
    path = cluster.get_mount(0) / "log"
    script = "import os, time\nwhile os.pread(0, 4096, 0): print(flush=True); time.sleep(0.05)"

    def append_lines(descriptor):
        for _ in range(5):
            os.write(descriptor, b"line\n")
            os.fsync(descriptor)
            time.sleep(0.1)

    with open_descriptor(path, APPEND_FLAGS) as descriptor, open(path, "rb") as file:
        os.write(descriptor, b"line\n")
        command = ["/usr/bin/python3", "-c", script]
        with subprocess.Popen(command, stdin=file, stdout=subprocess.PIPE) as reader:
            pool = ThreadPoolExecutor(1)
            try:
                reader.stdout.readline()
                os.write(descriptor, b"line\n")
                assert file.read() == b"line\n" * 2
                cluster.drain(0)
                cluster.partition("host-0")
                pool.submit(append_lines, descriptor).result(20)
            finally:
                cluster.heal("host-0")
                reader.kill()
                pool.shutdown()
    assert path.read_bytes() == b"line\n" * 7
