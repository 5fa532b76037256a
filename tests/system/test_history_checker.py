"""The history checker accepts each correct history, and rejects it with a planted violation."""

import math
import stat

import pytest

from history.checks import check_history
from history.checks.pool import FSCK_PROMISES
from history.checks.report import PROMISES
from history.content import PAGE_SIZE, compute_digest, decode_log, decode_records
from history.content import describe_difference, encode_record
from history.heartbeats import merge_machines
from history.records import PRESENT, Operation
from history.workloads.rewrites import CONTENT, describe_wrong_reads
from history.workloads.trees import describe_path

CASES = []


def plant_violation(promise, correct_value, *planted_values):
    """Registers a function that builds a history from one value."""

    def register_cases(function):
        for index, planted_value in enumerate(planted_values):
            arguments = (promise, function, correct_value, planted_value)
            CASES.append(pytest.param(*arguments, id=f"{function.__name__}-{promise}-{index}"))
        return function

    return register_cases


def make_call(kind, host_index, begin, path="file", **fields):
    end = fields.setdefault("end", begin + 0.1)
    fields.setdefault("confirmed", math.inf if fields.get("error") else end)
    return Operation(kind, f"host-{host_index}", path, begin, **fields)


def make_write(host_index, begin, value, key="file", **fields):
    return make_call("pwrite", host_index, begin, writes={key: value}, **fields)


def make_read(host_index, begin, value, key="file", **fields):
    return make_call("read_name", host_index, begin, reads={key: value}, **fields)


def make_fault(kind, begin, end, target="host-0"):
    return Operation("fault", target, kind, begin, end)


def make_overwrite(key="file"):
    return [make_write(0, 0, "old", key), make_write(0, 1, "new", key)]


@plant_violation("durability", "new", "old", None)
@plant_violation("integrity", "unconfirmed", "unwritten", "refused", "future")
def build_power_cut(value):
    yield from make_overwrite()
    yield make_write(0, 2, "unconfirmed", confirmed=math.inf)
    yield make_fault("power_cut", 3, 4)
    yield make_write(1, 3, "refused", error="EBUSY")
    yield from (make_read(0, 5, value), make_write(1, 6, "future"))


@plant_violation("durability", "ENOTCONN", None)
def build_partial_write(error):
    yield make_write(0, 0, "whole", error=error, details={"partial_value": "first page"})
    yield from (make_fault("power_cut", 0, 1), make_read(0, 2, "first page"))


@plant_violation("durability", "ENOTCONN", None)
def build_prefix_of_copy(error):
    yield make_write(0, 0, "whole", error=error, details={"prefix_values": ["first", "second"]})
    yield from (make_fault("power_cut", 0, 1), make_read(0, 2, "second"))


@plant_violation("integrity", "ENOTCONN", "ENOSPC")
def build_prefix_of_refused_copy(error):
    yield make_write(0, 0, "whole", error=error, details={"prefix_values": ["first", "second"]})
    yield from (make_fault("power_cut", 0, 1), make_read(0, 2, "first"))


@plant_violation("killed callers", 2.05, 1)
def build_late_truncation(exit_time):
    yield from (make_fault("partition", 0, 4), make_call("kill_job", 0, 0.5, end=exit_time))
    yield make_call("rerun_job", 1, 2, details={"state": "finished"})
    yield make_call("scan_job", 2, 5, details={"state": ""})


@plant_violation("killed callers", 2.05, 1)
def build_late_directory_removal(exit_time):
    yield make_call("kill_job", 0, 0.5, end=exit_time)
    yield make_call("rerun_job", 0, 2, details={"conflict": "ENOENT"})


@plant_violation("killed callers", ("other", 4), ("file", 4), ("other", 6))
def build_rerun_during_eviction(case):
    prepared_path, end = case
    yield from (make_call("prepare_job", 1, 0, prepared_path), make_fault("eviction", 3, 5))
    yield make_call("rerun_job", 0, 2, end=end, details={"conflict": "ENOENT"})


@plant_violation("monotonic reads", "first page", None)
def build_observed_partial_write(value):
    yield make_write(0, 0, "whole", end=5, details={"partial_value": "first page"})
    yield from (make_read(1, 1, "first page"), make_read(2, 2, value))


@plant_violation("close-to-open", "new", "old", None)
def build_read_during_node_fault(value):
    return [*make_overwrite(), make_fault("partition", 0, 9, "node-0"), make_read(1, 1.11, value)]


@plant_violation("close-to-open", {"directory|name": PRESENT}, {})
def build_listing(reads):
    yield from make_overwrite("directory|name")
    yield make_call("read_names", 1, 2, scope="directory", reads=reads)


