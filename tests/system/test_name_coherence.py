"""The kernel's cached names and attributes: no stale answer, no stall, and no use of /proc."""

import concurrent.futures
import contextlib
import itertools
import os
import resource
import stat
import time
from pathlib import Path

import pytest

# Longer than a lease, and than the time after which an idle inode is released.
EXPIRY_SECONDS = 1.6
# A wait for a kernel timeout takes most of a lease.
STALL_SECONDS = 0.7


def measure_longest_pause(thread_count, duration, run_step):
    """Returns the longest time in which none of the threads completed a `run_step(index)`."""
    times = [time.monotonic()]
    indexes = itertools.count()

    def run_steps(_):
        while time.monotonic() < times[0] + duration:
            run_step(next(indexes))
            times.append(time.monotonic())

    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(run_steps, range(thread_count)))
    return max(later - earlier for earlier, later in itertools.pairwise(sorted(times)))


def count_sleeps_during_stat_calls(path, call_count):
    """Each request puts the caller to sleep."""
    initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    for _ in range(call_count):
        path.stat()
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - initial_count


def test_parallel_mkdir_waits_for_no_timeout(mounts):
    def measure_round(directory):
        directory.mkdir()
        return measure_longest_pause(1000, 3, lambda index: os.mkdir(f"{directory}/{index}"))

    assert any(measure_round(mounts[0] / str(index)) < STALL_SECONDS for index in range(2))


def test_hosts_that_remove_the_same_cached_names_wait_for_no_timeout(mounts):
    def remove_files(directory):
        return measure_longest_pause(
            4, 0.2, lambda index: (directory / str(index % 40)).unlink(missing_ok=True)
        )

    rounds = [[mount / str(index) for mount in mounts] for index in range(8)]
    for directories in rounds:
        directories[0].mkdir()
        for index in range(40):
            os.mknod(directories[0] / str(index))
    time.sleep(2 * EXPIRY_SECONDS)
    pauses = []
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        for directories in rounds:
            assert all(path.is_file() for directory in directories for path in directory.iterdir())
            pauses.append(max(pool.map(remove_files, directories)))
    assert sorted(pauses)[-3] < STALL_SECONDS, pauses


def test_hosts_that_publish_from_several_threads_wait_for_no_timeout(start_cluster):
    cluster = start_cluster(hosts=3)

    def publish_files(host_index, name):
        def publish_file(index):
            path = cluster.get_mount(host_index) / name / f"{host_index}-{index}"
            path.write_bytes(b"frame")
            path.rename(path.with_suffix(".exr"))

        return measure_longest_pause(4, 0.3, publish_file)

    pauses = []
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        for name in map(str, range(8)):
            (cluster.get_mount(0) / name).mkdir()
            pauses.append(max(pool.map(publish_files, range(3), [name] * 3)))
    # A busy machine can pause one round.
    assert sorted(pauses)[-2] < STALL_SECONDS, pauses


@pytest.mark.kernel
def test_caller_gets_cached_and_current_answers(mounts):
    local, remote = mounts
    (remote / "show/shot").mkdir(parents=True)
    (remote / "show/shot/file").touch()
    path = local / "show/shot/file"
    assert path.exists()
    time.sleep(2 * EXPIRY_SECONDS)

    assert count_sleeps_during_stat_calls(path, 1000) < 1000

    (remote / "show/shot/file").rename(remote / "show/shot/renamed")
    assert not path.exists()
    (remote / "show").chmod(0o700)
    assert stat.S_IMODE((local / "show").stat().st_mode) == 0o700


@pytest.mark.kernel
def test_path_walks_do_not_make_the_mount_inspect_its_caller(cluster, mounts):
    """A read of /proc/TID/syscall waits for a caller in execve, which can wait for the mount."""
    for index in range(10):
        (mounts[index % 2] / str(index)).mkdir()
    os.statvfs(mounts[0])
    descriptors = Path(f"/proc/{cluster.list_targets()['host-0']['pid']}/fd")
    for descriptor in descriptors.iterdir():
        with contextlib.suppress(FileNotFoundError):
            assert descriptor.readlink().name != "syscall"


@pytest.mark.kernel
@pytest.mark.parametrize("remover_index", [0, 1])
def test_open_fifo_outlives_its_name(cluster, mounts, remover_index):
    os.mkfifo(mounts[0] / "fifo")
    with open(mounts[0] / "fifo", "r+b", buffering=0) as fifo:
        (mounts[remover_index] / "fifo").unlink()
        cluster.collect_garbage()
        time.sleep(EXPIRY_SECONDS)
        assert os.fstat(fifo.fileno()).st_nlink == 0
        os.fchmod(fifo.fileno(), 0o600)


@pytest.mark.kernel
def test_lookup_moves_a_working_directory_that_another_host_has_moved(mounts, monkeypatch):
    local, remote = mounts
    (local / "old/directory").mkdir(parents=True)
    with monkeypatch.context() as context:
        context.chdir(local / "old/directory")
        (remote / "old/directory").rename(remote / "directory")
        (local / "directory").stat()
        assert Path.cwd() == local / "directory"


@pytest.mark.kernel
def test_both_nodes_of_a_moved_directory_see_each_others_changes(mounts):
    local, remote = mounts
    (local / "old/directory/inner").mkdir(parents=True)
    (local / "new").mkdir()
    descriptor = os.open(local / "old/directory", os.O_RDONLY)
    try:
        (remote / "old/directory").rename(remote / "new/directory")
        # The kernel cannot move its entry during this call.
        (local / "new/directory").rename(local / "directory")
        time.sleep(2 * EXPIRY_SECONDS)
        nodes = Path(f"/proc/self/fd/{descriptor}"), local / "directory"
        for name in ("file", "inner/file"):
            for writer, reader in itertools.permutations(nodes):
                assert not (reader / name).exists()
                (writer / name).touch()
                time.sleep(0.2)
                assert (reader / name).exists()
                (writer / name).unlink()
                assert not (reader / name).exists()
                writer.chmod(reader.stat().st_mode ^ stat.S_IWOTH)
                assert reader.stat() == writer.stat()
    finally:
        os.close(descriptor)
