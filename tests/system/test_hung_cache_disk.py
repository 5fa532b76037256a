"""A mount stops while the disk of its --cache-directory hangs."""

import contextlib
import os
from pathlib import Path

import pytest

from harness.commands import run_command, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.posix import requires_root

pytestmark = requires_root


def is_cache_writer_blocked(process_id):
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            if "(cache-writer) D" in path.read_text():
                return True
    return False


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1)


@pytest.fixture
def process(cluster, tmp_path):
    """The mount of host-0, one of whose threads waits for the frozen filesystem of its cache."""
    image, disk, mount = tmp_path / "image", tmp_path / "disk", cluster.get_mount(0)
    disk.mkdir()
    run_command("truncate", "--size=64M", image)
    run_command("mkfs.ext4", "-q", image)
    if run_command("mount", "-o", "loop", image, disk, check=False).returncode != 0:
        pytest.skip("the kernel cannot mount ext4 on a loop device")
    content = generate_bytes(MIB)
    write_file(cluster.get_mount(1) / "input", content)
    cluster.run_cluster_command("stop", "host-0")
    flags = "--cache-directory", disk, "--cache-size=16MiB"
    with cluster.run_mount_process("host-0", mount, *flags) as process:
        wait_until((mount / "input").exists, 60)
        run_command("fsfreeze", "--freeze", disk)
        try:
            assert (mount / "input").read_bytes() == content
            wait_until(lambda: is_cache_writer_blocked(process.pid))
            yield process
        finally:
            run_command("fsfreeze", "--unfreeze", disk)


def test_the_next_mount_gets_the_journal_of_a_killed_one(cluster, process):
    with open(cluster.get_mount(0) / "output", "wb", buffering=0) as file:
        file.write(b"confirmed")
        os.fsync(file.fileno())
    process.kill()
    cluster.start("host-0")
    cluster.drain(0)
    assert (cluster.get_mount(1) / "output").read_bytes() == b"confirmed"


def test_a_stopped_mount_exits(cluster, process):
    process.terminate()
    wait_until(lambda: not os.path.ismount(cluster.get_mount(0)))
    cluster.start("host-0")
    with expect_known_issue("a process cannot exit while one of its threads waits for a disk"):
        wait_until(lambda: process.poll() is not None, 2)
