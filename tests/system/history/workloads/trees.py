"""Each host builds trees in new directories, and publishes them by rename. Any host removes them.

A tree is a scope, in which each path is a register. No path is used again after its removal.
"""

import contextlib
import dataclasses
import os
import stat
import time
from collections import Counter

from history.content import compute_digest, encode_record, pick_record_id
from history.workloads.workload import Workload, read_file, write_fully

STAGES = ("building", "finished", "retired")


@dataclasses.dataclass(eq=False)
class Inode:
    mode: int
    content: bytes = b""


def describe_path(mode, link_count, size, content):
    if stat.S_ISDIR(mode):
        return f"{mode:o}"
    return f"{mode:o} {link_count} {size} {compute_digest(content)}"


def describe_unlinking(mode, content):
    if stat.S_ISDIR(mode):
        return {}
    return {"unlinked_value": describe_path(mode, 0, len(content), content)}


class Tree:
    """Applies each change to the filesystem and to a model, and records the model's difference."""

    def __init__(self, workload):
        self._workload, self._random = workload, workload.random
        self._remover = self._random.choice([None, self._random.choice(workload.other_hosts)])
        self._name = f"{time.time():.2f}-{next(workload.unique_names)}-{self._remover}"
        self._inodes, self._values, self._link_counts = {}, {}, Counter()
        self._root = f"building/{self._name}"
        self._path_count = 0
        self._create_directory(self._root)

    def change_randomly(self):
        self._path_count += 1
        directories, files = self._list_paths(stat.S_ISDIR), self._list_paths(stat.S_ISREG)
        new_path = f"{self._random.choice(directories)}/{self._path_count}"
        kinds = ["create", "create", "mkdir", "symlink"]
        if files:
            kinds += ["chmod", "truncate", "unlink", "rename", "replace", "move"]
            # Another host has no model from which to predict link counts.
            kinds += [] if self._remover else ["link"]
            path = self._random.choice(files)
        match self._random.choice(kinds):
            case "create":
                self._create_file(new_path)
            case "mkdir":
                self._create_directory(new_path)
            case "symlink":
                self._inodes[new_path] = Inode(stat.S_IFLNK | 0o777, new_path.encode())
                self._apply_change(os.symlink, new_path, new_path)
            case "chmod":
                self._inodes[path].mode = stat.S_IFREG | self._random.randrange(0o1000)
                self._apply_change(os.chmod, path, stat.S_IMODE(self._inodes[path].mode))
            case "truncate":
                inode = self._inodes[path]
                inode.content = inode.content[: self._random.randint(0, len(inode.content))]
                self._apply_change(os.truncate, path, len(inode.content))
            case "link":
                self._inodes[new_path] = self._inodes[path]
                self._apply_change(os.link, path, new_path)
            case "unlink":
                self._remove_path(path)
            case "rename":
                self._rename_path(path, new_path)
            case "replace":
                self._create_file(new_path)
                self._rename_path(new_path, path)
            case "move":
                if not new_path.startswith((source := self._random.choice(directories)) + "/"):
                    self._rename_path(source, new_path)

    def move_root(self, stage):
        old_root, self._root = self._root, f"{stage}/{self._name}"
        self._rename_path(old_root, self._root, "publish_tree" if stage == "finished" else None)

    def remove_all(self):
        self.move_root("retired")
        for path in [] if self._remover else sorted(self._inodes, reverse=True):
            self._remove_path(path)

    def _list_paths(self, has_type):
        return [path for path, inode in self._inodes.items() if has_type(inode.mode)]

    def _create_directory(self, path):
        self._inodes[path] = Inode(stat.S_IFDIR | 0o755)
        self._apply_change(os.mkdir, path, 0o755)

    def _create_file(self, path):
        inode = self._inodes[path] = Inode(stat.S_IFREG | 0o666)
        unconfirmed_ids = []
        with self._record_change("create", unconfirmed_ids):
            file = open(path, self._random.choice(["xb", "wb"]), buffering=0)
        with file:
            record_id = pick_record_id(self._random, "tree", 0.15)
            data = inode.content = encode_record(record_id)
            with self._record_change("write", unconfirmed_ids, id=record_id):
                write_fully(file.fileno(), data)
        self._workload.recorder.confirm_operations(unconfirmed_ids)

    def _remove_path(self, path):
        is_directory = stat.S_ISDIR(self._inodes.pop(path).mode)
        details = {} if is_directory else {"target": get_tree_key(self._name, path)}
        self._apply_change(os.rmdir if is_directory else os.unlink, path, **details)

    def _rename_path(self, source, target, kind=None):
        details = {"target": get_tree_key(self._name, target)} if target in self._inodes else {}
        for path in [path for path in self._inodes if f"{path}/".startswith(f"{source}/")]:
            self._inodes[target + path.removeprefix(source)] = self._inodes.pop(path)
        self._apply_change(os.rename, source, target, kind=kind, **details)

    def _apply_change(self, function, *arguments, kind=None, **details):
        """The detail `target` is the key of an existing file that the call changes or removes."""
        if function in (os.chmod, os.truncate):
            key = get_tree_key(self._name, arguments[0])
            # These may leave the value unchanged, and `writes` then lacks the key.
            details = {"keys": [key], "target": key, "argument": arguments[1]}
        with self._record_change(kind or function.__name__, **details):
            function(*arguments)

    def _record_change(self, kind, unconfirmed_ids=None, **details):
        inodes, old_values = list(self._inodes.values()), self._values
        self._values = {
            get_tree_key(self._name, path): describe_path(
                inode.mode, inodes.count(inode), len(inode.content), inode.content
            )
            for path, inode in self._inodes.items()
        }
        keys = {key for key, _ in old_values.items() ^ self._values.items()}
        writes = {key: self._values.get(key) for key in keys}
        # The kernel lowers a file's link count before it drops the name.
        for inode in self._link_counts - Counter(inodes):
            if link_count := inodes.count(inode):
                value = describe_path(inode.mode, link_count, len(inode.content), inode.content)
                details["lowered_value"] = value
            else:
                details |= describe_unlinking(inode.mode, inode.content)
        self._link_counts = Counter(inodes)
        fields = {"writes": writes, "details": details}
        return self._workload.record_call(kind, self._name, unconfirmed_ids, **fields)


