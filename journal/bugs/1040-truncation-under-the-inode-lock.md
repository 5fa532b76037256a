# An open with `O_TRUNC` truncates under the inode lock

This closes [994](994-truncating-open-drops-a-later-store.md).

## Problem

With `FUSE_ATOMIC_O_TRUNC`, the kernel drops all pages after the reply to `OPEN`, without the inode lock and without a request. A store that followed a concurrent extension was lost although `fsync` succeeded.

## Fix

The mount omits that capability. The kernel then sends `OPEN` without `O_TRUNC`, and a `SETATTR` under the inode lock, as for `truncate`. All state for truncations without that lock is deleted:
the handle's truncation token, the second kind of awaited reply, and the clearing of writeback errors.

The first attempt had four regressions. Each has a rule now.

| Regression | Rule |
|---|---|
| A reverted file could not be rewritten | An open that would get `EIO` reads `O_TRUNC` from `/proc`. |
| The open did not await another host's close, so its descriptor was direct | An open that the owner declines reads that flag too. No other open reads `/proc`. |
| A lock file that another host had open gave `EBUSY` | Truncating an empty file that is open for writing here changes nothing, if a live owner declines to release it. |
| A concurrent rewrite on one host got `EINTR` | Any local truncation to 0 records that no bytes of another host remain. |

## What went wrong on the way

The prototype skipped the truncation whenever the known size was 0 and the host was not the owner. An owner that is cut off can have synced bytes beyond that size, which would have returned after a
successful `truncate`. So the skip needs the owner's own refusal. `test_an_empty_version_of_an_isolated_owner_is_not_truncated` covers that.

## Cost

An open with `O_TRUNC` of an existing file sends one more request. From io_uring or a 32-bit program, it gets `EIO` for a reverted file, and a direct descriptor if it has waited for another host.

## Test

`test_store_beside_a_truncating_open.py` and `test_truncating_open.py`.
