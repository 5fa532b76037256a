# An io_uring append overwrote another host's data

## Problem

An independent tester (a model) found that an io_uring write with `RWF_APPEND` succeeded, over another host's synced append. FUSE presents
that write as one at the kernel's outdated size, and the mount admitted it because `/proc` showed a plain `write`
([105](../decisions/105-appends-and-refused-writes.md)). That was the call of the worker's creator ([300](300-refused-ring-write-truncated-a-file.md)).

Our search for the same mistake found a second loss. The kernel sent all requests of a 3 MiB AIO append at once. The mount refused
the first, but took the others for plain writes unless the descriptor had `O_DIRECT`. It also assumed that their caller held the inode lock.

## Fix

- A write at an outdated size, below bytes of another host, always gets `EINTR` after the kernel's size is corrected.
- `RWF_NOAPPEND` in `/proc` used to admit an overwrite through an `O_APPEND` descriptor. It now only causes that refusal.
  Another tester (a model) saw such a write appended when `/proc` did not show it. That now needs an offset that the kernel may have had as its size.
- The mount does not request `FUSE_ASYNC_DIO`. Each write request is then synchronous and under the inode lock, and an error ends the call.
  That removes one of the four write paths.
- After a partial `O_DIRECT` write, the kernel now tries the rest through its pages, with the same flags. So the mount tells a direct request
  by its lock owner, and keeps the offset of a refused continuation suspect.

## What went wrong on the way

At first, the simulator accepted `EINTR` for a visible caller only at the size that its kernel really had. Seed 3000068 then refused a write at
another offset: overlapping opens with `O_TRUNC` had made a whole range of sizes suspect. No other host's bytes remain after such an open,
so `/proc` may decide there. A successful write also clears the suspect sizes, since its caller holds the inode lock.
In 500 seeds, 17 calls were then refused at the kernel's size, and 3 at an offset between two of its recent sizes. We kept that range, because
a program that writes beside another host without a lock must expect the error anyway. The simulator now accepts it from any unlocked call.

Once `O_APPEND` relied on the suspect sizes too, seed 3002015 lost a record. The kernel's size had just risen to the true one when a misplaced
append outdated it again, and nothing recorded that. `RWF_APPEND` had had this hole all along. A misplaced append, and each change of the
kernel's size by the mount, now record the sizes that the kernel may have.

## Cost

A plain write at exactly the size that the file had before another host extended it gets `EINTR` once, unless its process has taken a lock.
`io_submit` blocks until its requests are complete, so native AIO has a queue depth of one for each thread. An `O_DIRECT` call sends
its requests of 1 MiB in turn.

That part was undone in [309](309-short-transfers-of-io-uring.md).

## Test

`test_ring_append_is_refused_at_an_outdated_size`, `test_refused_aio_append_applies_no_further_request` and
`test_concurrent_rewrites_on_one_host_are_not_refused`. `test_plain_write_at_an_outdated_size_is_not_refused` required the admission
by `/proc`, and now does so only beyond the end of the file.
