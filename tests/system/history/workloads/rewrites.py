"""Each host truncates a file and writes it again, while all hosts read it without a lock.

Every version is a prefix of CONTENT, so even a mix of versions has only one right byte per offset.
"""

import os
import random
import time

from history.content import PAGE_SIZE, describe_difference
from history.workloads.workload import Workload, write_fully

CONTENT = random.Random(0).randbytes(96 * PAGE_SIZE).replace(b"\0", b"\1")
READS_PER_OPEN = 10


def describe_wrong_reads(reads):
    """Takes (data, offset) pairs."""
    if not reads:
        return {"difference": None}
    data, offset = reads[0]
    return {"difference": describe_difference(data, CONTENT[offset:], offset)}


class Rewriter(Workload):
    burst_phase = 2
    mean_delay_seconds = 0.002

    def create_files(self):
        os.mkdir("rewritten")
        for host in self.hosts:
            os.mknod(f"rewritten/{host}")

    def run_step(self):
        path, flags = f"rewritten/{self.host}", self.random.choice([0, os.O_TRUNC])
        # Only the close makes the truncation durable.
        with self.open_file(path, os.O_WRONLY | flags, []) as descriptor:
            with self.record_call("rewrite", path):
                write_fully(descriptor, CONTENT[os.lseek(descriptor, 0, os.SEEK_END) :])
        time.sleep(self.random.choice([0, 0.005]))
        size = int(len(CONTENT) ** self.random.uniform(0.5, 1))
        with self.record_call("truncate", path, details={"argument": size}):
            os.truncate(path, size)


class RewriteReader(Workload):
    burst_phase = Rewriter.burst_phase
    mean_delay_seconds = 0.001

    def run_step(self):
        path, wrong_reads = f"rewritten/{self.random.choice(self.hosts)}", []
        with self.record_call("read_rewritten", path) as result, open(path, "rb", 0) as file:
            for _ in range(self.random.choice([1, READS_PER_OPEN])):
                offset = self.random.choice([0, self.random.randrange(len(CONTENT))])
                if self.random.random() < 0.5:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                data = os.pread(file.fileno(), len(CONTENT), offset)
                if not CONTENT.startswith(data, offset):
                    wrong_reads.append((data, offset))
            result["details"] = describe_wrong_reads(wrong_reads)
