"""What the workloads share. Their paths are relative to the working directory, in the mount."""

import contextlib
import errno
import itertools
import os
import random
import time
from collections import Counter

from history.records import DEAD_MOUNT_ERRORS, PRESENT

BURST_PERIOD_SECONDS = 4


def get_key(path):
    """Returns the register of `path`, in the scope of its directory."""
    return "|".join(os.path.split(path))


def write_fully(descriptor, data, flags=0):
    while data:
        data = data[os.pwritev(descriptor, [data], -1, flags) :]


def read_file(path):
    with open(path, "rb", buffering=0) as file:
        return file.readall()


class Workload:
    mean_delay_seconds = 0.03
    # If set, all hosts run steps only in this second of each BURST_PERIOD_SECONDS.
    burst_phase = None

    def __init__(self, recorder, hosts, seed):
        self.recorder = recorder
        self.record_call = recorder.record_call
        self.host = recorder.host
        self.hosts = hosts
        self.other_hosts = [host for host in hosts if host != self.host]
        self.random = random.Random(f"{seed} {self.host}")
        prefix = f"{hosts.index(self.host)}.{time.time_ns() // 10**6 % 16**7:07x}"
        self.unique_names = (f"{prefix}.{index}" for index in itertools.count())

    def create_files(self):
        """Runs once, on one host, before any step."""

    def run_step(self):
        raise NotImplementedError

    def read_final_state(self):
        """Reads everything, after all writers have stopped and all hosts have drained."""

    def pick_delay(self):
        """Returns the seconds until the next step."""
        if self.burst_phase is not None:
            elapsed_seconds = (time.time() - self.burst_phase) % BURST_PERIOD_SECONDS
            if elapsed_seconds > 1:
                return BURST_PERIOD_SECONDS - elapsed_seconds
        return self.random.choice([0, self.random.uniform(0, 4)]) * self.mean_delay_seconds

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
    def open_file(self, path, flags, unconfirmed_ids=None, **fields):
        """Yields a descriptor. Its close confirms `unconfirmed_ids`. `fields` describe the open."""
        kind = "open" if flags & os.O_ACCMODE else "read_open"
        with self.record_call(kind, path, unconfirmed_ids, **fields):
            descriptor = os.open(path, flags, 0o644)
        with self.close_on_exit(descriptor, path, unconfirmed_ids):
            yield descriptor

    @contextlib.contextmanager
    def close_on_exit(self, descriptor, path, unconfirmed_ids):
        try:
            yield
        finally:
            with self.record_call("close", path):
                os.close(descriptor)
            self.recorder.confirm_operations(unconfirmed_ids)

    def change_name(self, function, arguments, path, value, **options):
        """Creates or removes `path`. Either outcome also reveals whether it existed.

        Returns `value`, or None if nothing changed.
        """
        key, is_removal = get_key(path), value is None
        with self.record_call(function.__name__, path, writes={key: value}) as result:
            try:
                function(*arguments, **options)
            except OSError as error:
                if error.errno != (errno.ENOENT if is_removal else errno.EEXIST):
                    raise
                result.update(writes={}, reads={key: None if is_removal else PRESENT})
                return None
            result["reads"] = {key: PRESENT if is_removal else None}
        return value

    def remove_name(self, path, function=os.unlink):
        self.change_name(function, [path], path, None)

    def read_directory(self, directory, promise=None):
        """Returns the names in `directory`, which has none if it is absent."""
        names = []
        with self.record_call("read_directory", directory, promise=promise) as result:
            with contextlib.suppress(FileNotFoundError):
                names = os.listdir(directory)
            reads = {f"{directory}|{name}": PRESENT for name in names}
            repeated_names = [name for name, count in Counter(names).items() if count > 1]
            result.update(scope=directory, reads=reads, details={"repeated_names": repeated_names})
        return names

    def pick_direct_flag(self):
        return self.random.choice([0, 0, 0, os.O_DIRECT])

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
