"""An eviction reverts files to their committed versions, which can still be removed or emptied.

The workloads cannot notice that between two calls, so the checker derives those calls' results.
Any other change of a file that has lost content must fail.
"""

from history.content import compute_digest, encode_record
from history.records import Operation

EMPTYING = ("truncate", 0)


def list_states(changes):
    """Returns the values of a tree's paths before each of `changes`, and after the last."""
    states = [{}]
    for change in changes:
        values = {**states[-1], **change.writes}
        states.append({key: value for key, value in values.items() if value is not None})
    return states


def continues_on_lost_content(change, state, expected_state):
    key = change.details["target"]
    if change.kind in ("unlink", "rename") or (change.kind, change.details["argument"]) == EMPTYING:
        return False
    return state.get(key, "").split()[2:] != expected_state.get(key, "").split()[2:]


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
            results = [
                apply_change(change, each, contents)
                for each in reverted_states
                if not continues_on_lost_content(change, each, state)
            ]
            for index, (writes, details) in enumerate(results):
                if writes and results.index((writes, details)) == index:
                    if writes != change.writes or not details.items() <= change.details.items():
                        fields = {"end": change.end, "writes": writes, "details": details}
                        yield Operation("derived_change", change.host, "", change.begin, **fields)
        if change in revoked_calls:
            revoked_states.append(state)
