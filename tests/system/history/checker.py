"""Checks a history against the promises. It knows nothing of the implementation."""

import bisect
import errno
import itertools
import math
from collections import Counter, defaultdict, namedtuple

from history.events import Event

# Its reads follow the end of all faults, and must see every confirmed write.
FINAL_READER = "final"
VISIBILITY_SECONDS = 10
RECONNECT_SECONDS = 5
FSCK_PROMISES = {
    "missing_chunks": "integrity",
    "corrupt_replicas": "exact replicas",
    "under_replicated_chunks": "exact replicas",
    "over_replicated_chunks": "exact replicas",
    "reference_count_mismatches": "exact counts",
    "namespace_errors": "exact counts",
}

Violation = namedtuple("Violation", "promise description events")


class Checker:
    def __init__(self, history):
        """`history` is sorted by start time."""
        self._events = defaultdict(lambda: defaultdict(list))
        for event in history:
            self._events[event.kind][event.host if event.kind == "fault" else event.key] += [event]

    def find_violations(self):
        for key, reads in self._events["read"].items():
            yield from self._check_register(self._events["write"][key], reads)
        for key, reads in self._events["read_log"].items():
            yield from self._check_log(self._events["append"][key], reads)
        for error in itertools.chain(*self._events["error"].values()):
            if not self._is_error_allowed(error):
                yield Violation("availability", errno.errorcode[error.value], [error])
        for audit in self._events["fsck"][None]:
            for field, promise in FSCK_PROMISES.items():
                if audit.value[field]:
                    yield Violation(promise, field, [audit])

    def _list_faults(self, host, start, end):
        faults = self._events["fault"][host]
        return [fault for fault in faults if fault.start <= end and start <= fault.end]

    def _is_error_allowed(self, error):
        if error.value == errno.ESTALE:
            return bool(self._list_faults(error.host, error.start - RECONNECT_SECONDS, error.end))
        faults = self._list_faults(error.host, error.start, error.end)
        return error.value == errno.EBUSY or any(fault.value for fault in faults)

    def _find_promise(self, write, read):
        """Returns the promise that makes `read` reflect `write`, if any."""
        if write.end >= read.start:
            return None
        if read.host in (write.host, FINAL_READER):
            return "durability"
        deadline = read.start - VISIBILITY_SECONDS
        if self._list_faults(write.host, max(deadline, write.start - RECONNECT_SECONDS), read.end):
            return None
        return "visibility" if write.end < deadline else "close-to-open"

    def _check_register(self, writes, reads):
        initial_write = Event("write", "", start=-math.inf, end=-math.inf)
        writes_by_value = {write.value: write for write in [initial_write, *writes]}
        for read in reads:
            source = writes_by_value.get(read.value)
            if source is None or source.start > read.end:
                yield Violation("integrity", "a read returns a value that nobody wrote", [read])
                continue
            begin, end = (
                bisect.bisect(writes, time, key=lambda write: write.start)
                for time in (source.end, read.start)
            )
            for write in writes[begin:end]:
                if promise := self._find_promise(write, read):
                    yield Violation(promise, "a read misses a write", [source, write, read])
                    break

    def _check_log(self, appends, reads):
        appends_by_id = {append.value: append for append in appends}
        final_read = reads[-1]
        sessions = (record.partition("/")[0] for record in final_read.value)
        run_counts = Counter(session for session, _ in itertools.groupby(sessions))
        if any(count > 1 for count in run_counts.values()):
            yield Violation("exclusive writes", "two open writers interleave", [final_read])
        for read in reads:
            sources = [appends_by_id.get(record.rstrip("?")) for record in read.value]
            present_ids = set(read.value)
            if None in sources or len(present_ids) < len(sources):
                yield Violation("integrity", "a log has an unknown or repeated record", [read])
                continue
            # A host sees its own unconfirmed writes, which a crash may undo.
            while sources and sources[-1].host == read.host and sources[-1].end == math.inf:
                sources.pop()
            final_ids = [record.rstrip("?") for record in final_read.value[: len(sources)]]
            if [source.value for source in sources] != final_ids:
                yield Violation("integrity", "a log is no prefix of its end", [read, final_read])
            for append in (append for append in appends if append.value not in present_ids):
                if promise := self._find_promise(append, read):
                    yield Violation(promise, "a log lacks a record", [append, read])
                    break
