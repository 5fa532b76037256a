"""The promises hold inside projects, and a quota loses no accepted write, under faults."""

import os
import subprocess
import sys
from pathlib import Path

from history.audit import Audit
from history.quota_writer import check_outcomes
from history.schedule import Schedule
from test_history import CLUSTER_OPTIONS, assert_promises_hold

# These directories of the workloads start empty, and have no link or rename to another.
PROJECT_NAMES = ("archives", "frames", "jobs", "logs", "streams")


def test_promises_hold_in_projects_with_quotas(start_cluster, tmp_path, request):
    seed = request.config.getoption("fault_seed")
    options = CLUSTER_OPTIONS[seed % len(CLUSTER_OPTIONS)]
    cluster = start_cluster(hosts=3, fault_injection=True, gc_interval="300ms", **options)
    audit = Audit(cluster, tmp_path / "history", seed)
    request.addfinalizer(audit.workers.kill_all)

    def create_projects():
        for name in PROJECT_NAMES:
            cluster.run_admin("project", "create", name, name, "--max-size=1T")
        cluster.run_admin("project", "create", "quota", "quota", "--max-size=2M")

    audit.start_load(create_projects)
    writers = []
    for host, mount in audit.workers.mounts.items():
        with open(tmp_path / f"{host}.outcomes", "w") as output:
            command = [sys.executable, "-m", "history.quota_writer", mount, host]
            writers.append(subprocess.Popen(command, cwd=Path(__file__).parent, stdout=output))
        request.addfinalizer(writers[-1].kill)
    schedule = Schedule(audit)
    while audit.get_elapsed_seconds() < request.config.getoption("fault_seconds") / 2:
        schedule.run_node_faults(2)
        schedule.cut_host_power()
    for writer in writers:
        writer.terminate()
    assert [writer.wait(60) for writer in writers] == [0] * len(writers)

    for host in audit.workers.hosts:
        audit.drain_host(host)
    directory = cluster.get_mount(0) / "quota"
    texts = [path.read_text() for path in tmp_path.glob("*.outcomes")]
    assert check_outcomes("".join(texts).splitlines(), directory) > 0
    cluster.collect_garbage()
    sizes = [entry.stat().st_size for entry in os.scandir(directory)]
    projects = cluster.query_admin("project", "list")["projects"]
    (project,) = [item for item in projects if item["name"] == "quota"]
    assert (project["used_bytes"], project["inode_count"]) == (sum(sizes), len(sizes) + 1)
    assert_promises_hold(audit)
