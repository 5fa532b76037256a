"""Direct writers and cached readers of one file use two kernel nodes, which stay coherent."""

import mmap
import os
import select
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.posix import open_descriptor
from test_last_page import hold_first_page

pytestmark = pytest.mark.kernel

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND
COMMAND_TIMEOUT = 60


@pytest.fixture
def log_path(mounts):
    path = mounts[0] / "log"
    path.write_bytes(b"old")
    return path


def test_earlier_direct_writer_fills_a_held_page_in_place(log_path):
    with (
        open_descriptor(log_path, os.O_WRONLY) as writer,
        open_descriptor(log_path, os.O_RDONLY) as reader,
        hold_first_page(reader, 3) as read_page,
    ):
        os.write(writer, b"new line")
        assert read_page() == b"new"
        assert os.pread(reader, 100, 0) == b"new line"


def test_appenders_that_take_turns_keep_a_held_page(log_path, mounts):
    with (
        open_descriptor(log_path, os.O_RDONLY) as reader,
        hold_first_page(reader, 3) as read_page,
        open_descriptor(log_path, APPEND_FLAGS) as appender,
    ):
        os.write(appender, b" 1")
        with open_descriptor(mounts[1] / "log", APPEND_FLAGS) as remote_appender:
            os.write(remote_appender, b" 2")
        os.write(appender, b" 3")
        with open_descriptor(log_path, os.O_WRONLY) as writer:
            os.write(writer, b"new")
        assert read_page() == b"new"
        assert os.pread(reader, 100, 0) == b"new 1 2 3"


def test_reader_and_appender_follow_a_truncation_by_path(log_path):
    with (
        open_descriptor(log_path, os.O_RDONLY) as reader,
        open_descriptor(log_path, APPEND_FLAGS) as appender,
    ):
        for length in (5000, 10, 9000, 1):
            os.truncate(log_path, 0)
            assert os.pread(reader, 100, 0) == b""
            os.write(appender, b"x" * length)
            assert os.pread(reader, 10_000, 0) == b"x" * length
            assert {os.stat(file).st_size for file in (log_path, reader, appender)} == {length}


def test_reader_beside_a_direct_writer_sees_the_stores_of_a_later_mapping(log_path):
    with (
        open_descriptor(log_path, os.O_WRONLY),
        open_descriptor(log_path, os.O_RDONLY) as reader,
        open_descriptor(log_path, os.O_RDWR) as mapper,
        mmap.mmap(mapper, 0) as mapping,
    ):
        mapping[:] = b"new"
        assert os.pread(reader, 100, 0) == b"new"


def test_opens_through_proc_succeed_on_the_wrong_node(log_path):
    with (
        open_descriptor(log_path, os.O_RDONLY) as reader,
        open_descriptor(log_path, APPEND_FLAGS) as appender,
        open_descriptor(f"/proc/self/fd/{reader}", APPEND_FLAGS) as second_appender,
        open_descriptor(f"/proc/self/fd/{appender}", os.O_RDONLY) as second_reader,
    ):
        for index, descriptor in enumerate([appender, second_appender] * 2):
            os.write(descriptor, b"%d" % index)
        assert os.read(reader, 100) == os.read(second_reader, 100) == b"old0123"


def test_program_is_busy_only_while_the_other_node_has_a_writer(log_path):
    shutil.copy("/bin/true", log_path)
    with open_descriptor(log_path, os.O_RDONLY):
        with open_descriptor(log_path, APPEND_FLAGS) as appender:
            os.write(appender, b"suffix")
            with pytest.raises(OSError, match="Text file busy"):
                subprocess.run([log_path], timeout=COMMAND_TIMEOUT)
        subprocess.run([log_path], check=True, timeout=COMMAND_TIMEOUT)


def test_tail_follows_the_appenders_of_two_hosts(log_path, mounts):
    def append_lines(mount):
        script = 'set -e; exec >> "$0"; for index in $(seq 100); do echo $index; sleep .005; done'
        subprocess.run(["sh", "-c", script, mount / "log"], check=True, timeout=COMMAND_TIMEOUT)

    with subprocess.Popen(["tail", "-f", log_path], stdout=subprocess.PIPE, bufsize=0) as tail:
        try:
            output = tail.stdout.read(3)
            with ThreadPoolExecutor() as executor:
                list(executor.map(append_lines, mounts))
            with open_descriptor(log_path, APPEND_FLAGS) as appender:
                os.write(appender, b"end")
                while not output.endswith(b"end"):
                    assert select.select([tail.stdout], [], [], COMMAND_TIMEOUT)[0]
                    assert tail.poll() is None
                    output += tail.stdout.read(4096)
        finally:
            tail.kill()
    assert output == log_path.read_bytes()
    assert output.count(b"\n") == 200
