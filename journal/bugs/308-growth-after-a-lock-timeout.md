# The size rose over a delayed append after a timeout

**Found by** our own reading of the code; docs/reference/semantics.md listed it. A cached append takes its offset under the inode lock, and copies its bytes before
it sends a request. If the mount could not get that lock for 4 s, or for 250 ms when it had not yet seen `O_APPEND`, it raised the size anyway. We now
reproduced both on real mounts, with an append whose buffer is a mapping of a paused mount: a reader got `old LOCALe ` instead of `old remote `.

**Cause.** The timeouts stood in for knowing that the lock's holder was waiting for the mount.

**Fix.** Beside any cached writer, the size rises without the lock only while an unanswered request proves that its caller has it, and is in no write call.

| Request | Proof |
|---|---|
| `SETATTR`, a change of an xattr, `FALLOCATE`, `COPY_FILE_RANGE` | Its kind, except for those with which a write removes privileges |
| `GETATTR` with a handle that reads no pages | Only a seek sends it |
| Any other `GETATTR` | `/proc` shows a seek, or a change of an xattr or of the times |

The reply waits until the size has risen. A `GETATTR` without proof may hold the lock too, so it must end. One of a read or a seek continues at the
old size, which an open descriptor may have for 10 s, unless that lacks an append of this host. Any other gets `ESTALE` after 4 s.

**Cost.** An `open` or `stat` waits for a descheduled append without a limit. On a mount that may not trace its callers, a `setxattr` or `utimensat` can take 4 s
beside a cached writer, just after another host's growth, and through a descriptor it then gets `ESTALE`. Growth behind a waiting `chmod` takes 250 ms instead of 4 s.

**Regressions.** A reviewing tester (a model) found two holders without proof. `FS_IOC_SETFLAGS` sends `OPEN` under the lock, and hung for good; an open whose caller is not known to
lack the lock now gets `ESTALE` after 4 s too. And an `O_DIRECT` overwrite that awaited the ownership blocked the file's readers for 30 s; it now counts as the holder if `/proc` shows a plain write call.
A waiting `fchown(-1, -1)` still blocks them, and so does a write-only descriptor that is cached since [310](310-file-position-of-io-uring.md), as a read-write one always did.

**What remains** is in [316](316-gaps-without-a-test.md).

**Tests.** `test_cached_appends.py`. Both cases of `test_size_does_not_rise_over_the_offset_of_a_delayed_append` fail without the fix.
