"""Open bugs of readahead."""

import os
import subprocess
import time

import pytest

from harness.files import MIB


@pytest.mark.xfail(reason="the kernel sends RELEASE only after pending readahead", strict=False)
def test_readahead_does_not_keep_the_ownership_of_a_closed_file(start_cluster):
    cluster = start_cluster(fault_injection=True)
    remote_path = cluster.get_mount(1) / "image"
    remote_path.write_bytes(os.urandom(16 * MIB))
    cluster.drain(1)
    cluster.partition("host-0", rate="1MiB")
    script = 'dd bs=128K count=32 of=/dev/null <>"$0"'
    with subprocess.Popen(["sh", "-c", script, cluster.get_mount(0) / "image"]) as reader:
        try:
            reader.wait(30)
            start_time = time.monotonic()
            os.link(remote_path, f"{remote_path}.link")
            assert time.monotonic() - start_time < 2
        finally:
            cluster.kill("host-0")
