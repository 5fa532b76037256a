"""A killed process ends without the hive where that is safe, and changes nothing afterwards."""

import fcntl
import os
import select
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.async_io import (
    invoke_system_call,
    requires_x86_64,
    write_with_aio,
    write_with_ring,
)
from harness.commands import run_command, wait_until
from harness.posix import open_descriptor

# Longer than a lease, and than the time after which an idle inode is released.
EXPIRY_SECONDS = 2
# Each entry has the statement that prepares a call, and the call.
CHANGES = {
    "open": ("", "os.open('output', os.O_WRONLY | os.O_TRUNC)"),
    "create": ("", "os.open('extra', os.O_WRONLY | os.O_CREAT)"),
    "truncate": ("", "os.truncate('output', 1)"),
    "chmod": ("", "os.chmod('output', 0o600)"),
    "unlink": ("", "os.unlink('output')"),
    "rename": ("", "os.rename('output', 'extra')"),
    "link": ("", "os.link('output', 'extra')"),
    "mkdir": ("", "os.mkdir('extra')"),
    "write": ("file = os.open('output', os.O_RDWR)", "os.write(file, b'killed')"),
    "fallocate": ("file = os.open('output', os.O_RDWR)", "os.posix_fallocate(file, 0, 100)"),
    "clone": ("file = os.open('output', os.O_RDWR)", "os.copy_file_range(file, file, 1, 0, 2)"),
}


