"""A journal with one block whose reads fail."""

import contextlib
import time

import pytest

from harness.async_io import call_without_io_uring
from harness.commands import HIVEFS, run_command, wait_until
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


def start_with_unreadable_block(cluster, tmp_path, monkeypatch, block):
    source, library = tmp_path / "pread.c", tmp_path / f"pread-{block}.so"
    source.write_text(FAILING_PREAD)
    run_command("cc", "-shared", "-fPIC", f"-DBAD_OFFSET={block * 4096}", "-o", library, source)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        call_without_io_uring(cluster.start, "host-0")


def assert_start_names_block(cluster, tmp_path, monkeypatch, block):
    with pytest.raises(AssertionError, match=f"block {block} is unreadable"):
        start_with_unreadable_block(cluster, tmp_path, monkeypatch, block)


def overwrite_block(journal, block):
    options = "if=/dev/zero bs=4096 count=1 oflag=direct conv=notrunc,fsync".split()
    run_command("dd", *options, f"of={journal}", f"seek={block}")


@pytest.mark.parametrize("block", range(4))
def test_one_copy_of_a_superblock_is_skipped(start_cluster, tmp_path, monkeypatch, block):
    # Fault injection would read the block before each write to it.
    cluster = start_cluster(hosts=1)
    with open(cluster.get_mount(0) / "file", "wb") as file:
        write_durably(file.fileno(), b"content")
    cluster.kill("host-0")
    start_with_unreadable_block(cluster, tmp_path, monkeypatch, block)
    assert (cluster.get_mount(0) / "file").read_bytes() == b"content"
    assert f"block {block} is unreadable" in cluster.read_log("host-0")


def test_an_unused_block_is_skipped(start_cluster, tmp_path, monkeypatch):
    block = 1000
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"content")
    start_with_unreadable_block(cluster, tmp_path, monkeypatch, block)
    assert (cluster.get_mount(0) / "file").read_bytes() == b"content"
    assert f"block {block} is unreadable" in cluster.read_log("host-0")


@pytest.mark.parametrize("position", ["last", "next"])
def test_a_block_that_may_hold_the_last_entry_is_not_skipped(
    start_cluster, tmp_path, monkeypatch, position
):
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"content")
        time.sleep(0.5)  # Until a superblock follows the entry, the mirror would replace its block.
    used_bytes = len((cluster.directory / "host-0/journal").read_bytes()[: 4 * MIB].rstrip(b"\0"))
    block = (used_bytes - 1) // 4096 + (position == "next")
    assert_start_names_block(cluster, tmp_path, monkeypatch, block)


def test_the_error_names_the_last_copy_of_a_superblock(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(fault_injection=True, hosts=1)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"content")
    overwrite_block(cluster.directory / "host-0/journal", 3)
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


def list_warning_messages(cluster):
    warnings = cluster.get_status()["warnings"]
    return [item["message"] for item in warnings if item["code"] == "host_journal_unreadable"]


def start_with_little_memory(start_cluster):
    cluster = start_cluster(fault_injection=True)
    cluster.run_cluster_command("stop", "host-0")
    with open(cluster.get_config_path("host-0"), "a") as config:
        config.write('memory = "16MiB"\n')
    cluster.start("host-0")
    return cluster


def test_status_warns_while_a_running_mount_cannot_read_its_journal(start_cluster):
    cluster = start_with_little_memory(start_cluster)
    content = generate_bytes(16 * MIB)  # Exceeds what the mount keeps in memory.
    with open(cluster.get_mount(0) / "file", "wb", buffering=0) as file:
        cluster.drain(0)
        cluster.partition("host-0")
        write_durably(file.fileno(), content)
        cluster.run_cluster_command("disk-fault", "host-0", read_error=1)
        cluster.heal("host-0")
        wait_until(lambda: list_warning_messages(cluster), 60)
        assert "host-0" in list_warning_messages(cluster)[0]
        cluster.run_cluster_command("disk-fault", "host-0")
    cluster.drain(0)
    assert not list_warning_messages(cluster)
    assert (cluster.get_mount(1) / "file").read_bytes() == content


def test_a_running_mount_exports_an_unreadable_file_on_request(start_cluster):
    cluster = start_with_little_memory(start_cluster)
    mount, content = cluster.get_mount(0), generate_bytes(16 * MIB)
    (mount / "file").write_bytes(b"committed")
    with contextlib.ExitStack() as stack:
        file = open(mount / "file", "r+b", buffering=0)
        stack.enter_context(contextlib.suppress(OSError))  # The close reports the loss.
        stack.enter_context(file)
        cluster.drain(0)
        cluster.partition("host-0")
        write_durably(file.fileno(), content, offset=len(b"committed"))
        cluster.run_cluster_command("disk-fault", "host-0", read_error=1)
        cluster.heal("host-0")
        wait_until(lambda: list_warning_messages(cluster), 60)
        drain = (HIVEFS, "drain", mount, "--timeout=30")
        result = run_command(*drain, "--export-unreadable", check=False)
    assert result.returncode == 1 and "lost+found" in result.stderr
    (export,) = cluster.get_mount(1).glob("lost+found/*/file.incomplete")
    exported, expected = export.read_bytes(), b"committed" + content
    assert len(exported) == len(expected)
    assert all(byte in (0, other) for byte, other in zip(exported[::251], expected[::251]))
    assert expected.startswith((cluster.get_mount(1) / "file").read_bytes())
    (cluster.get_mount(1) / "file").write_bytes(b"the file is released")
    wait_until(lambda: not list_warning_messages(cluster))
    run_command(*drain, "--acknowledge-loss")
