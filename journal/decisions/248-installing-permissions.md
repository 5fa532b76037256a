# Installing permissions, and replies without a deadline

Sources are `fs/fuse` and `fs/dcache.c` of Linux 6.1.

## A directory's old mode

In kernel seeds 42197 and 47116, a reply with the old mode and no grant was applied after a later caller had
started its `GETATTR`. That discarded the later reply, and `fuse_permission` read the old mode from the node. The
mount compared the time at which it had sent the old reply with the arrival of the request, but what counts is when
the reply is applied and when the request reads `attr_version`. The mount sees neither.

| Option | Outcome |
|---|---|
| Invalidate before answering | Also discards the answer. A request that has started cannot be rescued. |
| `ESTALE` for each suspect request | Exact, but `fstat` is not repeated, and a repeated call without a thread id cannot be recognized. Kept for unreachable nodes. |
| Look the directory up in the reserved directory | Moves its entry. A `rename` would make that move fail, but not on a read-only mount. |
| `open_by_handle_at` | Needs `CAP_DAC_READ_SEARCH`, which containers lack |
| **Walk its recorded path, force a `GETATTR`, and read the node back** | Chosen. A wrong path only fails. |

Reading found a second cause, for all file types. The kernel never discards the reply to `SETATTR`, `LINK` or a
creation, so a late one restores the old mode after any verification. The mount now takes that caller's lock first.

The first version of the system test passed on 0.1.0: its user kept group 0, which each of its modes denied.

## What a review found

| Fault on a real kernel | Cause | Fix |
|---|---|---|
| `fstat` of a directory gave `ESTALE` after a remote `mv` and `chmod`, for as long as the last local `chmod`'s thread was idle. 0.1.0 did not. | The recorded path was wrong. | `open_by_handle_at` first, and the path without the capability |
| `fsetxattr` waited for 10 s and gave `ESTALE`; `setxattr` waited | Their `GETATTR` holds the lock that the mount tried to take. | The call's kind, from `/proc`. In 2 of 44 runs the restarted call took the lock before the mount did, so its `LOOKUP` now waits. |
| Eight local processes all stalled for 10 s while two hosts called `chmod` | A `mkdir` held the lock. The reply had been confirmed meanwhile, but only the lock ended the wait. | Any confirmation ends it |

The last two remain for callers without a thread id. A timeout of 1 s shortened their stalls, and still gave 1 to 4 `ESTALE` in about 1,700 calls.

## Names

A `GETATTR` that waited for an outdated name was answered after 50 ms or a second, whether or not the name
was gone, and a reply counted as applied after 10 s. All three guesses could let a walk use an outdated name. Now a reply
is unapplied until its thread sends a request or exits, or its lock has another holder, and the wait ends only with the
name or with `ESTALE`.

Nothing confirms a reply to a caller without a thread id, so its names would stay usable for ever. A thread of the
mount takes the grant for it. Such callers lose cached absent names, and the names of a listing.

A thread of the mount could detach a name without the lock, by a forced revalidation. But it then blocks in
`lookup_slow`, and only its scheduler state would show that the name is gone. This was not built.

## What the kernel does not allow

- `fuse_setattr` calls `setattr_prepare` without a refresh. After a remote `chown`, the former owner's `fchmod`
  succeeded, and the new owner's failed. The mount now refuses the first. The second sends no request. A request carries no
  capabilities, so the mount cannot make the check itself.
- `fuse_change_entry_timeout` and `fuse_change_attributes` get a deadline that the calling thread computes from its own
  clock reading, and a walk within it sends no request. With the mount stopped too, only timeouts of 0 would be exact.
