"""Known issues of snapshots (docs/reference/known-issues.md)."""

import contextlib
import mmap

from harness.commands import run_command
from harness.files import write_file
from harness.known_issues import expect_known_issue
from harness.posix import requires_root
from harness.snapshot_mounts import mount_snapshot

pytestmark = requires_root


def test_store_changes_no_byte_of_a_snapshot_mount_that_root_has_remounted(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    write_file(cluster.get_mount(0) / "file", b"original")
    cluster.run_admin("snapshot", "create", "first")
    with mount_snapshot(cluster, "first") as mount:
        run_command("mount", "--internal-only", "-o", "remount,rw", mount.path, check=False)
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                file = stack.enter_context(open(mount.path / "file", "r+b"))
                stack.enter_context(mmap.mmap(file.fileno(), 0))[:] = b"modified"
            content = run_command("cat", mount.path / "file", check=False).stdout
            with contextlib.suppress(OSError):
                stack.close()  # The refused writeback can fail the close.
    assert (cluster.get_mount(0) / ".snapshots/first/file").read_bytes() == b"original"
    with expect_known_issue("a snapshot mount receives no OPEN to refuse", match="modified"):
        assert content == "original"
