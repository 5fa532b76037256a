"""The settled pool has exact counts and replicas, by its own audit and by a recount."""

from collections import Counter

MIN_CODED_SIZE = 2048
FSCK_PROMISES = {
    "missing_chunks": "integrity",
    "corrupt_replicas": "exact replicas",
    "under_replicated_chunks": "exact replicas",
    "over_replicated_chunks": "exact replicas",
    "unchecked_chunks": "exact replicas",
    "unsettled_chunks": "exact replicas",
    "reference_count_mismatches": "exact counts",
    "namespace_errors": "exact counts",
}


def check_pool_states(history, report):
    for operation in history.by_kind["pool_state"]:
        state = operation.details
        for field, promise in FSCK_PROMISES.items():
            report.require(not state["fsck"][field], promise, f"fsck reports {state['fsck']}")
        extents = [extent for extents in state["files"].values() for extent in extents]
        check_chunks(extents, state["status"], report)
        check_totals(state, {extent["hash"]: extent for extent in extents}.values(), report)
        check_copies(state["files"], report)


def count_expected_fragments(extent, status):
    """Returns 0 for a chunk that must have whole copies."""
    if not status.get("erasure_code"):
        return 0
    has_fragments = any(index is not None for index in extent["fragments"])
    if not has_fragments and max(extent["stored_sizes"], default=0) < MIN_CODED_SIZE:
        return 0
    return sum(map(int, status["erasure_code"].split("+")))


def check_chunks(extents, status, report):
    replica_count = status["replica_count"]
    counts = Counter(extent["hash"] for extent in extents)
    for chunk_hash, extent in {extent["hash"]: extent for extent in extents}.items():
        description = f"{counts[chunk_hash]} extents refer to {extent}"
        report.require(extent["reference_count"] == counts[chunk_hash], "exact counts", description)
        if count := count_expected_fragments(extent, status):
            is_exact = extent["fragments"] == list(range(count)) and extent["has_parity"]
            is_exact = is_exact and len(set(extent["nodes"])) == count
            report.require(is_exact, "exact replicas", f"not {count} valid fragments: {extent}")
            continue
        is_exact = len(extent["nodes"]) == len(set(extent["nodes"])) == replica_count
        is_exact = is_exact and len(set(extent["checksums"])) <= 1
        report.require(is_exact, "exact replicas", f"not {replica_count} equal copies: {extent}")


def check_totals(state, chunks, report):
    status = state["status"]
    counts = (count_expected_fragments(chunk, status) for chunk in chunks)
    fragment_counts = [count for count in counts if count]
    copy_count = (status["chunk_count"] - len(fragment_counts)) * status["replica_count"]
    totals = {**status, "copy_count": sum(node["chunk_count"] for node in status["nodes"])}
    for promise, field, expected in (
        ("exact counts", "inode_count", state["inode_count"]),
        ("exact counts", "prepared_reference_count", 0),
        ("space reclamation", "chunk_count", len(chunks)),
        ("exact replicas", "copy_count", copy_count + sum(fragment_counts)),
    ):
        description = f"{field} is {totals[field]}, expected {expected}"
        report.require(totals[field] == expected, promise, description)


def check_copies(files, report):
    for path in files:
        if f"{path}.copy" in files:
            original, copy = ([each["hash"] for each in files[path + end]] for end in ("", ".copy"))
            description = f"{path} and its copy have different chunks"
            report.require(original == copy, "deduplication", description)
