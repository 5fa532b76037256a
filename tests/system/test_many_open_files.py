"""One host changes thousands of files that another host has open."""

import subprocess
import sys
import time

import pytest

from harness.files import write_file

FILE_COUNT = 18000
MAX_READ_SECONDS = 5
OBSERVATION_SECONDS = 15
HOLDER_SOURCE = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
for index in range(int(sys.argv[2])):
    os.read(os.open(f"{sys.argv[1]}/{index}", os.O_RDONLY), 100)
print("ready", flush=True)
sys.stdin.read()
"""


@pytest.mark.large
@pytest.mark.parametrize("command", [["rm", "-rf"], ["chmod", "-R", "g+w"]], ids=["rm", "chmod"])
def test_the_mount_keeps_serving_other_files(cluster, mounts, command):
    for directory in ("textures", "unrelated"):
        (mounts[0] / directory).mkdir()
    write_file(mounts[0] / "unrelated/file", b"content")
    for index in range(FILE_COUNT):
        (mounts[0] / f"textures/{index}").write_bytes(b"x" * 100)
    cluster.drain(0)
    time.sleep(2)  # Host 0 releases its files after a second.
    holder_command = [sys.executable, "-c", HOLDER_SOURCE, mounts[1] / "textures", str(FILE_COUNT)]
    processes = [subprocess.Popen(holder_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)]
    try:
        assert processes[0].stdout.readline() == b"ready\n"
        changer = subprocess.Popen([*command, mounts[0] / "textures"])
        processes.append(changer)
        last_change_time = time.monotonic()
        while time.monotonic() < last_change_time + OBSERVATION_SECONDS:
            reader = subprocess.Popen(["cat", mounts[1] / "unrelated/file"], stdout=subprocess.PIPE)
            processes.append(reader)
            assert reader.communicate(timeout=MAX_READ_SECONDS)[0] == b"content"
            if changer.poll() is None:
                last_change_time = time.monotonic()
            time.sleep(0.1)
        assert changer.returncode == 0
    finally:
        cluster.kill("host-0", "host-1")
        for process in processes:
            process.kill()
            process.wait(30)
