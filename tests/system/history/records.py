"""The history: one file of JSON lines for each process, outside the filesystem under test."""

import contextlib
import dataclasses
import itertools
import json
import math
import os
import time
from errno import errorcode
from pathlib import Path

# A call that fails with one of these may have taken effect. Any other error is a refusal.
DEAD_MOUNT_ERRORS = ("ENOTCONN", "ECONNABORTED", "EIO")
# In Operation.reads: any value but None.
PRESENT = "*"


@dataclasses.dataclass(eq=False, slots=True)
class Operation:
    """A call, a fault or an observation. Times are Unix times, and infinite if never reached.

    A register is anything with one current value, which is None at first. Its key is a path or
    "SCOPE|ITEM". `scope` declares that each register of that scope which `reads` omits was None.
    `promise` names a promise that makes this read see all confirmed writes, whatever has failed.
    """

    kind: str
    host: str
    path: str = ""
    begin: float = math.inf
    end: float = math.inf
    confirmed: float = math.inf
    error: str | None = None
    writes: dict = dataclasses.field(default_factory=dict)
    reads: dict = dataclasses.field(default_factory=dict)
    scope: str | None = None
    promise: str | None = None
    details: dict = dataclasses.field(default_factory=dict)

    @property
    def has_succeeded(self):
        return self.end < math.inf and self.error is None

    @property
    def is_refused(self):
        """A call with a partial value consists of several requests, of which some may succeed."""
        return self.error not in (None, *DEAD_MOUNT_ERRORS) and "partial_value" not in self.details

    def __repr__(self):
        names = ("error", "writes", "reads", "details")
        fields = [f"{name}={getattr(self, name)!s:.400}" for name in names if getattr(self, name)]
        times = f"[{self.begin:.4f}, {self.end:.4f}] confirmed={self.confirmed:.4f}"
        return " ".join([times, self.host, self.kind, self.path, *fields])


class Recorder:
    """Each line sets fields of one operation. Lines are unbuffered, so they survive SIGKILL."""

    def __init__(self, directory, host):
        self.host = host
        Path(directory).mkdir(parents=True, exist_ok=True)
        path = Path(directory, f"{host}.{os.getpid()}.{time.time_ns()}.jsonl")
        self._file = open(path, "xb", buffering=0)
        self._operation_ids = itertools.count()

    def add_operation(self, kind, path="", **fields):
        """Returns the operation's id."""
        operation_id = next(self._operation_ids)
        fields = {"host": self.host, "begin": time.time(), **fields}
        self.update_operation(operation_id, kind=kind, path=path, **fields)
        return operation_id

    def update_operation(self, operation_id, **fields):
        self._file.write(json.dumps([operation_id, fields], separators=",:").encode() + b"\n")

    @contextlib.contextmanager
    def record_call(self, kind, path="", unconfirmed_ids=None, **fields):
        """Records the body, and yields a dictionary for the fields of its result.

        Success confirms the operation, unless its id is to be added to `unconfirmed_ids`.
        """
        operation_id = self.add_operation(kind, path, **fields)
        result = {}
        try:
            yield result
        except OSError as error:
            result["error"] = errorcode[error.errno]
            self.update_operation(operation_id, end=time.time(), **result)
            error.is_recorded = True
            raise
        result["end"] = time.time()
        if unconfirmed_ids is None:
            result["confirmed"] = result["end"]
        else:
            unconfirmed_ids.append(operation_id)
        self.update_operation(operation_id, **result)

    def confirm_operations(self, unconfirmed_ids):
        while unconfirmed_ids:
            self.update_operation(unconfirmed_ids.pop(), confirmed=time.time())


def load_history(*directories):
    """Returns the operations of all files under `directories`."""
    history = []
    for path in (path for directory in directories for path in Path(directory).rglob("*.jsonl")):
        fields_by_id = {}
        with open(path) as file:
            # SIGKILL can truncate the last line.
            for operation_id, fields in (json.loads(line) for line in file if line[-1] == "\n"):
                fields_by_id.setdefault(operation_id, {}).update(fields)
        history += [Operation(**fields) for fields in fields_by_id.values()]
    return history
