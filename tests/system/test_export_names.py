"""The names of exports in /lost+found."""

import os
import time

from harness.commands import wait_until


def test_an_unlinked_file_does_not_take_the_path_of_its_successor(start_cluster):
    cluster = start_cluster(fault_injection=True)
    (cluster.get_mount(0) / "first").write_bytes(b"x")
    cluster.drain(0)
    time.sleep(2)
    cluster.partition("host-0", rate="200KiB")
    names = [f"frame{index}" for index in range(8)]
    for name in names:
        path = cluster.get_mount(0) / name
        path.write_bytes(b"removed" + os.urandom(2_000_000 if name == names[0] else 1000))
        path.unlink()
        path.write_bytes(b"current" + os.urandom(20_000))
    cluster.cut_power("host-0")
    cluster.heal("host-0")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    wait_until(lambda: "files with uncommitted changes to" in cluster.read_log("host-0"))
    for path in cluster.get_mount(1).glob("lost+found/*/frame?"):
        assert path.read_bytes()[:7] == b"current"