class Job(subprocess.Popen):
    """Runs the statement `setup` at once and `call` on demand, and then stays alive."""

    def __init__(self, directory, setup, call):
        lines = ["import fcntl, os, resource, signal", f"os.chdir({str(directory)!r})"]
        lines += ["resource.setrlimit(resource.RLIMIT_CORE, (0, 0))"]
        for statement in (setup, call):
            lines += [statement, "print(flush=True)", "input()"]
        command = [sys.executable, "-IS", "-c", "\n".join(lines)]
        super().__init__(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self.wait_for_statement(30)

    def start_call(self):
        self.stdin.write(b"\n")

    def wait_for_statement(self, timeout):
        """Returns whether the current statement succeeds within `timeout` seconds."""
        return bool(select.select([self.stdout], [], [], timeout)[0] and self.stdout.readline())


@pytest.fixture
def start_job(request):
    def start(directory, setup, call):
        job = Job(directory, setup, call)
        for finalizer in (job.stdin.close, job.stdout.close, job.kill):
            request.addfinalizer(finalizer)
        return job

    return start


def start_calls(jobs):
    for job in jobs:
        job.start_call()
    time.sleep(0.5)


def write_output(directory):
    (directory / "output").write_bytes(b"finished")
    return describe_directory(directory)


def describe_directory(directory):
    path = directory / "output"
    return sorted(os.listdir(directory)), path.exists() and (path.read_bytes(), path.stat().st_mode)


def test_killed_job_does_not_change_the_output_of_its_repetition(start_cluster, start_job):
    cluster = start_cluster(fault_injection=True)
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    jobs = {}
    for name, (setup, call) in CHANGES.items():
        (remote / name).mkdir()
        # The other host's open file denies the job's descriptor the ownership.
        with open(remote / name / "output", "wb", buffering=0) as file:
            file.write(b"old")
            jobs[name] = start_job(local / name, setup, call)
    time.sleep(EXPIRY_SECONDS)
    for name in jobs:
        assert (local / name / "output").exists() and not (local / name / "extra").exists()
    cluster.partition("host-0")
    start_calls(jobs.values())
    for job in jobs.values():
        job.kill()
    # These wait for the ownership, which changes nothing. The others may have sent their change.
    for name in ("open", "write", "fallocate", "clone"):
        jobs[name].wait(timeout=10)
    time.sleep(0.5)
    expected = {name: write_output(remote / name) for name, job in jobs.items() if job.poll()}
    cluster.drain(1)
    cluster.heal("host-0")
    for name in jobs.keys() - expected.keys():
        jobs[name].wait(timeout=30)
        expected[name] = write_output(remote / name)
    os.listdir(local)
    time.sleep(EXPIRY_SECONDS)
    for mount in (remote, local):
        assert {name: describe_directory(mount / name) for name in jobs} == expected


@pytest.mark.kernel
def test_every_fatal_signal_ends_a_waiting_caller(cluster, mounts, start_job):
    setup = "signal.signal(signal.SIGUSR1, lambda *_: None)"
    # A shell's background command inherits an ignored SIGQUIT.
    setup += "; signal.signal(signal.SIGQUIT, signal.SIG_DFL)"
    fatal_signals = (signal.SIGQUIT, signal.SIGABRT, signal.SIGTERM, signal.SIGKILL)
    jobs = {number: start_job(mounts[0], setup, f"os.stat('{number}')") for number in fatal_signals}
    cluster.pause("node-*")
    time.sleep(EXPIRY_SECONDS)
    start_calls(jobs.values())
    for job in jobs.values():
        job.send_signal(signal.SIGUSR1)
    time.sleep(1)
    for number, job in jobs.items():
        assert job.poll() is None, "a handled signal has ended the call"
        job.send_signal(number)
    assert {number: -job.wait(timeout=10) for number, job in jobs.items()} == dict(zip(jobs, jobs))


@pytest.mark.parametrize("function_name", ["flock", "lockf"])
def test_close_of_a_killed_waiter_keeps_the_lock_of_its_successor(mounts, function_name):
    """The kernel derives a lock's owner from an address, which the next job on the CPU reuses."""
    script = f"""if True:
        import fcntl, os, signal, sys, time
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        local, remote = sys.argv[1:]
        reader, writer = os.pipe()

        def start_locker(path):
            if process_id := os.fork():
                return process_id
            fcntl.{function_name}(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
            os.write(writer, b".")
            signal.alarm(60)
            signal.pause()

        def kill_locker(process_id):
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)

        competitor = os.open(remote, os.O_RDWR | os.O_CREAT)
        for _ in range(3):
            holder = start_locker(remote)
            os.read(reader, 1)
            waiter = start_locker(local)
            time.sleep(0.1)
            kill_locker(waiter)
            successor = start_locker(local)
            time.sleep(0.1)
            kill_locker(holder)
            os.read(reader, 1)
            time.sleep(0.3)
            try:
                fcntl.{function_name}(competitor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                sys.exit("two hosts hold the exclusive lock")
            except BlockingIOError:
                pass
            finally:
                kill_locker(successor)"""
    run_command(sys.executable, "-c", script, *(mount / "lock" for mount in mounts))


@pytest.mark.parametrize("function_name", ["flock", "lockf"])
def test_refused_conversion_keeps_the_shared_lock(start_cluster, start_job, function_name):
    """No lock is granted while the file's owner is down."""
    cluster = start_cluster(hosts=3)
    setup = f"file = os.open('file', os.O_RDWR); fcntl.{function_name}(file, fcntl.LOCK_SH)"
    call = f"""if True:
        try: fcntl.{function_name}(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError: pass
        else: os._exit(1)"""
    start_job(cluster.get_mount(1), "os.open('file', os.O_WRONLY | os.O_CREAT)", "")
    converter = start_job(cluster.get_mount(0), setup, call)
    cluster.kill("host-1")
    converter.start_call()
    assert converter.wait_for_statement(15)
    cluster.start("host-1")
    set_lock = getattr(fcntl, function_name)
    with open(cluster.get_mount(2) / "file", "r+b") as file:
        set_lock(file, fcntl.LOCK_SH)
        with pytest.raises(BlockingIOError):
            set_lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_killed_waiter_leaves_no_lock_on_a_shared_descriptor(cluster, mounts, start_job):
    (mounts[1] / "lock").touch()
    call = """if True:
        if os.fork() == 0:
            signal.alarm(1)
            fcntl.flock(file, fcntl.LOCK_EX)
        assert os.wait()[1] == signal.SIGALRM"""
    job = start_job(mounts[0], "file = os.open('lock', os.O_RDONLY)", call)
    cluster.pause("node-*")
    job.start_call()
    assert job.wait_for_statement(15)
    cluster.resume("node-*")
    os.listdir(mounts[0])
    time.sleep(EXPIRY_SECONDS)
    run_command("flock", "--timeout=10", mounts[1] / "lock", "true")


@pytest.mark.kernel
def test_cancelled_open_leaves_no_outdated_page(cluster, mounts, start_job):
    """The kernel drops a file's pages only if it receives the reply to the open."""
    (mounts[0] / "file").write_bytes(b"old")
    time.sleep(EXPIRY_SECONDS)
    assert (mounts[0] / "file").read_bytes() == b"old"
    job = start_job(mounts[0], "", "os.open('file', os.O_RDWR | os.O_APPEND)")
    with open(mounts[1] / "file", "r+b", buffering=0) as file:
        file.write(b"new")
        # The open waits a second for the ownership, and then succeeds without it.
        job.start_call()
        time.sleep(0.1)
        job.kill()
        job.wait(timeout=10)
        time.sleep(EXPIRY_SECONDS)
        with open(mounts[0] / "file", "rb", buffering=0) as reader:
            assert reader.read(3) == b"new"


@pytest.mark.usefixtures("direct_io_mode")
def test_killed_direct_write_leaves_a_prefix(start_cluster, tmp_path):
    cluster = start_cluster(hosts=1, fault_injection=True, journal_size="8MiB")
    path, source = cluster.get_mount(0) / "image", tmp_path / "source"
    source.write_bytes(content := os.urandom(256 << 20))
    cluster.partition("host-0", rate="20MB")
    command = ["dd", f"if={source}", f"of={path}", "bs=256M", "oflag=direct", "status=none"]
    with subprocess.Popen(command) as writer:
        try:
            wait_until(path.exists)
            time.sleep(1)
        finally:
            writer.kill()
    cluster.heal("host-0")
    cluster.drain(0)
    is_prefix = content.startswith(path.read_bytes())
    assert is_prefix


@pytest.mark.usefixtures("direct_io_mode")
def test_killed_direct_writer_loses_no_mapped_store_of_another_process(start_cluster, start_job):
    """The writer's exit closes the mapped file, and so sends its writeback."""
    cluster = start_cluster(hosts=2, fault_injection=True, journal_size="8MiB")
    directory = cluster.get_mount(0)
    (directory / "mapped").write_bytes(b"old")
    open_mapped = "import mmap; mapped = os.open('mapped', os.O_RDWR); "
    open_image = "image = os.open('image', os.O_WRONLY | os.O_CREAT | os.O_DIRECT); "
    fill_buffer = "data = mmap.mmap(-1, 256 << 20); data.write(os.urandom(256 << 20))"
    writer = start_job(directory, open_mapped + open_image + fill_buffer, "os.write(image, data)")
    mapper = start_job(directory, open_mapped + "data = mmap.mmap(mapped, 3); data[:] = b'new'", "")
    cluster.partition("host-0")
    try:
        start_calls([writer])
        assert not writer.wait_for_statement(1)
        writer.kill()
        time.sleep(1)
    finally:
        cluster.heal("host-0")
    writer.wait(timeout=30)
    mapper.communicate(b"\n\n", timeout=30)
    assert mapper.returncode == 0
    assert (cluster.get_mount(1) / "mapped").read_bytes() == b"new"


@pytest.mark.usefixtures("direct_io_mode")
def test_killed_direct_reader_ends_while_its_host_is_cut_off(start_cluster, start_job):
    cluster = start_cluster(hosts=2, fault_injection=True)
    (cluster.get_mount(1) / "image").write_bytes(content := os.urandom(4 << 20))
    cluster.drain(1)
    setup = "import mmap; image = os.open('image', os.O_RDONLY | os.O_DIRECT)"
    reader = start_job(cluster.get_mount(0), setup, "os.readv(image, [mmap.mmap(-1, 4 << 20)])")
    cluster.partition("host-0")
    try:
        reader.start_call()
        assert not reader.wait_for_statement(1) and reader.poll() is None
        reader.kill()
        reader.wait(timeout=10)
    finally:
        cluster.heal("host-0")
    is_intact = (cluster.get_mount(0) / "image").read_bytes() == content
    assert is_intact


@requires_x86_64
@pytest.mark.parametrize("is_reaped", [True, False])
@pytest.mark.usefixtures("direct_io_mode")
def test_ring_write_of_an_ended_job_overwrites_no_later_write(mounts, start_job, is_reaped):
    setup = f"""
import sys; sys.path = {sys.path!r}
from harness.async_io import write_with_ring
file = os.open('file', os.O_WRONLY)"""
    with open(mounts[1] / "file", "wb", buffering=0) as owner:
        assert write_with_ring(owner.fileno(), b"first", 0) == 5
        job = start_job(mounts[0], setup, "write_with_ring(file, b'ended', 0)")
        start_calls([job])
        job.kill()
        if is_reaped:
            assert job.wait(timeout=10) == -signal.SIGKILL
        time.sleep(EXPIRY_SECONDS)
        owner.write(b"later")
    time.sleep(EXPIRY_SECONDS)
    assert (mounts[0] / "file").read_bytes() == b"later"


def start_exiting_ring_writer(start_job, directory):
    """The job exits while its write of the first 5 bytes of "file" awaits the ownership."""
    setup = f"""
import sys, time; sys.path = {sys.path!r}
from harness.async_io import start_ring_write
file = os.open('file', os.O_RDWR | os.O_DIRECT)
write = start_ring_write(file, b'ended', 0)"""
    job = start_job(directory, setup, "with write: time.sleep(0.5); os._exit(0)")
    job.start_call()
    return job


def has_exited(job):
    """Does not reap `job`."""
    return os.waitid(os.P_PID, job.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


@requires_x86_64
@pytest.mark.parametrize("is_reaped", [True, False])
@pytest.mark.usefixtures("direct_io_mode")
def test_ring_write_does_not_apply_just_after_an_exit(mounts, start_job, is_reaped):
    with open(mounts[1] / "file", "wb", buffering=0) as owner:
        owner.write(b"first")
        job = start_exiting_ring_writer(start_job, mounts[0])
        wait_until(lambda: has_exited(job))
        if is_reaped:
            assert job.wait() == 0
        os.pwrite(owner.fileno(), b"later", 0)
    time.sleep(EXPIRY_SECONDS)
    assert (mounts[0] / "file").read_bytes() == b"later"


@requires_x86_64
@pytest.mark.parametrize("direct_io_mode", ["asynchronous"])
def test_aio_write_outlasts_its_thread(mounts, direct_io_mode):
    def submit_from_thread(*arguments):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(invoke_system_call, *arguments).result()
            time.sleep(EXPIRY_SECONDS)
        time.sleep(1)
        owner.close()

    with open(mounts[1] / "file", "wb", buffering=0) as owner:
        owner.write(b"first")
        with open_descriptor(mounts[0] / "file", os.O_WRONLY | os.O_DIRECT) as descriptor:
            assert write_with_aio(descriptor, b"later", 0, submit=submit_from_thread) == 5
    assert (mounts[1] / "file").read_bytes() == b"later"
