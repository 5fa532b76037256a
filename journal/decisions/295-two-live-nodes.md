# Two live nodes for one inode

This design was built in commit `4a852ba`, and not merged. It narrows the gap, but cannot replace `PaddedPageReaders`.

## Problem

A read call that holds the padded last page returns zeros if that page is dropped and the size rises. A direct write drops the
page, and a cached append at an outdated size overwrites it. After [242](242-blocking-growth.md), the remaining option was to keep
such writers on another kernel node than the cached readers.

## Design

- Names resolve to the file's usual node, so that `inotify` watches are there. An open that needs the other node gets `ESTALE`,
  and that thread's repeated lookup returns it. `OpenRouter` chooses the node and the mode.
- A change through one node updates the other before its reply, like another host's change. A `fallocate` of the mount's own,
  which changes nothing, causes `IN_MODIFY`.
- The nodes share no inode lock. So the mount serializes their changes, and makes the `ETXTBSY` check.
- An open that cannot be restarted stays on its node, and is direct if only the other node has cached handles.
- **Hidden** callers, those outside the mount's PID namespace, all have thread id 0. After one is restarted, all of them get that
  node for 10 s. Otherwise a second caller's open could end the redirection, and the first would get `ESTALE` twice.

## Results

Ordinary seeds read zeros too rarely for a comparison. So a temporary simulator ran one workload, with the stall check off.
A quarter of the reads that held a page reaching beyond the size slept for 600 ms before they took the size. Seeds with a wrong byte:

| Workload | Callers | Seeds | Before | With [296](296-holes-in-the-wait-for-readers.md) | With 296 and two nodes |
|---|---|---|---|---|---|
| Appends, all `O_WRONLY` | Visible | 300 | 5 | 0 | 0 |
| Appends, half `O_RDWR` | Visible | 300 | 8 | 0 | 1 |
| Pages | Visible | 200 | 1 | 0 | 0 |
| Appends, all `O_WRONLY` | Hidden | 300 | 254 | 258 | 16 |
| Appends, half `O_RDWR` | Hidden | 300 | 252 | 250 | 164 |
| Pages | Hidden | 200 | 36 | 39 | 36 |

So nearly all of the reproducible gap is the wait's timeout of 250 ms for hidden callers. We had not measured that before
we built either redesign.

| | With 296 | With 296 and two nodes |
|---|---|---|
| 2,800 ordinary kernel seeds from 504201 | 1 reads zeros, 1 stalls | 8 hang, 9 stall, 2 get `ESTALE` |
| History audits that fail | 0 of 8 | 3 of 16 |
| 200 writes of 1 MiB, seconds | 0.23, 0.25, 0.17 | 0.29, 0.20, 0.28 |
| 2,000 appends of 100 bytes | 0.18, 0.17, 0.16 | 0.19, 0.15, 0.20 |
| The same beside an idle reader | 0.19, 0.19, 0.17 | 2.88, 2.80, 3.38 |
| The same with a read after each | 0.51, 0.49, 0.46 | 3.27, 3.50, 3.93 |

The times are from tmpfs and four cores of a very busy machine, alternated. The seed with zeros passes if all its callers are visible.
Each failed audit had one spurious `EBUSY` for an appender, and no wrong byte. We did not find its cause. An earlier
build failed 1 of 18 audits in that way, and two more reached our time limit.

## Why it is not exact

- An `O_RDWR` handle may be mapped, so it must share its pages with the readers. It may append, so it must share its inode lock
  with the appenders. One such handle thus brings both kinds onto one node.
- Truncations, and cached writes that wait, fail or are killed, still drop the page.
- The kernel restarts a call once, and an open through `/proc` makes no lookup. The restart is least reliable for hidden callers,
  who need it most.

## What it costs

- The repeated lookup detaches the file's entry. `/proc` then shows the descriptors of both nodes as `(deleted)`. From the source,
  a mount on that file is dropped too.
- Each write through the second node gives the file's watchers a false `IN_CLOSE_WRITE`, and the real close gives none.
- An `O_RDWR` appender beside a direct writer cannot be mapped shared.
- The routing uses up the call's only restart, which a change of permissions may need (seed 505418).

The hangs look like faults of the prototype: in the three that we read, requests on both nodes were waiting. Ending an update
early would make a returned write invisible, so a timeout is no fix.

## Options that remain

| Option | Outcome |
|---|---|
| A direct handle for each hidden caller, except for `execve` | One line in `ChooseDirectMode`. With hidden callers, 0 of 300 append seeds (half `O_RDWR`) and 0 of 200 page seeds fail. But their shared mappings get `ENODEV`, and their `sendfile` keeps the race. Not audited. |
| The same for read-only opens alone | 0 of 300, and 3 of 200. A hot read of 64 MiB takes 1.2 to 1.4 s instead of 0.03 to 0.05 s in calls of 4 KiB, and 0.03 to 0.04 s instead of 0.02 to 0.03 s in calls of 1 MiB. |
| Either, with `DIRECT_IO_ALLOW_MMAP` | Not built. It needs Linux 6.6, and each direct `O_RDWR` handle could then dirty pages, also without the ownership. |
| Refuse the opens of hidden callers | Not built. A mount in a container would need the machine's PID namespace. |
| Repair the page through a mapping of the mount's own, without the inode lock | On Linux 7.3, a writeback zeroed the bytes that we had stored beyond the size. Any `close` can start one. |

None of these closes the gaps of visible callers that [the known issues](../../docs/reference/known-issues.md) lists.
