"""All hosts create, rename and remove the same few names in the same directories.

Each name is a register. Its value, the inode's mode or a symlink's size, never changes in place.
"""

import contextlib
import os
import stat

from history.records import PRESENT
from history.workloads.workload import Workload, get_key

DIRECTORIES = ("names/hot", "names/warm", "names/warm/cold")
DIRECTORY_WEIGHTS = (6, 2, 1)
# Only the first two are the targets of renames, so the others are always created exclusively.
NAMES = ("replaced-0", "replaced-1", "exclusive", "directory")
# Enough for a listing to need several requests.
PERMANENT_NAMES = [f"permanent-{index:0200}" for index in range(200)]


def describe_inode(status):
    return f"link {status.st_size}" if stat.S_ISLNK(status.st_mode) else f"{status.st_mode:o}"


def create_exclusively(path, mode):
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, stat.S_IMODE(mode)))


class NameWorkload(Workload):
    def pick_directory(self):
        return self.random.choices(DIRECTORIES, DIRECTORY_WEIGHTS)[0]

    def read_name(self, path, promise=None):
        value = None
        with self.record_call("read_name", path, promise=promise) as result:
            with contextlib.suppress(FileNotFoundError):
                status = os.lstat(path)
                value = describe_inode(status)
                result["details"] = {"inode": status.st_ino}
            result["reads"] = {get_key(path): value}
        return value


class NameWriter(NameWorkload):
    mean_delay_seconds = 0.015

    def create_files(self):
        for directory in DIRECTORIES:
            os.makedirs(directory)
        for name in PERMANENT_NAMES:
            os.mknod(f"{DIRECTORIES[0]}/{name}")

    def run_step(self):
        name = self.random.choice(NAMES)
        path = f"{self.pick_directory()}/{name}"
        if self.random.random() < 0.45:
            self.remove_name(path, os.rmdir if name == "directory" else os.unlink)
        elif name == "directory":
            mode = self.random.randrange(0o1000)
            self.change_name(os.mkdir, [path, mode], path, f"{stat.S_IFDIR | mode:o}")
        elif self.random.random() < 0.5:
            self._create_file(path)
        else:
            self._move_new_file(path, can_replace=name != "exclusive")

    def _move_new_file(self, path, can_replace):
        source = f"{self.pick_directory()}/source-{self.host}"
        if value := self._create_file(source):
            if can_replace:
                writes = {get_key(source): None, get_key(path): value}
                with self.record_call("rename", path, writes=writes):
                    os.rename(source, path)
                return
            self.change_name(os.link, [source, path], path, value, follow_symlinks=False)
        self.remove_name(source)

    def _create_file(self, path):
        """Returns the new value, or None if `path` exists."""
        number = self.random.randrange(1, 0o1000)
        function = self.random.choice([os.symlink, os.mknod, create_exclusively])
        if function is os.symlink:
            target = ("x/" * number)[:number]
            return self.change_name(function, [target, path], path, f"link {number}")
        mode = number | (stat.S_IFIFO if function is os.mknod else stat.S_IFREG)
        return self.change_name(function, [path, mode], path, f"{mode:o}")


class NameReader(NameWorkload):
    mean_delay_seconds = 0.01

    def run_step(self):
        if self.random.random() < 0.15:
            self._read_listing(self.pick_directory())
        else:
            self.read_name(f"{self.pick_directory()}/{self.random.choice(NAMES)}")

    def read_final_state(self):
        for directory in DIRECTORIES:
            self._read_listing(directory, "durability")
            for name in NAMES:
                self.read_name(f"{directory}/{name}", "durability")

    def _read_listing(self, directory, promise=None):
        expected_names = dict(zip(DIRECTORIES, [PERMANENT_NAMES, ["cold"], []]))[directory]
        counts = dict.fromkeys(expected_names, 0)
        with self.record_call("read_listing", directory, promise=promise) as result:
            reads = {}
            for name in os.listdir(directory):
                if name in counts:
                    counts[name] += 1
                else:
                    reads[f"{directory}|{name}"] = PRESENT
            wrong_counts = {name: count for name, count in counts.items() if count != 1}
            result.update(scope=directory, reads=reads, details={"wrong_counts": wrong_counts})
