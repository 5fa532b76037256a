"""A journal with one block whose reads fail."""

import pytest

from harness.commands import run_command
from harness.files import MIB, generate_bytes
from harness.offline_writes import open_while_partitioned, write_durably

FAILING_PREAD = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  if (offset <= BAD_OFFSET && BAD_OFFSET < offset + size) return errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, data, size, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def assert_start_names_block(cluster, tmp_path, monkeypatch, block):
    source, library = tmp_path / "pread.c", tmp_path / "pread.so"
    source.write_text(FAILING_PREAD)
    run_command("cc", "-shared", "-fPIC", f"-DBAD_OFFSET={block * 4096}", "-o", library, source)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        with pytest.raises(AssertionError, match=f"block {block} is unreadable"):
            cluster.start("host-0")


def overwrite_block(journal, block):
    options = "if=/dev/zero bs=4096 count=1 oflag=direct conv=notrunc,fsync".split()
    run_command("dd", *options, f"of={journal}", f"seek={block}")


def test_the_error_names_a_superblock(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"content")
    assert_start_names_block(cluster, tmp_path, monkeypatch, 2)
    overwrite_block(cluster.directory / "host-0/journal", 2)
    cluster.start("host-0")
    assert (cluster.get_mount(0) / "file").read_bytes() == b"content"


@pytest.mark.parametrize("is_transient", [True, False])
def test_the_error_names_the_block(start_cluster, tmp_path, monkeypatch, is_transient):
    cluster = start_cluster(fault_injection=True, hosts=1)
    contents = {"first": generate_bytes(MIB), "second": generate_bytes(MIB, seed=1)}
    with open_while_partitioned(cluster, list(contents)) as descriptors:
        for name, content in contents.items():
            write_durably(descriptors[name], content)
    journal = cluster.directory / "host-0/journal"
    block = journal.read_bytes().index(contents["first"][8192:8224]) // 4096
    assert_start_names_block(cluster, tmp_path, monkeypatch, block)
    if not is_transient:
        overwrite_block(journal, block)
        del contents["first"]
    cluster.start("host-0")
    for name, content in contents.items():
        assert (cluster.get_mount(0) / name).read_bytes() == content
