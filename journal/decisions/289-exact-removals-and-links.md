# Three wrong answers on names

A test reproduced each on a real mount before its fix.

## `ENOENT` from `link`, if the mount can reach no node

The mount could not read the kernel's count (285), and removed the name anyway.

| Option | Outcome |
|---|---|
| Always `ESTALE` | No link could be removed there, although `git` publishes each object by `link` and `unlink`. |
| Restart the call, and rely on its lookup | The kernel discards that reply if the size has changed, which is the failing case. |
| **A lower bound from the replies. Below 2, restart the call with a new node.** | Chosen. An open file, FIFO, socket or device must keep its node, and gets `ESTALE`. |

Our first test used a symlink, and `link` succeeded before the fix too: the removal's own lookup had raised the count.

## A live directory marked as removed

After a restart, any lookup without a thread id counted as that of the removal. Now none does. Instead, a refused removal
holds the directory's lock, so the next holder gets its node from a later reply, or from a cached name. The refusal therefore waits for that
name's timeout, and then drops the outdated nodes of the entry. The cost is `ESTALE` if such a call has already used its restart.
A directory that is moved back to its old name does use it, so the source of a `rename` is never taken for its target.

Probing the old node's lock would also be exact, but needs a file handle.

## `EPERM` from a `link` into the root

The mount's first lookup of its reserved directory needs the root's lock, and a revalidation does not. The root's first `GETATTR` now waits for that lookup.
A `FORGET` of the directory invalidates the root, so the next walk repeats it. An open descriptor would pin the entry, but also the mount.

This leaves a `link` that passes the root's check between the eviction and its `FORGET`. There, waiting is a deadlock, and the kernel turns `ESTALE` into `EPERM`.

## A stopped mount and a descheduled caller

Not fixed. A reply has only a relative timeout, which starts when the caller runs, and only a notification ends it early. The watchdog could
send one, but a frozen container stops it too. So the only exact timeout is 0.
