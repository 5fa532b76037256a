"""On separate machines, heartbeats reveal the faults and bound the error of the clocks.

So the audit needs no cooperation from whatever cuts the power or the network.
"""

import itertools
import select
import socket
import time
from collections import defaultdict

from history.checks.timeline import IntervalSet
from history.records import Operation

INTERVAL_SECONDS = 0.1
SILENCE_SECONDS = 0.5
CLOCK_WINDOW_SECONDS = 10


def exchange_heartbeats(recorder, port, peer_addresses):
    """Runs until it is killed. A heartbeat begins by the sender's clock and ends by this one."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("", port))
        while True:
            for address in peer_addresses:
                try:
                    endpoint.sendto(f"{recorder.host} {time.time()}".encode(), (address, port))
                except OSError:
                    continue  # The peer records the silence.
            deadline = time.monotonic() + INTERVAL_SECONDS
            while select.select([endpoint], [], [], max(0, deadline - time.monotonic()))[0]:
                sender, send_time = endpoint.recv(256).decode().split()
                recorder.add_operation("heartbeat", sender, begin=float(send_time), end=time.time())


def merge_machines(operations):
    """Returns the operations on one clock, with faults for heartbeats, and the clock error."""
    links, others = defaultdict(list), []
    for operation in operations:
        if operation.kind != "heartbeat":
            others.append(operation)
        elif operation.path != operation.host:
            links[operation.path, operation.host].append(operation)
    if not links:
        return others, 0
    offsets = estimate_offsets(links)
    for operation in operations:
        is_heartbeat = operation.kind == "heartbeat"
        operation.begin -= offsets[operation.path if is_heartbeat else operation.host]
        operation.end -= offsets[operation.host]
        operation.confirmed -= offsets[operation.host]
        if "open_time" in operation.details:
            operation.details["open_time"] -= offsets[operation.host]
    mounts = [operation for operation in others if operation.kind == "mount"]
    return others + infer_faults(links, mounts), bound_clock_error(links)


def find_least_delay(heartbeats):
    return min(heartbeat.end - heartbeat.begin for heartbeat in heartbeats)


def estimate_offsets(links):
    reference, *machines = sorted({sender for sender, _ in links})
    delays = {link: find_least_delay(heartbeats) for link, heartbeats in links.items()}
    offsets = {name: (delays[reference, name] - delays[name, reference]) / 2 for name in machines}
    return {reference: 0, **offsets}


def bound_clock_error(links):
    """A receiver's clock is ahead of the sender's by at most any heartbeat's apparent delay."""
    windows = defaultdict(list)
    for link, heartbeats in links.items():
        for heartbeat in heartbeats:
            windows[link, heartbeat.end // CLOCK_WINDOW_SECONDS].append(heartbeat)
    # A window that a fault fills almost entirely may have only delayed heartbeats.
    least_count = CLOCK_WINDOW_SECONDS / INTERVAL_SECONDS / 4
    return max(abs(find_least_delay(each)) for each in windows.values() if len(each) >= least_count)


def find_silences(heartbeats):
    pairs = itertools.pairwise(sorted(heartbeat.end for heartbeat in heartbeats))
    return [(begin, end) for begin, end in pairs if end - begin > SILENCE_SECONDS]


def find_failed_machines(silent_links, nodes, hosts):
    """A node has failed without a majority of nodes, and a host without any other node."""

    def is_cut(first, second):
        return (first, second) in silent_links or (second, first) in silent_links

    failed = {node for node in nodes if 2 * sum(is_cut(node, peer) for peer in nodes) >= len(nodes)}
    working_nodes = nodes - failed or nodes
    return failed | {host for host in hosts if any(is_cut(host, node) for node in working_nodes)}


def infer_faults(links, mounts):
    silences = {link: find_silences(heartbeats) for link, heartbeats in links.items()}
    times = sorted({time for each in silences.values() for interval in each for time in interval})
    silences = {link: IntervalSet(intervals) for link, intervals in silences.items()}
    machines = {sender for sender, _ in links}
    nodes = {name for name in machines if name.startswith("node-")}
    intervals = defaultdict(list)
    for begin, end in itertools.pairwise(times):
        middle = (begin + end) / 2
        silent_links = {link for link, each in silences.items() if each.overlaps(middle, middle)}
        for name in find_failed_machines(silent_links, nodes, machines - nodes):
            intervals[name].append((begin, end))
    # The links of a failing machine fall silent up to one interval apart, which is no other fault.
    faults = [
        Operation("fault", name, "unreachable", begin, end)
        for name in intervals
        for begin, end in IntervalSet(intervals[name])
        if end - begin > SILENCE_SECONDS - INTERVAL_SECONDS
    ]
    for mount in mounts:
        earlier = [each for each in faults if each.host == mount.host and each.begin < mount.begin]
        if earlier:
            earlier[-1].path, earlier[-1].end = "power_cut", max(earlier[-1].end, mount.end)
    return faults
