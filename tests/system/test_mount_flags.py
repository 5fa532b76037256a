"""The effect of `sync`, `dirsync`, `suid` and `dev`."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from harness.commands import HIVEFS, run_command, wait_until
from harness.posix import requires_root

pytestmark = requires_root

HELPER_TEMPLATE = Path(__file__).parents[2] / "packaging/mount.hivefs.in"
CHANGES = {
    "create": lambda descriptor: None,
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 100),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 100),
}


@pytest.mark.parametrize(
    ("option", "new_option", "change"),
    [("dirsync", None, "create"), ("sync", None, "ftruncate"), ("async", "sync", "fallocate")],
)
def test_a_change_of_an_open_file_survives_a_crash(cluster, mounts, option, new_option, change):
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    daemon = subprocess.Popen([HIVEFS, "mount", mounts[0], "-fo", option, "--config", config_path])
    try:
        wait_until(lambda: os.path.ismount(mounts[0]))
        if new_option:
            run_command(HIVEFS, "mount", mounts[0], "-o", f"remount,{new_option}")
        (mounts[0] / "owned").mkdir()
        descriptor = os.open(mounts[0] / "owned/file", os.O_WRONLY | os.O_CREAT)
        CHANGES[change](descriptor)
    finally:
        daemon.kill()
        daemon.wait(30)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    cluster.start("host-0")
    assert (mounts[0] / "owned/file").stat().st_size == (0 if change == "create" else 100)


def test_mount_command_passes_suid_and_dev(cluster, mounts, tmp_path):
    """The helper and its mounts exist only in private namespaces."""
    cluster.run_cluster_command("stop", "host-0")
    (tmp_path / "sbin").mkdir()
    for name in ("mount.hivefs", "mount.fuse.hivefs"):
        helper = tmp_path / "sbin" / name
        helper.write_text(HELPER_TEMPLATE.read_text().replace("@HIVEFS_PROGRAM@", str(HIVEFS)))
        helper.chmod(0o755)
    source, target = cluster.get_config_path("host-0"), mounts[0]
    (tmp_path / "fstab").write_text(f"{source} {target} hivefs _netdev,suid,dev 0 0\n")
    remount = f"umount -i {target}; mount -t hivefs {source} {target} -o"
    steps = [
        ("mount -T fstab -a", set()),
        (f"mount -o remount,noexec {target}", set()),
        (f"mount -o remount,nosuid {target}", {"nosuid"}),
        (f"mount -o remount,exec {target}", {"nosuid"}),
        (f"{remount} defaults", {"nosuid", "nodev"}),
        (f"mount -o remount,suid {target}", {"nodev"}),
        (f"{remount} dev,suid,nosuid", {"nosuid"}),
        (f"{remount} defaults -T fstab", {"nosuid", "nodev"}),
        (f"umount -i {target}; mount -T fstab {target}", set()),
    ]
    script = "mount --bind sbin /sbin\n"
    script += "".join(f"{command}; findmnt -no VFS-OPTIONS {target}\n" for command, _ in steps)
    namespaces = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    lines = run_command(*namespaces, "sh", "-ec", script, cwd=tmp_path).stdout.split()
    actual = [set(line.split(",")) & {"nosuid", "nodev"} for line in lines]
    assert actual == [expected for _, expected in steps]
