"""The mount daemon, `drain`, and requests that cannot finish."""

import errno
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import HIVEFS, REPOSITORY, run_command, run_hivefs, wait_until
from harness.files import MIB, generate_bytes


def run_mount(cluster, *flags, **options):
    config = cluster.get_config_path("host-0")
    return run_hivefs("mount", *flags, cluster.get_mount(0), "--config", config, **options)


def test_daemon_can_be_mounted_again_right_after_unmount(cluster, mounts):
    cluster.kill("host-0")
    for index in range(3):
        run_mount(cluster, "-o", "defaults,_netdev,x-systemd.automount,write-wait=1s")
        (mounts[0] / str(index)).write_bytes(generate_bytes(8 * MIB, index))
        assert "already mounted" in run_mount(cluster, check=False).stderr
        run_command("fusermount3", "-u", mounts[0])
    run_mount(cluster, "-o", "ro")
    assert (mounts[0] / "2").read_bytes() == generate_bytes(8 * MIB, 2)
    with pytest.raises(OSError) as error:
        (mounts[0] / "new").touch()
    assert error.value.errno == errno.EROFS
    run_command("fusermount3", "-u", mounts[0])
    log = cluster.directory / "host-0" / "journal.log"
    wait_until(lambda: log.read_text().count("all changes are committed") == 4)


