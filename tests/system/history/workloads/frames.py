"""All hosts publish small files into one hot directory, and list, read and remove each other's.

Each name is a register whose value is the file's digest. Each burst has a directory of its own, so
the hosts also race to create it, and to remove it while late publishers still use it.
"""

import contextlib
import errno
import os
import time

from history.content import compute_digest, encode_record, pick_record_id
from history.records import PRESENT
from history.workloads.workload import BURST_PERIOD_SECONDS, Workload
from history.workloads.workload import get_key, read_file, write_fully

CONTENDED_NAMES_PER_SECOND = 30


def get_hot_directory():
    return f"frames/{int(time.time()) // BURST_PERIOD_SECONDS}"


class FramePublisher(Workload):
    burst_phase = 0
    mean_delay_seconds = 0.002

    def create_files(self):
        os.mkdir("frames")

    def run_step(self):
        directory = get_hot_directory()
        path = f"{directory}/{next(self.unique_names)}"
        if not os.path.isdir(directory):
            self.change_name(os.mkdir, [directory], directory, "directory")
        flag = self.random.choice([os.O_EXCL, os.O_TRUNC])
        match self.random.choice(["contended", "direct", "renamed", "renamed"]):
            case "contended":
                number = int(time.time() * CONTENDED_NAMES_PER_SECOND)
                self._create_frame(f"{directory}/contended.{number}", os.O_EXCL)
            case "direct":
                self._create_frame(path, flag)
            case "renamed":
                if digest := self._create_frame(f"{path}.tmp", flag):
                    self._rename_frame(f"{path}.tmp", path, digest)

    def _create_frame(self, path, flag):
        """Returns the digest, or None if `path` exists or its directory does not."""
        key, unconfirmed_ids = get_key(path), []
        writes = {key: compute_digest(b"")}
        with self.record_call("create", path, unconfirmed_ids, writes=writes) as result:
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flag)
            except (FileExistsError, FileNotFoundError) as error:
                exists = error.errno == errno.EEXIST
                reads = {key: PRESENT} if exists else {get_key(os.path.dirname(path)): None}
                result.update(writes={}, reads=reads)
                return None
            result["reads"] = {key: None}
        data = encode_record(pick_record_id(self.random, "frame", 0.03))
        digest = compute_digest(data)
        with self.close_on_exit(descriptor, path, unconfirmed_ids):
            with self.record_call("write", path, unconfirmed_ids, writes={key: digest}):
                write_fully(descriptor, data)
            if self.random.random() < 0.3:
                self.sync_randomly(descriptor, path, 0, unconfirmed_ids)
        return digest

    def _rename_frame(self, source, target, digest):
        writes = {get_key(source): None, get_key(target): digest}
        with self.record_call("rename", target, writes=writes) as result:
            try:
                os.rename(source, target)
            except FileNotFoundError:
                result.update(writes={}, reads={get_key(source): None})


class FrameConsumer(Workload):
    def read_frame(self, path, promise=None):
        digest = None
        with self.record_call("read_frame", path, promise=promise) as result:
            with contextlib.suppress(FileNotFoundError):
                digest = compute_digest(read_file(path))
            result["reads"] = {get_key(path): digest}


class FrameReader(FrameConsumer):
    burst_phase = FramePublisher.burst_phase

    def run_step(self):
        directory = get_hot_directory()
        # Without readers, a host may keep more of its changes uncommitted.
        if int(os.path.basename(directory)) % 3 == 0:
            return
        last_numbers = {}
        for name in self.read_directory(directory):
            prefix, _, number = name.removesuffix(".tmp").rpartition(".")
            last_numbers[prefix] = max(int(number), last_numbers.get(prefix, 0))
        # The next names are cached as absent just before they appear.
        for increment in (0, 1, 2, 1, 2):
            for prefix, number in last_numbers.items():
                self.read_frame(f"{directory}/{prefix}.{number + increment}")

    def read_final_state(self):
        for directory in self.read_directory("frames", "durability"):
            for name in self.read_directory(f"frames/{directory}", "durability"):
                self.read_frame(f"frames/{directory}/{name}", "durability")


class FrameRemover(FrameConsumer):
    """Reads each file before it removes it, so that the removal hides no loss."""

    mean_delay_seconds = 0.2

    def run_step(self):
        for directory in sorted(f"frames/{name}" for name in self.read_directory("frames")):
            is_hot = directory == get_hot_directory()
            if is_hot and self.random.random() < 0.8:
                continue
            names = self.read_directory(directory)
            if self.random.random() < 0.5:
                self.random.shuffle(names)
            for name in names[: 10 if is_hot else 40]:
                self.read_frame(f"{directory}/{name}")
                self.remove_name(f"{directory}/{name}")
            self._remove_directory(directory)

    def _remove_directory(self, directory):
        key = get_key(directory)
        with self.record_call("rmdir", directory, writes={key: None}) as result:
            try:
                os.rmdir(directory)
                result.update(scope=directory, reads={key: PRESENT}, promise="durability")
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):
                    raise
                value = None if error.errno == errno.ENOENT else PRESENT
                result.update(writes={}, reads={key: value})
