"""Shared mappings without the module mmap, which keeps a duplicate of the descriptor."""

import ctypes
import mmap
import os

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def map_descriptor(descriptor, size):
    """Sets the file's size, and returns the address of a writable shared mapping of it."""
    os.ftruncate(descriptor, size)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    return LIBC.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))


def store_and_unmap(address, content):
    ctypes.memmove(address, content, len(content))
    assert LIBC.munmap(ctypes.c_void_p(address), len(content)) == 0
