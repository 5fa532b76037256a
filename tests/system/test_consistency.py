"""What one host sees of another's changes, with no waiting period."""

import concurrent.futures
import contextlib
import errno
import mmap
import os
import shutil
import subprocess
import time

import pytest

from harness.commands import wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.threads import repeat_in_threads

# After this time an idle inode is released, and every host may cache it.
RELEASE_SECONDS = 1.6


@pytest.fixture(params=[0, 5], ids=["prompt", "delayed"])
def delayed_cluster(request, start_cluster):
    """A cluster whose hosts' messages are delayed by the parameter, in milliseconds."""
    cluster = start_cluster(fault_injection=request.param > 0)
    if request.param:
        cluster.partition("host-*", delay_ms=request.param)
    return cluster


def describe_directory(directory):
    """Also makes the host and its kernel cache every name, absent name, attribute and page."""
    files = [directory / name for name in ("file", "other", *["new"] * 10)]
    return sorted(os.listdir(directory)), [
        path.exists() and (path.stat()[:2], path.stat()[3:], path.read_bytes(), os.listxattr(path))
        for path in files
    ]


def write_at(path, mode, content):
    with open(path, mode) as file:
        file.write(content)


def test_each_change_replaces_cached_state_at_once(mounts):
    changes = {
        "create": lambda path: path.with_name("new").write_bytes(b"new"),
        "overwrite": lambda path: write_at(path, "r+b", b"FILE"),
        "append": lambda path: write_at(path, "ab", b"tail"),
        "truncate": lambda path: os.truncate(path, 2),
        "chmod": lambda path: path.chmod(0o600),
        "xattr": lambda path: os.setxattr(path, "user.key", b"value"),
        "link": lambda path: os.link(path, path.with_name("new")),
        "unlink": os.unlink,
        "rename": lambda path: path.rename(path.with_name("new")),
        "replace": lambda path: path.rename(path.with_name("other")),
    }
    writer, reader = mounts
    for name in changes:
        (writer / name).mkdir()
        (writer / name / "file").write_bytes(b"file")
        (writer / name / "other").write_bytes(b"other")
    time.sleep(RELEASE_SECONDS)
    for name, apply_change in changes.items():
        before = describe_directory(reader / name)
        assert describe_directory(writer / name) == before
        apply_change(writer / name / "file")
        after = describe_directory(reader / name)
        assert after != before, name
        assert after == describe_directory(writer / name), name


def test_name_that_a_host_has_renamed_follows_a_remote_change(mounts):
    first, second = mounts
    for name in ("source", "destination"):
        (first / name).mkdir()
    (first / "source/file").write_bytes(b"old")
    time.sleep(RELEASE_SECONDS)
    (first / "source/file").rename(first / "destination/file")
    (second / "destination/file").unlink()
    assert not (first / "destination/file").exists()


@pytest.mark.parametrize("destination", ["old", "other"])
def test_rename_of_a_directory_that_another_host_has_moved(mounts, destination):
    first, second = mounts
    for name in ("old/moved/child", "new", "other"):
        (first / name).mkdir(parents=True)
    (second / "old/moved").rename(second / "new/moved")
    (first / "new/moved").rename(first / destination / "final")
    assert os.listdir(second / destination / "final") == ["child"]


def test_new_open_sees_synced_data_while_both_hosts_hold_the_file(mounts):
    writer_path, reader_path = (mount / "file" for mount in mounts)
    content = generate_bytes(300 * KIB)
    with open(writer_path, "wb", buffering=0) as writer, open(reader_path, "rb") as held:
        for size in (100, 5000, len(content)):
            writer.write(content[writer.tell() : size])
            os.fsync(writer.fileno())
            assert reader_path.read_bytes() == content[:size]
            assert os.pread(held.fileno(), MIB, 0) == content[:size]
        writer.truncate(10)
        assert reader_path.read_bytes() == content[:10]


def test_concurrent_opens_see_each_closed_append(mounts):
    writer_path, reader_path = (mount / "file" for mount in mounts)
    record = generate_bytes(100)
    writer_path.write_bytes(record)
    last_record_offset = 0

    def read_last_record():
        offset = last_record_offset
        descriptor = os.open(reader_path, os.O_RDONLY)  # open() would refresh the size by fstat.
        try:
            assert os.pread(descriptor, len(record), offset) == record
        finally:
            os.close(descriptor)

    with repeat_in_threads(read_last_record, 8):
        for _ in range(6000):
            write_at(writer_path, "ab", record)
            last_record_offset += len(record)


