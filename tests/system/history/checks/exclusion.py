"""Ownerships, locks and exclusively created names have one holder at a time."""

import math
from collections import defaultdict
from fnmatch import fnmatch

from history.checks.report import group_by_path

PROMISES = {"hold_ownership": "exclusive writes", "hold_lock": "lock exclusion"}


def is_released_by(mount, hold):
    """A mount without the intact journal releases only shared locks on its `locked_paths`."""
    is_locked = any(fnmatch(hold.path, each) for each in mount.details.get("locked_paths", ()))
    return hold.details.get("is_shared") or not is_locked


def find_release_time(hold, history):
    """A hold lies between the grant and the release. A dead host keeps it until it mounts."""
    if history.timeline.is_evicted(hold.host, hold.begin):
        return hold.begin
    times = [
        step.begin
        for step in history.by_kind["mount"] + history.by_kind["evict"]
        if step.host == hold.host and step.begin > hold.begin and is_released_by(step, hold)
    ]
    is_interrupted = not hold.has_succeeded and not hold.is_refused
    has_died = is_interrupted and history.timeline.crashes[hold.host].overlaps(hold.end, hold.end)
    return min([*times, math.inf if has_died else hold.end])


def may_have_yielded(call, end, history):
    """A descriptor with O_APPEND yields the ownership, but only to another host's such one."""
    return call.details.get("has_append_mode") and any(
        other.path == call.path
        and other.host != call.host
        and other.details.get("has_append_mode")
        and other.begin < end + history.clock_error
        and (not other.has_succeeded or other.end + history.clock_error > call.details["open_time"])
        for other in history.by_kind["open"] + history.by_kind["append"]
    )


def check_holders(history, report):
    for kind, promise in PROMISES.items():
        grants = history.list_successes("take_ownership") if kind == "hold_ownership" else []
        operations = sorted(history.by_kind[kind] + grants, key=lambda each: each.begin)
        for path_operations in group_by_path(operations).values():
            holds = []
            for operation in path_operations:
                holds = [(hold, end) for hold, end in holds if end > operation.begin]
                granted_time = operation.begin if operation.kind == kind else operation.end
                conflicts = [
                    hold
                    for hold, end in holds
                    if hold.host != operation.host
                    and end > granted_time + history.clock_error
                    and hold.begin + history.clock_error < operation.begin
                    and not (hold.details.get("is_shared") and operation.details["is_shared"])
                    and not may_have_yielded(hold, granted_time, history)
                ]
                report.require(not conflicts, promise, "two holders at once", *conflicts, operation)
                if operation.kind == kind:
                    holds.append((operation, find_release_time(operation, history)))


def check_exclusive_creation(history, report):
    """The creations and removals of a name alternate, unless a rename can replace it."""
    changes_by_key = defaultdict(list)
    for operation in history.operations:
        for key in () if operation.is_refused or operation.kind == "write" else operation.writes:
            if key.endswith(("|exclusive", "|directory")) or key.startswith("frames"):
                changes_by_key[key].append(operation)
    for key, changes in changes_by_key.items():
        creations = [change for change in changes if change.writes[key]]
        removals = [change for change in changes if not change.writes[key]]
        check_alternation(creations, removals, 1, history, report)
        check_alternation(removals, creations, 0, history, report)


def check_alternation(changes, inverse_changes, initial_count, history, report):
    """Each successful change after the first `initial_count` needs an inverse change of its own."""
    successes = sorted((each for each in changes if each.has_succeeded), key=lambda each: each.end)
    for index, change in enumerate(successes[initial_count:]):
        latest_begin = change.end + history.clock_error
        has_inverse = index < len(inverse_changes) and inverse_changes[index].begin < latest_begin
        description = "a name is created or removed twice in a row"
        if not report.require(has_inverse, "exclusive creation", description, change):
            return
