"""All hosts append to the same logs, without locks."""

import contextlib
import os
import time

from history.content import decode_records, encode_record, pick_record_id
from history.workloads.workload import Workload, read_file

# New logs keep each one short, and make the hosts race to create them.
LOG_LIFETIME_SECONDS = 2


def pick_log(generator):
    return f"logs/{int(time.time()) // LOG_LIFETIME_SECONDS - generator.randrange(2)}"


class Appender(Workload):
    def create_files(self):
        os.mkdir("logs")

    def run_step(self):
        path, sync_flag, unconfirmed_ids = pick_log(self.random), self.pick_sync_flag(), []
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | sync_flag
        session = next(self.unique_names)
        with contextlib.ExitStack() as stack:
            descriptor = stack.enter_context(self.open_file(path, flags, unconfirmed_ids))
            for index in range(self.random.randint(1, 3)):
                record_id = pick_record_id(self.random, f"{session}/{index}", 0.08)
                record = encode_record(record_id)
                with self.record_call("append", path, unconfirmed_ids, details={"id": record_id}):
                    while record:
                        record = record[os.write(descriptor, record) :]
                if index == 0:
                    stack.enter_context(self.record_call("hold_ownership", path))
                self.sync_randomly(descriptor, path, sync_flag, unconfirmed_ids)


class LogReader(Workload):
    mean_delay_seconds = 0.06

    def run_step(self):
        self._read_log(pick_log(self.random))

    def read_final_state(self):
        for name in os.listdir("logs"):
            self._read_log(f"logs/{name}", "durability")

    def _read_log(self, path, promise=None):
        content = b""
        with self.record_call("read_log", path, promise=promise) as result:
            with contextlib.suppress(FileNotFoundError):
                content = read_file(path)
            record_ids, remainder = decode_records(content)
            result["details"] = {"remainder": remainder, "ids": record_ids}
