"""All hosts append to the same logs, without locks."""

import contextlib
import os
import time

from history.content import decode_log, encode_record, pick_record_id
from history.workloads.workload import Workload, write_fully

# New logs keep each one short, and make the hosts race to create them.
LOG_LIFETIME_SECONDS = 2


def pick_log(generator):
    return f"logs/{int(time.time()) // LOG_LIFETIME_SECONDS - generator.randrange(2)}"


class Appender(Workload):
    def create_files(self):
        os.mkdir("logs")

    def run_step(self):
        path, sync_flag, unconfirmed_ids = pick_log(self.random), self.pick_sync_flag(), []
        open_flag, write_flag = self.random.choice(2 * [(os.O_APPEND, 0)] + [(0, os.RWF_APPEND)])
        flags = os.O_WRONLY | os.O_CREAT | open_flag | sync_flag | self.pick_direct_flag()
        session = next(self.unique_names)
        mode = {"has_append_mode": open_flag == os.O_APPEND, "open_time": time.time()}
        # See "Durability" in docs/reference/semantics.md.
        is_divisible = bool(flags & os.O_DIRECT and write_flag)
        with contextlib.ExitStack() as stack:
            opened_file = self.open_file(path, flags, unconfirmed_ids, details=mode)
            descriptor = stack.enter_context(opened_file)
            for index in range(self.random.randint(1, 3)):
                record_id = pick_record_id(self.random, f"{session}/{index}", 0.08)
                record = encode_record(record_id)
                details = {"id": record_id, "is_divisible": is_divisible, **mode}
                with self.record_call("append", path, unconfirmed_ids, details=details) as result:
                    size = os.pwritev(descriptor, [record], -1, write_flag)
                    if size < len(record):
                        result["details"] = {**details, "partial_value": size}
                        write_fully(descriptor, record[size:], write_flag)
                if index == 0:
                    stack.enter_context(self.record_call("hold_ownership", path, details=mode))
                self.sync_randomly(descriptor, path, sync_flag, unconfirmed_ids)


class LogReader(Workload):
    mean_delay_seconds = 0.06

    def run_step(self):
        self._read_log(pick_log(self.random), repeat_count=self.random.choice([0, 0, 2]))

    def read_final_state(self):
        for name in os.listdir("logs"):
            self._read_log(f"logs/{name}", "durability")

    def _read_log(self, path, promise=None, repeat_count=0):
        """Each repeat continues on the same descriptor, as `tail -f` does."""
        content, file = b"", None
        with contextlib.ExitStack() as stack:
            for index in range(1 + repeat_count):
                time.sleep(self.pick_delay() if index else 0)
                details = {"was_open": file is not None}
                with self.record_call("read_log", path, promise=promise) as result:
                    with contextlib.suppress(FileNotFoundError):
                        file = file or stack.enter_context(open(path, "rb", buffering=0))
                    content += file.readall() if file else b""
                    result["details"] = details | decode_log(content, is_final=bool(promise))
