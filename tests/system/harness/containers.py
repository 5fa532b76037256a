"""A mount in namespaces of its own, as in a container."""

import contextlib
import dataclasses
from pathlib import Path

from harness.commands import run_command, wait_until

OWN_PID_NAMESPACE = "unshare --pid --kill-child --mount-proc".split()
ENTER_CONTAINER = "nsenter --target {pid} --pid --mount".split()


@dataclasses.dataclass
class ContainerMount:
    process_id: int
    path: Path  # Inside the container.

    @property
    def outside_path(self):
        return Path(f"/proc/{self.process_id}/root{self.path}")

    @property
    def enter_command(self):
        return [word.format(pid=self.process_id) for word in ENTER_CONTAINER]

    def run_inside(self, *command):
        return run_command(*self.enter_command, *command).stdout


@contextlib.contextmanager
def mount_in_container(cluster, prefix=OWN_PID_NAMESPACE):
    """Remounts host 0 under the command `prefix`."""
    cluster.run_cluster_command("stop", "host-0")
    (path := cluster.directory / "container-mount").mkdir()
    with cluster.run_mount_process("host-0", path, prefix=prefix) as process:
        directory = Path(f"/proc/{process.pid}/task/{process.pid}")
        wait_until(lambda: str(path) in (directory / "mountinfo").read_text(), timeout=60)
        has_forked = (directory / "comm").read_text() == "unshare\n"
        process_id = int((directory / "children").read_text()) if has_forked else process.pid
        yield ContainerMount(process_id, path)