@plant_violation("visibility", 11, 11.2)
def build_stale_read_during_partition(partition_time):
    return [*make_overwrite(), make_fault("partition", partition_time, 20), make_read(1, 15, "old")]


@plant_violation("visibility", None, "timed out")
def build_drain(error):
    return [make_call("drain", 0, 0, error=error)]


@plant_violation("drain", make_call("drain", 1, 2), make_call("drain", 0, 2))
@plant_violation("monotonic reads", make_read(0, 2, "new"), make_read(2, 2, "new"))
def build_stale_read_after_commit(call):
    return [*make_overwrite(), call, make_fault("pause", 3, 9), make_read(1, 5, "old")]


@plant_violation("lock visibility", None, "lock visibility")
@plant_violation("exclusive writes", None, "exclusive writes")
def build_stale_read_by_next_holder(promise):
    return [*make_overwrite(), make_fault("kill", 2, 9), make_read(1, 5, "old", promise=promise)]


@plant_violation("exclusive writes", ("hold_ownership", 6), ("hold_ownership", 4))
@plant_violation("exclusive writes", ("take_ownership", 4.95), ("take_ownership", 4))
@plant_violation("lock exclusion", ("hold_lock", 6), ("hold_lock", 0.5), ("hold_lock", 4))
def build_dead_holder(grant):
    for kind in ("hold_ownership", "hold_lock"):
        yield make_call(kind, 0, 0, end=2, error="ENOTCONN")
    yield from (make_fault("power_cut", 1, 5.5), make_call("mount", 0, 5))
    yield make_call(grant[0], 1, grant[1])


@plant_violation("exclusive writes", ("evict", []), ("mount", ["*"]))
@plant_violation("exclusive writes", ("mount", ["other"]), ("mount", ["file"]))
def build_owner_without_its_journal(step):
    yield make_call("hold_ownership", 0, 0, end=2, error="ENOTCONN")
    yield from (make_fault("kill", 1, 4), make_call("take_ownership", 1, 5))
    yield make_call(step[0], 0, 3, details={"locked_paths": step[1]})


@plant_violation("exclusive writes", "disk_error", "kill")
def build_owner_whose_write_fails(fault_kind):
    """A mount that still runs gets the close, and may then release the file."""
    yield make_call("hold_ownership", 0, 0, end=2, error="EIO")
    yield from (make_fault(fault_kind, 1, 4), make_call("take_ownership", 1, 3))


@plant_violation("lock exclusion", True, False)
def build_shared_lock(is_shared):
    yield make_call("hold_lock", 0, 0, end=2, details={"is_shared": True})
    yield make_call("hold_lock", 1, 1, details={"is_shared": is_shared})


@plant_violation("exclusive creation", "EBUSY", None)
def build_concurrent_creations(error):
    yield make_write(0, 0, "first", "directory|exclusive")
    yield make_write(1, 0.01, "second", "directory|exclusive", end=1, error=error)


def make_log(final_ids="a/0 a/1 b/0 c/0", early_ids="a/0 a/1 b/0", remainder=None):
    for host_index, begin, record_id in ((0, 0, "a/0"), (0, 1, "a/1"), (0, 5, "c/0")):
        yield make_call("append", host_index, begin, details={"id": record_id})
    yield make_call("append", 1, 0, end=2, details={"id": "b/0"})
    yield make_call("read_log", 2, 3, details={"ids": early_ids.split(), "remainder": None})
    details = {"ids": final_ids.split(), "remainder": remainder}
    yield make_call("read_log", 2, 9, promise="durability", details=details)


@plant_violation("durability", {}, {"final_ids": "a/0 a/1 b/0"})
@plant_violation("close-to-open", {}, {"early_ids": "a/0 a/1"})
@plant_violation("exclusive writes", {}, {"final_ids": "a/0 b/0 a/1 c/0"})
@plant_violation("appends", {}, {"early_ids": "b/0 a/0 a/1"}, {"final_ids": "a/0 a/1 b/0 c/0 c/0"})
@plant_violation("appends", {}, {"early_ids": "a/1 a/0 b/0", "final_ids": "a/1 a/0 b/0 c/0"})
@plant_violation("integrity", {}, {"remainder": "truncated"}, {"early_ids": "a/0 a/1 b/0 c/0"})
def build_log(options):
    return make_log(**options)


