"""Backups of nodes."""

import os
import shutil

from harness.commands import run_command


class Backup:
    """A copy of stopped nodes. A machine's backup also has the state directory."""

    def __init__(self, cluster, nodes, is_whole_machine=False, suffix="backup"):
        self.suffix = suffix
        self.paths = [cluster.directory / node for node in nodes]
        if is_whole_machine:
            self.paths += [cluster.get_config_path(node).parent for node in nodes]
        for path in self.paths:
            run_command("cp", "-a", path, f"{path}.{self.suffix}")

    def restore(self):
        for path in self.paths:
            shutil.rmtree(path)
            os.rename(f"{path}.{self.suffix}", path)
