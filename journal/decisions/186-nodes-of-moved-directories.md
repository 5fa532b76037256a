# A second node for a moved directory

## Problem

The kernel cannot move a directory's only entry during a `rename` between directories (101). The mount moved
it by resolving the new path through its own mount point, and read a rename's target from the caller's memory
(144). That failed in another PID namespace and for two moved directories, and the read of `/proc/TID/syscall`
deadlocked the main loop on Linux 6.1.

## Options

| Option | Outcome |
|---|---|
| Keep both as hints, on another thread | The same `ESTALE` gaps remain. |
| Delay the lookup until the rename ends | Not if the lookup belongs to that rename. |
| Always a new node | Never fails, but `getcwd` and submounts never follow a move. |
| A temporary node for the repeated call, then the old one again | A process that enters through the temporary node loses its path later. |
| **Let the kernel try; a repeated lookup gets a new node for good** | Chosen. |

The move has succeeded if the thread's next request is on the node. We first accepted any later request; in the
kernel model, one that followed a `rename` then recorded the wrong parent. A second lookup without that proof is
taken for the repeated call. That guess is wrong after `mkdir` fails with `EEXIST`, for example, and then costs
what a failed move costs: processes that were already in the directory keep its old path. The old code updated
that path in the case of a `rename`, and a test asserted so; it now checks that the old descriptor still works.

Two nodes have two kernel locks, so the mount itself excludes concurrent changes through them. Nothing is cached
for the old node, and a change through it revokes the new one.
