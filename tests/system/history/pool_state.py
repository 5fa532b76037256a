"""Records the settled pool's own counts, together with an independent recount."""

import errno
import json
import os
import shutil
import stat
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness.commands import run_hivefs
from history.checks.timeline import VISIBILITY_SECONDS
from history.parity import has_valid_parity


def record_drain(recorder, mount, host, is_loss_expected=lambda: False):
    """Returns whether it has acknowledged a loss."""
    with recorder.record_call("drain", host=host) as result:
        command = ("drain", mount, "--timeout", VISIBILITY_SECONDS)
        process = run_hivefs(*command, check=False)
        has_loss = "--acknowledge-loss" in process.stderr and is_loss_expected()
        if has_loss:
            process = run_hivefs(*command, "--acknowledge-loss", check=False)
        if has_loss and process.returncode == 0:
            process = run_hivefs(*command, check=False)
        if process.returncode != 0:
            result["error"] = process.stderr
    return has_loss


def read_replica(replica):
    with open(replica["path"], "rb") as file:
        return os.pread(file.fileno(), replica["stored_size"], replica["offset"])


class PoolInspector:
    """The pool must be idle. With `has_local_disks`, the nodes' containers are read too."""

    def __init__(self, recorder, mount, admin_config, has_local_disks):
        self._recorder = recorder
        self._mount = Path(mount)
        self._admin_config = admin_config
        self._has_local_disks = has_local_disks

    def record_states(self):
        """Records the pool with a sequential copy of each image, and again with no file at all."""
        for path in list((self._mount / "images").iterdir()):
            path.with_suffix(".copy").write_bytes(path.read_bytes())
        # The recount takes one command for each file.
        for name in ("archives", "frames", "jobs", "sequences"):
            self._remove_tree(self._mount / name)
        self._record_state()
        for path in self._mount.iterdir():
            self._remove_tree(path)
        self._record_state()

    def _remove_tree(self, path):
        """A project has the name of its root."""
        try:
            shutil.rmtree(path)
        except OSError as error:
            if error.errno != errno.EBUSY:
                raise
            run_hivefs("project", "remove", path.name, "--config", self._admin_config)

    def _query_pool(self, *arguments, check=True):
        process = run_hivefs(*arguments, "--json", "--config", self._admin_config, check=check)
        return json.loads(process.stdout)

    def _list_extents(self, erasure_code, path):
        extents = self._query_pool("info", path, "--max-extents", 100_000)["extents"]
        for extent in extents:
            replicas = extent.pop("replicas")
            replicas.sort(key=lambda replica: replica.get("fragment_index", -1))
            extent["nodes"] = [replica["node"] for replica in replicas]
            records = list(map(read_replica, replicas if self._has_local_disks else []))
            extent["checksums"] = list(map(zlib.crc32, records))
            if erasure_code:
                extent["stored_sizes"] = [replica["stored_size"] for replica in replicas]
                extent["fragments"] = [replica.get("fragment_index") for replica in replicas]
                extent["has_parity"] = has_valid_parity(records, int(erasure_code.split("+")[0]))
        return extents

    def _record_state(self):
        record_drain(self._recorder, self._mount, self._recorder.host)
        statuses = {path: path.lstat() for path in self._mount.rglob("*")}
        paths_by_inode = {
            status.st_ino: f"/{path.relative_to(self._mount)}"
            for path, status in sorted(statuses.items(), reverse=True)
            if stat.S_ISREG(status.st_mode) and status.st_size
        }
        self._query_pool("gc", "--wait")
        details = {
            "inode_count": len({status.st_ino for status in statuses.values()}) + 1,
            "fsck": self._query_pool("fsck", "--deep", check=False),
            "status": self._query_pool("status"),
        }
        with ThreadPoolExecutor(4) as executor:
            paths = paths_by_inode.values()
            list_extents = partial(self._list_extents, details["status"].get("erasure_code"))
            details["files"] = dict(zip(paths, executor.map(list_extents, paths)))
        self._recorder.add_operation("pool_state", end=time.time(), details=details)