@plant_violation("exclusive writes", (True, True), (True, False), (False, True))
def build_overlapping_appenders(append_modes):
    for index, has_append_mode in enumerate(append_modes):
        details = {"has_append_mode": has_append_mode, "open_time": index}
        yield make_call("open", index, index, details=details)
        yield make_call("hold_ownership", index, index + 0.5, end=3, details=details)


@plant_violation("exclusive writes", (True, True), (True, False), (False, True))
def build_interleaved_appends(append_modes):
    record_ids = ["a/0", "b/0", "a/1"]
    for index, record_id in enumerate(record_ids):
        details = {"id": record_id, "has_append_mode": append_modes[index % 2], "open_time": 0}
        yield make_call("append", index % 2, index, details=details)
    details = {"ids": record_ids, "remainder": None}
    yield make_call("read_log", 2, 9, promise="durability", details=details)


@plant_violation("integrity", "ENOTCONN", None)
def build_append_of_one_page(error):
    yield make_fault("kill", 1, 2)
    for begin, record_id in enumerate(["a/0~2", "b/0~1", "c/0~2"]):
        details = {"id": record_id}
        yield make_call("append", 0, begin, details=details, error=error if begin == 1 else None)
    size = math.ceil(len(encode_record("a/0~2")) / PAGE_SIZE) * PAGE_SIZE
    content = (encode_record("a/0~2") + encode_record("b/0~1"))[:size] + encode_record("c/0~2")
    yield make_call("read_log", 1, 9, promise="durability", details=decode_log(content, True))


@plant_violation("integrity", (True, 0, 1), (False, 0, 1), (True, 64, 1), (True, 0, 0))
def build_append_at_outdated_size(case):
    has_append_mode, missing_size, second_host = case
    record_ids = ["a/0~2", "b/0~4", "c/0~1", "d/0~2"]
    yield make_fault("kill", 2, 3)
    for begin, record_id in enumerate(record_ids):
        details = {"id": record_id, "has_append_mode": has_append_mode, "open_time": 0}
        host = second_host if begin == 1 else 0
        yield make_call("append", host, begin, details=details, error="EIO" if begin == 2 else None)
    records = list(map(encode_record, record_ids))
    records[2] = records[2][: -len(records[0]) % PAGE_SIZE - missing_size]
    details = decode_log(b"".join(records), True)
    yield make_call("read_log", 1, 9, promise="durability", details=details)


@plant_violation("open descriptors", ["a/0"], [])
def build_followed_log(record_ids):
    yield from make_log()
    details = {"ids": record_ids, "remainder": None, "was_open": True}
    yield make_call("read_log", 2, 0.5, details=details)


@plant_violation("integrity", [11, 22], [22, 11], [11, 0], [1, 12], [11])
def build_mixed_read(checksums):
    """Checksum 0 stands for zeros, which were right once."""
    for begin, pages in enumerate([[1, 0], [11, 12], [21, 22]]):
        yield make_write(0, begin, str(pages), details={"pages": pages, "size": len(pages)})
    yield make_call("read_pages", 1, 2, details={"pages": checksums, "size": len(checksums)})


@plant_violation("integrity", 2, 1.5)
def build_mixed_read_of_copy(copy_time):
    """Checksum 7 stands for a page that has only the start of its copied bytes."""
    yield make_write(0, 0, "old", details={"pages": [1], "size": 1})
    details = {"pages": [2], "size": 1, "prefix_pages": [[0, 7]]}
    yield make_write(0, copy_time, "new", details=details)
    yield make_call("read_pages", 1, 2, details={"pages": [7], "size": 1})


@plant_violation("integrity", b"da", b"da\0\0", b"data!")
def build_read_during_truncation(data):
    details = {"difference": describe_difference(data, b"data", 0)}
    return [make_call("read_rewritten", 0, 0, details=details)]


@plant_violation("integrity", (0, 2), (1, 2), (0, 3))
def build_link_count_of_zero(read):
    yield from make_overwrite()
    yield make_write(0, 2, None, details={"unlinked_value": "no link"}, error="ENOTCONN")
    yield from (make_fault("kill", 2, 2.5), make_read(*read, "no link"))


@plant_violation("integrity", (0, 2, "file"), (1, 2, "file"), (0, 3, "file"), (0, 2, "other"))
def build_lowered_link_count(case):
    *read, target = case
    yield from make_overwrite()
    details = {"lowered_value": "one link", "target": target}
    yield make_write(0, 2, None, details=details, error="ENOTCONN")
    yield from (make_fault("kill", 2, 2.5), make_read(*read, "one link"))


