"""A scheduler kills jobs at random points of a call, and runs them again on any host.

Each job has a directory, which is named after the second in which the job starts. So another host
can repeat the job while the first host is cut off.
"""

import contextlib
import errno
import fcntl
import os
import random
import select
import signal
import time

from history.workloads.locks import LOCK_FUNCTIONS
from history.workloads.workload import Workload, read_file

JOBS_PER_SECOND = 4
# By then, the host has released a directory that it has prepared.
PREPARATION_SECONDS = 2
START_DELAY_SECONDS = 0.85
RERUN_DELAY_SECONDS = 2
READ_DELAY_SECONDS = 5
# Two runs of one job can overlap if a fault delays the first.
CONFLICT_ERRORS = (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.ENODATA)


def open_output(flags=0):
    return os.open("output", os.O_WRONLY | flags)


def take_lock(path):
    """Contends with LockUser."""
    LOCK_FUNCTIONS[path](os.open(f"../../{path}", os.O_RDWR), fcntl.LOCK_EX)


# Each takes the name of the job's directory, which is also the working directory.
CALLS = {
    "open_truncate": lambda _: open_output(os.O_TRUNC),
    "truncate": lambda _: os.truncate("output", 1),
    "write": lambda _: os.write(open_output(), b"killed"),
    "sync_write": lambda _: os.write(open_output(os.O_SYNC | os.O_APPEND), b"killed"),
    "fallocate": lambda _: os.posix_fallocate(open_output(), 0, 100),
    "clone": lambda _: os.copy_file_range(os.open("source", os.O_RDONLY), open_output(), 100),
    "read": lambda _: read_file("output"),
    "chmod": lambda _: os.chmod("output", 0o600),
    "setxattr": lambda _: os.setxattr("output", "user.killed", b""),
    "unlink": lambda _: os.unlink("output"),
    "rename_away": lambda _: os.rename("output", "extra"),
    "rename_over": lambda _: os.rename("source", "output"),
    "link": lambda _: os.link("output", "extra"),
    "symlink": lambda _: os.symlink("output", "extra"),
    "create": lambda _: os.open("extra", os.O_WRONLY | os.O_CREAT | os.O_TRUNC),
    "mkdir": lambda _: os.mkdir("subdirectory"),
    "rmdir": lambda name: os.rmdir(f"../{name}"),
    **{path: lambda _, path=path: take_lock(path) for path in LOCK_FUNCTIONS},
}


def list_jobs(host, second):
    return [f"jobs/{second}.{host}.{index}" for index in range(JOBS_PER_SECOND)]


def get_call_name(directory):
    return random.Random(directory).choice(list(CALLS))


def write_text(path, text):
    with open(path, "w") as file:
        file.write(text)


def describe_job(directory):
    """Returns all that an item of CALLS can change."""
    path = f"{directory}/output"
    status = os.stat(path)
    attributes = [f"{status.st_mode:o}", status.st_nlink, os.listxattr(path)]
    return [read_file(path).decode(), *attributes, os.listdir(directory)]


def run_job(directory, start_reader):
    """Runs in a child process, whose exit code is the errno of its call."""
    exit_code = errno.EINVAL
    try:
        os.chdir(directory)
        # If the lookups are cached, a fault that begins now delays the call's own request.
        for name in ("output", "source", "extra", "subdirectory"):
            os.path.lexists(name)
        os.read(start_reader, 1)
        CALLS[get_call_name(directory)](os.path.basename(directory))
        exit_code = 0
    except OSError as error:
        exit_code = error.errno
    finally:
        os._exit(exit_code)


