"""Each job fills or empties a directory of its own, and then creates a marker in a shared one.

A host that sees the marker must see all of the job's earlier changes of names.
"""

import contextlib
import functools
import os
import time

from history.workloads.workload import Workload

CREATED_NAMES = ["0", "1", "2"]
# More than the removals after which a host acquires the remaining files.
REMOVED_NAME_COUNT = 40
# After this time a host has released an unused directory.
RELEASE_SECONDS = 1.5
CREATE_FUNCTIONS = (os.mkdir, os.mknod, functools.partial(os.symlink, "target"))


class SequenceWriter(Workload):
    mean_delay_seconds = 0.2

    def create_files(self):
        os.mkdir("sequences")

    def run_step(self):
        is_removal = self.random.random() < 0.1
        job = f"sequences/{next(self.unique_names)}.{'emptied' if is_removal else 'filled'}"
        if not self._change_name(job, os.mkdir, job):
            return
        names = range(REMOVED_NAME_COUNT) if is_removal else CREATED_NAMES
        for name in names:
            function = os.mknod if is_removal else self.random.choice(CREATE_FUNCTIONS)
            if not self._change_name(job, function, f"{job}/{name}"):
                return
        if is_removal:
            time.sleep(RELEASE_SECONDS)
            with self.record_call("read_sequence_entries", job):
                names = os.listdir(job)
            if not all(self._change_name(job, os.unlink, f"{job}/{name}") for name in names):
                return
        self._change_name(job, self.random.choice(CREATE_FUNCTIONS), f"{job}.done")

    def _change_name(self, job, function, path):
        """Returns False if an eviction has discarded a name that the change needs."""
        with self.record_call("change_sequence", job), contextlib.suppress(FileNotFoundError):
            function(path)
            return True
        return False


class SequenceReader(Workload):
    mean_delay_seconds = 0.2

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._checked_markers = set()

    def run_step(self):
        with self.record_call("read_sequence_entries", "sequences"):
            markers = {name for name in os.listdir("sequences") if name.endswith(".done")}
        for marker in markers - self._checked_markers:
            self._checked_markers.add(marker)
            job = f"sequences/{marker.removesuffix('.done')}"
            expected_names = CREATED_NAMES if job.endswith(".filled") else []
            with self.record_call("read_sequence", job) as result:
                names = None
                with contextlib.suppress(FileNotFoundError):
                    names = sorted(os.listdir(job))
                result["details"] = {"names": names, "expected_names": expected_names}

    def read_final_state(self):
        self.run_step()