@plant_violation("close-to-open", (0.5, "partial"), (1.5, "partial"), (1.5, None))
@plant_violation("close-to-open", (2.5, "partial"), (3.5, "partial"), (3.5, PRESENT))
def build_extracted_and_removed_tree(read):
    for host_index, begin, value in ((0, 0, "whole"), (1, 2, None)):
        details = {"partial_value": "partial"}
        yield make_write(host_index, begin, value, end=begin + 1, details=details)
    yield make_read(2, *read)


@plant_violation("durability", "ENOTCONN", None)
def build_removal_of_hot_directory(error):
    yield from (make_write(0, 0, "frame", "frames/1|a", error=error), make_fault("kill", 0, 9))
    yield make_call("rmdir", 1, 1, scope="frames/1", promise="durability")


@plant_violation("exclusive creation", {}, {"frames/1|a": None})
def build_concurrent_removals(writes):
    yield from (make_write(0, 0, "frame", "frames/1|a"), make_write(1, 1, None, "frames/1|a"))
    yield make_call("unlink", 2, 1, writes=writes)


@plant_violation("close-to-open", 0, 1)
def build_write_after_unlink(host_index):
    for begin, kind, value in ((0, "create", "empty"), (1, "unlink", None), (2, "write", "frame")):
        host = host_index if kind == "unlink" else 0
        yield make_call(kind, host, begin, "frames/1/a", writes={"frames/1|a": value})
    yield make_read(2, 3, None, "frames/1|a")


@plant_violation("monotonic reads", PRESENT, "frame")
def build_listing_of_uncommitted_file(value):
    yield from (make_write(0, 0, "empty"), make_call("write", 0, 1, writes={"file": "frame"}))
    yield from (make_read(1, 2, value), make_fault("kill", 3, 9), make_read(1, 5, "empty"))


@plant_violation("directory moves", ["a", "b"], [], ["a", "a", "b"])
def build_moved_directories(names):
    return [make_call("scan_moves", 0, 0, details={"names": names, "expected_names": ["a", "b"]})]


OLD_DIGEST, NEW_DIGEST = compute_digest(b"old"), compute_digest(b"new")


@plant_violation("salvage", {}, {"exports": []}, {"exports": [["file", OLD_DIGEST]]}, {"ids": []})
@plant_violation("salvage", {}, {"exports": [["file", NEW_DIGEST], ["file.inode-7", "other"]]})
@plant_violation("salvage", {"exports": [], "digests": [NEW_DIGEST]}, {"exports": []})
@plant_violation(
    "salvage",
    {"exports": [["file.incomplete", "other"]], "cause": "damaged"},
    {"exports": [["file.incomplete", "other"]]},
    {"exports": [["file", "other"]], "cause": "damaged"},
)
@plant_violation(
    "salvage",
    {"exports": [], "cause": "damaged", "damaged_paths": ["file"]},
    {"exports": [], "cause": "damaged"},
)
@plant_violation("durability", {}, {"final_value": None})
def build_journal_loss(changes):
    yield from (make_write(0, 0, OLD_DIGEST), make_call("drain", 0, 1))
    yield from (make_write(0, 2, NEW_DIGEST), make_call("append", 0, 2, details={"id": "a/0"}))
    yield make_fault("power_cut", 3, 6)
    yield make_call("journal_loss", 0, 4, changes.get("cause", "evicted"))
    details = {"exports": [["file", NEW_DIGEST]], "ids": ["a/0"], "digests": [OLD_DIGEST]}
    yield make_call("salvage", 0, 5, details={"damaged_paths": []} | details | changes)
    yield make_read(1, 30, changes.get("final_value", OLD_DIGEST), promise="durability")


PREFIX_DIGEST = compute_digest(b"a prefix of the last call")


@plant_violation("salvage", (PREFIX_DIGEST, "ENOTCONN"), (PREFIX_DIGEST, None))
@plant_violation("salvage", (PREFIX_DIGEST, "ENOTCONN"), (OLD_DIGEST, "ENOTCONN"))
@plant_violation("salvage", (PREFIX_DIGEST, "ENOTCONN"), (compute_digest(b"other"), "ENOTCONN"))
def build_export_of_interrupted_call(case):
    exported_digest, error = case
    yield from (make_write(0, 0, OLD_DIGEST), make_call("drain", 0, 1))
    yield make_write(0, 2, NEW_DIGEST)
    details = {"prefix_values": [PREFIX_DIGEST]}
    yield make_write(0, 2.5, compute_digest(b"last call"), end=3.1, error=error, details=details)
    yield from (make_fault("power_cut", 3, 6), make_call("journal_loss", 0, 4, "evicted"))
    details = {"exports": [["file", exported_digest]], "ids": [], "digests": [OLD_DIGEST]}
    yield make_call("salvage", 0, 5, details={"damaged_paths": []} | details)


