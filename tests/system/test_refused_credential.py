"""A mount outlives a refusal of its credential."""

import concurrent.futures
import contextlib
import fcntl
import os
import shutil
import subprocess
import sys
import time

from harness.commands import run_command, wait_until
from harness.files import write_file
from harness.offline_writes import write_durably


def is_sync_refused(descriptor):
    try:
        os.fsync(descriptor)
    except PermissionError:
        return True
    return False


def test_commits_and_unlocks_resume_with_a_renewed_credential(start_cluster, tmp_path):
    cluster = start_cluster(fault_injection=True, journal_size="8MiB")
    credential = cluster.get_config_path("host-0").with_suffix(".pem")
    renewed = shutil.copy(credential, tmp_path / "renewed.pem")
    descriptor = os.open(cluster.get_mount(0) / "file", os.O_RDWR | os.O_CREAT)
    pool = concurrent.futures.ThreadPoolExecutor()
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        cluster.partition("host-0")
        write_durably(descriptor, b"synced")
        cluster.run_admin("credential", "renew", renewed)
        cluster.run_admin("credential", "revoke-older", renewed)
        cluster.heal("host-0")
        # A node may commit the first write before it has learned of the revocation.
        wait_until(lambda: os.pwrite(descriptor, b"s", 0) and is_sync_refused(descriptor))
        unlock = pool.submit(fcntl.flock, descriptor, fcntl.LOCK_UN)
        concurrent.futures.wait([unlock], timeout=1)

        shutil.copy(renewed, credential)
        cluster.drain(0, timeout=30)
        assert (cluster.get_mount(1) / "file").read_bytes() == b"synced"
        write_file(cluster.get_mount(0) / "new", b"accepted")
        assert (cluster.get_mount(1) / "new").read_bytes() == b"accepted"
        unlock.result(timeout=30)
        with open(cluster.get_mount(1) / "file", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    finally:
        cluster.kill("host-0")
        pool.shutdown()
        with contextlib.suppress(OSError):
            os.close(descriptor)


def test_a_running_mount_ignores_the_credential_of_another_host(cluster, mounts):
    paths = [cluster.get_config_path(host).with_suffix(".pem") for host in ("host-1", "host-0")]
    write_file(mounts[0] / "file", b"old")
    shutil.copy(*paths)
    cluster.kill("node-*")
    cluster.start("node-*")
    write_file(mounts[0] / "file", b"new")
    cluster.drain(0, timeout=30)
    assert (mounts[1] / "file").read_bytes() == b"new"
    assert "but the running process is host host-0" in cluster.read_log("host-0")


def test_calls_end_after_the_nodes_have_refused_one_of_them(cluster, mounts, tmp_path):
    directories = [mounts[0] / str(index) for index in range(40)]
    for directory in directories:
        directory.mkdir()
    wait_until(lambda: not cluster.list_owned_paths())
    credential = cluster.get_config_path("node-0").with_suffix(".pem")
    renewed = shutil.copy(credential, tmp_path / "renewed.pem")
    cluster.run_admin("credential", "renew", renewed)
    cluster.run_admin("credential", "revoke-older", renewed)
    jobs = [subprocess.Popen(["mkdir", directory / "output"]) for directory in directories]
    try:
        time.sleep(1)
        shutil.copy(renewed, credential)
        wait_until(lambda: all(job.poll() is not None for job in jobs), 60)
    finally:
        cluster.kill("host-0")
        exit_codes = [job.wait(30) for job in jobs]
    are_present = [(mounts[1] / path.name / "output").exists() for path in directories]
    assert are_present == [code == 0 for code in exit_codes]


def test_a_lock_holder_exits_on_a_forgotten_host(cluster, mounts):
    write_file(mounts[1] / "file", b"content")
    program = "import fcntl; fcntl.lockf(file := open('file'), fcntl.LOCK_SH); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-uc", program], cwd=mounts[0], **pipes) as holder:
        try:
            holder.stdout.readline()
            cluster.run_admin("host", "forget", "host-0", "--accept-data-loss", "--force")
            wait_until(lambda: run_command("ls", mounts[0], check=False).returncode != 0)
            holder.communicate(b"\n", timeout=20)
        finally:
            cluster.kill("host-0")
