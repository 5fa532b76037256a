# The bytes of a refused cached write stay visible during the call

An independent tester (a model) reproduced the gap of [241](../decisions/241-bytes-of-failed-writes.md): a mapping shows the bytes of a write that then
gets `EBUSY`. It is not fixed. We read the source of Linux 6.1 and 6.12 again, and built nothing.

`fuse_fill_write_pages` copies into an up-to-date page and unlocks it before the request exists. A descriptor's mode is fixed at its open, and
before Linux 6.6 only a cached one can be mapped shared. So the mount can hide the bytes only by refusing before the copy, or by never refusing.

| Option | Why not |
|---|---|
| Wait for the ownership in the `GETXATTR` of `security.capability` that precedes the copy, and refuse through its `REMOVEXATTR` | That request names no handle, offset or length, so it cannot predict `ENOSPC`, a kill or an outdated size. `getfattr` and `cp -a` send the same one, and would wait or see a false capability. |
| Direct handles with `DIRECT_IO_ALLOW_MMAP` | Linux 6.1 lacks it. Each append would drop the last page ([303](303-readers-of-a-dropped-last-page.md)), and a host without the ownership could map a file writable. |
| Never yield a file that has a cached writable descriptor | Several hosts could no longer share an SQLite database. |

Callers that `/proc` does not show no longer have the gap, because their writes are direct. For the others, the refusal of
[301](301-ring-append-overwrote-data.md) is one more way for a cached write to fail.
`test_refused_cached_write_is_never_visible` shows the gap, and is expected to fail.
