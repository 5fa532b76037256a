"""A host returns with an evicted, blank, outdated or damaged journal."""

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, generate_bytes, overwrite_blocks, write_file
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="16MiB", write_wait="1s")


@pytest.fixture
def journal_path(cluster):
    return cluster.directory / "host-0/journal"


def assert_locked(path):
    with pytest.raises(OSError) as error:
        path.write_bytes(b"replacement")
    assert error.value.errno == errno.EBUSY


def read_exported_files(mount):
    (directory,) = (mount / "lost+found").iterdir()
    files = [path for path in directory.rglob("*") if path.is_file()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in files}


def test_an_evicted_host_exports_its_version_of_each_file(cluster, mounts):
    base, change = generate_bytes(2 * MIB, 1), generate_bytes(300 * KIB, 2)
    (mounts[0] / "directory").mkdir()
    write_file(mounts[0] / "directory/file", base)
    with open_while_partitioned(cluster, ["directory/file"]) as descriptors:
        write_durably(descriptors["directory/file"], change, 1000)
    cluster.run_admin("host", "evict", "host-0")
    write_file(mounts[1] / "directory/file", b"replacement")
    cluster.drain(1)
    cluster.collect_garbage()

    cluster.start("host-0")
    expected = base[:1000] + change + base[1000 + len(change) :]
    assert read_exported_files(mounts[1]) == {"directory/file": expected}
    assert (mounts[0] / "directory/file").read_bytes() == b"replacement"

    cluster.kill("host-0")
    cluster.start("host-0")
    assert cluster.read_log("host-0").count("continues as journal") == 1
    for path in mounts[0].iterdir():
        shutil.rmtree(path)
    wait_until(lambda: cluster.assert_consistent()["chunk_count"] == 0)


def test_a_running_evicted_host_exports_its_files_and_continues(cluster, mounts):
    write_file(mounts[1] / "file", b"base")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        stale = descriptors["file"]
        write_durably(stale, b"confirmed")
        assert os.pread(stale, 100, 0) == b"confirmed"
        cluster.run_admin("host", "evict", "host-0")
        cluster.heal("host-0")
        wait_until(lambda: "continues as journal" in cluster.read_log("host-0"))
        write_file(mounts[0] / "other", b"accepted")
        assert (mounts[0] / "file").read_bytes() == b"base"
        write_file(mounts[0] / "file", b"rewritten")
        calls = [(os.pwrite, b"refused", 0), (os.ftruncate, 0), (os.fsync,)]
        for call, *arguments in [(os.lseek, 0, os.SEEK_DATA), *calls]:
            with pytest.raises(OSError) as error:
                call(stale, *arguments)
            assert error.value.errno == errno.EIO
        assert (mounts[1] / "other").read_bytes() == b"accepted"
        assert (mounts[1] / "file").read_bytes() == b"rewritten"
        assert read_exported_files(mounts[1]) == {"file": b"confirmed"}


@pytest.mark.parametrize("replacement", ["blank", "outdated"])
def test_a_replaced_journal_releases_nothing(cluster, mounts, journal_path, tmp_path, replacement):
    cluster.cut_power("host-0")
    shutil.copy(journal_path, tmp_path / "outdated")
    cluster.start("host-0")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"confirmed")
    journal_path.rename(tmp_path / "current")
    if replacement == "outdated":
        (tmp_path / "outdated").rename(journal_path)

    cluster.start("host-0")
    write_file(mounts[0] / "other", b"new journal")
    assert (mounts[1] / "other").read_bytes() == b"new journal"
    for mount in mounts:
        assert_locked(mount / "file")

    cluster.cut_power("host-0")
    (tmp_path / "current").rename(journal_path)
    cluster.start("host-0")
    assert (mounts[1] / "file").read_bytes() == b"confirmed"


def test_damage_locks_only_the_affected_file(cluster, mounts, journal_path):
    blocks = [generate_bytes(8 * KIB, seed) for seed in range(4)]
    with open_while_partitioned(cluster, ["damaged", "intact"]) as descriptors:
        for index in range(3):
            write_durably(descriptors["damaged"], blocks[index], index * 8 * KIB)
        write_durably(descriptors["intact"], blocks[3])
    journal = bytearray(journal_path.read_bytes())
    journal[journal.index(blocks[1][100:132])] ^= 1
    overwrite_blocks(journal_path, journal)

    for _ in range(2):
        cluster.start("host-0")
        assert "journal damage affects /damaged" in cluster.read_log("host-0")
        assert (mounts[1] / "intact").read_bytes() == blocks[3]
        assert (mounts[1] / "damaged").read_bytes() == blocks[0]
        assert_locked(mounts[1] / "damaged")
        cluster.kill("host-0")
    assert read_exported_files(mounts[1]) == {
        "damaged.incomplete": blocks[0] + bytes(8 * KIB) + blocks[2]
    }
    os.truncate(mounts[1] / "intact", 0)

    cluster.start("host-0")
    cluster.run_admin("host", "evict", "host-0")
    write_file(mounts[0] / "damaged", b"repaired")
    assert (mounts[1] / "damaged").read_bytes() == b"repaired"


def rename_while_partitioned(cluster):
    """Returns False if the ownership of "job", which lasts a second, ended before the rename."""
    job = cluster.get_mount(0) / "job"
    (job / "current").mkdir(parents=True)
    with (
        ThreadPoolExecutor(1) as pool,
        open_while_partitioned(cluster, ["job/current/data"]) as descriptors,
    ):
        try:
            pool.submit(os.rename, job / "current", job / "retired").result(timeout=5)
        except TimeoutError:
            return False
        write_durably(descriptors["job/current/data"], b"unfinished")
    return True


def test_no_write_is_replayed_below_a_directory_whose_rename_is_damaged(start_cluster):
    options = {"fault_injection": True, "journal_size": "8MiB", "metadata_shards": 1}
    cluster = next(filter(rename_while_partitioned, (start_cluster(**options) for _ in range(3))))
    journal = cluster.directory / "host-0/journal"
    overwrite_blocks(journal, journal.read_bytes().replace(b"retired", b"damaged"))
    cluster.start("host-0")
    assert (cluster.get_mount(1) / "job/current/data").read_bytes() == b""


def test_a_rename_above_a_reverted_file_fails_after_its_newest_link_is_removed(cluster, mounts):
    (mounts[1] / "job").mkdir()
    (mounts[1] / "job/log").touch()
    os.link(mounts[1] / "job/log", mounts[1] / "link")
    os.unlink(mounts[1] / "link")
    with open_while_partitioned(cluster, ["job/log"]) as descriptors:
        write_durably(descriptors["job/log"], b"synced")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    with pytest.raises(OSError):
        os.rename(mounts[0] / "job", mounts[0] / "published")
