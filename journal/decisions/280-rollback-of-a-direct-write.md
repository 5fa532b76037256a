# The kernel's rollback of a failed direct write

## Problem

One of 80 history audits (power cuts, seed 7004) lost a confirmed append that a third host had already read. Another host's append had
failed with `EBUSY` just before, after 1.12 s with a `write_wait` of 1 s, and that host's next record took the lost one's offset.

The first guesses were a wrong bound on the kernel's size, and an outdated file map at the acquisition. Neither was the cause. After a failed
`O_DIRECT` write beyond its size, the kernel sends a `SETATTR` with that size, to remove whatever a part of the write has added. The mount took it
for an `ftruncate`, waited for the owner, and so cut off all that the owner had appended meanwhile. In the regression test, 0.1.0 empties the file.

Only a cached handle or an asynchronous write takes that path. The audit met it because appenders beside a reader now get
[cached handles](240-filling-the-last-page.md). The kernel model has no `O_DIRECT`.

## Options

The first version assumed, from memory, that `ftruncate` also sets the modify time. The kernel omits that field, so both requests are equal, and
each `ftruncate` without the ownership failed. 39 system tests and 60 audits missed that; the kernel model found it. A truncation now counts as a
rollback if it is the handle's first after a failed `O_DIRECT` request, and names the current size or an outdated one.

| Option | Outcome |
|---|---|
| Refuse each rollback | Rejected: a write of several requests that fails with `ENOSPC` would leave the file longer, also on a single host. |
| Apply it if the host owns the file | Not enough: the failed write may itself have acquired the file, and the kernel's size is older than that. |
| **Apply it if the host owns the file, and the size is not an outdated one** | Chosen. The ownership is pinned until the change. |

The kernel ignores the refusal. It has not raised its size for the requests that did succeed, so a refusal also lowers the mount's bound on that size.

## The caller's system call

That rule alone still lost data: a write from an invalid address emptied a file that another host had just written and closed. It also refused a real
`ftruncate` after a failed overwrite, which has no rollback. For a suspect size, the mount therefore reads the caller's system call from `/proc`.

## Without the system call

The loss remained with io_uring, and where `/proc` does not show the caller. There, such a truncation now fails with `EINTR` if its handle
was opened or has written with `O_DIRECT`, or if the caller is in another system call. If the size looks current, the mount first acquires
the file, because a refusal would otherwise repeat for ever.

| Rejected evidence of an `ftruncate` | Reason, from the source of Linux 6.1 |
|---|---|
| `FATTR_KILL_SUIDGID` | It depends only on the caller's capabilities. |
| `FATTR_CTIME` | It needs the writeback cache. |
| A preceding `GETXATTR` of `security.capability` | A write sends it too, and both omit it once the kernel knows that it is absent. |

## What remains

FUSE does not report `F_SETFL`. If that sets `O_DIRECT` for a caller that `/proc` does not show, and the handle's first direct write fails
with `EFAULT`, the rollback is applied. Refusing that too would give `EINTR` to ordinary programs in containers.
