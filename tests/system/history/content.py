"""Self-describing file content, so that a reader can tell which write it sees.

A record is a unique header block and a body. The bodies are few, so their chunks are shared.
"""

import functools
import random
import zlib

BLOCK_SIZE = 4096
BODY_BLOCK_COUNTS = (0, 0, 0, 1, 3, 48, 80)
NEVER_WRITTEN = "bytes that were never written"


def encode_block(record_id):
    label = record_id.encode() + b"\n"
    return label + random.Random(record_id).randbytes(BLOCK_SIZE - len(label))


def decode_block(block):
    """Returns the id, None for a hole, or NEVER_WRITTEN."""
    if not block.strip(b"\0"):
        return None
    record_id = block[:100].partition(b"\n")[0].decode(errors="ignore")
    return record_id if block == encode_block(record_id) else NEVER_WRITTEN


@functools.cache
def generate_body(block_count):
    return random.Random(block_count).randbytes(block_count * BLOCK_SIZE)


def encode_record(record_id):
    block_count = BODY_BLOCK_COUNTS[zlib.crc32(record_id.encode()) % len(BODY_BLOCK_COUNTS)]
    return encode_block(record_id) + generate_body(block_count)


def decode_records(content):
    """Returns the ids. A record that lacks its last blocks has "?" after its id."""
    record_ids = []
    offset = 0
    while offset < len(content):
        record_id = decode_block(content[offset : offset + BLOCK_SIZE])
        if record_id in (None, NEVER_WRITTEN):
            return record_ids + [NEVER_WRITTEN]
        record = encode_record(record_id)
        size = len(record)
        while not content.startswith(record[:size], offset):
            size -= BLOCK_SIZE
        record_ids.append(record_id if size == len(record) else record_id + "?")
        offset += size
    return record_ids
