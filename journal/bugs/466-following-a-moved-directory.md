# `..` led to the former parent of a moved directory

A known gap since [186](../decisions/186-nodes-of-moved-directories.md). A developer (a model) reproduced these cases, none of which needs a race.

## Symptoms

Another host moves a process's working directory, or an ancestor.

- `../sibling` opens the file in the old parent, and `getcwd` gives the old path, until something looks the new path up.
- After a lookup of the old name, `getcwd` gives `ENOENT`, or keeps the old path of an ancestor.
- After `os.makedirs` of the new path, both are permanent.
- In a container, `fstat` gives `ESTALE` after a move and a `chmod`, because the mount cannot reach the node by its recorded path.

## Cause

The kernel resolves `..` and `getcwd` from its entries, and moves an entry only in a lookup. And `mkdir` with `EEXIST` sends no request that confirms its move,
so the thread's next lookup passed as the repetition of a failed one, and retired the node.

## Fix

A walk checks a directory's permissions before it follows `..`, and a move revokes those attributes. So each `GETATTR` of a directory compares its recorded entry with the inode's
parent and name. If they differ, a thread of the mount looks the new path up, and the reply waits for that. The wait ends after half a second, since the caller may hold a lock that the move needs.
A failed move by the mount retires no node, and is tried again. A lookup of the old name starts the same move in the background, if the kernel still has the node 20 ms later.

Before a lookup by a thread with an unconfirmed move, the mount opens `..` of that node by its handle, which needs no lock. Waiting for a lookup of the
mount would need no handle, but would delay each call whose move has really failed by a timeout.

An independent tester (a model) found two defects in the first version:

- A `rename` checks permissions under the mutex that the move needs, so each remote move stalled the renames in that directory for the whole timeout, then a second.
  A caller that may be in a `rename` now waits for one attempt.
- A listing of the new parent with attributes retired each moved directory but the first. It now omits their attributes.

## Tests

`test_moved_directories.py`. [467](467-what-fuse-leaves-open-for-names.md) has the remaining cases.
