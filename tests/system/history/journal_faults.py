"""Episodes in which a journal cannot simply be replayed, with the runbook's steps for each."""

import contextlib
import errno
import fcntl
import os
import shutil
import time

from harness.commands import wait_until
from history.journal_damage import flip_journal_bit
from history.salvage import record_salvage
from history.workloads.locks import LOCK_FUNCTIONS


class JournalFaults:
    def __init__(self, audit):
        self._audit, self._cluster, self._recorder = audit, audit.cluster, audit.recorder
        self._faults, self._random = audit.faults, audit.random

    def list_episodes(self):
        """Each takes a host."""
        return [
            *(self._evict_dead_host, self._evict_running_host, self._fail_journal_disk),
            *(self._damage_journal, self._restore_old_journal, self._mount_blank_journal),
        ]

    def _evict_dead_host(self, host):
        with self._crash_with_backlog(host):
            with self._record_journal_loss(host, "evicted"):
                self._evict_host(host, "--force")
                self._faults.start_mount(host)
            self._record_salvage(host)

    def _evict_running_host(self, host):
        self._audit.drain_host(host)
        log_offset = len(self._cluster.read_log(host))
        with contextlib.ExitStack() as eviction:
            with self._faults.partition(host):
                time.sleep(self._random.uniform(0.2, 1))
                eviction.enter_context(self._record_journal_loss(host, "evicted"))
                eviction.enter_context(self._faults.record_fault("eviction", [host]))
                self._evict_host(host, "--force")
            time.sleep(self._random.uniform(0, 1.5))
            with self._faults.crash([host], self._random.choice(["kill", "power_cut"])):
                self._faults.start_mount(host)
                eviction.close()
                # The id of an export that the crash has interrupted owns its partial files.
                self._forget_journals(host, "offline")
                # A running mount can drop changes that it has not journaled, and so cannot export.
                log = self._cluster.read_log(host)[log_offset:]
                causes = ("lost uncommitted changes", "stores to a mapping of inode")
                self._record_salvage(host, has_dropped_changes=any(each in log for each in causes))

    def _fail_journal_disk(self, host):
        option = self._random.choice(["write_error", "sync_error"])
        with self._faults.record_fault("disk_error", [host]):
            self._cluster.run_cluster_command("disk-fault", host, **{option: 0.1})
            time.sleep(self._random.uniform(0.3, 1))
            with self._faults.crash([host]):
                self._cluster.run_cluster_command("disk-fault", host)

    def _damage_journal(self, host):
        with self._crash_with_backlog(host):
            if flip_journal_bit(self._get_journal_path(host), self._faults.random):
                self._mount_incomplete_journal(host, "damaged")

    def _restore_old_journal(self, host):
        journal, copy = self._get_journal_path(host), self._cluster.directory / "journal-copy"
        with self._crash_with_backlog(host):
            shutil.copy(journal, copy)
        time.sleep(self._random.uniform(0.5, 1.5))
        with self._crash_with_backlog(host):
            copy.replace(journal)
            self._mount_incomplete_journal(host, "outdated")

    def _mount_blank_journal(self, host):
        """The host's files stay locked, and the original journal then loses nothing."""
        journal, copy = self._get_journal_path(host), self._cluster.directory / "journal-copy"
        with self._crash_with_backlog(host):
            journal.replace(copy)
            self._faults.start_mount(host, locked_paths=["*"])
            time.sleep(self._random.uniform(1, 2))
            self._cluster.run_cluster_command("stop", host)
            copy.replace(journal)

    def _mount_incomplete_journal(self, host, cause):
        with self._record_journal_loss(host, cause):
            with self._recorder.record_call("mount", host=host) as result:
                self._cluster.start(host)
                exports = self._record_salvage(host, is_outdated=cause == "outdated")
                result["details"] = {"locked_paths": exports if cause == "damaged" else ["*"]}
            time.sleep(self._random.uniform(0, 1.5))
            # The old id is listed only while it holds something.
            if self._list_journals(host, "offline"):
                self._evict_host(host)
        self._forget_journals(host, "evicted")

    def _forget_journals(self, host, state):
        for old_id in self._list_journals(host, state):
            flags = (f"--journal={old_id}", "--accept-data-loss")
            self._cluster.run_admin("host", "forget", host, *flags)

    def _list_journals(self, host, state):
        rows = self._cluster.query_admin("host", "list")["hosts"]
        return [row["journal"] for row in rows if (row["name"], row["state"]) == (host, state)]

    @contextlib.contextmanager
    def _crash_with_backlog(self, host):
        """The drain bounds the writes that only the journal holds."""
        self._audit.drain_host(host)
        with self._faults.cut_offline(host):
            yield

    def _get_journal_path(self, host):
        return self._cluster.directory / host / "journal"

    def _record_journal_loss(self, host, cause):
        self._faults.counts[f"{cause}_journal"] += 1
        return self._recorder.record_call("journal_loss", cause, host=host)

    def _record_salvage(self, host, is_outdated=False, has_dropped_changes=False):
        has_loss = self._audit.drain_host(host, acknowledges_loss=True)
        with contextlib.chdir(self._audit.workers.mounts[host]):
            paths = record_salvage(self._recorder, host, self._cluster.read_log(host))
        assert has_loss or not paths, f"the drain of {host} hides the loss of {paths}"
        has_cause = paths or has_dropped_changes
        if is_outdated:
            rows = self._cluster.query_admin("host", "list")["hosts"]
            old_rows = (row for row in rows if (row["name"], row["state"]) == (host, "offline"))
            has_cause = has_cause or any(row["owned_paths"] for row in old_rows)
        assert has_cause or not has_loss, f"the drain of {host} reports a loss without a cause"
        return paths

    def _evict_host(self, host, *flags):
        """Another host must then get the ownership and the locks that `host` may have held."""
        with self._recorder.record_call("evict", host=host):
            self._cluster.run_admin("host", "evict", host, *flags)
        successor = self._random.choice([each for each in self._faults.hosts if each != host])
        mount = self._audit.workers.mounts[successor]
        with self._recorder.record_call("take_over", host, host=successor):
            wait_until(lambda: try_to_touch(mount / "images" / host))
            for path, lock in LOCK_FUNCTIONS.items():
                with open(mount / path, "rb") as file:
                    lock(file.fileno(), fcntl.LOCK_SH)


def try_to_touch(path):
    """A third host may be contending for `path`."""
    try:
        os.utime(path)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        return False
    return True
