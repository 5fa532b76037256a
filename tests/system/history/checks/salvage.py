"""A confirmed write in an evicted or damaged journal is committed, exported, or reported lost."""

import re
from collections import defaultdict

DIGEST_PATTERN = re.compile(r"(?:100\d{3} \d+ \d+ )?(\d+:[0-9a-f]{8})")
SUFFIX_PATTERN = re.compile(r"(\.inode-\d+|\.incomplete)+$")


def extract_digest(value):
    """Returns the digest in a register's value, if that describes a regular file's content."""
    match = DIGEST_PATTERN.fullmatch(str(value))
    return match and match[1]


def list_interrupted_prefixes(path_writes, loss, history):
    """Returns the contents that the lost journal may hold after a part of a call that failed."""
    drains = (each for each in history.list_successes("drain") if each.host == loss.host)
    drain_time = max((drain.begin for drain in drains if drain.end < loss.begin), default=0)
    values = []
    for call, _ in path_writes:
        if call.error and call.host == loss.host and drain_time < call.end < loss.end:
            values += [call.details.get("partial_value"), *call.details.get("prefix_values", ())]
    return set(map(extract_digest, values)) - {None}


def get_path(key):
    """Only the scope of a tree starts with a digit."""
    scope, _, item = key.partition("|")
    if not scope[0].isdigit():
        return key.replace("|", "/")
    stage, *names = item.split("/")
    return "/".join([stage, scope, *names])


def check_salvages(history, report):
    writes = defaultdict(list)
    for call in history.operations if history.journal_losses else ():
        for key in () if call.is_refused else call.writes:
            writes[get_path(key)].append((call, call.writes[key]))
    final_reads = (read for read in history.list_successes("read_log") if read.promise)
    logged_ids = {record_id for read in final_reads for record_id in read.details["ids"]}
    for (loss, calls), salvage in zip(history.journal_losses.items(), history.by_kind["salvage"]):
        if not salvage.has_succeeded or loss.path == "outdated":
            continue
        incomplete_paths = check_exports(loss, salvage, writes, history, report)
        kept_ids = logged_ids.union(salvage.details["ids"])
        for append in (call for call in calls if call.kind == "append"):
            is_kept = append.details["id"] in kept_ids or append.path in incomplete_paths
            report.require(is_kept, "salvage", "an append is lost", append, loss, salvage)
        kept_digests = list_surviving_digests(history, loss, salvage)
        last_writes = {get_path(key): (call, key) for call in calls for key in call.writes}
        for path, (write, key) in last_writes.items():
            if extract_digest(write.writes[key]):
                paths, digests = list_possible_outcomes(
                    write, path, writes[path], loss, salvage, history
                )
                is_kept = None in digests or digests & kept_digests or paths & incomplete_paths
                report.require(is_kept, "salvage", f"{path} is lost", write, loss, salvage)


def is_created_after_eviction(write, path_writes, loss, history):
    """Another host can find such a file only if a new journal id, which exports nothing, has it."""
    ends = [each.end for each in history.by_kind["evict"] if loss.begin <= each.begin < loss.end]
    creations = [call for call, _ in path_writes if call.kind == "create"]
    return len(creations) == 1 and any(end < creations[0].end <= write.begin for end in ends)


def list_possible_outcomes(write, path, path_writes, loss, salvage, history):
    """Returns the paths and the digests that the file may have had last. None is a removal."""
    paths, digests = {path}, set()
    versions = {extract_digest(value) for _, value in path_writes}
    is_exported = any(digest in versions for _, digest in salvage.details["exports"])
    is_new = is_created_after_eviction(write, path_writes, loss, history)
    for call, value in path_writes:
        # An eviction keeps the version for the export, whatever other hosts do afterwards.
        is_retained = loss.path == "evicted" and not (is_new and value is None)
        deadline = loss.begin if call.host != loss.host and is_retained else loss.end
        if call.end < write.end or call.begin > deadline:
            continue
        if value is None and call.kind in ("rename", "publish_tree"):
            paths.update(map(get_path, call.writes))
        elif call.kind != "derived_change" or is_exported:  # A reverted file needs an export.
            digests.add(extract_digest(value))
    later_writes = [(call, value) for call, value in path_writes if call.begin >= write.end]
    prefixes = list_interrupted_prefixes(later_writes, loss, history)
    # Only an export proves that the prefix followed `write`, and not a reverted file.
    digests.update(digest for _, digest in salvage.details["exports"] if digest in prefixes)
    return paths, digests


def list_surviving_digests(history, loss, salvage):
    """Returns the contents that were exported, or that a read has shown to be committed."""
    values = {*salvage.details["digests"], *(digest for _, digest in salvage.details["exports"])}
    for call in history.operations:
        if call.host != loss.host or call.begin > loss.end:
            values.update(call.reads.values(), [call.details.get("unlinked_value")])
    return set(map(extract_digest, values))


def check_exports(loss, salvage, writes, history, report):
    """Returns the paths of the files that are logged as damaged, or marked as incomplete."""
    incomplete_paths = set(salvage.details["damaged_paths"] if loss.path == "damaged" else ())
    for name, digest in salvage.details["exports"]:
        path = SUFFIX_PATTERN.sub("", name)
        if ".incomplete" in name:
            incomplete_paths.add(path)
            report.require(loss.path == "damaged", "salvage", f"{name} lacks data", loss, salvage)
        elif digests := {extract_digest(value) for _, value in writes[path]} - {None}:
            digests |= list_interrupted_prefixes(writes[path], loss, history)
            description = f"the export {name} is {digest}, never written"
            report.require(digest in digests, "salvage", description, loss, salvage)
    return incomplete_paths
