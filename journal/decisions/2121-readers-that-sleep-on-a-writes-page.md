# Keeping the page of a reader that sleeps on a write's page correct

## Problem

On Linux 6.1 and 6.12, a reader can hold the last page of a file while it sleeps on the next one, which an extending write has locked ([bug 2120](../bugs/2120-reader-sleeping-on-a-writes-page.md)).
Only the write's reply wakes it, and a successful reply raises the size a moment later. So the page that the reader holds must be correct, or the write must fail.

## Options

Only the chosen ones were built. The others were rejected from the kernel's source.

| Option | Result |
|---|---|
| Wait for a sleeping reader too | Deadlock: the reader waits for the reply. |
| **Delay the `READ` of that page until the write has its result** | Chosen. It needs no knowledge of threads, and suffices for a throttled write. But a reader can take the page between the write's copy and the mount's drop, without any request. |
| Give each appender a direct descriptor | The mode is chosen at the open, when the file is not yet shared. So each logger that opens after a `tail -f` would need a scan of all threads for each append. An `O_RDWR` appender could not be mapped shared, and explicit offsets have the same race. |
| Correct the held page with `NOTIFY_STORE` | It raises the size before it copies, so other readers could see the wrong bytes. |
| Correct or inspect it through a mapping of the mount's own | A mapping cannot reach the write's whole pages beyond the size. A fault could wait for the mount while it holds the mount's address space. |
| A short reply, or an error that restarts the call | A short reply raises the size too. FUSE accepts no `ERESTARTSYS`. |
| **Refuse the write with `EINTR` if `/proc` shows such a reader** | Chosen, and only if the page may be wrong. |
| **Delay read calls from the write's `GETXATTR` on** | Chosen, to make that refusal rare. It cannot replace it: a `splice` sends no `GETATTR`, and a write omits the `GETXATTR` unless attributes have arrived since the last one. |

The mount cannot tell whether a drop and a `READ` came before or after a write's copy. At first it assumed the worse after any drop, and 8 of 800 seeds with only the append workload had a refusal without any fault or splice.
Four facts now exclude most such cases: the drop must cover that page, no holder of the inode lock may have come between, the page must have been up to date twice, and a `READ` must have followed the write's `GETXATTR`.

Linux 7.3 needs none of this, and omits it. The kernels between 6.12 and 7.3 were not run, so they get the rules.

## Cost

- A write that crosses into a new page can get `EINTR`. If that hits a later request of a call, the call is short.
- The kernel marks the pages of a refused write as not up to date, so a pipe that has one gives `ENODATA`. That showed in both examined runs of the test with two appenders and a polling `splice` on Linux 6.12.
- A read of the last page waits while such a write waits. A read beyond the size did so before.
- Beside a reader, the first append of a turn needs up to two more scans of all threads. On a heavily loaded machine, under emulation, an early version raised the median time of that append from 0.94 s to 2.1 s beside a busy `pread`, and
  from 1.0 s to 1.6 s beside a busy `sendfile`. Without a reader it was 0.25 s and 0.26 s. That is one run each, and no real machine was measured.
- A sole writer sends no further request and causes no scan. That is from the code, and was not measured.
