"""The history. It is stored outside the filesystem under test, one file for each process."""

import contextlib
import itertools
import json
import math
import time
from dataclasses import asdict, dataclass


@dataclass
class Event:
    """Times are CLOCK_MONOTONIC. `end` is infinite until the call is confirmed.

    kind         key              value
    write, read  a register       its content, None initially
    append       a log            a record id, "SESSION/INDEX"
    read_log     a log            the list of its record ids
    error        the operation    the errno
    fault        the fault        whether it ends the process of `host`
    fsck         None             the report
    """

    kind: str
    host: str
    key: str | None = None
    value: object = None
    start: float = 0
    end: float = math.inf


class Recorder:
    def __init__(self, path):
        self._path = path
        self._ids = itertools.count()

    @contextlib.contextmanager
    def record_call(self, kind, host, key=None, value=None):
        """Stores the event before the body runs, and confirms it unless the body raises."""
        event_id = next(self._ids)
        event = Event(kind, host, key, value, time.monotonic())
        self._store_event(event_id, event)
        yield event
        event.end = time.monotonic()
        self._store_event(event_id, event)

    def record_result(self, kind, host, key, value, start):
        self._store_event(next(self._ids), Event(kind, host, key, value, start, time.monotonic()))

    def _store_event(self, event_id, event):
        with open(self._path, "a") as file:
            file.write(json.dumps([event_id, asdict(event)]) + "\n")


def load_history(directory):
    """Returns the events of all recorders, by start time."""
    events = []
    for path in directory.iterdir():
        lines = path.read_text().splitlines()
        events.extend(Event(**fields) for fields in dict(map(json.loads, lines)).values())
    return sorted(events, key=lambda event: event.start)
