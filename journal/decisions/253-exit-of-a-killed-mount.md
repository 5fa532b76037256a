# The exit of a killed mount

A thread that sends a notification, or calls on the mount's own nodes, can wait uninterruptibly for a kernel lock
whose holder awaits a reply. After SIGKILL, that thread kept the process's descriptor table open, and so `/dev/fuse`,
the journal and the log. Only the watchdog ended that cycle, and a kill of the whole control group ends the watchdog
too. On separate machines, 1 of 15 simulated power losses hung so.

| Option | Result |
|---|---|
| A private descriptor table for those threads | Built. The journal and the log always close. |
| A clone of `/dev/fuse` in that table | Built. Closing the original fails every request that was read from it. |
| The next mount aborts the old connection | Built, for the requests that were never read |
| No watchdog | Rejected. The kernel aborts a connection only when its last device closes, and a blocked `write` keeps its device open. If another caller takes the lock after the kill, its request stays unread and the cycle is back. |
| The kernel's request timeout | It needs Linux 6.14, and would also end a healthy mount during a long outage. |
| Those threads in a child process | Not built. The parent could then exit, so systemd would restart it unprompted. The callers would still wait until then. |

A timeout cannot tell a killed mount from a paused one, and a free journal does not either, since the mount point may
belong to another journal. So each of the two devices has an open-file-description lock on a byte of `/dev/fuse`. A
connection whose clone has its lock and whose original does not is orphaned. That needs no `/proc` entry of the old
process. From a container with its own device node neither lock is visible, and nothing is aborted.

The private threads have no stderr, because the log file is usually on the journal's disk. Sanitizer builds keep the
shared table, since ThreadSanitizer tracks descriptors by number.

## Results

| Run | Result |
|---|---|
| `test_killed_mount`, before the change | Both tests that kill the watchdog hang: the process does not exit, and the journal stays locked. |
| The same, after it | Pass, on Linux 7.3 and 6.1 |
| The audit on seven machines, with 53 power losses of hosts | No violation in 431,416 recorded calls. Each first mount succeeded, and no blocked thread was left before it. |
| 80 kills of a mount and its watchdog under the audit's load, 40 of them with surviving callers | Each process exited by itself. So only the directed test has produced an orphaned connection. |

## Wrong guesses

- A test that blocks a page invalidation passed on the old program. Our development kernel waits killably there, so
  the test also blocks `removexattr` on the inode lock.
- Locking pages with readahead over a slow link blocked no invalidation within 10 s, probably because the lock's
  reply queued behind the data. A write that waits for the ownership needs no timing.

## Linux 5.10

Debian 11's 5.10.223 boots under `scripts/emulation/run` with `KERNEL_DIRECTORY`. The mount exits with status 1, names
the minimum kernel, and leaves nothing mounted.
