"""Open defects of locks and names. Each test states the correct behaviour."""

import fcntl
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.posix import USER_ID, open_descriptor, requires_root


@pytest.mark.xfail(reason="the kernel sends FUSE no lock of a directory or FIFO", strict=False)
@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo])
def test_a_lock_on_a_directory_or_fifo_excludes_another_host(mounts, create):
    create(mounts[0] / "node")
    flags = os.O_RDONLY | os.O_NONBLOCK
    with (
        open_descriptor(mounts[0] / "node", flags) as first,
        open_descriptor(mounts[1] / "node", flags) as second,
    ):
        fcntl.flock(first, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.xfail(reason="an O_PATH descriptor cannot be told from a cached name", strict=False)
def test_a_path_descriptor_keeps_a_file_that_another_host_removes(cluster, mounts):
    (mounts[0] / "file").write_bytes(b"data")
    with open_descriptor(mounts[1] / "file", os.O_PATH) as descriptor:
        (mounts[0] / "file").unlink()
        cluster.collect_garbage()
        assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == b"data"


@pytest.mark.xfail(reason="the kernel checks its cached owner, without a request", strict=False)
@requires_root
def test_a_new_owner_changes_the_mode_through_a_descriptor(mounts):
    (mounts[0] / "file").touch()
    with open_descriptor(mounts[1] / "file", os.O_RDONLY) as descriptor:
        script = f"import os; os.setuid({USER_ID}); os.fchmod({descriptor}, 0o600)"
        os.chown(mounts[0] / "file", USER_ID, USER_ID)
        command = [sys.executable, "-I", "-c", script]
        subprocess.run(command, pass_fds=[descriptor], check=True, timeout=30)