class JobWorkload(Workload):
    def pick_delay(self):
        return 1.001 - time.time() % 1

    @contextlib.contextmanager
    def record_run(self, kind, directory):
        with self.record_call(kind, directory) as result:
            try:
                yield result
            except OSError as error:
                if error.errno not in CONFLICT_ERRORS:
                    raise
                result["details"] = {"conflict": errno.errorcode[error.errno]}

    def rerun_job(self, directory):
        content, path = next(self.unique_names), f"{directory}/output"
        kept_names = self.random.choice([{"output"}, {"output"}, set()])
        with self.record_run("rerun_job", directory) as result:
            with contextlib.suppress(FileExistsError):
                os.mkdir(directory)
            # This waits for an absent owner, whose uncommitted entries the listing would lack.
            os.utime(directory)
            for name in set(os.listdir(directory)) - kept_names:
                (os.rmdir if name == "subdirectory" else os.unlink)(f"{directory}/{name}")
            write_text(path, content)
            os.chmod(path, 0o644)
            for name in os.listxattr(path):
                os.removexattr(path, name)
            result["details"] = {"state": [content, "100644", 1, [], ["output"]]}


class JobKiller(JobWorkload):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._prepared_directories = set()

    def create_files(self):
        os.mkdir("jobs")

    def run_step(self):
        second = int(time.time())
        directories = list_jobs(self.host, second)
        # The first job of each second runs in a directory that its host still owns.
        for directory in list_jobs(self.host, second + PREPARATION_SECONDS)[1:] + directories:
            if directory not in self._prepared_directories:
                self._prepare_job(directory)
        with contextlib.ExitStack() as stack:
            jobs = [stack.enter_context(self._fork_job(directory)) for directory in directories]
            # So most faults begin while jobs are ready.
            time.sleep(max(0, second + START_DELAY_SECONDS - time.time()))
            for process_descriptor, start_writer in jobs:
                os.write(start_writer, b".")
                select.select([process_descriptor], [], [], 10 ** self.random.uniform(-4, -1))
                signal_number = self.random.choice([signal.SIGKILL, signal.SIGTERM])
                signal.pidfd_send_signal(process_descriptor, signal_number)
        # A rerun can wait for a whole fault, so it follows the end of every job's record.
        for directory in directories:
            if self.random.random() < 0.3:
                self.rerun_job(directory)

    def _prepare_job(self, directory):
        with self.record_run("prepare_job", directory):
            os.mkdir(directory)
            call_name = get_call_name(directory)
            if call_name != "rmdir":
                write_text(f"{directory}/output", "old")
            if call_name in ("clone", "rename_over"):
                write_text(f"{directory}/source", "source")
        self._prepared_directories.add(directory)

    @contextlib.contextmanager
    def _fork_job(self, directory):
        """Yields a pidfd, and the pipe that starts the call. The record ends with the process."""
        with self.record_run("kill_job", directory) as result:
            start_reader, start_writer = os.pipe()
            # In the child, the worker's handler would stop all workloads.
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if (process_id := os.fork()) == 0:
                run_job(directory, start_reader)
            process_descriptor = os.pidfd_open(process_id)
            yield process_descriptor, start_writer
            exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
            for descriptor in (process_descriptor, start_reader, start_writer):
                os.close(descriptor)
            result["details"] = {"call": get_call_name(directory), "exit_code": exit_code}
            if exit_code > 0 and exit_code not in CONFLICT_ERRORS:
                result["error"] = errno.errorcode[exit_code]


class JobRestarter(JobWorkload):
    job_index = None

    def run_step(self):
        second, previous_host = int(time.time()), self.hosts[self.hosts.index(self.host) - 1]
        self.rerun_job(list_jobs(previous_host, second - RERUN_DELAY_SECONDS)[self.job_index])
        self._read_job(list_jobs(self.host, second - READ_DELAY_SECONDS)[self.job_index])

    def read_final_state(self):
        for name in os.listdir("jobs"):
            if name.endswith(f".{self.job_index}"):
                self._read_job(f"jobs/{name}", "durability")

    def _read_job(self, directory, promise=None):
        with self.record_call("scan_job", directory, promise=promise) as result:
            with contextlib.suppress(FileNotFoundError):
                result["details"] = {"state": describe_job(directory)}


# A rerun that waits for an absent owner must not delay the other reruns.
JOB_RESTARTERS = [
    type(JobRestarter.__name__, (JobRestarter,), {"job_index": index})
    for index in range(JOBS_PER_SECOND)
]
