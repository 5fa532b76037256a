"""Reads that are long enough for the mount to prefetch the kernel's pages."""

import mmap

from harness.commands import run_command
from harness.files import MIB, generate_bytes


def test_prefetched_pages_follow_a_rewrite_and_leave_the_mount_idle(mounts):
    writer_path, reader_path = (mount / "file" for mount in mounts)
    for seed in range(2):
        content = generate_bytes(48 * MIB + 100, seed)
        writer_path.write_bytes(content)
        with open(reader_path, "rb", buffering=0) as file:
            is_equal = file.read(20 * MIB) == content[: 20 * MIB]
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                is_equal &= mapping[:] == content
        assert is_equal
    run_command("fusermount3", "-u", mounts[1])


def test_mapping_keeps_stores_to_pages_that_were_written_back_early(mounts):
    content = bytearray(generate_bytes(40 * MIB))
    with open(mounts[0] / "file", "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping:
            for offset in range(0, len(content), MIB):
                mapping[offset : offset + MIB] = content[offset : offset + MIB]
                content[offset // 2] = mapping[offset // 2] = mapping[offset // 2] ^ 1
    assert (mounts[1] / "file").read_bytes() == content
