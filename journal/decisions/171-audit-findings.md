# What the history audit found

The audit of [170](170-independent-history-audit.md) ran on about 160 seeds while the product was being made
faster. No run lost a confirmed write, or ended with a wrong count or replica. Most findings were in the kernel's
caches, which the simulator leaves out.

## In the product

| Finding | Conditions | Frequency | State |
|---|---|---|---|
| A reader got zeros at an earlier end of a log | Appends from several hosts; no fault | 5 to 31 in each run, 77 on separate machines | Fixed |
| The bytes of a write that failed with `EBUSY` were read 4 s later | A write to a cached page | 2 in 8 runs | Fixed |
| An open missed three closed appends | Only a node was cut off | 1 | Fixed |
| A lock's next holder read the old content of the file that it protects | The last holder was replaying its journal | 1 | Fixed |
| `ESTALE` from a listing, open or rename | A slow rename on the same host | 8 in 21 runs on two cores | Fixed |
| `EACCES` from a mode that had been changed | A waiting `getattr` | 2 | Fixed |
| A replaced file was still opened 0.7 s later; a removed name was seen 30 ms later | The reader's host had renamed it; no fault. A new optimization caused this. | 3 | Fixed |
| `stat` returned the size from before another host's `truncate` | The reader's host was truncating too | 5 runs | Fixed at the third attempt, the first with a test that failed before it |
| A read returned the old length, with wrong bytes | A `truncate` on the same host was in flight | 1 | Fixed |
| Reads wait for as long as one link is cut | The link joins the owner and one node, or two metadata leaders | 6 runs | Open; a known gap in `docs/reference/semantics.md`. The `progress` check still reports it. |

Two first diagnoses were wrong. The lock seemed to be granted while its holder was dead, until the holder's log showed
that it was mounting. And the stale `stat` was taken for fixed because a directed test passed; it came back an hour later.

## In the audit

Each of these failed on behaviour that is right. A second model checked the first four corrections.

| Failure | Why the audit was wrong | Correction |
|---|---|---|
| After a power cut, a file had only the first page of an interrupted write | The kernel sends an uncached partial page as its own request. The docs wrongly said that records hold whole calls. | Exactly that state is valid, and only while no promise covers the write. |
| A host still saw a directory during its own `rmdir`, after another host had seen it gone | Nothing is promised before the call returns. | Only such a read on the writer's host is exempt. |
| `EIO` from a write at the instant of its mount's SIGKILL | The kernel reports its failed copy to the dying process. | `EIO` is an unknown outcome, only during a crash of the caller's host. |
| A link count of 0 during the host's own `unlink` | The kernel drops the link before the name. | It is valid only while no promise covers the removal. |
| `ENODEV` from `mmap` | It is documented for a descriptor that was opened without the ownership. | The worker opens the file again. |
