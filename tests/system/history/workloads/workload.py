"""What the workloads share. Their paths are relative to the working directory, in the mount."""

import contextlib
import errno
import itertools
import os
import random
import time

from history.records import DEAD_MOUNT_ERRORS


def read_file(path):
    with open(path, "rb", buffering=0) as file:
        return file.readall()


class Workload:
    mean_delay_seconds = 0.03

    def __init__(self, recorder, hosts, seed):
        self.recorder = recorder
        self.record_call = recorder.record_call
        self.host = recorder.host
        self.hosts = hosts
        self.other_hosts = [host for host in hosts if host != self.host]
        self.random = random.Random(f"{seed} {self.host} {type(self).__name__}")
        prefix = f"{hosts.index(self.host)}.{time.time_ns() // 10**6 % 16**7:07x}"
        self.unique_names = (f"{prefix}.{index}" for index in itertools.count())

    def create_files(self):
        """Runs once, on one host, before any step."""

    def run_step(self):
        raise NotImplementedError

    def read_final_state(self):
        """Reads everything, after all writers have stopped and all hosts have drained."""

    def call_guarded(self, method):
        """Records any OSError of `method`, and returns whether the mount is alive."""
        begin = time.time()
        try:
            method()
        except OSError as error:
            name = errno.errorcode[error.errno]
            if not hasattr(error, "is_recorded"):
                fields = {"begin": begin, "end": time.time(), "error": name}
                self.recorder.add_operation(method.__qualname__, str(error.filename), **fields)
            return name not in DEAD_MOUNT_ERRORS
        return True

    @contextlib.contextmanager
    def open_file(self, path, flags, unconfirmed_ids=()):
        """Yields a descriptor. Its close confirms `unconfirmed_ids`."""
        with self.record_call("open" if flags & os.O_ACCMODE else "read_open", path):
            descriptor = os.open(path, flags, 0o644)
        try:
            yield descriptor
        finally:
            with self.record_call("close", path):
                os.close(descriptor)
            self.recorder.confirm_operations(unconfirmed_ids)

    def pick_sync_flag(self):
        return self.random.choice([0, 0, 0, 0, os.O_SYNC, os.O_DSYNC])

    def sync_randomly(self, descriptor, path, sync_flag, unconfirmed_ids):
        """Follows a write. It may leave the confirmation to a later sync or the close."""
        if not sync_flag:
            if self.random.random() < 0.4:
                return
            with self.record_call("fsync", path):
                self.random.choice([os.fsync, os.fdatasync])(descriptor)
        self.recorder.confirm_operations(unconfirmed_ids)
        # Leaves time for a power cut before the next call, which could also sync.
        time.sleep(self.random.choice([0, 0.01]))
