"""Locks of each kind protect a register: in the locked file itself, or in a separate file."""

import fcntl
import os
import struct
import time

from history.content import HEADER_SIZE, encode_header
from history.workloads.workload import Workload, read_file


def lock_description(descriptor, operation):
    """Like fcntl.flock, with an open-file-description lock."""
    types = {fcntl.LOCK_SH: fcntl.F_RDLCK, fcntl.LOCK_EX: fcntl.F_WRLCK}
    request = struct.pack("hhqqi4x", types.get(operation, fcntl.F_UNLCK), os.SEEK_SET, 0, 0, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, request)


LOCK_FUNCTIONS = {
    "locks/flock": fcntl.flock,
    "locks/fcntl": fcntl.lockf,
    "locks/description": lock_description,
}


def decode_value(content):
    return content.decode(errors="backslashreplace").rstrip() or None


class LockUser(Workload):
    def create_files(self):
        os.mkdir("locks")
        os.makedirs("protected/locks")
        for path in LOCK_FUNCTIONS:
            os.mknod(path)
            os.mknod(f"protected/{path}")

    def run_step(self):
        # All hosts prefer the same lock at a time.
        index = int(time.time() + self.random.expovariate(2)) % len(LOCK_FUNCTIONS)
        self._run_critical_section(list(LOCK_FUNCTIONS)[index], self.random.random() < 0.3)

    def read_final_state(self):
        for path in LOCK_FUNCTIONS:
            self._run_critical_section(path, is_shared=True)

    def _run_critical_section(self, path, is_shared):
        protected_path, unconfirmed_ids = f"protected/{path}", []
        with self.open_file(path, os.O_RDONLY if is_shared else os.O_RDWR) as descriptor:
            # Caches a page that the lock must invalidate.
            os.pread(descriptor, HEADER_SIZE, 0)
            with self.record_call("lock", path):
                LOCK_FUNCTIONS[path](descriptor, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)
            with self.record_call("hold_lock", path, details={"is_shared": is_shared}):
                with self.record_call("read_locked", path, promise="lock visibility") as result:
                    result["reads"] = {
                        path: decode_value(os.pread(descriptor, HEADER_SIZE, 0)),
                        protected_path: decode_value(read_file(protected_path)),
                    }
                if is_shared:
                    time.sleep(self.random.uniform(0, 0.02))
                elif self.random.random() < 0.5:
                    self._write_value(descriptor, path, unconfirmed_ids)
                else:
                    with self.open_file(protected_path, os.O_WRONLY, unconfirmed_ids) as protected:
                        self._write_value(protected, protected_path, unconfirmed_ids)
            # The close ends whatever lock remains.
            if operation := self.random.choice([fcntl.LOCK_UN, fcntl.LOCK_UN, fcntl.LOCK_SH, None]):
                with self.record_call("unlock", path):
                    LOCK_FUNCTIONS[path](descriptor, operation)
                self.recorder.confirm_operations(unconfirmed_ids)
            # The next holder must not depend on this close.
            time.sleep(self.random.choice([0, 0.02]))

    def _write_value(self, descriptor, path, unconfirmed_ids):
        value = next(self.unique_names)
        with self.record_call("pwrite", path, unconfirmed_ids, writes={path: value}):
            os.pwrite(descriptor, encode_header(value), 0)
