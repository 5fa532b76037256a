"""The applications of one mount. They use only system calls, relative to the working directory.

Usage: python3 -m history.worker DIRECTORY HOST HOST_COUNT NAME MOUNT_DESCRIPTOR OPERATION...
A worker runs until its standard input or its mount ends.
"""

import contextlib
import errno
import itertools
import mmap
import os
import random
import select
import sys
import time
from pathlib import Path

from history.content import BLOCK_SIZE, decode_block, decode_records, encode_block, encode_record
from history.events import Recorder

DIRECTORIES = ("logs", "blocks", "published", "staging", "jobs", "finished")
PUBLISHED_NAMES = ("published/a", "published/b")
BLOCK_COUNT = 16
# New logs keep each one short.
LOG_LIFETIME_SECONDS = 3
# Each host has one worker for each group, so a wait for another host does not stop the rest.
OPERATION_GROUPS = (
    ("overwrite_blocks",),
    ("run_job",),
    ("append_to_log", "read_log"),
    ("publish_file", "read_published_file", "read_blocks"),
)
DISCONNECTION_ERRORS = (errno.ENOTCONN, errno.ECONNABORTED)
CONFIRMATION_METHODS = ("fsync", "fdatasync", "O_SYNC", "close")


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_if_present(path):
    try:
        return Path(path).read_bytes()
    except FileNotFoundError:
        return None


def describe_job(name):
    """Returns the value of the register that Worker.run_job writes."""
    words = []
    for directory in filter(Path.exists, (Path("jobs", name), Path("finished", name))):
        words.append(directory.parent.name)
        for path in sorted(directory.iterdir()):
            if path.is_symlink():
                words.append(f"{path.name}->{path.readlink()}")
            elif (records := decode_records(path.read_bytes())) in ([], [name + "?"]):
                words.append(f"{path.name}:partial")
            else:
                mode = f"{path.stat().st_mode & 0o700:o}"
                words.append(f"{path.name}:{mode if records == [name] else records}")
    return " ".join(words) or None


