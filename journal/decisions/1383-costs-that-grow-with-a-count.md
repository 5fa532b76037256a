# Lock waiters, and a listing of growing files

Measured on 4 cores of a machine with a load average above 100.

## A lock handoff

Each change of any lock woke all waiters of the shard. All of them saw the lock free and proposed an entry, and one succeeded.
The leader now keeps a queue for each file, and admits only waiters that conflict with no held or admitted lock.

| Waiters | Before, ms for each handoff | After |
|---|---|---|
| 50 | 8.7 | 5.2 |
| 800 | 16.8 | 5.3 |

A waiter still logs one failure a second, because its request must end so that a signal can interrupt the call.

## `ls -l` of 1,000 growing logs: not fixed

It takes 5.2 s while the writer appends to each file ten times a second. Each file costs three recalls. The first takes 3.8 ms, since it pushes and
commits the file, together with the 40 other appends that have arrived meanwhile. The other two take 0.6 and 0.25 ms.

| Option | Why not |
|---|---|
| Recall the listing's next files in parallel | A `stat` must see the writes before its own start, and each file has a new one within 100 ms. |
| Commit all of the directory's files at the first recall | By the nodes' CPU time, one such round takes about as long as the writer's period. Estimated, not built. |
| The owner reports the size without a commit | Fast, but a `stat` would show bytes that no read returns if the owner then fails. Today that cannot happen. |

## Untar

The loop spends 366 µs on each file of a new tree, over 10.5 FUSE requests. The largest parts are its three `SETATTR` requests at 17%, `CREATE` at 13%,
and system calls at 20% in all. No function has more than 6%. Merging a file's three attribute records is the next step.
