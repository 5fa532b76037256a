# A killed caller's request: cancelled or completed, never abandoned

## Problem

[074](074-killed-processes.md) answered a dying caller at once, and let its handler run on. That had three faults,
each seen on a real cluster:

- The reply released the kernel's locks. The dispatcher imitated the lock of the parent, but not that of the target
  of a `link` or `rmdir`. Conflicting operations then lost a synced file, or aborted every replica.
- The handler started new steps for a dead process. An `open(O_TRUNC)` on a cut-off host emptied the file that the
  repeated job had written 30 s after the kill.
- A request that was already sent, such as an `unlink`, took effect as late.

The wrong guess was that "its operation may still take effect later" is harmless. A scheduler takes the end of a
process as the end of its effects.

## Options

| Option | Verdict |
|---|---|
| Imitate more kernel locks | Does nothing for other hosts |
| Destroy the handler's coroutine | Handles, ownership transitions and request ids are not restored by destructors. A request that was sent stays sent. |
| Never reply early | `timeout 5 ls` hangs for a whole outage. |
| Give each request an expiry on the leader's clock, and reply after it | Would end every caller during an outage. But safety would rest on clock rates; an entry that is proposed in time can commit after another host's read; and the host would not know the outcome, so it would again have to hold back its own later requests. |
| Send a cancellation that the shard stores as the outcome | Needs the hive, which then usually answers the request just as fast. It would shorten only the wait behind a slow recall or an unavailable second shard. |
| **Commit points** | Chosen |

## Design

`InterruptState` decides between the cancellation and the effect. The commit points are the journal append, the
change of a file's content, and each attempt to send an `Execute`. A cancelled handler runs on to its next check, but
can only read and acquire ownerships, which are released when idle. The dispatcher's imitation of locks and its
invalidations are deleted. Only a RELEASE still waits, for the handlers of its own handle.

The RPC layer already tells "not executed" from "outcome unknown". After the first, and after a stored error such as
EBUSY, the request can be cancelled again. So a caller ends while the nodes refuse connections or have no leader.

The price: a change that was sent into a partition keeps its killed process until the hive answers. A change
follows a lookup, which needs a lease, so that affects calls in the first 1.5 s of an outage. A synchronous write
that waits for journal space, and a clone beyond its first 4,096 chunks, also stay.

## Which signals are fatal

The kernel sends one interrupt, for the first signal of any kind, and refuses `ERESTARTSYS` as a reply. A reply of
`EAGAIN` to the interrupt only queues it again. So the protocol cannot tell a fatal signal from a handled one, and
`/proc` remains, as a hint that a worker reads. A wrong hint now gives an `EINTR` without effect.

074 looked only for a pending SIGKILL. The kernel does not convert a signal that dumps core, nor one that follows a
pending handled signal. The hint is now any pending signal that is not blocked, ignored or caught, and whose default
action ends the process.

A caller outside the mount's PID namespace has no id. Either its handled signals can give `EINTR`, or SIGKILL cannot
end it. We cancel its interrupted request once that is 5 s old, which is longer than a failover.

## Locks

The kernel derives `lock_owner` from the address of a descriptor table or of an open file, and reuses it at once.
The dispatcher deferred a dead waiter's FLUSH, which then removed the lock of the restarted job. A RELEASE is
asynchronous, so by the source the same can happen to `flock` with no kill.

Each held range now has its handle and a grant number. A RELEASE ends the ranges of its handle, and a FLUSH those
granted before its arrival. Overlapping changes of one holder run in turn. One queue for each inode was rejected:
a waiter stays a second at the leader, and would delay the local holder's unlock for that long.

"A conversion cannot be undone" made a non-blocking upgrade wait for a dead owner. It can: the host knows the
previous type of each part, and restoring a weaker type never conflicts. Only a downgrade is irrevocable, so it is
sent last, and each attempt to send it is a commit point. With one commit point before all attempts, a killed
caller stayed for a whole outage, although nothing had been sent. A cancelled request can still hold its lock in the hive for one round trip.

A read-only credential may now call `Execute`, for shared locks and unlocks only.

## Tests

All cases of `test_killed_callers.py` fail on release 0.1.0. In the first, the dead jobs' `chmod`, `link`, `fallocate` and
`unlink`, among others, changed the finished output.

The audit now kills four jobs a second on each host, in any of 20 calls, and repeats them on the next host. Its first
version failed wrongly: a listing lacked a dead owner's entries. After that correction it passed on 0.1.0. We
inferred that the one worker for the repetitions was waiting for the cut-off owner of another job, and gave each job a worker.
The one complete run on 0.1.0 since then found a late `mkdir`. That still needs a job at the start of a partition.

In a review, a further run on 0.1.0 passed, and so did two runs with three partitions each that were timed for the jobs' calls.
In the one that we examined, no job ran at those moments: on a busy machine a host skipped about 40% of its seconds.
So the audit rarely finds a late change, and the directed test is the evidence. The review also found that a rerun on
the cut-off host delayed the recorded end of the other jobs, which excused their late changes. Reruns now come last.

The new workload also caused one stale read under `flock`. A cancelled open counted as proof that the kernel had dropped
the file's pages, which it does only on the reply. The records were not kept, so that cause is inferred, but a directed
test shows it on 0.1.0. Three attempts at that test passed, until the reading host was the file's creator.
The mount now drops such pages itself.
