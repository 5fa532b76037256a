"""Descriptors, errno values and other users."""

import contextlib
import fcntl
import os
import re

import pytest

from harness.commands import run_command

USER_ID = 12345
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@contextlib.contextmanager
def expect_errno(error_number):
    with pytest.raises(OSError, match=os.strerror(error_number)):
        yield


def run_as_user(directory, script, groups=()):
    """Returns whether `script` succeeds. It cannot reach `directory` by its absolute path."""
    group_flag = f"--groups={','.join(map(str, groups))}" if groups else "--clear-groups"
    command = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", group_flag]
    return run_command(*command, "sh", "-ec", script, cwd=directory, check=False).returncode == 0


@contextlib.contextmanager
def open_descriptor(path, flags):
    """Unlike open(), it calls no fstat or lseek, which would refresh the kernel's size."""
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def open_yielding_descriptor(path, flags=0):
    """A descriptor that has used a lock yields its ownership."""
    with open_descriptor(path, os.O_RDWR | os.O_CREAT | flags) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        yield descriptor
