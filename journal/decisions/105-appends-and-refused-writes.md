# `RWF_APPEND`, and writes that are refused

## `RWF_APPEND`

`generic_write_checks` turns the flag into the kernel's size, and `fuse_write_flags` sends only the
descriptor's flags. After another host's appends, the request was a plain write over them: lost data.

Each writable handle now collects the sizes that the kernel may have had. The set is cleared under the inode
lock, once the kernel has the true size: no earlier append is then in progress. A write at one of those sizes,
other than the true one, is ambiguous.

| Option | Outcome |
|---|---|
| Append it | Corrupts a file whose writer meant the offset, such as rank 0 of a parallel job at offset 0 |
| Refuse it with `EBUSY` | Breaks that job |
| Accept it over a hole | Written zeros are holes too, and the append would still be misplaced |
| **Accept it if `/proc/TID/syscall` shows a call without the flag; otherwise fail with `EINTR`** | Chosen |
| Also append it if `/proc` shows the flag | The caller of an asynchronous write may be in its next call |

An append is always synchronous (`fuse_direct_IO` blocks for an extending write), so "no flag" is reliable.
The caller is unknown with io_uring, `io_submit`, 32-bit programs, or a mount that may not trace it. `EINTR`
is true to its contract: nothing was written, and the same call succeeds. Python repeats it unasked. A program
that takes a lock on the file never meets it, since the lock clears the set.

The kernel sends all parts of an asynchronous direct write despite an error in the first. So the end of a
refused part joins the set, and the parts are handled in order.

The position after an `O_APPEND` write that had to acquire the ownership stays low (journal 100). Refusing that
write would lose log lines, because stdio does not repeat it. Seeking a copy from `pidfd_getfd` would race with
the kernel's own update of the position.

## Refused writes

`fuse_fill_write_pages` copies the bytes, and unlocks each up-to-date page, before `fuse_send_write_pages`
sends anything. No request precedes that, and a handle's caching mode is fixed at its open. So no filesystem can
hide them entirely. The host dropped the pages after 20 ms; it now does so when the request arrives.

The delay had a reason: a reader could cache the old bytes just before a successful write. Reads now wait for
those 20 ms instead. The drop also has its own thread, since it may block on the write's locked page.

Never refusing such a write would make the early read legitimate, but two hosts with range locks would deadlock.

The audit found the same fault for mappings in a full pool: after a failed writeback the kernel keeps the page as
clean, for good. The host now drops it.
