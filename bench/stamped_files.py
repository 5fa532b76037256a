"""Files of incompressible blocks that are cheap to generate and to verify."""

import os
import random
import struct
import time
from collections.abc import Sequence
from pathlib import Path

BLOCK_SIZE = 1 << 20
STAMP_INTERVAL = 16 << 10  # Below the minimum chunk size, so every chunk contains a stamp.
VISIBILITY_TIMEOUT_SECONDS = 300

BASE_BYTES = random.Random(1).randbytes(2 * BLOCK_SIZE)

# A stream and an index within it.
BlockId = tuple[int, int]


def generate_block(block_id: BlockId, size: int = BLOCK_SIZE) -> bytearray:
    start = hash(block_id) % BLOCK_SIZE
    block = bytearray(memoryview(BASE_BYTES)[start : start + size])
    for offset in range(0, size, STAMP_INTERVAL):
        struct.pack_into("<qq", block, offset, *block_id)
    return block


def write_blocks(descriptor: int, block_ids: Sequence[BlockId], size: int = BLOCK_SIZE) -> None:
    """Writes, fsyncs and closes."""
    with open(descriptor, "wb") as file:
        for block_id in block_ids:
            file.write(generate_block(block_id, size))
        file.flush()
        os.fsync(descriptor)


def create_file(path: Path) -> int:
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)


def verify_blocks(path: Path, block_ids: Sequence[BlockId], size: int = BLOCK_SIZE) -> None:
    with open(path, "rb") as file:
        for index, block_id in enumerate(block_ids):
            if file.read(size) != generate_block(block_id, size):
                raise ValueError(f"{path}: block {index} differs")
        if file.read(1):
            raise ValueError(f"{path} has more than {len(block_ids)} blocks")
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def wait_until_visible(
    path: Path, size: int, fsync_time: float, poll_seconds: float = 0.05
) -> float:
    """Returns the seconds from `fsync_time` until `path` has `size` bytes."""
    while not path.exists() or path.stat().st_size != size:
        if time.monotonic() > fsync_time + VISIBILITY_TIMEOUT_SECONDS:
            raise TimeoutError(f"{path} is not visible after {VISIBILITY_TIMEOUT_SECONDS} s")
        time.sleep(poll_seconds)
    return time.monotonic() - fsync_time


def compute_percentiles(samples: Sequence[float], scale: float = 1) -> dict[str, float]:
    ordered = sorted(samples)
    fractions = {"p50": 0.5, "p99": 0.99, "max": 1.0} if ordered else {}
    return {"count": len(ordered)} | {
        name: round(scale * ordered[round(fraction * (len(ordered) - 1))], 2)
        for name, fraction in fractions.items()
    }
