"""The kernel checks the current mode of a file, even if it discards replies with attributes."""

import os
import subprocess
import sys

import pytest

OTHER_USER = 65534
# Each line of input causes one open, as another user.
OPENER = f"""
import os, sys
os.setuid({OTHER_USER})
for line in sys.stdin:
    try:
        os.close(os.open("file", os.O_RDONLY))
        print("allowed", flush=True)
    except PermissionError:
        print("denied", flush=True)
"""


@pytest.mark.parametrize("open_mode", ["rb", "r+b"])
def test_open_follows_a_remote_chmod_of_an_open_and_resized_file(mounts, open_mode):
    local, remote = mounts
    (remote / "file").write_bytes(b"content")
    command = [sys.executable, "-I", "-c", OPENER]
    pipe = subprocess.PIPE
    with (
        open(remote / "file", "r+b", buffering=0) as writer,
        open(local / "file", open_mode),
        subprocess.Popen(command, cwd=local, stdin=pipe, stdout=pipe, bufsize=0) as opener,
    ):
        for size in (100, 9000, 9001, 5000, 10, 0):
            for mode, expected in ((0o600, b"denied\n"), (0o644, b"allowed\n")):
                writer.truncate(size + mode)
                os.fchmod(writer.fileno(), mode)
                os.fsync(writer.fileno())
                opener.stdin.write(b"\n")
                assert opener.stdout.readline() == expected
