"""What a daemon does, at its start, about state that a killed predecessor left unsynced."""

import os
import re
import shutil
import signal
import subprocess

import pytest

from harness.commands import HIVEFS, wait_until


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("target", ["node-0", "host-0"])
def test_start_syncs_the_entries_of_existing_directories(start_cluster, tmp_path, target):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", target)
    is_node = target == "node-0"
    arguments = ["node", "run"] if is_node else ["mount", "-f", cluster.get_mount(0)]
    trace_path = tmp_path / "trace"
    trace_path.touch()
    command = ["strace", "-f", "-y", "-e", "trace=fsync,/fadvise", "-o", trace_path, HIVEFS]
    command += [*arguments, "--config", cluster.get_config_path(target)]
    patterns = [rf"fsync\(\d+<{re.escape(str(cluster.directory.parent))}>"]
    if not is_node:
        patterns.append(r"fadvise\w*\(\d+<[^>]*journal[^>]*>, 0, 0, POSIX_FADV_DONTNEED")
    tracer = subprocess.Popen(command, start_new_session=True)
    try:
        wait_until(lambda: all(re.search(item, trace_path.read_text()) for item in patterns), 30)
    finally:
        os.killpg(tracer.pid, signal.SIGKILL)
        tracer.wait(30)