class Worker:
    def __init__(self, history_directory, host, host_count, name):
        self._recorder = Recorder(Path(history_directory, name))
        self._host = host
        self._other_hosts = sorted({f"host-{index}" for index in range(host_count)} - {host})
        self._random = random.Random(name)
        self._unique_ids = (f"{name}.{index}" for index in itertools.count())

    def run_until_stopped(self, operation_names):
        operations = [getattr(self, name) for name in operation_names]
        while not select.select([sys.stdin], [], [], self._random.choice([0, 0, 0.05]))[0]:
            operation = self._random.choice(operations)
            start = time.monotonic()
            try:
                operation()
            except OSError as error:
                self._record_result("error", operation.__name__, error.errno, start)
                if error.errno in DISCONNECTION_ERRORS:
                    return

    def append_to_log(self):
        path = self._pick_log()
        session = next(self._unique_ids)
        method = self._random.choice(CONFIRMATION_METHODS)
        with self._open_for_writing(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, method) as write:
            for index in range(self._random.randint(1, 3)):
                record_id = f"{session}/{index}"
                write(self._record_call("append", path, record_id), encode_record(record_id), 0)

    def overwrite_blocks(self):
        path = f"blocks/{self._host}"
        method = self._random.choice([*CONFIRMATION_METHODS, "msync"])
        with self._open_for_writing(path, os.O_RDWR, method) as write:
            for index in self._random.sample(range(BLOCK_COUNT), 3):
                value = next(self._unique_ids)
                call = self._record_call("write", f"{path}:{index}", value)
                write(call, encode_block(value), index * BLOCK_SIZE)

    def publish_file(self):
        value = next(self._unique_ids)
        temporary_path = Path(self._random.choice(["staging", "published"]), value)
        temporary_path.write_bytes(encode_record(value))
        path = self._random.choice(PUBLISHED_NAMES)
        with self._record_call("write", path, value):
            temporary_path.rename(path)

    def run_job(self):
        """Makes a series of namespace changes in a new directory."""
        name = next(self._unique_ids)
        job, finished = Path("jobs", name), Path("finished", name)
        steps = [
            (job.mkdir, "jobs"),
            ((job / "a").touch, "jobs a:partial"),
            (lambda: (job / "a").write_bytes(encode_record(name)), "jobs a:600"),
            (lambda: (job / "a").chmod(0o700), "jobs a:700"),
            (lambda: os.link(job / "a", job / "b"), "jobs a:700 b:700"),
            (lambda: os.rename(job / "a", job / "c"), "jobs b:700 c:700"),
            (lambda: os.symlink("c", job / "d"), "jobs b:700 c:700 d->c"),
            ((job / "b").unlink, "jobs c:700 d->c"),
            (lambda: job.rename(finished), "finished c:700 d->c"),
            ((finished / "c").unlink, "finished d->c"),
            ((finished / "d").unlink, "finished"),
            (finished.rmdir, None),
        ]
        for change, description in steps[: self._random.randint(1, 2 * len(steps))]:
            with self._record_call("write", str(job), description):
                change()

    def read_log(self, path=None):
        path, start = path or self._pick_log(), time.monotonic()
        self._record_result("read_log", path, decode_records(read_if_present(path) or b""), start)

    def read_blocks(self, path=None):
        path, start = path or f"blocks/{self._random.choice(self._other_hosts)}", time.monotonic()
        content = Path(path).read_bytes()
        for index in range(BLOCK_COUNT):
            value = decode_block(content[index * BLOCK_SIZE :][:BLOCK_SIZE])
            self._record_result("read", f"{path}:{index}", value, start)

    def read_published_file(self, path=None):
        path, start = path or self._random.choice(PUBLISHED_NAMES), time.monotonic()
        content = read_if_present(path)
        value = None if content is None else " ".join(decode_records(content))
        self._record_result("read", path, value, start)

    def read_job(self, path):
        start = time.monotonic()
        self._record_result("read", path, describe_job(Path(path).name), start)

    def read_all_keys(self, history):
        """Reads every register and log that `history` changes."""
        readers = {
            "logs": self.read_log,
            "blocks": self.read_blocks,
            "published": self.read_published_file,
            "jobs": self.read_job,
        }
        keys = (event.key for event in history if event.kind in ("write", "append"))
        for path in {key.partition(":")[0] for key in keys}:
            readers[path.partition("/")[0]](path)

    @contextlib.contextmanager
    def _open_for_writing(self, path, flags, method):
        """Yields write(call, data, offset), which confirms `call` when `method` has returned."""
        flags |= os.O_SYNC if method == "O_SYNC" else 0
        with contextlib.ExitStack() as pending_calls, open_descriptor(path, flags) as descriptor:

            def write(call, data, offset):
                pending_calls.enter_context(call)
                if method == "msync":
                    with mmap.mmap(descriptor, len(data), offset=offset) as mapping:
                        mapping[:] = data
                        mapping.flush()
                        pending_calls.close()
                    return
                while data:
                    size = os.pwrite(descriptor, data, offset)
                    data, offset = data[size:], offset + size
                if method in ("fsync", "fdatasync"):
                    getattr(os, method)(descriptor)
                if method != "close":
                    pending_calls.close()
                    # Leaves time for a power cut before the close, which would also sync.
                    time.sleep(self._random.choice([0, 0.01]))

            yield write

    def _pick_log(self):
        return f"logs/{int(time.monotonic()) // LOG_LIFETIME_SECONDS - self._random.randrange(2)}"

    def _record_call(self, kind, key, value):
        return self._recorder.record_call(kind, self._host, key, value)

    def _record_result(self, kind, key, value, start):
        self._recorder.record_result(kind, self._host, key, value, start)


def main(history_directory, host, host_count, name, mount_descriptor, *operation_names):
    try:
        os.fchdir(int(mount_descriptor))
    except OSError as error:
        sys.exit(0 if error.errno in DISCONNECTION_ERRORS else str(error))
    Worker(history_directory, host, int(host_count), name).run_until_stopped(operation_names)


if __name__ == "__main__":
    main(*sys.argv[1:])
