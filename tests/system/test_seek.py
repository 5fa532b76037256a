"""SEEK_DATA and SEEK_HOLE report whole blocks, which qemu requires."""

import errno
import os

BLOCK_SIZE = 4096


def seek_file(file, offset, whence):
    """Returns None for ENXIO."""
    try:
        return os.lseek(file.fileno(), offset, whence)
    except OSError as error:
        assert error.errno == errno.ENXIO
        return None


def test_a_dense_file_shows_its_later_holes(mounts):
    (mounts[0] / "file").write_bytes(b"x" * 4 * BLOCK_SIZE)
    with open(mounts[1] / "file", "r+b", buffering=0) as file:
        assert seek_file(file, 5, os.SEEK_DATA) == 5
        assert seek_file(file, 5, os.SEEK_HOLE) == 4 * BLOCK_SIZE
        os.pwrite(file.fileno(), b"x", 8 * BLOCK_SIZE)
        assert seek_file(file, 5, os.SEEK_HOLE) == 4 * BLOCK_SIZE
        assert seek_file(file, 4 * BLOCK_SIZE, os.SEEK_DATA) == 8 * BLOCK_SIZE
    with open(mounts[0] / "file", "rb") as file:
        assert seek_file(file, 5, os.SEEK_HOLE) == 4 * BLOCK_SIZE


def test_unaligned_holes_are_reported_as_whole_blocks(mounts):
    content = b"".join(b"x" * 777 + bytes(size) for size in (4100, 20000, 5000, 8191, 30001))
    (mounts[0] / "file").write_bytes(content)
    size = len(content)
    with open(mounts[1] / "file", "rb") as file:
        for offset in [*range(0, size + BLOCK_SIZE, 512), size - 1, size]:
            starts = range(offset - offset % BLOCK_SIZE, size if offset < size else 0, BLOCK_SIZE)
            has_data = {max(offset, start): any(content[start:][:BLOCK_SIZE]) for start in starts}
            data = next((start for start in has_data if has_data[start]), None)
            hole = next((start for start in has_data if not has_data[start]), size)
            assert seek_file(file, offset, os.SEEK_DATA) == data
            assert seek_file(file, offset, os.SEEK_HOLE) == (hole if offset < size else None)
