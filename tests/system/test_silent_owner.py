"""A file whose owner is down or cut off stays readable, and nobody else can change it."""

import contextlib
import errno
import os
import time

import pytest

from harness.commands import wait_until

WRITE_WAIT_SECONDS = 2


@contextlib.contextmanager
def assert_finishes_within(seconds):
    start_time = time.monotonic()
    yield
    assert time.monotonic() - start_time < seconds


def assert_file_is_protected(path):
    with assert_finishes_within(3):
        assert path.read_bytes() == b"committed"
    other_path = path.with_name("other")
    other_path.write_bytes(b"other")
    for change in [
        lambda: path.open("r+b", buffering=0).write(b"overwritten"),
        lambda: os.truncate(path, 0),
        path.unlink,
        lambda: other_path.rename(path),
    ]:
        with assert_finishes_within(WRITE_WAIT_SECONDS + 5), pytest.raises(OSError) as error:
            change()
        assert error.value.errno == errno.EBUSY
    assert other_path.read_bytes() == b"other"
    other_path.unlink()


@pytest.mark.parametrize("fault, recovery", [("partition", "heal"), ("power-cut", "start")])
def test_silent_owner_keeps_its_file(start_cluster, pytestconfig, fault, recovery):
    cluster = start_cluster(fault_injection=True, write_wait=f"{WRITE_WAIT_SECONDS}s")
    owner_path, path = (cluster.get_mount(index) / "file" for index in range(2))
    file = owner_path.open("wb", buffering=0)
    file.write(b"committed")
    cluster.drain(0)
    cluster.partition("host-0")
    file.write(b", synced")
    os.fsync(file.fileno())
    expected_content = b"committed, synced"
    if fault == "power-cut":
        cluster.cut_power("host-0")
        cluster.heal("host-0")

    deadline = time.monotonic() + pytestconfig.getoption("fault_seconds")
    while time.monotonic() < deadline:
        assert_file_is_protected(path)
        cluster.collect_garbage()
        if fault == "partition":
            file.write(b", again")
            os.fsync(file.fileno())
            expected_content += b", again"

    cluster.run_cluster_command(recovery, "host-0")
    wait_until(lambda: path.read_bytes() == expected_content, timeout=10)
    with pytest.raises(OSError) if fault == "power-cut" else contextlib.nullcontext():
        file.close()
    path.write_bytes(b"next writer")
    assert owner_path.read_bytes() == b"next writer"


def test_owner_keeps_its_file_while_each_node_is_frozen(start_cluster):
    """One of the nodes leads the file's shard, and resumes as a deposed leader."""
    cluster = start_cluster(write_wait="1s")
    owner_path, path = (cluster.get_mount(index) / "file" for index in range(2))
    expected_content = b""
    with owner_path.open("wb", buffering=0) as file:
        for node in ("node-0", "node-1", "node-2"):
            cluster.pause(node)
            file.write(node.encode())
            os.fsync(file.fileno())
            expected_content += node.encode()
            with pytest.raises(OSError, match=os.strerror(errno.EBUSY)):
                os.truncate(path, 0)
            cluster.drain(0, timeout=10)
            cluster.resume(node)
            assert path.read_bytes() == expected_content
    path.write_bytes(b"next writer")
    assert owner_path.read_bytes() == b"next writer"
