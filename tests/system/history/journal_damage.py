"""Damages a journal file, whose layout is in docs/development/formats/journal.md."""

import struct

BLOCK_SIZE = 4096
RING_OFFSET = 4 * BLOCK_SIZE
# The salt, the capacity and the tail position.
SUPERBLOCK = struct.Struct("<40xQQ16xQ")
# The position XOR the salt, the synced position, the payload size and the kind.
ENTRY_HEADER = struct.Struct("<QQ24xIB11x")
GROUP_END_KIND = 3
# The newest entries are the most likely to be uncommitted.
CANDIDATE_COUNT = 40


def list_synced_entries(content):
    """Returns the file offset and the size of each entry that a later one proves to be synced."""
    superblocks = (SUPERBLOCK.unpack_from(content, at) for at in range(0, RING_OFFSET, BLOCK_SIZE))
    salt, capacity, position = min(superblocks, key=lambda fields: fields[2])
    ring = content[RING_OFFSET:][:capacity] + content[RING_OFFSET:][: ENTRY_HEADER.size]
    sizes, synced_position = {}, 0
    while (header := ENTRY_HEADER.unpack_from(ring, position % capacity))[0] == position ^ salt:
        _, synced_position, payload_size, kind = header
        sizes[position] = ENTRY_HEADER.size + payload_size
        position += sizes[position]
        position += -position % (BLOCK_SIZE if kind == GROUP_END_KIND else 8)
    return [
        (RING_OFFSET + position % capacity, min(size, capacity - position % capacity))
        for position, size in sizes.items()
        if position + size <= synced_position
    ]


def flip_journal_bit(path, generator):
    """Returns whether the journal had an entry to damage."""
    with open(path, "r+b") as file:
        content = file.read()
        if entries := list_synced_entries(content):
            offset, size = generator.choice(entries[-CANDIDATE_COUNT:])
            offset = file.seek(offset + generator.randrange(size))
            file.write(bytes([content[offset] ^ (1 << generator.randrange(8))]))
    return bool(entries)
