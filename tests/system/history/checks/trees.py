"""A published tree is whole, and each tree ends as the result of a prefix of its changes."""

import math

from history.checks.report import group_by_path
from history.checks.reverted_files import list_states


def select_finished(values):
    return {(key, value) for key, value in values.items() if "|finished" in key}


def check_trees(history, report):
    scans = group_by_path(history.list_successes("scan_tree"))
    writes = (each for each in history.operations if each.writes and not each.is_refused)
    revoked_calls = {call for calls in history.journal_losses.values() for call in calls}
    for name, changes in group_by_path(writes).items():
        if f"{name}|building" not in changes[0].writes:
            continue
        for publication in (change for change in changes if change.kind == "publish_tree"):
            for scan in (scan for scan in scans[name] if scan.details["stayed_finished"]):
                difference = select_finished(publication.writes) ^ select_finished(scan.reads)
                description = f"a published tree differs in {sorted(difference)}"
                report.require(not difference, "atomic publication", description, publication, scan)
        # Each file of an evicted or damaged journal stops at a change of its own.
        if not revoked_calls.isdisjoint(changes):
            continue
        # The final reads scan only the trees that exist.
        final_scans = [scan for scan in scans[name] if scan.promise][-1:]
        final_state = final_scans[0].reads if final_scans else {}
        confirmed_count = sum(change.confirmed < math.inf for change in changes)
        is_prefix = final_state in list_states(changes)[confirmed_count:]
        description = f"tree {name} results from no prefix that has all confirmed changes"
        report.require(is_prefix, "crash consistency", description, changes[-1], *final_scans)
