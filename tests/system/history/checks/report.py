"""The input and the result of the checks."""

import math
from collections import Counter, defaultdict, namedtuple

from history.checks.reverted_files import derive_tree_changes
from history.checks.timeline import Timeline

PROMISES = (
    *("durability", "crash consistency", "visibility", "drain", "close-to-open", "monotonic reads"),
    *("integrity", "atomic publication", "open after unlink", "clones", "appends", "listings"),
    *("exclusive writes", "exclusive creation", "lock exclusion", "lock visibility"),
    *("inode numbers", "no spurious errors", "progress", "offline writes", "killed callers"),
    *("exact counts", "exact replicas", "space reclamation", "deduplication"),
    *("open descriptors", "directory moves", "salvage", "eviction", "full pool", "name order"),
)

Violation = namedtuple("Violation", "promise description operations")


def group_by_path(operations):
    groups = defaultdict(list)
    for operation in operations:
        groups[operation.path].append(operation)
    return groups


class History:
    """`clock_error` bounds the difference between the clocks of any two machines."""

    def __init__(self, operations, clock_error):
        self.operations = sorted(operations, key=lambda operation: operation.begin)
        self.clock_error = clock_error
        self.by_kind = defaultdict(list)
        for operation in self.operations:
            self.by_kind[operation.kind].append(operation)
        self.timeline = Timeline(self.by_kind["fault"], self.by_kind["drain"], clock_error)
        self._mark_unlinked_writes()
        self.journal_losses = {
            loss: self._revoke_confirmations(loss) for loss in self.by_kind["journal_loss"]
        }
        self._add_derived_changes()

    def _add_derived_changes(self):
        for loss, revoked_calls in self.journal_losses.items():
            calls = group_by_path(
                call
                for call in self.operations
                if call.host == loss.host and call.begin < loss.end and not call.is_refused
            )
            for tree_calls in calls.values() if loss.path == "evicted" else ():
                if any("target" in call.details and loss.begin < call.end for call in tree_calls):
                    changes = [each for each in tree_calls if each.kind != "scan_tree"]
                    self.operations += derive_tree_changes(changes, loss, revoked_calls)
        self.operations.sort(key=lambda operation: operation.begin)

    def _mark_unlinked_writes(self):
        """A host may unlink a file that it has open. No name then has to show the file's write."""
        calls = (each for each in self.operations if each.kind in ("create", "unlink"))
        changes = group_by_path(call for call in calls if call.writes and not call.is_refused)
        for write in (each for each in self.by_kind["write"] if each.path.startswith("frames/")):
            earlier = [
                call
                for call in changes[write.path]
                if call.host == write.host and call.begin < write.end
            ]
            open_time = max(call.begin for call in earlier if call.kind == "create")
            if any(call.kind == "unlink" and call.end > open_time for call in earlier):
                write.confirmed, write.details["is_unlinked"] = math.inf, True

    def _revoke_confirmations(self, loss):
        """Returns the confirmed calls that may be only in the journal which `loss` affects.

        They now count as unconfirmed, and it is left to check_salvages to find their data.
        """
        drains = (each for each in self.list_successes("drain") if each.host == loss.host)
        drain_time = max((drain.begin for drain in drains if drain.end < loss.begin), default=0)
        calls = [
            call
            for call in self.operations
            if call.host == loss.host and drain_time < call.confirmed < loss.end
        ]
        for call in calls:
            call.confirmed = math.inf
        return calls

    def list_successes(self, kind):
        return [operation for operation in self.by_kind[kind] if operation.has_succeeded]


class Report:
    def __init__(self):
        self.violations = []
        self.check_counts = Counter()

    def require(self, condition, promise, description, *operations):
        """Counts one check of `promise`. `description` states what a false `condition` means."""
        self.check_counts[promise] += 1
        if not condition:
            self.violations.append(Violation(promise, description, operations))
        return condition

    def list_unchecked_promises(self):
        return [promise for promise in PROMISES if not self.check_counts[promise]]

    def format_violations(self, example_count=2):
        lines, counts = [], Counter()
        for promise, description, operations in self.violations:
            label = f"{promise} ({operations[-1].kind})" if operations else promise
            counts[label] += 1
            if counts[label] <= example_count:
                lines += [f"{promise}: {description}", *(f"    {each}" for each in operations)]
        return "\n".join([*lines, f"violations: {dict(counts)}"])