@plant_violation("close-to-open", "successor", "evicted")
def build_replay_after_eviction(value):
    yield from (make_write(0, 0, "evicted"), make_fault("power_cut", 1, 4))
    yield from (make_call("journal_loss", 0, 2, "evicted"), make_write(1, 3, "successor"))
    yield make_read(2, 5, value)


@plant_violation("eviction", 1, 11, math.inf)
def build_successor_of_evicted_host(end):
    return [make_call("take_over", 1, 0, end=end)]


@plant_violation("full pool", ("write", 1), ("write", 9), ("unlink", 1), ("read_name", 1))
def build_refusal_in_full_pool(call):
    return [make_call("full_pool", 0, 0, end=2), make_call(call[0], 1, call[1], error="ENOSPC")]


BUILDING = {"tree|building": "directory", "tree|building/1": "data"}
FINISHED = {"tree|finished": "directory", "tree|finished/1": "data"}


@plant_violation("atomic publication", FINISHED, {"tree|finished": "directory"})
@plant_violation("crash consistency", BUILDING, {}, {**BUILDING, **FINISHED})
def build_power_cut_during_rename(reads):
    yield make_call("mkdir", 0, 0, "tree", writes=BUILDING)
    writes = {**dict.fromkeys(BUILDING), **FINISHED}
    yield make_call("publish_tree", 0, 1, "tree", writes=writes, error="ENOTCONN")
    yield make_fault("power_cut", 1, 2)
    fields = {"promise": "durability", "details": {"stayed_finished": "tree|finished" in reads}}
    yield make_call("scan_tree", 1, 3, "tree", scope="tree", reads=reads, **fields)


TREE_RECORD_ID = "tree~2"
TREE_RECORD = encode_record(TREE_RECORD_ID)
COMMITTED_RECORD_ID = "committed~2"
COMMITTED_RECORD = encode_record(COMMITTED_RECORD_ID)


def describe_file(content, mode=0o666, link_count=1):
    return describe_path(stat.S_IFREG | mode, link_count, len(content), content)


def make_running_eviction(exports):
    yield from (make_fault("eviction", 3, 6), make_call("journal_loss", 0, 3, "evicted", end=6))
    details = {"exports": exports, "ids": [], "digests": [], "damaged_paths": []}
    yield make_call("salvage", 0, 7, details=details)


@plant_violation("integrity", {}, {"drain_time": 2}, {"time": 2}, {"content": bytes(9)})
@plant_violation(
    "integrity",
    {"size": 40, "content": TREE_RECORD[:40], "mode": 0o666},
    {"size": 40, "content": COMMITTED_RECORD[:40]},
)
@plant_violation("integrity", {}, {"mode": 0o600}, {"link_count": 3})
def build_change_of_reverted_file(changes):
    def make_change(kind, begin, value, keys=("tree|1", "tree|2"), **details):
        return make_call(kind, 0, begin, "tree", writes=dict.fromkeys(keys, value), details=details)

    begin, size = changes.get("time", 4), changes.get("size", 0)
    yield make_change("write", 0, describe_file(COMMITTED_RECORD, 0o640, 2), id=COMMITTED_RECORD_ID)
    yield make_call("drain", 0, changes.get("drain_time", 0.5))
    yield make_change("write", 1, describe_file(TREE_RECORD, 0o640, 2), id=TREE_RECORD_ID)
    value = describe_file(TREE_RECORD, link_count=2)
    yield make_change("chmod", 1.5, value, target="tree|1", argument=0o666)
    value = describe_file(TREE_RECORD[:size], link_count=2)
    yield make_change("truncate", begin, value, target="tree|1", argument=size)
    writes = {"tree|1": describe_file(TREE_RECORD[:size]), "tree|2": None}
    yield make_call("unlink", 0, 4.2, "tree", writes=writes, details={"target": "tree|2"})
    yield from make_running_eviction([["tree/1", compute_digest(TREE_RECORD)]])
    fields = {"content": bytes(size), "mode": 0o640, "link_count": 1}
    fields = {name: changes.get(name, default) for name, default in fields.items()}
    yield make_read(1, 30, describe_file(**fields), "tree|1")


