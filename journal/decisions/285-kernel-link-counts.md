# The kernel's link counts

## Problem

With three local threads and one remote that linked and unlinked one file, 70 of 664 `link` calls returned `ENOENT`.
`fuse_entry_unlinked` (Linux 6.1) decrements `i_nlink` when the caller resumes, and `vfs_link` refuses a count of 0 without a request.
The count before the decrement is 1 instead of 2 in three ways:

1. Another thread has applied a reply from after the removal.
2. Another host has added a link, and the kernel has not asked since, or has discarded the reply.
3. Another host has given the name to another file. The kernel decrements the count of the old one.

## Options

| Option | Outcome |
|---|---|
| Repair the count afterwards | A `link` that is queued for the inode lock sees the 0 first. |
| Discard replies during the removal | Covers only the first case. |
| Always inflate the count of a linked file | A cached `stat` shows it, so such files could never be cached. |
| Retire the node | Its open descriptors would get `ESTALE`. |
| **Read a count of 2 back before answering, and keep it until the answer is applied** | Chosen. It costs one call of the mount for each removal that leaves a name, and two index entries for each name. |

The reserved directory is looked up under the root's lock, which the caller holds for a name in the root. So the mount uses the
file handle, or else the very name that is being removed, whose entries the caller pins.

A discarded `GETATTR` needs an invalidation, which would also discard the mount's own reply. So it waits for that one.
The first version still failed if the other host had also changed the size, which discards every reply. The mount's own now keeps the old size.

The kernel model already had the decrement and the check, but no workload used a file during the removal of its link.

## Conditional removal

We first handled a remote change that raced with the removal afterwards: by raising the count, or by retiring a directory's node. That left two
wrong answers. Without file handles the node could be unreachable by then, and the processes in a moved directory kept the dead node.
A request now names its expected orphan. If the hive refuses it, nothing has changed, so the mount can still raise the count or restart the call.
It restarts none for an inode that is gone, or hosts that keep replacing one name would see `ESTALE`.
Restarting for every node that a name had ever had failed the differential test, since a directory's move may have used the call's one
restart. A node is now ruled out for a thread whose own lookup has found another.

## Stress test

Eight processes linked, unlinked, renamed, created and removed six names each of files and directories for 10 s, and checked counts with a
`statx` that asks only for them. With none or three of them on a second host, and with and without thread ids and file
handles, about 78,000 successful calls had no wrong result, and none took 0.8 s.

## Cost

Three alternating runs on a busy machine, in µs for each of 1,000 files, together with 286. A container has no thread ids or file handles.

| | Before | After | Before, in a container | After |
|---|---|---|---|---|
| Create, `chmod` and `stat` | 640, 917, 755 | 907, 710, 650 | 1428, 1337, 1046 | 1374, 1366, 1119 |
| `link`, and `unlink` of the first name | 624, 693, 583 | 1044, 849, 719 | 1765, 1492, 473 | 2064, 2016, 1674 |
| `unlink` of the last name | 277, 294, 231 | 235, 260, 210 | 807, 708, 357 | 822, 696, 597 |
