# Making the kernel's one retry succeed

After `ESTALE`, `do_filp_open` and `do_renameat2` repeat the call once, on the same thread. Two calls
could fail twice. Both reproduced in the first run of their tests.

## `O_CREAT`

A lookup finds nothing, and the create loses to another host. The kernel checks no permission on a
file that `CREATE` returns, so for another user's or a set-ID file the host answers `ESTALE`. If the
name is removed and created again, the second attempt repeats the first.

The host now remembers, by thread id, the file that the create found. If the second lookup finds
nothing, it returns that file, uncached. The kernel checks the permissions and opens it. The file had
the name during the call, so the result equals an open just before the removal.

On an emulated Linux 6.1, about 40 times slower, the test still failed. Reading found two more causes.
A lookup whose reply invalidates an older entry is followed by another, so the file is now returned
until the kernel checks its permissions. And an open of a just removed file failed if the host had
reported any orphan as closed since the lookup; it now tracks that for each inode.

Checking permissions in the host was rejected: it would repeat the kernel's rules for groups, ACLs,
capabilities and `fs.protected_regular`, and could still not wait for a writer under the directory lock.

## `rename` of a directory that another host moved

`d_splice_alias` has to move the directory's only entry, and `__d_unalias` only tries to take the
rename mutex, which the caller holds. No notification frees an entry that is in use.

When a lookup finds a directory under a new parent, the host expires that parent's attributes. The
second attempt then sends `GETATTR` or `LOOKUP` before it takes a lock, even with `renameat`. The host
holds that request while one of its own threads resolves the new path, which moves the entry.

A second node id for the directory was rejected: every request and notification would need a
translation, and the working directory would keep its old path.

If the source and the target are both such directories, the first attempt ends before the kernel
names the target, and the second looks it up under the mutex. That call still fails, without a change.
