"""Faults cost only time, and a bounded amount of it."""

from history.records import DEAD_MOUNT_ERRORS

READ_TIMEOUT_SECONDS = 10
# The default of --write-wait is 30 s.
CALL_TIMEOUT_SECONDS = 30 + READ_TIMEOUT_SECONDS
UNLIMITED_KINDS = ("fault", "exit", "hold_ownership", "hold_lock", "read_final_state")
MIN_PARTITION_SECONDS = 4


def is_read(operation):
    return operation.kind.startswith(("read_", "scan_"))


def is_error_allowed(operation, timeline):
    # A store to a mapping of a dead mount raises SIGBUS.
    if operation.error in (*DEAD_MOUNT_ERRORS, "SIGBUS"):
        return timeline.crashes[operation.host].overlaps(operation.end, operation.end)
    if operation.error == "ESTALE":
        open_time = operation.details.get("open_time", operation.begin)
        return not timeline.is_connected(operation.host, open_time, operation.end)
    needs_ownership = not is_read(operation) and operation.kind not in ("fsync", "close", "unlock")
    return operation.error == "EBUSY" and needs_ownership and operation.kind != "hold_ownership"


def check_errors(history, report):
    for operation in history.operations:
        is_allowed = not operation.error or is_error_allowed(operation, history.timeline)
        promise = "visibility" if operation.kind == "drain" else "no spurious errors"
        report.require(is_allowed, promise, "a call fails", operation)


def check_durations(history, report):
    """Only uninterrupted time with a connection to a working hive counts."""
    for call in history.operations:
        if call.kind in UNLIMITED_KINDS:
            continue
        timeout = READ_TIMEOUT_SECONDS if call.kind.startswith("read_") else CALL_TIMEOUT_SECONDS
        deadline = history.timeline.disconnections[call.host].find_gap_end(call.begin, timeout)
        has_crashed = history.timeline.crashes[call.host].overlaps(call.begin, deadline)
        report.require(call.end <= deadline or has_crashed, "progress", "a call stalls", call)


def check_offline_syncs(history, report):
    """Covers the first second of a partition, in which the journal cannot yet be full."""
    for fault in history.by_kind["fault"]:
        if fault.path == "partition" and fault.end - fault.begin >= MIN_PARTITION_SECONDS:
            for sync in history.list_successes("fsync"):
                if sync.host == fault.host and fault.begin < sync.begin < fault.begin + 1:
                    is_prompt = sync.end < fault.begin + MIN_PARTITION_SECONDS - 0.5
                    description = "fsync waits for the hive"
                    report.require(is_prompt, "offline writes", description, fault, sync)
