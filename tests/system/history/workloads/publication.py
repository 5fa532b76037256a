"""All hosts replace the same files by rename, while readers keep the old versions open."""

import contextlib
import os
import time

from history import content
from history.workloads.workload import Workload

PATHS = ("published/a", "published/b", "published/c")
# These get megabytes of new data, and are removed first, so that the rename replaces nothing.
FRAME_PATHS = ("published/frame-0", "published/frame-1")
MAX_OPEN_FILE_COUNT = 12


class Publisher(Workload):
    mean_delay_seconds = 0.06

    def create_files(self):
        os.mkdir("published")
        os.mkdir("temporary")

    def run_step(self):
        if self.random.random() < 0.15:
            self._remove_file(path := self.random.choice(FRAME_PATHS))
            self._publish_file(path)
        elif self.random.random() < 0.1:
            self._remove_file(self.random.choice(PATHS))
        else:
            self._publish_file(self.random.choice(PATHS))

    def _remove_file(self, path):
        with self.record_call("unlink", path, writes={path: None}) as result:
            try:
                os.unlink(path)
            except FileNotFoundError:
                result.update(writes={}, reads={path: None})

    def _publish_file(self, path):
        name = next(self.unique_names)
        temporary_path = f"{self.random.choice(['published', 'temporary'])}/{name}"
        with contextlib.ExitStack() as stack:
            flags = os.O_WRONLY | os.O_CREAT | self.random.choice([os.O_EXCL, os.O_TRUNC])
            descriptor = stack.enter_context(self.open_file(temporary_path, flags))
            is_clone = path in PATHS and self.random.random() < 0.3
            record_id = is_clone and self._clone_record(descriptor, name)
            record_id = record_id or self._write_record(descriptor, name, path in FRAME_PATHS)
            # The rename must also order writes that neither fsync nor close has confirmed.
            if self.random.random() < 0.7:
                stack.close()
            details = {"source": temporary_path}
            with self.record_call("publish_file", path, writes={path: record_id}, details=details):
                os.rename(temporary_path, path)

    def _write_record(self, descriptor, name, is_frame):
        record_id = content.pick_record_id(self.random, name, 0.6, is_frame)
        record, write_size = content.encode_record(record_id), self.random.choice([50_000, 2**20])
        with self.record_call("write_record", name):
            while record:
                record = record[os.write(descriptor, record[:write_size]) :]
        return record_id

    def _clone_record(self, descriptor, name):
        """Clones the body of a published file, which others may remove meanwhile."""
        path = self.random.choice(PATHS)
        with self.record_call("clone_record", path), contextlib.suppress(FileNotFoundError):
            with open(path, "rb", buffering=0) as source:
                seed = source.read(content.HEADER_SIZE).rstrip().rpartition(b"~")[2]
                record_id = f"clone-{name}~{seed[:10].decode(errors='ignore')}"
                os.write(descriptor, content.encode_header(record_id))
                while os.copy_file_range(source.fileno(), descriptor, content.FRAME_SIZE):
                    pass
            return record_id


class PublicationReader(Workload):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._open_files = {}

    def run_step(self):
        opened = self._open_published(self.random.choice(PATHS + FRAME_PATHS))
        if opened and self.random.random() < 0.3:
            # High indexes are rare, so their files stay open for many GC epochs.
            index = min(int(self.random.expovariate(0.5)), MAX_OPEN_FILE_COUNT)
            previous, self._open_files[index] = self._open_files.get(index), opened
            if previous:
                self._read_published(*previous, "read_retained")
        elif opened:
            self._read_published(*opened, "read_published")

    def read_final_state(self):
        for path in PATHS + FRAME_PATHS:
            if opened := self._open_published(path, "durability"):
                self._read_published(*opened, "read_published")

    def _open_published(self, path, promise=None):
        begin = time.time()
        with self.record_call("read_open", path, promise=promise) as result:
            try:
                file = open(path, "rb", buffering=0)
            except FileNotFoundError:
                result["reads"] = {path: None}
                return None
        return file, {"begin": begin, "end": time.time(), "promise": promise}

    def _read_published(self, file, open_fields, kind):
        """The content tells which version the earlier open saw."""
        path, details = file.name, {"open_time": open_fields["begin"]}
        with self.record_call(kind, path, details=details) as result, file:
            record_ids, remainder = content.decode_records(file.readall())
            result["details"] = {**details, "ids": record_ids, "remainder": remainder}
        if record_ids:
            reads = {path: record_ids[0]}
            self.recorder.add_operation("observe_published", path, reads=reads, **open_fields)
