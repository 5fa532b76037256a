"""All hosts change and read the attributes and permissions of the same inodes."""

import ctypes
import functools
import os
import stat

from history.workloads.workload import Workload

FILE, DIRECTORY, SPARSE_FILE = "attributes/file", "attributes/directory", "attributes/sparse"
ATTRIBUTE_NAME = "user.audit"
UNPRIVILEGED_USER_ID = 65534
set_filesystem_user = ctypes.CDLL(None).setfsuid


class AttributeWriter(Workload):
    mean_delay_seconds = 0.06

    def create_files(self):
        os.makedirs(DIRECTORY)
        for path in (FILE, SPARSE_FILE, f"{DIRECTORY}/child"):
            os.mknod(path, 0o644)
        for change in self._list_changes():
            self._apply_change(*change)

    def run_step(self):
        self._apply_change(*self.random.choice(self._list_changes()))

    def _list_changes(self):
        number = self.random.randrange(100_000, 2**31)
        is_accessible = self.random.random() < 0.5
        mode = self.random.randrange(64) * 8 + 5 * is_accessible
        changes = [(os.truncate, SPARSE_FILE, [number], {"size": number})]
        for path in (FILE, DIRECTORY):
            changes += [
                (os.chmod, path, [mode], {"mode": mode, "access": is_accessible}),
                (os.chown, path, [-1, number], {"group": number}),
                (os.utime, path, [(number, number)], {"mtime": number}),
                (os.setxattr, path, [ATTRIBUTE_NAME, b"%d" % number], {"xattr": str(number)}),
            ]
        return changes

    def _apply_change(self, function, path, arguments, values):
        writes = {f"{path}|{name}": value for name, value in values.items()}
        with self.record_call(function.__name__, path, writes=writes):
            function(path, *arguments)


def read_status(path):
    status = os.stat(path)
    if path == SPARSE_FILE:
        return {"size": status.st_size}
    return {"mode": stat.S_IMODE(status.st_mode), "group": status.st_gid, "mtime": status.st_mtime}


def read_xattr(path):
    return {"xattr": os.getxattr(path, ATTRIBUTE_NAME).decode(errors="backslashreplace")}


def read_permission(path):
    """Lets the kernel decide, with whatever mode it has cached."""
    set_filesystem_user(UNPRIVILEGED_USER_ID)
    try:
        os.close(os.open(f"{path}/child" if path == DIRECTORY else path, os.O_RDONLY))
    except PermissionError:
        return {"access": False}
    finally:
        set_filesystem_user(0)
    return {"access": True}


class AttributeReader(Workload):
    mean_delay_seconds = 0.015

    @functools.cached_property
    def _queries(self):
        functions = (read_status, read_xattr, read_permission)
        queries = [(function, path) for function in functions for path in (FILE, DIRECTORY)]
        return [*queries, (read_status, SPARSE_FILE)]

    def run_step(self):
        self._run_query(*self.random.choice(self._queries))

    def read_final_state(self):
        for query in self._queries:
            self._run_query(*query, "durability")

    def _run_query(self, function, path, promise=None):
        with self.record_call(function.__name__, path, promise=promise) as result:
            result["reads"] = {f"{path}|{name}": value for name, value in function(path).items()}
