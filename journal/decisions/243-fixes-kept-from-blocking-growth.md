# The fixes that we kept from the blocking of growth

## Problem

The reverted design of [242](242-blocking-growth.md) had also fixed faults that seemed older, and its audits had found two more.
We checked each against the restored code.

| Fault | Present | Evidence or reason |
|---|---|---|
| The size rises over the offset of a delayed append | Yes | A reader got `old LOCALe ` instead of `old remote `. The test's append waits for its buffer on a paused mount. |
| A cancelled request counts as the holder of its locks | Yes | A truncation skipped the page of a cancelled `READ`, and so zeroed it under a reader. |
| A `setxattr` waits for a fill that needs its own inode lock | Yes | `fsetxattr` got `ESTALE` after 5 s. |
| A store of the size outlasts the direct write whose lock permitted it | Yes, newly found | In one kernel seed, the next append took the old size, and a reader saw its bytes there. |
| A killed append copies into a page that a reader has, and the size then rises | Yes, newly found | One seed of a temporary simulator, with only appends and more preemptions. Growth now waits for that reader, and the seed passes. |
| The mappings of a retired node keep old bytes | No | Only that design retired a node for growth. A running program and a discarded version keep their pages on purpose. |
| A removal omits a last page whose `READ` has old bytes | No | After growth that `READ` repeats. Otherwise the eviction's probe waits for its reply, and the page is then evicted or filled. |
| A refused append stays readable, or pages beyond the size survive growth | Not reproduced | Nine pairs of size and length, each with `ENOSPC`, `EBUSY` and a misplaced append. This code drops all pages of such a write. |

## Options for the delayed append

The holder of the inode lock may be an append that has sent no request, or an `lseek` whose `GETATTR` waits for the size.

| Option | Outcome |
|---|---|
| Never raise the size without the lock, as in 242 | Exact, but a seek or a `setxattr` on a healthy host then gets an old size or `ESTALE`. |
| Only a longer timeout | Each such `lseek` would take that long. |
| **Wait 4 s, or 250 ms if `/proc` does not rule out that a waiting `GETATTR` holds the lock** | Chosen. It adds no error, but is not exact. |

A fill now has the same two limits, after which the page is invalidated and growth waits for its readers.

## Without a test

A direct write, a range change and an appender's open now wait for a store in progress. No system test can delay that
notification, and unrelated changes soon gave the seed another schedule. Nor does a test cover the killed append, or the inode lock
of a cancelled direct write.

## Results

Of 400 fresh kernel seeds, one read the zeros of a padded page. Four history audits on a very busy machine found no wrong answer, but
one failed with a stall. A crash had ended a scan of a large file after 42 s, so the scan had not recorded its longest read. Completed
scans of that file took up to 104 s, with no read over 2.2 s. So this is probably a false alarm of the checker.