@plant_violation("salvage", [["tree/1", compute_digest(TREE_RECORD)]], [])
def build_removal_of_link_to_reverted_file(exports):
    for begin, record_id in enumerate([COMMITTED_RECORD_ID, TREE_RECORD_ID]):
        value = describe_file(encode_record(record_id), link_count=2)
        writes = dict.fromkeys(["tree|1", "tree|2"], value)
        yield make_call("write", 0, begin, "tree", writes=writes, details={"id": record_id})
    yield make_call("drain", 0, 0.5)
    writes = {"tree|1": describe_file(TREE_RECORD), "tree|2": None}
    yield make_call("unlink", 0, 4, "tree", writes=writes, details={"target": "tree|2"})
    yield from make_running_eviction(exports)
    yield make_read(1, 30, describe_file(COMMITTED_RECORD), "tree|1")


@plant_violation("integrity", [], [(CONTENT[2:5] + bytes(5), 2)])
def build_truncation_of_reverted_rewrite(wrong_reads):
    yield from make_running_eviction([["file", compute_digest(CONTENT)]])
    yield make_call("truncate", 0, 4, details={"argument": 10})
    yield make_call("read_rewritten", 1, 30, details=describe_wrong_reads(wrong_reads))


@plant_violation("salvage", (4, None), (2.9, None), (4, "EBUSY"))
def build_removal_of_file_created_after_eviction(case):
    creation_end, error = case
    yield from (*make_running_eviction([]), make_call("evict", 0, 3))
    yield make_call("create", 0, 2, end=creation_end, writes={"file": compute_digest(b"")})
    yield make_write(0, 4.1, NEW_DIGEST)
    yield make_call("unlink", 1, 4.3, writes={"file": None}, error=error)


@plant_violation("killed callers", (0, 0), (0, 2), (1, 0))
def build_rerun_in_discarded_directory(case):
    creator, drain_time = case
    yield from (make_call("drain", 0, drain_time), make_call("prepare_job", creator, 1))
    yield from make_running_eviction([])
    yield make_call("rerun_job", 0, 2.5, end=4, details={"conflict": "ENOENT"})


@plant_violation("killed callers", ("rmdir", 0), ("unlink", 0), ("rmdir", 2))
def build_rerun_after_removal(case):
    call, host_index = case
    yield make_call("prepare_job", 1, 0)
    yield from (make_call("kill_job", 1, 1, details={"call": call}), *make_running_eviction([]))
    yield make_call("rerun_job", host_index, 2.5, end=4, details={"conflict": "ENOENT"})


@plant_violation("atomic publication", ("read_published", None), ("read_published", 0))
@plant_violation("open after unlink", ("read_retained", None), ("read_retained", -1))
@plant_violation("clones", ("read_published", None), ("read_published", 4096))
def build_published_read(read):
    record_ids, remainder = decode_records(encode_record("clone-a~1")[: read[1]])
    return [make_call(read[0], 0, 0, details={"ids": record_ids, "remainder": remainder})]


@plant_violation("listings", {}, {"permanent": 0}, {"permanent": 2})
def build_permanent_entries(wrong_counts):
    return [make_call("read_listing", 0, 0, details={"wrong_counts": wrong_counts})]


@plant_violation("listings", [], ["frame"])
def build_repeated_entries(names):
    return [make_call("read_directory", 0, 0, details={"repeated_names": names})]


@plant_violation("name order", ["0", "1"], ["0"], None)
def build_marked_sequence(names):
    yield from (make_call("change_sequence", 0, begin, "job") for begin in range(3))
    details = {"names": names, "expected_names": ["0", "1"]}
    yield make_call("read_sequence", 1, 3, "job", details=details)


@plant_violation("inode numbers", 8, 7)
def build_replaced_inode(inode):
    yield from make_overwrite()
    yield make_read(1, 0.5, "old", details={"inode": 7})
    yield make_read(1, 2, "new", details={"inode": inode})


@plant_violation("no spurious errors", None, "EIO", "EBUSY", "ESTALE", "ENOTCONN")
def build_failed_read(error):
    return [make_fault("kill", 0, 5), make_call("read_name", 1, 1, error=error)]


@plant_violation("no spurious errors", ("EBUSY", 1), ("EBUSY", 0.01), ("ESTALE", 1))
def build_failed_change(result):
    return [make_fault("pause", 0, 1), make_call("unlink", 0, 0, error=result[0], end=result[1])]


@plant_violation("no spurious errors", "tree", "other tree")
def build_stale_removal(removed_path):
    yield from (make_fault("partition", 0, 5), make_call("rm", 1, 1, removed_path))
    yield make_call("rm", 0, 0, "tree", error="ESTALE", end=6)


