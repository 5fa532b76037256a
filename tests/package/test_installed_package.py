"""The installed package under systemd and autofs. It changes the system, so `make package-test`
runs it in an emulated machine.
"""

import os
import shutil
import signal
from pathlib import Path

import pytest

from harness.commands import HIVEFS, run_command, wait_until

ADMIN_FLAG = "--config=/root/pool/admin.toml"
MOUNT_POINT = Path("/mnt/hive")
FSTAB_LINE = f"/etc/hivefs/host.toml {MOUNT_POINT} hivefs _netdev,{{options}} 0 0\n"


def run_shell(command, **options):
    return run_command("bash", "-c", command, **{"timeout": 90, **options})


def get_mount_options(path=MOUNT_POINT):
    """Returns None unless hivefs is mounted at `path`."""
    for line in Path("/proc/mounts").read_text().splitlines():
        _, target, filesystem_type, options = line.split()[:4]
        if (target, filesystem_type) == (str(path), "fuse.hivefs"):
            return options.split(",")


def list_mount_processes():
    result = run_command("pgrep", "-f", "^[a-z/]*hivefs mount", check=False)
    return list(map(int, result.stdout.split()))


def write_fstab(options):
    Path("/etc/fstab").write_text(FSTAB_LINE.format(options=options))
    run_shell("systemctl daemon-reload")


@pytest.fixture(scope="module", autouse=True)
def pool():
    assert Path("/run/command").exists(), "run these tests with `make package-test`"
    run_command("dpkg", "--install", "--no-triggers", *HIVEFS.parent.glob("hivefs_*.deb"))
    run_shell("mkfs.ext4 /dev/shm/disk 4G && mount --mkdir /dev/shm/disk /var/lib/hivefs")
    run_shell("hivefs init /root/pool --node n1=127.0.0.1:7400 --replicas 1")
    shutil.copytree("/root/pool/config/n1", "/etc/hivefs")
    run_shell("systemctl enable --now hivefs-node")
    run_shell(f"hivefs bootstrap {ADMIN_FLAG}")
    run_shell(f"until hivefs status --check {ADMIN_FLAG}; do sleep 1; done")
    run_shell(f"hivefs host add render-1 {ADMIN_FLAG}")
    shutil.copytree("/root/pool/config/render-1", "/etc/hivefs", dirs_exist_ok=True)
    MOUNT_POINT.mkdir(parents=True)
    run_shell(f"hivefs mount {MOUNT_POINT} && echo content >{MOUNT_POINT}/file")
    run_shell(f"ln -s file {MOUNT_POINT}/symlink && umount {MOUNT_POINT}")


@pytest.fixture(autouse=True)
def wait_for_the_previous_mount(pool):
    wait_until(lambda: not list_mount_processes())


def test_node_stops_after_remote_filesystems():
    assert run_shell("systemctl is-active remote-fs-pre.target").stdout == "active\n"


def test_mount_service_recovers_when_all_of_its_processes_are_killed():
    run_shell("systemctl start hivefs-mount@mnt-hive")
    (MOUNT_POINT / "service").write_text("written")
    old_ids = list_mount_processes()
    run_shell("systemctl kill --signal=KILL hivefs-mount@mnt-hive")
    wait_until(lambda: set(list_mount_processes()).isdisjoint(old_ids))
    wait_until(lambda: run_shell(f"cat {MOUNT_POINT}/service", check=False).stdout == "written", 90)
    run_shell("systemctl stop hivefs-mount@mnt-hive")
    assert get_mount_options() is None


def test_job_after_the_mount_service_waits_for_a_late_pool():
    run_shell("systemctl stop hivefs-node && systemctl start --no-block hivefs-mount@mnt-hive")
    ordering = "--property=After=hivefs-mount@mnt-hive.service"
    run_shell(f"systemd-run --no-block --unit=job {ordering} touch {MOUNT_POINT}/job")
    wait_until(lambda: "not mounted yet" in run_shell("journalctl -u hivefs-mount@*").stdout, 90)
    assert list(MOUNT_POINT.iterdir()) == []
    run_shell("systemctl start hivefs-node")
    wait_until(lambda: get_mount_options() and (MOUNT_POINT / "job").exists(), 90)
    run_shell("systemctl stop hivefs-mount@mnt-hive")
    assert list(MOUNT_POINT.iterdir()) == []


def test_fstab_mount_takes_common_options_and_remounts():
    write_fstab("allow_other,lazytime,strictatime,nosymfollow")
    run_shell("mount -a && mount -a")
    assert "Too many levels" in run_shell(f"cat {MOUNT_POINT}/symlink", check=False).stderr
    run_shell(f"mount -o remount,ro {MOUNT_POINT}")
    assert "Read-only" in run_shell(f"touch {MOUNT_POINT}/new", check=False).stderr
    Path("/etc/fstab").write_text("")
    run_shell(f"mount -o remount,rw,noexec {MOUNT_POINT} && touch {MOUNT_POINT}/new")
    assert {"noexec", "nosymfollow"} <= set(get_mount_options())
    run_shell(f"umount {MOUNT_POINT} && mount -t hivefs -o ro hivefs {MOUNT_POINT}")
    assert "read-only" in run_shell(f"mount -o remount,rw {MOUNT_POINT}", check=False).stderr
    run_shell(f"umount {MOUNT_POINT}")


@pytest.mark.parametrize("flag", ["-f", "-l"])
def test_commands_end_while_the_mount_process_hangs(flag):
    run_shell(f"hivefs mount {MOUNT_POINT}")
    process_id = min(list_mount_processes())
    os.kill(process_id, signal.SIGSTOP)
    try:
        drain = run_shell(f"hivefs drain {MOUNT_POINT} --timeout 1", check=False)
        assert (drain.returncode, "does not answer" in drain.stderr) == (1, True)
        run_shell(f"umount {flag} {MOUNT_POINT}")
        assert get_mount_options() is None
    finally:
        os.kill(process_id, signal.SIGCONT)


def test_systemd_automount_mounts_again_after_an_idle_timeout():
    write_fstab("noauto,x-systemd.automount,x-systemd.idle-timeout=2")
    run_shell("systemctl start mnt-hive.automount")
    for _ in range(2):
        assert run_shell(f"cat {MOUNT_POINT}/file").stdout == "content\n"
        wait_until(lambda: get_mount_options() is None)
    run_shell("systemctl stop mnt-hive.automount")


def test_autofs_mounts_again_after_an_idle_timeout():
    Path("/etc/auto.master").write_text("/mnt/auto /etc/auto.hive --timeout=2\n")
    Path("/etc/auto.hive").write_text("hive -fstype=hivefs :/etc/hivefs/host.toml\n")
    run_shell("systemctl start autofs")
    for _ in range(2):
        assert run_shell("cat /mnt/auto/hive/file").stdout == "content\n"
        wait_until(lambda: get_mount_options("/mnt/auto/hive") is None)
    run_shell("systemctl stop autofs")
