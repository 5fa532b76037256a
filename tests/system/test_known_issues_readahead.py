"""Open bugs of readahead."""

import ctypes
import fcntl
import mmap
import os
import subprocess

from harness.files import MIB
from harness.known_issues import expect_known_issue
from harness.posix import open_descriptor


def test_readahead_does_not_keep_the_flock_of_an_unmapped_file(start_cluster):
    cluster = start_cluster(nodes=1, fault_injection=True)
    size = 2 * MIB
    (cluster.get_mount(1) / "image").write_bytes(os.urandom(size))
    cluster.drain(1)
    cluster.partition("host-0", rate="256KiB")
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
    with open_descriptor(cluster.get_mount(0) / "image", os.O_RDONLY) as image:
        fcntl.flock(image, fcntl.LOCK_SH)
        address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, image, ctypes.c_long(0))
    libc.madvise(address, size, mmap.MADV_WILLNEED)
    libc.munmap(address, size)
    locker = subprocess.run(["flock", "-w3", cluster.get_mount(1) / "image", "true"], check=False)
    cluster.heal("host-0")
    with expect_known_issue(
        "munmap sends no FLUSH, and RELEASE follows the readahead", is_race=True
    ):
        assert locker.returncode == 0