@plant_violation("no spurious errors", {}, {"host": 1}, {"end": 2.5}, {"end": 6})
@plant_violation("no spurious errors", {}, {"drain_time": 1.5}, {"key": "tree|10"}, {"creator": 1})
@plant_violation("no spurious errors", {"kind": "tar"}, {"kind": "tar", "end": 6})
def build_missing_name_during_eviction(changes):
    fields = {"kind": "unlink", "host": 0, "end": 4, "key": "tree|1/2"} | changes
    yield make_call("drain", 0, changes.get("drain_time", 0))
    yield make_call("mkdir", changes.get("creator", 0), 1, writes={"tree|1": "directory"})
    yield from (make_fault("eviction", 3, 5), make_call("journal_loss", 0, 3, "evicted", end=5))
    result = {"end": fields["end"], "error": "ENOENT", "writes": {fields["key"]: None}}
    yield make_call(fields["kind"], fields["host"], 2, **result)


@plant_violation("no spurious errors", "tree|1", "tree|2")
def build_failed_truncation_during_eviction(key):
    yield from (make_fault("eviction", 3, 5), make_call("journal_loss", 0, 3, "evicted", end=5))
    yield make_call("create", 0, 1, writes={"tree|1": "empty"})
    yield make_call("truncate", 0, 4, error="ENOENT", details={"keys": [key]})


@plant_violation("no spurious errors", "temporary", "other")
def build_missing_source_during_eviction(source):
    yield from (make_fault("eviction", 3, 5), make_call("journal_loss", 0, 3, "evicted", end=5))
    yield make_call("open", 0, 1, "temporary")
    yield make_call("publish_file", 0, 4, error="ENOENT", details={"source": source})


@plant_violation("integrity", PAGE_SIZE, 2 * PAGE_SIZE)
def build_short_append(written_size):
    yield make_call("full_pool", 0, 0)
    details = {"id": "record", "partial_value": written_size}
    yield make_call("append", 0, 0, error="ENOSPC", details=details)
    details = {"ids": ["record"], "remainder": None, "cut_sizes": {"record": PAGE_SIZE}}
    yield make_call("read_log", 1, 20, promise="durability", details=details)


@plant_violation("integrity", {}, {"confirmed": 1.5}, {"fault": "pause"}, {"target": "host-1"})
@plant_violation("integrity", {}, {"next_append_time": 1.5}, {"reader": 1})
def build_append_cut_by_crash(changes):
    confirmed = changes.get("confirmed", math.inf)
    yield make_call("append", 0, 1, confirmed=confirmed, details={"id": "a/0"})
    details = {"ids": ["a/0"], "remainder": None}
    yield make_call("read_log", changes.get("reader", 0), 1.2, details=details)
    yield make_fault(changes.get("fault", "power_cut"), 2, 3, changes.get("target", "host-0"))
    yield make_call("append", 0, changes.get("next_append_time", 4), details={"id": "b/0"})
    details = {"ids": ["a/0", "b/0"], "remainder": None, "cut_sizes": {"a/0": PAGE_SIZE}}
    yield make_call("read_log", 1, 20, promise="durability", details=details)


@plant_violation("integrity", {}, {"whole_ids": []}, {"evicted_host": 1}, {"is_divisible": False})
def build_append_cut_by_eviction(changes):
    host = changes.get("evicted_host", 0)
    details = {"id": "a/0", "is_divisible": changes.get("is_divisible", True)}
    yield make_call("append", 0, 1, confirmed=math.inf, details=details)
    yield make_call("journal_loss", host, 3, "evicted", end=6)
    details = {"exports": [], "ids": ["a/0"], "digests": [], "damaged_paths": []}
    yield make_call("salvage", host, 7, details=details | {"whole_ids": ["a/0"]} | changes)
    details = {"ids": ["a/0"], "remainder": None, "cut_sizes": {"a/0": PAGE_SIZE}}
    yield make_call("read_log", 1, 20, promise="durability", details=details)


@plant_violation("no spurious errors", {}, {"modes": (True, False)}, {"modes": (False, True)})
@plant_violation("no spurious errors", {}, {"fault_end": 1}, {"target": "host-0"}, {"end": 5.4})
def build_append_timeout_after_yielding(changes):
    modes = changes.get("modes", (True, True))
    own_details, other_details = ({"has_append_mode": mode, "open_time": 5} for mode in modes)
    yield make_fault("partition", 0, changes.get("fault_end", 9), changes.get("target", "node-0"))
    end = changes.get("end", 6)
    yield make_call("hold_ownership", 0, 5, end=end, error="EBUSY", details=own_details)
    yield make_call("open", 1, 5.2, details=other_details)


