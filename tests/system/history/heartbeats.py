"""On separate machines, heartbeats reveal the faults and bound the error of the clocks.

So the audit needs no cooperation from whatever cuts the power or the network.
"""

import itertools
import math
import select
import socket
import statistics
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
    clock_models = fit_clock_models(find_least_delays(links))

    def convert_time(machine, local_time):
        drift, offset = clock_models[machine]
        return local_time - (drift * local_time + offset) if local_time < math.inf else local_time

    for operation in operations:
        begin_machine = operation.path if operation.kind == "heartbeat" else operation.host
        operation.begin = convert_time(begin_machine, operation.begin)
        operation.end = convert_time(operation.host, operation.end)
        operation.confirmed = convert_time(operation.host, operation.confirmed)
        if open_time := operation.details.get("open_time"):
            operation.details["open_time"] = convert_time(operation.host, open_time)
    # A receiver's clock is ahead of the sender's by at most any heartbeat's apparent delay.
    delays = [delay for each in find_least_delays(links).values() for delay in each.values()]
    mounts = [operation for operation in others if operation.kind == "mount"]
    return others + infer_faults(links, mounts), max(map(abs, delays))


def find_least_delays(links):
    """Returns the least apparent delay by link and time window."""
    # A window that a fault fills almost entirely may have only delayed heartbeats.
    least_count = CLOCK_WINDOW_SECONDS / INTERVAL_SECONDS / 4
    least_delays = defaultdict(dict)
    for link, heartbeats in links.items():
        delays = defaultdict(list)
        for heartbeat in heartbeats:
            delays[heartbeat.end // CLOCK_WINDOW_SECONDS].append(heartbeat.end - heartbeat.begin)
        for window in (window for window in delays if len(delays[window]) >= least_count):
            least_delays[link][(window + 0.5) * CLOCK_WINDOW_SECONDS] = min(delays[window])
    return least_delays


def fit_clock_models(least_delays):
    """Returns the drift and the offset of each machine's clock, relative to one of them."""
    reference, *machines = sorted({sender for sender, _ in least_delays})
    models = {reference: (0, 0)}
    for machine in machines:
        outbound, inbound = least_delays[reference, machine], least_delays[machine, reference]
        windows = list(outbound.keys() & inbound.keys())
        offsets = [(outbound[window] - inbound[window]) / 2 for window in windows]
        models[machine] = statistics.linear_regression(windows, offsets)
    return models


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
