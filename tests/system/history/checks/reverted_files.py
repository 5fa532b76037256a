"""An eviction reverts files to their committed versions, to which later calls by path then apply.

The workloads cannot notice that between two calls, so the checker derives those calls' results.
"""

from history.content import compute_digest, encode_record
from history.records import Operation


def list_states(changes):
    """Returns the values of a tree's paths before each of `changes`, and after the last."""
    states = [{}]
    for change in changes:
        values = {**states[-1], **change.writes}
        states.append({key: value for key, value in values.items() if value is not None})
    return states


def apply_change(change, state, contents):
    """Changes one existing file of `state`, and returns the writes and the details of that.

    `contents` maps digests to bytes. The hard links of a file are the keys with an equal value.
    """
    key = change.details["target"]
    if key not in state:
        return {}, {}
    mode, link_count, size, digest = state[key].split()
    is_removal = change.kind in ("unlink", "rename")
    if is_removal:
        link_count = int(link_count) - 1
    elif change.kind == "chmod":
        mode = f"100{change.details['argument']:03o}"
    else:
        size = change.details["argument"]
        content = contents[digest][:size].ljust(size, b"\0")
        contents[digest := compute_digest(content)] = content
    value = f"{mode} {link_count} {size} {digest}"
    writes = {each: value for each in state if state[each] == state[key]}
    state.update(writes)
    if is_removal:
        del state[key]
        writes[key] = change.writes.get(key)
    return writes, {"unlinked_value": value} if link_count == 0 else {}


def derive_tree_changes(changes, eviction, revoked_calls):
    """Yields an unconfirmed write for each other result that one tree's `changes` can have."""
    records = [encode_record(each.details["id"]) for each in changes if "id" in each.details]
    contents = {compute_digest(content): content for content in [b"", *records]}
    revoked_states, reverted_states = [], []
    for change, state in zip(changes, list_states(changes)):
        if "target" in change.details and eviction.begin < change.end:
            reverted_states += map(dict, revoked_states)
            results = [apply_change(change, each, contents) for each in reverted_states]
            for index, (writes, details) in enumerate(results):
                if writes and results.index((writes, details)) == index:
                    if writes != change.writes or not details.items() <= change.details.items():
                        fields = {"end": change.end, "writes": writes, "details": details}
                        yield Operation("derived_change", change.host, "", change.begin, **fields)
        if change in revoked_calls:
            revoked_states.append(state)


def is_extended_by_truncation(read, history):
    """Returns whether the zeros that `read` has met in a rewritten file are right.

    That needs an eviction that has exported the whole content, a truncation during that eviction
    to a size beyond the zeros, and no later O_TRUNC that `read` must reflect.
    """
    if "zeros_end" not in read.details:
        return False
    export = [read.path, read.details["whole_digest"]]
    resets = [each for each in history.by_kind["open"] if each.details.get("empties") == read.path]
    return any(
        (truncation.path, truncation.host) == (read.path, loss.host)
        and loss.begin < truncation.end
        and truncation.begin < min(loss.end, read.end + history.clock_error)
        and read.details["zeros_end"] <= truncation.details["argument"]
        and not any(
            reset.begin > truncation.begin and history.timeline.find_promise(reset, read)
            for reset in resets
        )
        for loss, salvage in zip(history.journal_losses, history.by_kind["salvage"])
        if loss.path == "evicted" and export in salvage.details.get("exports", ())
        for truncation in history.by_kind["truncate"]
    )