def get_tree_key(tree_name, path):
    return f"{tree_name}|{path.replace('/' + tree_name, '')}"


class TreeBuilder(Workload):
    mean_delay_seconds = 0.1

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._finished_trees = []

    def create_files(self):
        for stage in STAGES:
            os.mkdir(stage)

    def run_step(self):
        tree = Tree(self)
        for _ in range(self.random.randrange(20)):
            tree.change_randomly()
            time.sleep(self.random.choice([0, 0, 0.01]))
        # Some trees stay in each stage until the final read.
        if self.random.random() < 0.9:
            tree.move_root("finished")
            if self.random.random() < 0.9:
                self._finished_trees.append(tree)
        if len(self._finished_trees) > 2:
            self._finished_trees.pop(0).remove_all()
        for name in os.listdir("retired"):
            if name.endswith(self.host):
                self._remove_recursively(name, f"retired/{name}")

    def _remove_recursively(self, name, path):
        """Removes another host's tree, as `rm -r` does."""
        is_directory = stat.S_ISDIR(mode := os.lstat(path).st_mode)
        for child in sorted(os.listdir(path)) if is_directory else ():
            self._remove_recursively(name, f"{path}/{child}")
        function = os.rmdir if is_directory else os.unlink
        details = describe_unlinking(mode, read_content(path, mode))
        writes = {get_tree_key(name, path): None}
        with self.record_call(function.__name__, name, writes=writes, details=details):
            function(path)


def read_content(path, mode):
    if stat.S_ISDIR(mode):
        return b""
    return (os.readlink if stat.S_ISLNK(mode) else read_file)(path.encode())


def read_path(path):
    """Repeats its calls until they agree, so that the value belongs to one version of `path`."""
    previous = None
    while True:
        status = os.lstat(path)
        content = read_content(path, status.st_mode)
        value = describe_path(status.st_mode, status.st_nlink, status.st_size, content)
        if previous == (status.st_ino, value):
            return value, stat.S_ISDIR(status.st_mode)
        previous = (status.st_ino, value)


class TreeScanner(Workload):
    mean_delay_seconds = 0.15

    def run_step(self):
        names = sorted(os.listdir(self.random.choice(STAGES[:2])), reverse=True)
        if names:
            age = int(self.random.expovariate(self.random.choice([0.5, 0.05])))
            self._scan_tree(names[age % len(names)])

    def read_final_state(self):
        for name in {name for stage in STAGES for name in os.listdir(stage)}:
            self._scan_tree(name, "durability")

    def _scan_tree(self, name, promise=None):
        with self.record_call("scan_tree", name, promise=promise) as result:
            reads, paths = {}, [f"{stage}/{name}" for stage in STAGES]
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    reads[get_tree_key(name, path)], is_directory = read_path(path)
                    if is_directory:
                        paths += [f"{path}/{child}" for child in os.listdir(path)]
            stayed_finished = f"{name}|finished" in reads and os.path.exists(f"finished/{name}")
            result.update(scope=name, reads=reads, details={"stayed_finished": stayed_finished})
