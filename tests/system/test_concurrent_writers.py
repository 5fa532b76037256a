"""Several threads of a mount read the requests of concurrent large writes."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes, hash_file, write_file

pytestmark = [pytest.mark.kernel, pytest.mark.sanitized]

WRITER_COUNT = 8


def list_thread_names(pid):
    command = ["ps", "-L", "-o", "comm=", "-p", str(pid)]
    return subprocess.run(command, capture_output=True, check=True, text=True).stdout.split()


def test_concurrent_large_writes_beside_killed_writers_keep_their_bytes(cluster, mounts):
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    content = memoryview(generate_bytes(2 * MIB))
    thread_names = set()

    def write_blocks(index):
        blocks = (content[index + count :][: MIB - count % 3] for count in range(16))
        return write_file(mounts[0] / f"file-{index}", blocks)

    def kill_writer(path):
        with subprocess.Popen(["dd", "if=/dev/zero", f"of={path}", "bs=1M"]) as process:
            thread_names.update(list_thread_names(mount_pid))
            process.kill()

    def run_round():
        """Returns whether the writes have overlapped enough to start a second reading thread."""
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            results = [executor.submit(write_blocks, index) for index in range(WRITER_COUNT)]
            while not all(result.done() for result in results):
                kill_writer(mounts[0] / "killed")
        thread_names.update(list_thread_names(mount_pid))
        for index, result in enumerate(results):
            assert hash_file(mounts[1] / f"file-{index}") == result.result()
        return "fuse-reader" in thread_names

    wait_until(run_round, timeout=120)
