"""Self-verifying content. A record is a header with its id, "NAME~SEED", and a body from SEED."""

import functools
import os
import random
import re
import zlib

HEADER_SIZE = 64
PAGE_SIZE = 4096
SEGMENT_SIZE = 256 * 1024
SEGMENT_COUNT = 40
FRAME_SIZE = 2 * 1024 * 1024
FIRST_FRAME_SEED = 2**29


@functools.cache
def generate_segment(index):
    """Segment 2 becomes a hole, segment 3 is compressible, and the others are random."""
    generator = random.Random(index)
    if index == 3:
        return b"".join(8 * generator.randbytes(32) for _ in range(SEGMENT_SIZE // 256))
    return bytes(SEGMENT_SIZE) if index == 2 else generator.randbytes(SEGMENT_SIZE)


def pick_segment(generator):
    """A few segments are hot. The others keep losing their last reference and being revived."""
    return generate_segment(int(SEGMENT_COUNT ** generator.random()))


def pick_record_id(generator, name, segment_probability, is_frame=False):
    seed = generator.randrange(0, FIRST_FRAME_SEED, 2) + (generator.random() < segment_probability)
    return f"{name}~{seed + FIRST_FRAME_SEED * is_frame}"


def encode_header(record_id):
    return record_id.encode().ljust(HEADER_SIZE)


def encode_record(record_id):
    """The body has new bytes, and for an odd seed also shared segments."""
    seed = int(record_id.rpartition("~")[2])
    generator = random.Random(seed)
    parts = [encode_header(record_id), generator.randbytes(HEADER_SIZE * generator.randrange(100))]
    parts += [pick_segment(generator) for _ in range(seed % 2 * generator.randint(1, 3))]
    return b"".join(parts) + generator.randbytes(FRAME_SIZE * (seed >= FIRST_FRAME_SEED))


def decode_records(content, offset=0):
    """Returns the ids of the leading whole records, and None or a description of the remainder."""
    record_ids = []
    while offset < len(content):
        header = content[offset : offset + HEADER_SIZE]
        try:
            record_id = header.decode().rstrip()
            record = encode_record(record_id)
        except ValueError:
            return record_ids, f"corrupt header at offset {offset}: {header.hex()}"
        if not content.startswith(record, offset):
            state = "truncated" if record.startswith(content[offset:]) else "corrupt"
            return record_ids, f"{state} record {record_id} at offset {offset} of {len(content)}"
        record_ids.append(record_id)
        offset += len(record)
    return record_ids, None


def decode_log(content, is_final):
    """Like decode_records, but continues after a record that ends with its first request.

    The kernel sends a partial page as a request of its own, so a failed append can end there.
    Its length depends on the kernel's size, which may be outdated.
    """
    record_ids, cut_sizes, offset = [], {}, 0
    while True:
        whole_ids, remainder = decode_records(content, offset)
        record_ids += whole_ids
        if not (match := re.match(r"\w+ record (\S+) at offset (\d+)", remainder or "")):
            break
        record_id, begin = match[1], int(match[2])
        partial_page = content[begin : begin + PAGE_SIZE - 1]
        size = len(os.path.commonprefix([partial_page, encode_record(record_id)]))
        offset = begin + size - size % HEADER_SIZE
        if not begin < offset < len(content) + is_final:
            break
        record_ids.append(record_id)
        cut_sizes[record_id] = offset - begin
    return {"remainder": remainder, "cut_sizes": cut_sizes, "ids": record_ids}


def compute_digest(content):
    return f"{len(content)}:{zlib.crc32(content):08x}"


def compute_page_checksums(content):
    offsets = range(0, len(content), PAGE_SIZE)
    return [zlib.crc32(content[at : at + PAGE_SIZE]) for at in offsets]


def describe_difference(data, expected, offset):
    """Returns None if `data`, which was read at `offset`, is a prefix of `expected`."""
    if expected.startswith(data):
        return None
    index = len(os.path.commonprefix([data, expected]))
    return f"{data[index : index + 16].hex()} at offset {offset + index} of {offset + len(data)}"
