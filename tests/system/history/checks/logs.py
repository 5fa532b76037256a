"""A log has each confirmed append once and in order, and every read is a prefix of it."""

import itertools
import math

from history.checks.exclusion import may_have_yielded
from history.checks.report import group_by_path
from history.content import PAGE_SIZE, encode_record
from history.records import Operation


def check_logs(history, report):
    appends = group_by_path(each for each in history.by_kind["append"] if not each.is_refused)
    reads = group_by_path(history.list_successes("read_log"))
    for path in appends.keys() | reads.keys():
        path_reads = sorted(reads[path], key=lambda read: read.end)
        if not path_reads or not path_reads[-1].promise:
            details = {"ids": [], "remainder": None}
            path_reads.append(Operation("absent", "", path, promise="durability", details=details))
        appends_by_id = {append.details["id"]: append for append in appends[path]}
        observed_times = {}
        for read in path_reads:
            if check_records(read, appends_by_id, history, report):
                check_prefix(read, path_reads[-1], appends_by_id, report)
                check_completeness(read, appends_by_id, observed_times, history, report)
        check_order(path_reads[-1], appends_by_id, history, report)


def may_be_cut(append, size, read, timeline):
    """A failed append keeps the bytes that its short write has reported, unless its host fails."""
    has_host_failed = timeline.failures[append.host].overlaps(append.begin, read.end)
    min_size = 0 if has_host_failed or read.begin < append.end else get_written_size(append)
    return not append.has_succeeded and size >= min_size


def is_exported_by_eviction(append, latest_time, history):
    """True if an eviction before `latest_time` has moved the whole record to lost+found."""
    return any(
        (loss.host, loss.path) == (append.host, "evicted")
        and append.end < loss.end
        and loss.begin < latest_time
        and append.details["id"] in salvage.details.get("whole_ids", ())
        for loss, salvage in zip(history.journal_losses, history.by_kind["salvage"])
    )


def may_be_cut_by_crash(append, read, appends_by_id, history):
    """A crash may cut the last surviving write, unless it was durable or read by another host.

    So may an eviction, if the mount cannot tell where that call ends.
    """
    record_id, record_ids = append.details["id"], read.details["ids"]
    later_appends = map(appends_by_id.get, record_ids[record_ids.index(record_id) + 1 :])
    latest_crash_time = min(each.end for each in (read, *later_appends) if each)
    was_committed = any(
        other.host != append.host
        and record_id in other.details["ids"]
        and record_id not in other.details.get("cut_sizes", {})
        for other in history.list_successes("read_log")
    )
    has_crashed = history.timeline.crashes[append.host].overlaps(append.end, latest_crash_time)
    if append.details.get("is_divisible"):
        has_crashed = has_crashed or is_exported_by_eviction(append, latest_crash_time, history)
    return has_crashed and append.confirmed == math.inf and not was_committed


def is_cut_at_page_boundary(append, read, history):
    """An O_APPEND descriptor that has yielded divides its write as at an earlier size."""
    record_id, cut_sizes = append.details["id"], read.details["cut_sizes"]
    earlier_ids = read.details["ids"][: read.details["ids"].index(record_id)]
    sizes = (cut_sizes.get(each) or len(encode_record(each)) for each in earlier_ids)
    offsets = list(itertools.accumulate(sizes, initial=0))
    if not may_have_yielded(append, append.end, history):
        offsets = offsets[-1:]
    return any((offset + cut_sizes[record_id]) % PAGE_SIZE == 0 for offset in offsets)


def get_written_size(append):
    return append.details.get("partial_value", 0)


def check_records(read, appends_by_id, history, report):
    record_ids, remainder = read.details["ids"], read.details["remainder"]
    # Only a read that races with an append may end inside it.
    is_intact = not remainder or (remainder.startswith("truncated") and not read.promise)
    report.require(is_intact, "integrity", f"a log has a {remainder}", read)
    report.require(len(set(record_ids)) == len(record_ids), "appends", "a repeated record", read)
    for record_id, size in read.details.get("cut_sizes", {}).items():
        if append := appends_by_id.get(record_id):
            is_valid = may_be_cut(append, size, read, history.timeline)
            is_valid = is_valid or may_be_cut_by_crash(append, read, appends_by_id, history)
            is_valid = is_valid and is_cut_at_page_boundary(append, read, history)
            report.require(is_valid, "integrity", "a record is cut short", append, read)
    latest_begin = read.end + history.clock_error
    are_known = all(
        record_id in appends_by_id and appends_by_id[record_id].begin < latest_begin
        for record_id in record_ids
    )
    return report.require(are_known, "integrity", "a record that was never appended", read)


def check_prefix(read, final_read, appends_by_id, report):
    pairs = itertools.zip_longest(read.details["ids"], final_read.details["ids"])
    undone = [appends_by_id[seen] for seen, final in pairs if seen and seen != final]
    # A host sees its own unconfirmed appends, which its crash may undo.
    wrong = [each for each in undone if each.host != read.host or each.confirmed < math.inf]
    description = "a read is no prefix of the final log"
    report.require(not wrong, "appends", description, *wrong[:1], read, final_read)


def check_completeness(read, appends_by_id, observed_times, history, report):
    present_ids = set(read.details["ids"])
    for record_id, append in appends_by_id.items():
        is_present = record_id in present_ids
        if is_present and append.host != read.host:
            observed_times.setdefault(append, read.end)
        if not is_present or record_id == read.details["ids"][-1]:
            observed_time = observed_times.get(append, math.inf)
            if promise := history.timeline.find_promise(append, read, observed_time):
                if promise == "close-to-open" and read.details.get("was_open"):
                    promise = "open descriptors"
                report.require(is_present, promise, "a log lacks a record", append, read)


def check_order(final_read, appends_by_id, history, report):
    record_ids = final_read.details["ids"]
    sessions = set()
    for session, session_ids in itertools.groupby(record_ids, lambda each: each.split("/")[0]):
        append = appends_by_id.get(next(session_ids), final_read)
        is_exclusive = session not in sessions or may_have_yielded(append, append.end, history)
        description = "the appends of two open descriptors interleave"
        report.require(is_exclusive, "exclusive writes", description, append, final_read)
        sessions.add(session)
    for first, second in itertools.pairwise(filter(None, map(appends_by_id.get, record_ids))):
        is_ordered = first.begin < second.end + history.clock_error
        report.require(is_ordered, "appends", "a record precedes an earlier one", first, second)
