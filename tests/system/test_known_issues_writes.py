"""Open gaps of cached writes (docs/semantics.md, "Known gaps")."""

import mmap
import os
import subprocess
import threading
import time

import pytest

from harness.posix import open_descriptor, open_yielding_descriptor


@pytest.mark.xfail(reason="the kernel copies a cached write before its request", strict=False)
def test_refused_cached_write_is_never_visible(start_cluster):
    cluster = start_cluster(write_wait="100ms")
    path, owner_path = (cluster.get_mount(index) / "file" for index in range(2))
    path.write_bytes(b"content")
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    errors = []

    def write_bytes():
        try:
            os.pwrite(descriptor, b"refused", 0)
        except OSError as error:
            errors.append(error)

    with (
        open_yielding_descriptor(path) as descriptor,
        mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping,
        open_descriptor(owner_path, os.O_RDWR),
    ):
        write_bytes()
        assert mapping[:] == b"content"
        writer = threading.Thread(target=write_bytes)
        # A stopped mount prolongs the time between the copy and the drop.
        script = f"kill -STOP {mount_pid}; sleep 1; kill -CONT {mount_pid}"
        with subprocess.Popen(["sh", "-c", script]):
            time.sleep(0.2)
            writer.start()
            time.sleep(0.3)
            visible_bytes = mapping[:]
        writer.join()
    assert (len(errors), visible_bytes) == (2, b"content")