def test_reader_on_the_writing_host_sees_each_write(mounts):
    path = mounts[0] / "file"
    with open(path, "wb", buffering=0) as writer, open(path, "rb") as reader:
        for index in range(300):
            os.pwrite(writer.fileno(), b"%04d" % index, 0)
            assert os.pread(reader.fileno(), 100, 0) == b"%04d" % index


def test_size_never_falls_while_ownership_is_recalled(delayed_cluster):
    paths = [delayed_cluster.get_mount(index) / "file" for index in range(2)]
    paths[0].touch()
    content = bytearray()

    def check_sizes():
        for path in paths:
            min_size = len(content)
            assert path.stat().st_size >= min_size

    with repeat_in_threads(check_sizes, 4):
        for index in range(300):
            line = b"%d\n" % index
            write_at(paths[0], "ab", line)
            content += line
            assert paths[0].read_bytes() == content
    assert paths[1].read_bytes() == content


def test_absent_names_do_not_hide_entries_of_a_large_directory(mounts):
    writer, reader = (mount / "directory" for mount in mounts)
    writer.mkdir()
    for index in range(2500):
        (writer / f"file-{index}").touch()
    for index in range(2500):
        assert not (reader / f"zz-{index}").exists()
        assert (reader / f"file-{index}").exists()
    (writer / "zz-2499").touch()
    assert (reader / "zz-2499").exists()


def test_listing_has_each_stable_entry_once_under_concurrent_change(mounts):
    writer, reader = (mount / "directory" for mount in mounts)
    writer.mkdir()
    stable_names = sorted(f"stable-{index:0100}" for index in range(1500))
    for name in stable_names:
        (writer / name).touch()
    listed = []
    for index, entry in enumerate(os.scandir(reader)):
        listed.append(entry.name)
        if index % 20 == 0:
            (writer / f"new-{index}").touch()
            (reader / f"new-{index - 100}").unlink(missing_ok=True)
    assert sorted(name for name in listed if name.startswith("stable")) == stable_names


@pytest.mark.parametrize("mode", ["ab", "a+b"])
def test_alternating_appends_keep_every_line(mounts, mode, choose_size):
    lines = [b"%d\n" % index for index in range(choose_size(500, 1000))]
    for index, line in enumerate(lines):
        write_at(mounts[index % 2] / "log", mode, line)
        if index % 7 == 0:
            assert (mounts[index % 2] / "log").read_bytes() == b"".join(lines[: index + 1])
    assert (mounts[0] / "log").read_bytes() == b"".join(lines)


def test_concurrent_appends_keep_every_line(mounts):
    lines = [b"%d\n" % index for index in range(600)]
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        paths = [mounts[index % 2] / "log" for index in range(len(lines))]
        list(pool.map(write_at, paths, ["ab", "ab", "a+b"] * 200, lines))
    for mount in mounts:
        assert sorted((mount / "log").read_bytes().splitlines(keepends=True)) == sorted(lines)


def test_append_waits_for_an_owner_that_does_not_only_append(start_cluster):
    cluster = start_cluster(write_wait="1s")
    paths = [cluster.get_mount(index) / "log" for index in range(2)]
    with open(paths[0], "wb", buffering=0) as first, open(paths[1], "ab", buffering=0) as second:
        first.write(b"1\n")
        with pytest.raises(OSError, match=os.strerror(errno.EBUSY)):
            second.write(b"refused\n")
        first.write(b"2\n")
        first.close()
        second.write(b"3\n")
    assert paths[0].read_bytes() == b"1\n2\n3\n"


def try_operation(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        if error.errno not in (errno.EEXIST, errno.EINVAL, errno.ENOENT, errno.ESTALE):
            raise
        return False
    return True


def test_exclusive_create_succeeds_on_one_host(mounts):
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        for index in range(100):
            futures = [
                pool.submit(try_operation, write_at, mount / str(index), "xb", b"")
                for mount in mounts
            ]
            assert sum(future.result() for future in futures) == 1


def test_create_succeeds_while_another_host_creates_and_removes_the_name(mounts):
    def create_and_remove(mount):
        for _ in range(500):
            os.close(os.open(mount / "file", os.O_CREAT | os.O_WRONLY))
            try:
                os.unlink(mount / "file")
            except OSError as error:
                assert error.errno in (errno.ENOENT, errno.EBUSY, errno.ESTALE)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(create_and_remove, mounts * 2))


