"""Re-chunking and `touch` change no bytes, so they are no overwrite of a running program."""

import os
import shutil
import subprocess
from pathlib import Path

from harness.commands import run_command
from harness.files import MIB, generate_bytes
from harness.posix import open_descriptor


def test_touch_after_rechunking_is_no_overwrite(cluster, mounts):
    content = Path(shutil.which("sleep")).read_bytes() + generate_bytes(MIB)
    remote_path, path = (mount / "sleep" for mount in mounts)
    with open_descriptor(remote_path, os.O_WRONLY | os.O_CREAT) as descriptor:
        for offset in reversed(range(0, len(content), 100_000)):
            os.pwrite(descriptor, content[offset : offset + 100_000], offset)
            os.fsync(descriptor)
    remote_path.chmod(0o755)
    with subprocess.Popen([path, "60"]) as process, open_descriptor(path, os.O_RDONLY) as reader:
        try:
            cluster.collect_garbage()
            run_command("touch", "-d", "@1000000000", remote_path)
            assert path.stat().st_mtime == 10**9
            # After an overwrite, the descriptor would have the program's old version.
            assert os.fstat(reader).st_mtime == 10**9
            assert os.pread(reader, len(content), 0) == content
        finally:
            process.kill()


def test_a_new_program_outlasts_a_remote_touch(mounts):
    shutil.copy("/bin/cat", mounts[0] / "cat")
    with subprocess.Popen([mounts[0] / "cat"], stdin=subprocess.PIPE) as process:
        os.utime(mounts[1] / "cat")
        expected = (mounts[0] / "cat").read_bytes()
        with open(f"/proc/{process.pid}/exe", "rb") as program:
            assert program.read() == expected
