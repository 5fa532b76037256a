# Permission checks on discarded replies, and three smaller cache faults

Sources are `fs/fuse` of Linux 6.12. The tests of the first three faults failed in their first run on the old code.

## An open that a completed `chmod` forbade

`fuse_permission` sends `GETATTR` and then checks the inode's mode, not the reply's. `fuse_change_attributes`
discards the reply after any overlapping invalidation, write or other reply. The host causes exactly that
for an open file that another host has resized (100). So after `truncate` and `chmod 600` on one host,
another user's `open` on a second host succeeded.

The host now notes when a mode or owner changes. Until the kernel is known to have the new ones, it grants
no attribute caching, so that no revocation can discard a reply either.

- For a regular file, a `GETATTR` waits while a thread of the mount looks the inode up and compares the
  result of `statx`. Every second attempt holds the inode lock, which excludes writes. After 8 failures a
  call that may be checking permissions gets `ESTALE`. That needs a resize on this host that waits for another.
- Such a lookup would move a directory's entry. There, a second `GETATTR` of one thread proves the first.

Checking permissions in `OPEN` was rejected: it misses `access`, and a wrong denial sends no request.

## overlayfs saw old directory times

The host answers a `GETATTR` inside `open` from permissions alone (121), but a copy-up reads times there.
A mount of overlayfs sends `STATFS` for its layers. After a `STATFS` from anything but a readable
`statfs` call, the host no longer takes that shortcut. The caller's mount table was no alternative: nearly every
container has some overlay.

## `rename` of one moved directory over another

The first attempt ends before the kernel names the target (101). The host now reads that path from the
caller's system call, and resolves it on its own thread before the second attempt.

The audit then got `ESTALE` from a `stat` of a moved directory. The move had a timeout of 1 s, in case the
waiting request holds a lock that it needs, and another process's slow rename held the kernel's rename mutex
for longer. The timeout now runs only while no such rename, and no lookup of the move, awaits the hive. A second
thread that looked the directory up meanwhile got no help at all; it does now.

If another host inverts the nesting of two directories, `d_splice_alias` fails with `ELOOP`, which the kernel
does not retry. The host now answers that lookup with `ESTALE`, and moves both entries before the retry.

## Two hosts remove one tree

The slower `rm -rf` failed with `ESTALE`, because the hive had already reaped a directory that it had open. The
host now answers for such a directory as it does before the reaping: no links, and no entries.

## What FUSE does not allow

- **A stopped mount and a descheduled caller.** A reply has only relative timeouts, and
  `fuse_change_entry_timeout` adds them to the time at which the caller resumes. Only a notification
  ends one early. A second process could send it, which only moves the assumption to that process. The
  alternative is a timeout of 0, a request for every path component.
- **A starved caller and a busy directory lock.** `fuse_reverse_inval_entry` takes the directory's lock,
  and a `GETATTR` does not tell whether its caller holds it. The host can wait forever, let an outdated name
  be used, or answer `ESTALE`. It now does the last only while the starved caller has not run; before, it
  also did so in the second after that.

## Scans

`ReplyTracker::RecordMove` scanned all tracked replies at each directory lookup, and the revocation of one
inode scanned all groups. Both now use an index by inode.

## Bursts of ESTALE for a moved directory

In 2 of 38 audit runs, 15 to 29 calls on a moved directory failed within 2 to 15 ms each, for as long as a slow rename
held the kernel's rename mutex. They did not wait, so the host had no record of the move.

Two stress programs did not reproduce it, because the kernel simply frees an old entry that nothing uses. In both audit
records a stalled call had just held the directory. With open descriptors on the moved directories, 19 of 32 workers
failed within 12 s. A trace showed two ways to lose the record, which belonged to a thread: the directory moved again
during the wait, or a lookup with no record, presumably by the mount's own thread, was the first to see the move.

The record now belongs to the directory, and ends only when the mount has resolved its path. The same program then had
no failure in 12 s and in 20 s. That these were also the audit's causes is inferred. From reading, a move is still
missed if the inode cache has evicted the directory, and a path through two moved directories can fail twice.
