"""The memory that reads take in the mount process."""

import re
from pathlib import Path

from harness.commands import run_command


def test_a_large_direct_read_is_not_buffered_whole(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_cluster_command("stop", "host-1")
    config_path = cluster.get_config_path("host-1")
    config = re.sub(r"(?m)^memory.*\n", "", config_path.read_text())
    config_path.write_text(config.replace("[mount]", '[mount]\nmemory = "64MiB"'))
    cluster.start("host-1")
    paths = [cluster.get_mount(index) / "image" for index in range(2)]
    run_command("dd", "if=/dev/urandom", f"of={paths[0]}", "bs=1M", "count=768", timeout=300)
    cluster.drain(0)
    run_command("dd", f"if={paths[1]}", "of=/dev/null", "iflag=direct", "bs=768M", timeout=300)
    status = Path(f"/proc/{cluster.list_targets()['host-1']['pid']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    print(f"peak resident memory: {peak_mib} MiB")
    assert peak_mib < 400
