"""The FUSE requests, hive round trips and Raft entries of common operations must not grow.

A busy machine only adds to these counts, as leases expire and batches get smaller. So each count is
the least of several runs.
"""

import collections
import functools
import os
import re
import time
import urllib.request

from harness.commands import wait_until
from harness.files import write_file
from harness.posix import KERNEL_VERSION

OPERATION_COUNT = 40
RUN_COUNT = 4
NODE_COUNT = 3
# For each operation, the share of the work that a timer starts.
TOLERANCES = {"requests": 0.5, "round_trips": 0.5, "entries": 0.9}
# The budgets are those of Linux 7.3. Linux 6.1 sends one more request for a published file.
TOLERANCES["requests"] += KERNEL_VERSION < (7, 3)
# The hosts' timers start pushes and releases, so a slow run has more of them for each operation.
TIMER_ENTRIES_PER_SECOND = 20
# The requests for which a system call waits. The push and the renewal of a lease run beside it.
METRIC_PATTERNS = {
    "requests": r'mount_request_duration_seconds_count\{operation="(?!other)\w+"\}',
    "round_trips": r'node_request_duration_seconds_count\{operation="metadata\.'
    r'(?:Lookup|GetInode|GetExtents|ReadDirectory|Execute)"\}',
    "entries": r"node_\w*applied_entries_total",
}


def read_counts(addresses):
    counts = collections.Counter()
    for address in addresses:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=30) as reply:
            text = reply.read().decode()
        for name, pattern in METRIC_PATTERNS.items():
            counts[name] += sum(map(float, re.findall(rf"^hivefs_{pattern} (.*)", text, re.M)))
    counts["entries"] /= NODE_COUNT
    return counts


def publish_file(path):
    write_file(path.with_suffix(".tmp"), os.urandom(4096))
    path.with_suffix(".tmp").rename(path)


def read_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.read(descriptor, os.fstat(descriptor).st_size)
    os.close(descriptor)


def overwrite_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, os.urandom(4096))
    os.fsync(descriptor)
    os.close(descriptor)


def publish_in_new_directory(directory, index):
    path = directory / f"new-{index // OPERATION_COUNT}/{index}"
    if index % OPERATION_COUNT == 0:
        path.parent.mkdir()
    publish_file(path)


def link_and_unlink(path):
    path.symlink_to("target")
    path.unlink()


# Each operation gets one directory through both mounts, and its own index. The first mount has
# created that directory and its `file`. The numbers follow the order of TOLERANCES.
OPERATIONS = {
    "shared_publish": (lambda paths, index: publish_file(paths[index % 2] / str(index)), 16, 4, 5),
    "owned_publish": (lambda paths, index: publish_in_new_directory(paths[0], index), 9, 0, 0),
    "shared_symlink": (lambda paths, index: link_and_unlink(paths[index % 2] / "x"), 8, 4, 2),
    "cached_read": (lambda paths, _: read_file(paths[1] / "file"), 3, 0, 0),
    "cached_stat": (lambda paths, _: (paths[1] / "file").stat(), 0, 0, 0),
    "synced_overwrite": (lambda paths, _: overwrite_file(paths[0] / "file"), 5, 0, 0),
    "remote_chmod": (lambda paths, index: (paths[1] / "file").chmod(0o600 + index % 2), 1, 1, 1),
}


def measure_costs(cluster, operation):
    addresses = [target["http_address"] for target in cluster.list_targets().values()]
    costs = collections.defaultdict(list)
    for first_index in range(0, RUN_COUNT * OPERATION_COUNT, OPERATION_COUNT):
        start_counts = read_counts(addresses)
        assert all(start_counts[name] > 0 for name in METRIC_PATTERNS), start_counts
        start_time = time.monotonic()
        for index in range(first_index, first_index + OPERATION_COUNT):
            operation(index)
        start_counts["entries"] += TIMER_ENTRIES_PER_SECOND * (time.monotonic() - start_time)
        for host_index in range(2):
            cluster.drain(host_index)
        for name, count in read_counts(addresses).items():
            costs[name].append((count - start_counts[name]) / OPERATION_COUNT)
    return {name: min(values) for name, values in costs.items()}


def test_operations_stay_within_their_budgets(start_cluster):
    cluster = start_cluster(nodes=NODE_COUNT, http=True)
    for name in OPERATIONS:
        (cluster.get_mount(0) / name).mkdir()
        write_file(cluster.get_mount(0) / name / "file", b"content")
    wait_until(lambda: not cluster.list_owned_paths())
    excesses = []
    for name, (operation, *budgets) in OPERATIONS.items():
        paths = [cluster.get_mount(host_index) / name for host_index in range(2)]
        costs = measure_costs(cluster, functools.partial(operation, paths))
        for (unit, tolerance), budget in zip(TOLERANCES.items(), budgets):
            if costs[unit] > budget + tolerance:
                excesses.append(f"{name} takes {costs[unit]} {unit}, expected {budget}")
    assert not excesses
