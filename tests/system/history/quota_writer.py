"""Keeps the project `quota` of a mount at its limit until SIGTERM, and prints each outcome.

A line is "confirmed NAME BLOCK_COUNT", "removing NAME", "refused CALL" or "failed CALL ERROR".
"""

import contextlib
import errno
import os
import random
import signal
import sys
import time

from history.records import DEAD_MOUNT_ERRORS

BLOCK_SIZE = 64 << 10


def make_block(name, index):
    return random.Random(f"{name} {index}").randbytes(BLOCK_SIZE)


@contextlib.contextmanager
def report_error(call):
    try:
        yield
    except OSError as error:
        name = errno.errorcode[error.errno]
        print(f"refused {call}" if name == "EDQUOT" else f"failed {call} {name}", flush=True)
        raise


def write_blocks(directory, name):
    """Returns whether every block was accepted."""
    with report_error("open"):
        descriptor = os.open(f"{directory}/{name}", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    block_count, is_complete = 0, False
    try:
        try:
            while block_count < 8:
                with report_error("write"):
                    assert os.write(descriptor, make_block(name, block_count)) == BLOCK_SIZE
                block_count += 1
                time.sleep(0.02)
            is_complete = True
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        with report_error("fsync"):
            os.fsync(descriptor)
        print("confirmed", name, block_count, flush=True)
    finally:
        with report_error("close"):
            os.close(descriptor)
    return is_complete


def main():
    mount, host = sys.argv[1:]
    names, signals = [], []
    signal.signal(signal.SIGTERM, lambda *arguments: signals.append(arguments))
    while not signals:
        names.append(f"{host}.{time.time_ns()}")
        with contextlib.suppress(OSError):
            if write_blocks(f"{mount}/quota", names[-1]):
                continue
        time.sleep(0.3)
        for _ in range(min(2, len(names) - 1)):
            name = names.pop(random.randrange(len(names)))
            print("removing", name, flush=True)
            with contextlib.suppress(OSError), report_error("unlink"):
                os.unlink(f"{mount}/quota/{name}")


def check_outcomes(lines, directory):
    """Returns the number of refusals."""
    files = {}
    for outcome, subject, *details in map(str.split, lines):
        if outcome == "confirmed":
            files[subject] = int(details[0])
        elif outcome == "removing":
            files.pop(subject, None)
        elif outcome == "refused":
            assert subject in ("open", "write"), f"{subject} has failed with EDQUOT"
        else:
            # The mount point is empty while its host is down.
            assert details[0] in {*DEAD_MOUNT_ERRORS, "ENOENT", "EINTR"}, (subject, details)
    for name, block_count in files.items():
        expected = b"".join(make_block(name, index) for index in range(block_count))
        assert (directory / name).read_bytes() == expected, name
    return sum(line.startswith("refused") for line in lines)


if __name__ == "__main__":
    main()
