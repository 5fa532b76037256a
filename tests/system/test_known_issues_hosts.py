"""Open bugs of a host's disks, and of its limits."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import run_command, wait_until
from harness.files import KIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.snapshot_mounts import mount_snapshot


def test_the_disk_cache_leaves_free_space(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=1)
    paths = [f"file-{index}" for index in range(2560)]
    for index, path in enumerate(paths):
        (cluster.get_mount(0) / path).write_bytes(generate_bytes(16 * KIB, seed=index))
    cluster.run_admin("snapshot", "create", "tools")
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100M", "disk", disk)
    run_command("fallocate", "--length=91MiB", disk / "filler")
    flags = ["--cache-directory", disk / "cache", "--cache-size=200GiB"]
    with mount_snapshot(cluster, "tools", *flags) as mount:
        for path in paths:
            (mount.path / path).read_bytes()
        mount.unmount()
    space = os.statvfs(disk)
    with expect_known_issue("the cache's table grows without a check", is_race=True):
        assert space.f_bavail >= 0.045 * space.f_blocks


def test_a_failed_host_blocks_at_most_256_unchanged_files(cluster, mounts):
    pid = cluster.list_targets()["host-0"]["pid"]
    directory = mounts[0] / "frames"
    directory.mkdir()
    names = [f"{index:05}" for index in range(6000)]
    for name in names:
        (directory / name).touch()
    cluster.drain(0)
    wait_until(lambda: not cluster.list_owned_paths(), 60)
    changed_names = sorted(os.listdir(directory))[:3600:3]
    for name in changed_names:
        (directory / name).chmod(0o444)
    os.kill(pid, signal.SIGKILL)
    unchanged_names = sorted(set(names) - set(changed_names))
    sample = random.Random(1).sample(unchanged_names, 50)
    reports = [cluster.run_admin("info", f"/frames/{name}").stdout for name in sample]
    blocked_count = sum("host-0" in report for report in reports) * len(unchanged_names) // 50
    with expect_known_issue("a run keeps the files that it has skipped", is_race=True):
        assert blocked_count <= 2 * 256


def test_fsync_waits_once_during_a_snapshot(start_cluster):
    cluster = start_cluster(fault_injection=True)
    directory = cluster.get_mount(0) / "job"
    cluster.pause("host-1")  # The snapshot waits 5 s for this host.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cluster.run_admin, "snapshot", "create", "first")
        time.sleep(1)
        directory.mkdir()
        write_file(directory / "first", b"data")
        cluster.partition("host-0")
        try:
            with open(directory / "second", "wb", buffering=0) as file:
                file.write(b"data")
                start_time = time.monotonic()
                os.fsync(file.fileno())
                duration = time.monotonic() - start_time
        finally:
            cluster.heal("host-0")
            cluster.resume("host-1")
    with expect_known_issue("the content and the name each have a timeout", is_race=True):
        assert duration < 1.1


def test_a_snapshot_has_the_exact_blocks_of_a_truncated_file(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    path = cluster.get_mount(0) / "image"
    with open(path, "wb", buffering=0) as file:
        for index in range(8000):
            os.pwrite(file.fileno(), b"x" * 4 * KIB, index * 16 * KIB)
    cluster.drain(0)
    os.truncate(path, 4000 * 16 * KIB)
    cluster.run_admin("snapshot", "create", "first")
    block_count = (cluster.get_mount(0) / ".snapshots/first/image").stat().st_blocks
    with expect_known_issue("a large truncation corrects the usage later", is_race=True):
        assert block_count * 512 == 4000 * 4 * KIB
