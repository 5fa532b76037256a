# Replies that the kernel applies late

## Problem

The kernel applies a reply, and starts its timeouts, when the calling thread next runs. The host
waited 40 ms for that and then repeated its invalidations. A test that starves the caller with a
real-time spinner showed a removed file as present in two ways: the late reply undid a revocation,
or it started a timeout after the lease had ended, when no revocation is sent at all. The second
was not documented, and applies to attributes and absent names too.

## Options

| Option | Outcome |
|---|---|
| Detach every granted name instead of expiring it | A late timeout is then harmless, but detaching an unchanged directory unmounts what is below it and breaks `getcwd`; a running program's `/proc/self/exe` becomes "(deleted)". Not built. |
| Detach only the changed name | The revocation precedes the change, which may fail, and later changes send none. Not built. |
| Acknowledge a revocation only after the caller has run | The hive stops waiting when the lease ends, and must. Not built. |
| **Check the entry at the parent's permission check** | Chosen. |

With `default_permissions`, every path walk checks the mode of each directory, and an attribute
invalidation takes no lock and cannot be undone by a late reply. So while a reply may be unapplied,
the host keeps the parent's attributes uncached. At each resulting `GETATTR` it compares the entry
with the hive, and detaches it only if it is wrong, as the kernel itself would.

A reply counts as applied when its thread sends another synchronous request, sleeps interruptibly,
exits, or twice gains a millisecond of CPU time. Replies other than a positive `LOOKUP` are applied
under the directory's lock, so a completed notification proves them. A reply that is not confirmed
within 5 ms is withdrawn 300 ms before its grant ends, or at a revocation. The fixed 40 ms wait is gone.

## Wrong guesses

- The first test passed on the old code. Its set-up had changed the directory, and a host grants no
  names for 5 s after a revocation.
- A starved *first* lookup left no stale attributes on Linux 7.3, with either code. We did not find
  out why; the host handles that case anyway.

## What remains

A stopped mount process withdraws nothing. If a caller is delayed *and* the process stays stopped
past the lease, the kernel's timeout outlasts the lease by the caller's delay. Only timeouts of 0
avoid that. Callers outside the mount's PID namespace cannot be followed, and get timeouts of 0.

## Faults of the first version

The history audit and the system tests found these within an hour.

| Fault | Cause | Fix |
|---|---|---|
| `ESTALE` from `listdir`, `open` and `rename`, in 8 of 21 audits on 2 cores | A guard that waits for a kernel lock answers `ESTALE`, in case its caller holds that lock. It did so also for replies that were long applied, twice in one system call, and to `fstat`, which the kernel does not repeat. | The guard of an applied reply ends with its timeout; a thread is refused once; the host repeats an `fstat` itself |
| `EACCES` from the mode before a completed `chmod` | Inferred from the kernel's source: an invalidation discards the reply to a waiting permission check, which then uses the old mode | Invalidate attributes only during a grant |
| A replaced file was opened for 0.7 s | A blocked revocation forgot its grants, and the lock holder was a rename that moved one of them | Grants stay recorded, and a move carries its guard along |

A guard that a kernel lock blocks for 2 s refuses a thread once, and lets it pass after 2 s more,
assuming that the kernel is repeating the walk without cached names.

## Review of the lease and intent tables

A change that was admitted while its inode existed only as an intent recalled and revoked nothing. We
first left that, because such an inode is owned, and so uncacheable, unless its creator's mount ended
between the two phases. A test that acts as the coordinator then reproduced it: a reader cached the
mode from before a completed `chmod`. A change now waits for the intent that creates its inode.

The review missed a fault beside them, which the audit found. A reader reported an owner as silent for
10 s, and the leader then gave that owner one attempt, so a 1.3 s node fault caused a stale read. A
report now carries its age, and is void if the leader has heard the owner since.
