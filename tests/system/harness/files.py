"""Seeded file content, and comparison of files and trees."""

import hashlib
import os
import random

from harness.commands import run_command

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30


def generate_bytes(size, seed=0):
    """Returns incompressible bytes that depend only on `size` and `seed`."""
    return b"".join(generate_blocks(size, seed))


def generate_blocks(size, seed=0):
    """Yields the result of generate_bytes in blocks of 1 MiB."""
    generator = random.Random(seed)
    for offset in range(0, size, MIB):
        yield generator.randbytes(min(MIB, size - offset))


def write_file(path, content):
    """Writes and fsyncs bytes or an iterable of blocks. Returns what hash_file must return."""
    digest = hashlib.sha256()
    with open(path, "wb") as file:
        for block in [content] if isinstance(content, (bytes, bytearray)) else content:
            file.write(block)
            digest.update(block)
        file.flush()
        os.fsync(file.fileno())
    return digest.hexdigest()


def overwrite_blocks(path, content):
    """Changes the bytes of `path` as a fault of its disk would, without a truncation."""
    with open(path, "r+b") as file:
        file.write(content)


def hash_file(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def assert_trees_equal(expected, actual):
    """Compares names, file content and symlink targets."""
    run_command("diff", "--recursive", "--no-dereference", "--brief", expected, actual)
