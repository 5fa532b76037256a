"""A read returns a value that was written, and that no write which it must see had replaced."""

import bisect
import itertools
import math
from collections import defaultdict

from history.records import PRESENT, Operation

INITIAL_WRITE = Operation("initial_state", "", begin=-math.inf, end=-math.inf)


def check_registers(history, report):
    writes, reads, keys_by_scope = defaultdict(list), defaultdict(list), defaultdict(set)
    for operation in history.operations:
        for key in () if operation.is_refused else operation.writes:
            writes[key].append(operation)
            keys_by_scope[key.partition("|")[0]].add(key)
    for operation in sorted(history.operations, key=lambda operation: operation.end):
        for key in keys_by_scope[operation.scope].union(operation.reads):
            reads[key].append(operation)
    for key, key_reads in reads.items():
        register = Register(key, writes[key], history.timeline)
        for read in key_reads:
            register.check_read(read, report)


def count_begun(operations, time):
    return bisect.bisect(operations, time, key=lambda operation: operation.begin)


def is_concurrent_on_host(write, read):
    return write.host == read.host and write.begin < read.end and read.begin < write.end


class Register:
    """Takes the reads in the order of their ends."""

    def __init__(self, key, writes, timeline):
        self._key, self._writes, self._timeline = key, writes, timeline
        self._observed_times, self._wholly_observed_times = {}, {}
        # A write has taken effect by its time here, or never does.
        self._effect_times = {INITIAL_WRITE: -math.inf}
        self._writes_by_value = defaultdict(list, {None: [INITIAL_WRITE]})
        self._removals_by_value = defaultdict(list)
        for write in writes:
            deadline = timeline.find_commit_deadline(write.host, write.end)
            self._effect_times[write] = write.end if write.has_succeeded else deadline
            self._writes_by_value[write.writes[key]].append(write)
            if "unlinked_value" in write.details:
                self._removals_by_value[write.details["unlinked_value"]].append(write)
            if "lowered_value" in write.details and write.details.get("target") == key:
                self._removals_by_value[write.details["lowered_value"]].append(write)
            if write.writes[key] is not None or "partial_value" in write.details:
                self._writes_by_value[PRESENT].append(write)
            if "partial_value" in write.details:
                self._writes_by_value[write.details["partial_value"]].append(write)
            for value in set(write.details.get("prefix_values", ())) - {write.writes[key]}:
                self._writes_by_value[value].append(write)
        self._latest_effect_times = {
            value: list(itertools.accumulate(map(self._effect_times.get, value_writes), max))
            for value, value_writes in self._writes_by_value.items()
        }

    def check_read(self, read, report):
        value, clock_error = read.reads.get(self._key), self._timeline.clock_error
        if any(is_concurrent_on_host(each, read) for each in self._removals_by_value[value]):
            return
        # The read of an evicted owner can overlap its successor's writes. check_pages covers it.
        if read.kind == "read_image" and self._timeline.is_evicted(read.host, read.end):
            return
        candidates = self._writes_by_value[value]
        candidate_count = count_begun(candidates, read.end + clock_error)
        description = f"{self._key} is {value!r}"
        shown = [] if candidate_count else [each for each in self._writes if each.begin < read.end]
        message = f"{description}, never written"
        if not report.require(candidate_count, "integrity", message, *shown[-4:], read):
            return
        required_write, promise = self._find_required_write(read, value)
        oldest_time, sources = required_write.begin - clock_error, []
        for index in reversed(range(candidate_count)):
            if len(sources) > 1 or self._latest_effect_times[value][index] < oldest_time:
                break
            write = candidates[index]
            is_outdated = write is required_write and self._is_partial(write, value)
            if write is not read and not is_outdated:
                sources += [write] * (self._effect_times[write] >= oldest_time)
        if promise:
            evidence = (candidates[candidate_count - 1], required_write, read)
            report.require(sources, promise, f"{description}, which is outdated", *evidence)
        if len(sources) == 1:
            self._effect_times[sources[0]] = min(self._effect_times[sources[0]], read.end)
            # The presence of a name does not show that the file's data is committed.
            if sources[0].host != read.host and (value, sources[0].kind) != (PRESENT, "write"):
                self._observed_times.setdefault(sources[0], read.end)
                if value == sources[0].writes.get(self._key):
                    self._wholly_observed_times.setdefault(sources[0], read.end)

    def _is_partial(self, write, value):
        """A partial value is valid only as long as no promise covers the whole write."""
        if value in write.details.get("prefix_values", ()):
            return value != write.writes[self._key]
        if "partial_value" not in write.details:
            return False
        is_removal = write.writes[self._key] is None
        return value == write.details["partial_value"] or (is_removal and value == PRESENT)

    def _find_required_write(self, read, value):
        """Returns the last write that `read` must reflect, and the promise that says so."""
        for index in reversed(range(count_begun(self._writes, read.begin))):
            write = self._writes[index]
            is_whole = not self._is_partial(write, value)
            observed_times = self._observed_times if is_whole else self._wholly_observed_times
            observed_time = observed_times.get(write, math.inf)
            if promise := self._timeline.find_promise(write, read, observed_time):
                return write, promise
        return INITIAL_WRITE, None
