"""Takes snapshots during the audit, and compares each with the history."""

import contextlib
import dataclasses
import json
import math
import os
import threading
import time
from collections import defaultdict

from history.content import compute_digest, decode_records
from history.workloads.moves import NAMES, list_directories
from history.workloads.workload import get_key, read_file

MAX_KEPT_COUNT = 12


@dataclasses.dataclass
class Snapshot:
    name: str
    begin: float
    end: float
    lacking_hosts: set
    # The digest of each file below frames/ by its register, and the registers of partial files.
    frames: dict = dataclasses.field(default_factory=dict)
    partial_keys: set = dataclasses.field(default_factory=set)
    moved_names: list = dataclasses.field(default_factory=list)

    def read_files(self, mount):
        with contextlib.chdir(mount / ".snapshots" / self.name):
            self.moved_names = sorted(map(os.path.basename, list_directories()[1:]))
            for directory in os.listdir("frames"):
                for name in os.listdir(f"frames/{directory}"):
                    path = f"frames/{directory}/{name}"
                    content = read_file(path)
                    self.frames[get_key(path)] = compute_digest(content)
                    if (decode_records(content)[1] or "").startswith("truncated"):
                        self.partial_keys.add(get_key(path))


@contextlib.contextmanager
def take_snapshots(cluster, generator):
    """Yields a list of the kept snapshots, which a thread changes until the exit."""
    snapshots, stop = [], threading.Event()

    def change_snapshots():
        while not stop.wait(generator.uniform(0, 2)):
            name, begin = f"at-{time.time_ns()}", time.time()
            result = cluster.run_admin("snapshot", "create", name, "--json", check=False)
            if result.returncode == 0:
                hosts = {host["name"] for host in json.loads(result.stdout)["lacking_hosts"]}
                snapshots.append(Snapshot(name, begin, time.time(), hosts))
            if len(snapshots) > MAX_KEPT_COUNT:
                removed = snapshots.pop(generator.randrange(len(snapshots)))
                cluster.run_admin("snapshot", "remove", removed.name, check=False)

    thread = threading.Thread(target=change_snapshots)
    thread.start()
    try:
        yield snapshots
    finally:
        stop.set()
        thread.join()


def list_instants(snapshot, key, writes):
    """Returns the intervals in which the register `key` can have had its value in `snapshot`."""
    value = snapshot.frames.get(key)

    def get_deadline(write):
        return math.inf if write.host in snapshot.lacking_hosts else write.confirmed

    def get_replacement_time(end):
        return min((get_deadline(each) for each in writes if each.begin > end), default=math.inf)

    intervals = [(-math.inf, get_replacement_time(-math.inf))] if value is None else []
    for write in writes:
        # An interrupted call can take effect at the host's replay.
        replacement_time = get_replacement_time(write.end if write.has_succeeded else math.inf)
        if write.writes[key] == value:
            intervals.append((write.begin, replacement_time))
        elif write.kind == "write" and key in snapshot.partial_keys:
            intervals.append((write.begin, min(replacement_time, get_deadline(write))))
    return intervals


def check_snapshots(history, snapshots, report):
    """Each snapshot must be the state of all frames at one instant during its creation."""
    writes_by_key = defaultdict(list)
    for operation in history.operations:
        for key in operation.writes if not operation.is_refused else ():
            if key.startswith("frames/"):
                writes_by_key[key].append(operation)
    for snapshot in snapshots:
        description = f"{snapshot.name} has the directories {snapshot.moved_names}"
        report.require(snapshot.moved_names == NAMES, "snapshots", description)
        instants = [(snapshot.begin, snapshot.end)]
        for key in sorted({*writes_by_key, *snapshot.frames}):
            writes, earlier_instants = writes_by_key.get(key, []), instants
            instants = {
                (max(begin, first), min(end, last))
                for first, last in list_instants(snapshot, key, writes)
                for begin, end in earlier_instants
                if max(begin, first) <= min(end, last)
            }
            description = (
                f"{snapshot.name}, which lacks {snapshot.lacking_hosts}, has {key} = "
                f"{snapshot.frames.get(key)}, but other files as of {earlier_instants}"
            )
            if not report.require(instants, "snapshots", description, *writes):
                break
