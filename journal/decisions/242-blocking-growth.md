# Blocking growth instead of waiting for threads

This design was built in commit `17571fc`, and then [reverted](#why-it-was-reverted).

## Problem

After [240](240-filling-the-last-page.md), 4 of 4,000 kernel seeds still read a wrong byte, all on hosts that also append. The
wait for readers used `/proc` and timeouts. We decided that errors and slower writes are better than that.

## Options

| Option | Outcome |
|---|---|
| Two live nodes, for direct writers and for cached handles | Not built. It would keep the speed of bulk writes, but names, permissions and the mount's own calls all assume one node. A yielded `O_RDWR` handle would still need the rule below. It can be added on top of it. |
| Direct bulk writers, with direct readers beside them | A log could not be mapped shared, and another process's `sendfile` could make its writer fail. |
| **Owners write through the cache. A drop of the padded page blocks growth until the readers of that time close.** | Built. It needs no thread id. |
| `NOTIFY_STORE` within the size, to hide a waiting write without a drop | Not built. A late store could raise a size that has fallen. |

## What went wrong on the way

- A removal left out a last page whose `READ` had fetched its bytes before the change, but was answered afterwards. A short
  `READ` now repeats after a change.
- An `O_RDWR` handle without the ownership can be mapped if it is cached, and its `msync` can then fail. But as a direct handle,
  its mere open blocked growth for every reader. So it is cached beside one.
- An eviction just after each read was not enough: `tail -f` beside two appenders failed within 300 lines. The `READ` now takes
  the inode lock first.
- A page with the file's true bytes beyond the kernel's size has no padding, but a second append at an old size copies over them.
- We refused any misplaced request with a whole page. In the middle of a call that is a short count, and the audit found
  interleaved records. Only a first request is refused now.
- A direct `O_RDWR` handle counted as a reader, since it could splice. A mapping through a second descriptor then blocked its
  writes for good. It counts only once it has filled a page, which leaves the gap that docs/reference/semantics.md lists.
- The mappings of a retired node kept old bytes. Its pages are now dropped, and its reads fail.
- A cancelled request's handler continues after the reply, and still counted as holding the page or inode lock.
- A truncation's own drop could end just after its reply, and counted as forced. A thread that truncated and wrote through its
  readers' descriptor then blocked itself. The inode lock now marks the end of a truncation.
- An older fault appeared: after 250 ms without the inode lock, the size rose anyway. A descheduled append then copied its
  bytes below the size, where readers saw them. With an appending handle, a higher size now needs the lock.

## What ext4 shares

`filemap_read` in Linux 6.1 reads the size and then copies, and takes no lock. `truncate_inode_partial_folio` zeroes the rest of
the page in between, and a truncation, a punched hole or an `O_DIRECT` write drops a page that the call keeps. The old wait
also covered those cases, and the model now leaves them out for another host's truncation too.

## Results

One stream of `bench/main_job.py`, in committed GB/s; tmpfs, ten cores of a very busy machine, alternated. The builds also
differ in other changes.

| Row | Direct | Cached |
|---|---|---|
| `stream-100`, 1 GiB | 1.55, 1.59, 1.24 | 0.76, 0.86, 1.02 |
| `write-odd`, 256 MiB | 0.34, 0.40, 0.40 | 0.35, 0.21, 0.21 |

So exactness costs up to half the speed of bulk writes. Two live nodes could restore it.

None of 13,500 fresh kernel seeds read a wrong byte. In nine, a store to a mapping was refused with `ESTALE`. Just before, 6,000
append seeds with frequent long preemptions all passed. In earlier runs, about 140 processes in each 1,000 seeds failed with the
allowed errors of blocked growth, 30 of them in seeds without faults.

One of 12,000 earlier seeds saw a refused append in a mapping, beyond the size, 30 us after its return. Only a `READ` after the
reply removes those bytes without a drop.

The truncation tests read zeros in 1 of 200 runs under load. With the wait of 100 ms after a shortened `READ`, 300 runs passed.

The audit needed two changes. A copy into a partial last page is now a sequence of writes, so it is limited to one of them.
And `tar` reports no error number if its mount dies between two requests of a write.

The simulator did not detect the removal of the block on growth in about five minutes of seeds. That mutation is gone, and two
unit tests of `KernelFile` cover the rule.

## Why it was reverted

| | Before | With this design |
|---|---|---|
| History audits that fail, of 60 on virtual machines | 0 | 27 |
| `write-100`, committed GB/s on a busy machine | 3.8, 5.7 | 2.5, 3.1 |
| `write-80` | 2.3, 3.9 | 2.0, 2.5 |

The audits found overwritten appends, a refused append's bytes after a later open, and wrong bytes after a page boundary for
20 s. The kernel model had shown none of them: it has no `RWF_APPEND`, and its new allowance accepted each error for which the
mount reported blocked growth. Healthy hosts also got new errors, for example for an append to a log that a reader had mapped.
And five kinds of wrong bytes still remained, so the design was not exact either.

We chose it on the argument that exactness is worth any cost, before we had measured the cost or run the audit. Both took
under ten minutes, and belong before the merge of any change to page coherence.

The option that is left is two live nodes: one for direct writers, and one for cached handles, which follows each write as it
follows another host's. Journal [295](295-two-live-nodes.md) has its results.