@plant_violation("progress", 3, 12, math.inf)
def build_read_of_dead_owner(end):
    return [make_fault("kill", 0, 50), make_call("read_name", 1, 1, end=end)]


@plant_violation("progress", {}, {"peer": "node-0"})
def build_read_during_partition(details):
    fault = Operation("fault", "host-0", "partition", 0, 20, details=details)
    return [fault, make_call("read_name", 0, 1, end=20)]


@plant_violation("progress", 1, 11)
def build_long_stream(seconds):
    return [make_call("scan_stream", 0, 0, end=70, details={"longest_read_seconds": seconds})]


@plant_violation("offline writes", 0.6, 5)
def build_offline_sync(end):
    return [make_fault("partition", 0, 5), make_call("fsync", 0, 0.5, end=end)]


@plant_violation("exact counts", {}, {"reference_count": 3}, {"inode_count": 4})
@plant_violation("exact counts", {}, {"prepared_reference_count": 1}, {"namespace_errors": 1})
@plant_violation("exact replicas", {}, {"nodes": "a"}, {"nodes": "aa"}, {"nodes": "abc"})
@plant_violation("exact replicas", {}, {"checksums": [1, 2]}, {"copy_count": 3})
@plant_violation("integrity", {}, {"missing_chunks": 1})
@plant_violation("space reclamation", {}, {"chunk_count": 2})
@plant_violation("deduplication", {}, {"hash": "other"})
def build_pool_state(changes):
    extent = {"hash": "same", "reference_count": 2, "nodes": "ab", "checksums": [1, 1]}
    status = {"replica_count": 2, "inode_count": 3, "prepared_reference_count": 0, "chunk_count": 1}
    details = {
        "inode_count": 3,
        "fsck": dict.fromkeys(FSCK_PROMISES, 0) | changes,
        "status": status | changes | {"nodes": [{"chunk_count": changes.get("copy_count", 2)}]},
        "files": {"/image": [extent], "/image.copy": [extent | changes]},
    }
    return [make_call("pool_state", 0, 0, details=details)]


@plant_violation("exact replicas", {}, {"fragments": [0, 1, 1]}, {"nodes": "abb"})
@plant_violation("exact replicas", {}, {"has_parity": False}, {"copy_count": 2})
@plant_violation("exact replicas", {}, {"fragments": [None, None], "nodes": "ab", "copy_count": 2})
def build_coded_pool_state(changes):
    extent = {"nodes": "abc", "fragments": [0, 1, 2], "has_parity": True, "stored_sizes": [2048]}
    return build_pool_state({"erasure_code": "2+1", "copy_count": 3} | extent | changes)


@pytest.mark.parametrize("promise, build_history, correct_value, planted_value", CASES)
def test_rejects_only_the_planted_violation(promise, build_history, correct_value, planted_value):
    assert check_history(build_history(correct_value)).violations == []
    violations = check_history(build_history(planted_value)).violations
    assert promise in [violation.promise for violation in violations]


def test_each_promise_has_a_planted_violation():
    assert {case.values[0] for case in CASES} == set(PROMISES)


def test_records_reveal_truncation_and_damage():
    content = bytearray(encode_record("a~2") + encode_record("b~1"))
    assert decode_records(content) == (["a~2", "b~1"], None)
    assert decode_records(content[:-1])[1].startswith("truncated record b~1")
    content[-1] ^= 1
    assert decode_records(content)[1].startswith("corrupt record b~1")
    assert decode_records(bytes(100))[1].startswith("corrupt header")


@pytest.mark.parametrize("read_time, is_accepted", [(1.11, False), (6, True)])
def test_heartbeats_align_clocks_and_reveal_faults(read_time, is_accepted):
    offsets = {"host-0": 0, "host-1": -0.5, "node-0": 3, "node-1": 0, "node-2": 0}
    outages = {"node-0": range(5, 20), "host-0": range(50, 80)}
    history = [*make_overwrite(), make_read(1, read_time + offsets["host-1"], "old")]
    history += [
        Operation("heartbeat", receiver, sender, tick / 10 + offsets[sender], tick / 10 + delay)
        for tick in range(300)
        for sender in offsets
        for receiver, delay in ((name, offset + 0.001) for name, offset in offsets.items())
        if tick not in outages.get(sender, ()) and tick not in outages.get(receiver, ())
    ]
    operations, clock_error = merge_machines(history)
    assert clock_error == pytest.approx(0.001)
    assert [each.host for each in operations if each.kind == "fault"] == list(outages)
    assert (not check_history(operations, clock_error).violations) == is_accepted
