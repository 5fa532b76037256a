"""Faults cost only time, and a bounded amount of it."""

import math

from history.checks.exclusion import may_have_yielded
from history.checks.timeline import VISIBILITY_SECONDS, IntervalSet
from history.records import DEAD_MOUNT_ERRORS

READ_TIMEOUT_SECONDS = 10
# The default of --write-wait is 30 s.
CALL_TIMEOUT_SECONDS = 30 + READ_TIMEOUT_SECONDS
UNLIMITED_KINDS = (
    *("fault", "full_pool", "journal_loss"),
    *("exit", "hold_ownership", "hold_lock", "read_final_state"),
)
OWNER_KINDS = ("fsync", "close", "unlock", "hold_ownership", "write", "write_record")
# These keep a file or directory open that another host may remove.
STALE_HANDLE_KINDS = (
    *("read_published", "read_retained", "clone_record", "read_frame"),
    *("scan_tree", "scan_stream", "scan_archive", "rm"),
)
NAME_CREATION_KINDS = ("create", "mkdir", "symlink", "link", "rename", "publish_tree")
# A call waits about a second, or for --write-wait, for a file that a connected host has open.
MIN_BUSY_SECONDS = 0.5
# Hosts learn within this time that a pool is no longer full.
SPACE_REPORT_SECONDS = 5
MIN_PARTITION_SECONDS = 4


def is_read(operation):
    return operation.kind.startswith(("read_", "scan_"))


def is_other_host_away(call, timeline):
    """A host keeps its ownerships until it has committed, and a node's fault can cut it off."""
    begin = call.begin - VISIBILITY_SECONDS
    others = (outages for name, outages in timeline.outages.items() if name != call.host)
    return any(outages.overlaps(begin, call.end) for outages in others)


def may_have_lost_tree(removal, history):
    """Only another removal of the tree, or the loss of a journal, makes a directory in it stale."""
    causes = [each for each in history.by_kind["rm"] if each.path == removal.path]
    causes += [each for each in history.by_kind["journal_loss"] if each.end > removal.begin]
    latest_begin = removal.end + history.clock_error
    return any(each is not removal and each.begin < latest_begin for each in causes)


def may_use_discarded_name(call, history):
    """An eviction discards names that the host has created since its last drain, and no others."""
    if not history.timeline.is_evicted(call.host, call.end):
        return False
    # tar creates the whole tree in which it works.
    if call.kind == "tar":
        return True
    changes = [
        change
        for loss, revoked_calls in history.journal_losses.items()
        if loss.host == call.host and loss.begin <= call.end <= loss.end
        for change in revoked_calls
        if change.end <= call.begin
    ]
    if call.kind == "publish_file":
        return any((each.kind, each.path) == ("open", call.details["source"]) for each in changes)
    created_prefixes = tuple(
        f"{key}/"
        for change in changes
        if change.kind in NAME_CREATION_KINDS
        for key, value in change.writes.items()
        if value is not None
    )
    keys = call.details.get("keys", call.writes)
    return any(f"{key}/".startswith(created_prefixes) for key in keys)


def may_fail_to_reacquire(hold, history):
    """A descriptor that has yielded times out only if another machine's fault delays its turn."""
    timeline = history.timeline
    others = (name for name in timeline.outages if name != hold.host)
    return (
        hold.end - hold.begin >= MIN_BUSY_SECONDS
        and may_have_yielded(hold, hold.end, history)
        and not all(timeline.is_connected(name, hold.begin, hold.end) for name in others)
    )


def is_error_allowed(call, history):
    timeline = history.timeline
    # A store to a mapping of a dead mount raises SIGBUS, and rm unlinks what it cannot examine.
    if call.error in (*DEAD_MOUNT_ERRORS, "SIGBUS") or (call.kind, call.error) == ("rm", "EISDIR"):
        return timeline.failures[call.host].overlaps(call.end, call.end)
    if call.error == "ESTALE":
        if timeline.is_evicted(call.host, call.end):
            return True
        if call.kind == "rm" and not may_have_lost_tree(call, history):
            return False
        open_time = call.details.get("open_time", call.begin)
        is_cut_off = not timeline.is_connected(call.host, open_time, call.end)
        return is_cut_off and call.kind in STALE_HANDLE_KINDS
    if call.error == "ENOENT":
        return may_use_discarded_name(call, history)
    if call.error == "ENOTEMPTY":
        # The listing of an absent owner's directory lacks its uncommitted entries.
        return call.kind == "rm" and is_other_host_away(call, timeline)
    if (call.kind, call.error) == ("hold_ownership", "EBUSY"):
        return may_fail_to_reacquire(call, history)
    if call.error != "EBUSY" or is_read(call) or call.kind in OWNER_KINDS:
        return False
    return call.end - call.begin >= MIN_BUSY_SECONDS or is_other_host_away(call, timeline)


def check_errors(history, report):
    fillings = history.by_kind["full_pool"]
    full_periods = IntervalSet((each.begin, each.end + SPACE_REPORT_SECONDS) for each in fillings)
    for call in history.operations:
        if call.error == "ENOSPC":
            needs_space = not is_read(call) and call.kind not in ("unlink", "rmdir", "rm")
            is_allowed = needs_space and full_periods.overlaps(call.begin, call.end)
            report.require(is_allowed, "full pool", "a call fails", call)
        else:
            is_allowed = not call.error or is_error_allowed(call, history)
            promise = "visibility" if call.kind == "drain" else "no spurious errors"
            report.require(is_allowed, promise, "a call fails", call)


def check_evictions(history, report):
    for call in history.by_kind["take_over"]:
        is_prompt = call.has_succeeded and call.end - call.begin < READ_TIMEOUT_SECONDS
        report.require(is_prompt, "eviction", "an evicted host keeps a file or a lock", call)


def check_durations(history, report):
    """Only uninterrupted time with a connection to a working hive counts."""
    for call in history.operations:
        if call.kind in UNLIMITED_KINDS:
            continue
        timeout = READ_TIMEOUT_SECONDS if call.kind.startswith("read_") else CALL_TIMEOUT_SECONDS
        if call.details.get("longest_read_seconds", math.inf) <= READ_TIMEOUT_SECONDS:
            continue
        deadline = history.timeline.disconnections[call.host].find_gap_end(call.begin, timeout)
        has_crashed = history.timeline.failures[call.host].overlaps(call.begin, deadline)
        report.require(call.end <= deadline or has_crashed, "progress", "a call stalls", call)


def check_offline_syncs(history, report):
    """Covers the first second of a partition, in which only a stream can fill the journal."""
    stream_writes = [each for each in history.by_kind["write"] if each.path.startswith("streams/")]
    for fault in history.by_kind["fault"]:
        if fault.path == "partition" and fault.end - fault.begin >= MIN_PARTITION_SECONDS:
            writes = (each for each in stream_writes if each.host == fault.host)
            begins = (write.begin for write in writes if write.end > fault.begin - 1)
            deadline = min([fault.begin + 1, *begins])
            for sync in history.list_successes("fsync"):
                if sync.host == fault.host and fault.begin < sync.begin < deadline:
                    is_prompt = sync.end < fault.begin + MIN_PARTITION_SECONDS - 0.5
                    description = "fsync waits for the hive"
                    report.require(is_prompt, "offline writes", description, fault, sync)
