"""Decides from the recorded faults which writes a read must see."""

import bisect
import itertools
import math
from collections import defaultdict

VISIBILITY_SECONDS = 10
# A host counts as connected, and a node as a voter, this long after the end of its fault.
RECONNECT_SECONDS = 2
CRASH_KINDS = ("power_cut", "kill")
# After one of these, a mount fails its calls.
FAILURE_KINDS = (*CRASH_KINDS, "eviction", "disk_error")


class IntervalSet:
    def __init__(self, intervals):
        self._begins, self._ends = [], []
        for begin, end in sorted(intervals):
            if self._ends and begin <= self._ends[-1]:
                self._ends[-1] = max(self._ends[-1], end)
            else:
                self._begins.append(begin)
                self._ends.append(end)

    def __iter__(self):
        return zip(self._begins, self._ends)

    def overlaps(self, begin, end):
        index = bisect.bisect_left(self._ends, begin)
        return index < len(self._ends) and self._begins[index] <= end

    def find_gap_end(self, begin, duration):
        """Returns the end of the first `duration` after `begin` that overlaps no interval."""
        for index in range(bisect.bisect_left(self._ends, begin), len(self._ends)):
            if begin + duration <= self._begins[index]:
                break
            begin = self._ends[index]
        return begin + duration


class Timeline:
    """A fault is an operation whose `host` is the affected host or node, and `path` the kind.

    Faults of nodes excuse no stale read. They only suspend time limits, while two overlap.
    """

    def __init__(self, faults, drains, clock_error):
        self.clock_error = clock_error
        # A third node relays the traffic of a single cut link.
        lasting_faults = [fault for fault in faults if "peer" not in fault.details]
        node_faults = [fault for fault in lasting_faults if fault.host.startswith("node-")]
        quorum_losses = [
            (second.begin - clock_error, max(first.end, second.end) + clock_error)
            for first, second in itertools.combinations(node_faults, 2)
            if first.host != second.host and second.begin < first.end + RECONNECT_SECONDS
        ]
        self.outages = self._group_intervals(faults)
        self.crashes = self._group_intervals(faults, CRASH_KINDS)
        self.failures = self._group_intervals(faults, FAILURE_KINDS)
        self._evictions = self._group_intervals(faults, ["eviction"])
        self.disconnections = self._group_intervals(lasting_faults, common_intervals=quorum_losses)
        self._drains = defaultdict(list)
        for drain in drains:
            if drain.has_succeeded:
                self._drains[drain.host].append(drain)

    def _group_intervals(self, faults, kinds=None, common_intervals=()):
        """Returns the IntervalSet of each host or node."""
        groups = defaultdict(lambda: list(common_intervals))
        for fault in (fault for fault in faults if kinds is None or fault.path in kinds):
            interval = (fault.begin - self.clock_error, fault.end + self.clock_error)
            groups[fault.host].append(interval)
        interval_sets = {name: IntervalSet(intervals) for name, intervals in groups.items()}
        return defaultdict(lambda: IntervalSet(common_intervals), interval_sets)

    def is_connected(self, host, begin, end):
        return not self.outages[host].overlaps(begin - RECONNECT_SECONDS, end)

    def is_evicted(self, host, time):
        return self._evictions[host].overlaps(time, time)

    def find_commit_deadline(self, host, time):
        return self.disconnections[host].find_gap_end(time, VISIBILITY_SECONDS)

    def find_promise(self, write, read, observed_time=math.inf):
        """Returns the promise that makes `read` reflect `write`, if any.

        `observed_time` is when a host other than the writer had read it, so that it was committed.
        """
        begin = read.begin - (0 if read.host == write.host else self.clock_error)
        # The writer's own kernel learns of a change only from the reply to its call.
        if read.host == write.host and begin <= write.end < math.inf:
            return None
        # An evicted mount keeps its own version of the files that it had owned.
        if self.is_evicted(read.host, read.end):
            return None
        if write.details.get("is_unlinked"):
            return None
        if write.confirmed < begin:
            if read.promise or read.host == write.host:
                return read.promise or "durability"
            if self.find_commit_deadline(write.host, write.confirmed) < begin:
                return "visibility"
        if write.has_succeeded and write.end < begin:
            if self.is_connected(write.host, write.end, read.end):
                return "close-to-open"
            if read.host == write.host and not self.failures[read.host].overlaps(write.end, begin):
                return "close-to-open"
        drains = self._drains[write.host]
        index = bisect.bisect(drains, write.confirmed, key=lambda drain: drain.begin)
        if index < len(drains) and drains[index].end < begin:
            return "drain"
        return "monotonic reads" if observed_time + self.clock_error < read.begin else None