def test_concurrent_directory_moves_form_no_cycle(mounts, choose_size):
    first, second = mounts
    (first / "p/q").mkdir(parents=True)
    (first / "r/s").mkdir(parents=True)
    moves = [(first / "p", first / "r/s/p"), (second / "r", second / "p/q/r")]
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        for _ in range(choose_size(150, 1000)):
            futures = [pool.submit(try_operation, os.rename, *move) for move in moves]
            results = [future.result() for future in futures]
            assert sum(results) == 1
            source, destination = moves[results.index(True)]
            destination.rename(source)
    assert sorted(path.name for path in second.rglob("*")) == ["p", "q", "r", "s"]


def test_file_published_by_rename_appears_whole(mounts):
    writer, reader = mounts
    (writer / "frame").write_bytes(bytes(100 * KIB))

    def check_frame():
        content = (reader / "frame").read_bytes()
        assert content == content[:1] * (100 + content[0]) * KIB

    with repeat_in_threads(check_frame, 3):
        for index in range(1, 100):
            (writer / "temporary").write_bytes(bytes([index]) * (100 + index) * KIB)
            (writer / "temporary").rename(writer / "frame")
            assert (reader / "frame").read_bytes()[0] == index


def test_open_and_running_files_survive_remote_removal_and_gc(cluster, mounts):
    user, remover = mounts
    content = generate_bytes(3 * MIB)
    write_file(remover / "data", content)
    shutil.copy("/bin/cat", remover / "cat")
    with (
        open(user / "data", "rb") as file,
        subprocess.Popen([user / "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process,
    ):
        (remover / "data").unlink()
        (remover / "cat").unlink()
        for _ in range(2):
            cluster.collect_garbage()
        assert os.fstat(file.fileno()).st_nlink == 0
        assert file.read() == content
        assert process.communicate(b"echo")[0] == b"echo"
    wait_until(lambda: cluster.assert_consistent()["chunk_count"] == 0)


def test_unlinked_file_stays_writable(cluster, mounts):
    path = mounts[0] / "file"
    content = generate_bytes(MIB)
    with open(path, "w+b", buffering=0) as file:
        with pytest.raises(OSError, match=os.strerror(errno.EBUSY)):
            (mounts[1] / "file").unlink()
        path.unlink()
        cluster.collect_garbage()
        file.write(content)
        file.truncate(5000)
        cluster.drain(0)
        cluster.collect_garbage()
        with open(f"/proc/self/fd/{file.fileno()}", "rb") as reopened:
            assert reopened.read() == content[:5000]
    wait_until(lambda: cluster.assert_consistent()["chunk_count"] == 0)


def test_handle_of_a_removed_directory_never_names_a_new_one(cluster, mounts, choose_size):
    writer, holder = mounts
    (writer / "old").mkdir()
    descriptor = os.open(holder / "old", os.O_RDONLY)
    try:
        old_inode = os.fstat(descriptor).st_ino
        (writer / "old").rmdir()
        cluster.collect_garbage()
        for index in range(choose_size(300, 100_000)):
            (writer / "old" / str(index)).mkdir(parents=True)
        assert old_inode not in {path.stat().st_ino for path in holder.rglob("*")}
        assert not try_operation(lambda: os.stat("0", dir_fd=descriptor))
        assert not try_operation(lambda: os.mkdir("new", dir_fd=descriptor))
    finally:
        os.close(descriptor)


def test_readers_and_mappers_keep_running_while_another_host_rewrites(delayed_cluster):
    writer_path, reader_path = (delayed_cluster.get_mount(index) / "file" for index in range(2))

    def read_file():
        with contextlib.suppress(FileNotFoundError, ValueError), open(reader_path, "rb") as file:
            # Populating a mapping reads its pages, and raises no SIGBUS after a truncation.
            flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
            mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ).close()
            file.read()

    with repeat_in_threads(read_file, 64):
        for index in range(25):
            writer_path.unlink(missing_ok=True)
            writer_path.write_bytes(generate_bytes(MIB, index))
            os.truncate(writer_path, 1000)
            writer_path.write_bytes(generate_bytes(MIB // 2, index))
    assert reader_path.read_bytes() == generate_bytes(MIB // 2, 24)
    delayed_cluster.down()


def test_parallel_files_keep_their_bytes_through_node_failures(cluster, mounts):
    contents = {f"file-{index}": generate_bytes(index * 700, index) for index in range(500)}
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        futures = [pool.submit(write_file, mounts[0] / name, contents[name]) for name in contents]
        futures[100].result()
        cluster.kill("node-0")
        futures[300].result()
        cluster.start("node-0")
        for future in futures:
            future.result()
        for _ in ("cold", "warm"):
            assert all(
                pool.map(lambda name: (mounts[1] / name).read_bytes() == contents[name], contents)
            )
