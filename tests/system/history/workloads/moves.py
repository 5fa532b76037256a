"""All hosts move the same directories into each other, which must never detach a cycle."""

import errno
import os

from history.workloads.workload import Workload

NAMES = ["a", "b", "c", "d"]


def list_directories():
    def raise_unless_absent(error):
        if error.errno != errno.ENOENT:
            raise error

    return [path for path, _, _ in os.walk("moves", onerror=raise_unless_absent)]


class DirectoryMover(Workload):
    burst_phase = 1
    mean_delay_seconds = 0.005

    def create_files(self):
        for name in NAMES:
            os.makedirs(f"moves/{name}")

    def run_step(self):
        with self.record_call("scan_moves"):
            paths = list_directories()
        source, parent = self.random.choices(paths, k=2)
        if source == "moves":
            return
        with self.record_call("move_directory", source, details={"parent": parent}):
            try:
                os.rename(source, f"{parent}/{os.path.basename(source)}")
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EINVAL):
                    raise

    def read_final_state(self):
        with self.record_call("scan_moves") as result:
            names = sorted(map(os.path.basename, list_directories()[1:]))
            result["details"] = {"names": names, "expected_names": NAMES}
