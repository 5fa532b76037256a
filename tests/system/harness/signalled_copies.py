"""Unaligned copies under frequent handled signals."""

import sys

from harness.commands import run_command
from harness.files import generate_bytes, write_file

SCRIPT = """
import ctypes, os, signal, sys
size = int(sys.argv[1])
copy = ctypes.CDLL(None).copy_file_range
copy.argtypes = [ctypes.c_int, ctypes.c_void_p] * 2 + [ctypes.c_size_t, ctypes.c_uint]
source = os.open("source", os.O_RDONLY)
destination = os.open("copy", os.O_RDWR | os.O_CREAT)
os.write(destination, b"x")
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
misreported_count = 0
for _ in range(10):
    os.lseek(source, 0, os.SEEK_SET)
    copy(source, None, destination, None, size, 0)
    position = os.lseek(destination, 0, os.SEEK_CUR)
    misreported_count += os.lseek(destination, 0, os.SEEK_END) != position
signal.setitimer(signal.ITIMER_REAL, 0)
print(misreported_count)
"""
INTERRUPTED_COPY_SCRIPT = """
import ctypes, os, signal
copy = ctypes.CDLL(None).copy_file_range
copy.argtypes = [ctypes.c_int, ctypes.c_void_p] * 2 + [ctypes.c_size_t, ctypes.c_uint]
source, destination = os.open("source", os.O_RDONLY), os.open("copy", os.O_RDWR)
os.lseek(destination, 100, os.SEEK_SET)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
copy(source, None, destination, None, 1000, 0)
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def interrupt_copy(directory):
    """Starts to copy 1,000 bytes of "source" to offset 100 of "copy"."""
    run_command(sys.executable, "-c", INTERRUPTED_COPY_SCRIPT, cwd=directory, timeout=60)


def count_misreported_copies(directory, size):
    """Returns how many of 10 copies have appended other than the reported number of bytes."""
    write_file(directory / "source", generate_bytes(size))
    return int(run_command(sys.executable, "-c", SCRIPT, size, cwd=directory, timeout=60).stdout)