def test_mount_waits_for_the_drain_of_the_previous_one(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    path = cluster.get_mount(0) / "file"
    with open(path, "wb") as file:
        cluster.pause("node-0")
        file.write(b"content")
    run_command("fusermount3", "-uz", path.parent)
    cluster.pause("host-0")
    cluster.resume("node-0")
    with ThreadPoolExecutor(1) as pool:
        mount = pool.submit(run_mount, cluster)
        time.sleep(6)
        cluster.resume("host-0")
    mount.result()
    try:
        assert path.read_bytes() == b"content"
    finally:
        run_command("fusermount3", "-u", path.parent)
        log = cluster.directory / "host-0" / "journal.log"
        wait_until(lambda: "unmounted" in log.read_text())


def test_bad_arguments_name_their_cause(cluster, tmp_path):
    assert "-o jounral=x" in run_mount(cluster, "-o", "jounral=x", check=False).stderr
    assert "not on a hivefs mount" in run_hivefs("drain", tmp_path, check=False).stderr
    cluster.kill("host-0")
    assert "journal size" in run_mount(cluster, "--journal-size=1K", check=False).stderr


def test_drain_times_out_without_the_hive(cluster, mounts):
    with open(mounts[0] / "file", "wb") as file:
        cluster.pause("node-*")
        file.write(generate_bytes(MIB))
    time.sleep(2)  # The kernel's cached attributes expire.
    result = run_hivefs("drain", mounts[0], "--timeout", "0.5", check=False, timeout=10)
    assert result.returncode == 1 and "not committed" in result.stderr
    cluster.resume("node-*")
    cluster.drain(0)


def test_blocked_callers_can_be_killed(cluster, mounts):
    content = generate_bytes(MIB)
    (mounts[1] / "remote").write_bytes(content)
    scripts = ["stat absent", "ls", "mkdir directory", "cat <&3", "cat /dev/urandom >&4"]
    processes = [
        subprocess.Popen(
            ["sh", "-c", f"exec 3<remote 4>output-{index}; echo; read line; exec {script}"],
            cwd=mounts[0],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for index, script in enumerate(scripts)
    ]
    for process in processes:
        process.stdout.readline()
    cluster.pause("node-*")
    time.sleep(2)  # The leases expire.
    for process in processes:
        process.stdin.close()
        time.sleep(0.5)
        assert process.poll() is None, process.args
        process.terminate()
        assert process.wait(timeout=10) < 0, process.args
        process.stdout.close()
    cluster.resume("node-*")
    cluster.drain(0)
    assert (mounts[0] / "remote").read_bytes() == content
    assert sorted(os.listdir(mounts[0])) == sorted(os.listdir(mounts[1]))
    assert (mounts[0] / "output-4").read_bytes() == (mounts[1] / "output-4").read_bytes()


def test_read_finishes_after_the_write_of_a_killed_process(cluster, mounts):
    """The write continues without its caller, and replaces a page that the read has locked."""
    with open(mounts[1] / "file", "wb", buffering=0) as owner:
        owner.write(b"old")
        command = ["dd", f"of={mounts[0]}/file", "conv=notrunc", "bs=3"]
        writer = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
        wait_until(lambda: os.readlink(f"/proc/{writer.pid}/fd/1").endswith("/file"))
        with open(mounts[0] / "file", "rb") as file:
            script = "import os, sys; print(flush=True); input(); os.read(int(sys.argv[1]), 1)"
            reader = subprocess.Popen(
                [sys.executable, "-c", script, str(file.fileno())],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                pass_fds=[file.fileno()],
                bufsize=0,
            )
        reader.stdout.readline()
        writer.stdin.write(b"new")
        time.sleep(0.2)
        cluster.pause("node-*")
        writer.kill()
        writer.communicate(timeout=10)
    reader.stdin.write(b"\n")
    time.sleep(0.2)
    cluster.resume("node-*")
    reader.communicate(timeout=15)
    assert reader.returncode == 0
    assert (mounts[0] / "file").read_bytes() == (mounts[1] / "file").read_bytes()


def test_writes_of_changing_sizes_between_other_requests(mounts):
    generator = random.Random(1)
    content = generate_bytes(24 * MIB)
    with open(mounts[0] / "file", "wb", 0) as file:
        while (offset := file.tell()) < len(content):
            size = generator.randrange(1 << generator.randrange(22)) + 1
            file.write(content[offset : offset + size])
            value = content[offset:][: min(size, 30000)]
            os.setxattr(file.fileno(), "user.value", value)
            assert os.getxattr(file.fileno(), "user.value") == value
    assert (mounts[1] / "file").read_bytes() == content


def test_killed_mount_releases_callers_during_a_blocked_invalidation(start_cluster):
    """Taking a lock invalidates the file's pages, which an unanswered read has locked."""
    cluster = start_cluster(fault_injection=True)
    path = cluster.get_mount(0) / "file"
    pid = cluster.list_targets()["host-0"]["pid"]

    def is_invalidation_blocked():
        threads = run_command("sh", "-c", f"cat /proc/{pid}/task/*/stat", check=False).stdout
        return "(fuse-notifier) D" in threads

    (cluster.get_mount(1) / "file").write_bytes(generate_bytes(8 * MIB))
    with open(path, "rb") as file:
        cluster.partition("host-0", rate="200KiB")
        reader = subprocess.Popen(["cksum", path], stderr=subprocess.DEVNULL)
        time.sleep(0.5)
        with open(cluster.get_mount(1) / "file", "r+b") as writer:
            writer.write(b"changed")
        locker = subprocess.Popen(["flock", "--shared", "0"], stdin=file, stderr=subprocess.DEVNULL)
    wait_until(is_invalidation_blocked, timeout=10)
    os.kill(pid, signal.SIGKILL)
    assert reader.wait(timeout=10) != 0
    assert locker.wait(timeout=10) != 0
    cluster.heal("host-0")
    cluster.start("host-0")
    assert path.read_bytes().startswith(b"changed")


@pytest.mark.skipif(os.geteuid() != 0, reason="runs umount")
def test_umount_needs_no_reachable_node(cluster, mounts):
    assert os.listdir(mounts[0]) == []
    cluster.pause("node-*")
    time.sleep(2)  # The kernel's cached attributes expire.
    for mount in mounts:
        run_command("umount", mount, timeout=10)
        assert not os.path.ismount(mount)


@pytest.mark.skipif(os.geteuid() != 0, reason="runs umount")
def test_umount_helper_waits_for_the_stop_timeout(cluster, mounts):
    (template,) = REPOSITORY.glob("packaging/umount*")
    script = template.read_text().replace("@HIVEFS_PROGRAM@", str(HIVEFS))
    cluster.kill("host-0")
    run_mount(cluster, "--stop-timeout=1s")
    with open(mounts[0] / "file", "wb") as file:
        cluster.pause("node-*")
        file.write(b"data")
    result = run_command("sh", "-c", script, "helper", mounts[0], timeout=15)
    assert "not committed" in result.stderr
    assert not os.path.ismount(mounts[0])
    run_command("flock", cluster.directory / "host-0/journal", "true", timeout=30)
