"""The settled pool has exact counts and replicas, by its own audit and by a recount."""

from collections import Counter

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
        check_chunks(extents, state["status"]["replica_count"], report)
        check_totals(state, len({extent["hash"] for extent in extents}), report)
        check_copies(state["files"], report)


def check_chunks(extents, replica_count, report):
    counts = Counter(extent["hash"] for extent in extents)
    for chunk_hash, extent in {extent["hash"]: extent for extent in extents}.items():
        description = f"{counts[chunk_hash]} extents refer to {extent}"
        report.require(extent["reference_count"] == counts[chunk_hash], "exact counts", description)
        is_exact = len(extent["nodes"]) == len(set(extent["nodes"])) == replica_count
        is_exact = is_exact and len(set(extent["checksums"])) <= 1
        report.require(is_exact, "exact replicas", f"not {replica_count} equal copies: {extent}")


def check_totals(state, chunk_count, report):
    status = state["status"]
    totals = {**status, "copy_count": sum(node["chunk_count"] for node in status["nodes"])}
    for promise, field, expected in (
        ("exact counts", "inode_count", state["inode_count"]),
        ("exact counts", "prepared_reference_count", 0),
        ("space reclamation", "chunk_count", chunk_count),
        ("exact replicas", "copy_count", status["chunk_count"] * status["replica_count"]),
    ):
        description = f"{field} is {totals[field]}, expected {expected}"
        report.require(totals[field] == expected, promise, description)


def check_copies(files, report):
    for path in files:
        if f"{path}.copy" in files:
            original, copy = ([each["hash"] for each in files[path + end]] for end in ("", ".copy"))
            description = f"{path} and its copy have different chunks"
            report.require(original == copy, "deduplication", description)
