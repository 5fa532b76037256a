# Serve only callers that the mount can inspect

## Problem

A FUSE request names its thread but not its system call. The mount reads the rest from `/proc`. Up to
0.3.0 it also served callers for which that failed: those outside its PID namespace, which all have the
thread id 0, and all callers of a mount without privileges. Each question about such a caller had a
fallback, and the fallbacks were the cause of one known way to lose data (io_uring writes at the file
position), of eight wrong answers in whole or in part, and of a read-only copy that became writable. One
of them let a timeout of 250 ms decide whether a read could return zeros (journal 784).

## Options

| Option | Result |
|---|---|
| More fallbacks | Tried for three releases: own lookups, `POLL` as a sign of io_uring, direct I/O for hidden openers. Each caused a new bug, such as `ENODEV` for shared mappings. |
| Require the initial PID namespace | Stricter than needed. A container that mounts for its own processes sees all of them. |
| Check privileges at the start, and refuse thread id 0 | Chosen. It ends mounts without root, and container mounts that serve the machine without sharing its PID namespace. |

## What the first plan missed

The plan was `EACCES` for all but `RELEASE`, `FLUSH` and writebacks. The kernel's source (6.12) showed four
further cases.

- **A refused revalidation has an effect.** `fuse_dentry_revalidate` reports the entry as invalid after any
  error but `ENOMEM` and `EINTR`, and the VFS then detaches it with its submounts. A refused `mkdir` from outside
  would have unmounted a volume inside the container. Such a `LOOKUP` gets `EINTR`, and the parent's attributes are
  invalidated so that a repeated call gets `EACCES` from the permission check.
- **A refused cached write has an effect.** The kernel copies the bytes into the page first. If the page is
  mapped and dirty, its writeback stores them. So the refusal goes through the ordinary path of a failed write.
- **Capabilities in a user namespace prove nothing.** `capget` shows all of them there, but
  `open_by_handle_at` fails. The mount requires the initial user namespace.
- **`drain` and `statfs` need no inspection.** Refusing them would keep the machine's administrator from
  draining a container's mount, and would let a second `hivefs mount` cover a running one.

Only `RELEASE`, writebacks, `INIT`, `DESTROY`, `FORGET` and `INTERRUPT` are sent without a thread id. Readahead
and asynchronous direct I/O carry the id of the thread that starts them. An io_uring worker is a thread of its
process. An exiting thread closes its descriptors before it loses its id. Kernel threads (loop, nfsd) have ids in the
initial namespace, so only a mount in a container refuses them.

That list missed a kernel thread that acts for a process inside the container: a workqueue runs `IOCB_CMD_FSYNC`. Each AIO sync
on a container's mount got `EACCES`, whereas 0.3.0 served it. A sync needs no inspection, so `FSYNC` and `FSYNCDIR` are exempt.

## What remains

A descriptor that is passed out of the namespace can still read cached pages, because the kernel sends no
request for those. Workers of io_uring and 32-bit programs have a thread id, but `/proc` does not show their call.

## Tests

`test_visible_callers.py` has the start-up errors and the refusals. `test_container_coherence.py` runs callers in and
below the mount's namespace. The simulator's three kernel kinds became one, in which outside callers must be refused:
80 seeds had 1,733 refusals and no violation.
