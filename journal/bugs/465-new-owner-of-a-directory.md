# The new owner of a directory got `EPERM` for a second

Found by an independent tester (a model).

## Cause

`chmod`, `utimensat` and the check of a sticky directory use the kernel's cached owner without a `GETATTR`, so only a lookup renews it. A file's `chown` revokes
its directory's names. A directory is a cache group of its own, so its name stayed cached.

## Fix

The revocation of a directory also expires its name. That needs its parent's lock, for which the revocation waits up to 20 ms, as for its own.

The name can still outlast a `chown` by up to a second if that lock stays taken, or if the host's lease on the directory has expired and that on its parent has not. The same holds for
a file outside the directory in which it was created. Ending each name with its inode's lease would close the second case, but then no name of a directory that several hosts change could be cached.

## Test

`test_the_new_owner_of_a_cached_directory_changes_its_mode`.
