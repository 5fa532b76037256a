# Cached entries kept removed directories and FIFOs from GC

**Found by** an independent tester (a model): after random changes of names on three hosts, also through open directories, deleting everything left up to 22 orphans
without data. They outlasted `gc --wait` until the kernel evicted them. The tester's script was not kept.

**Cause.** Since [456](456-path-descriptors-of-unlinked-files.md), a host reports an inode whose last entry it has removed as open until the kernel forgets the node.
For a directory that is too cautious. If another host moves or removes a subdirectory that is in use here, the kernel keeps the subdirectory's entry in the old parent.
A local `rmdir` of that parent cannot drop an entry that is in use. After its last use, the entry stays for as long as it has a cached child, even an absent name, and it keeps its parent.

A second case is older: a FIFO or device that another host had removed was reported as open for as long as its name was cached, because only regular files were pruned.

**Wrong guesses.**

| Guess | Result |
|---|---|
| A random workload would show it | 20 runs with three hosts left no orphan, nor did 6 with 0.3.0. So we cannot say that these two cases were all of the tester's. |
| Any child that is open during the `rmdir` keeps the parent | No: Linux 7.3 drops the expired entry at its last `close`. It needs a lookup through the open directory after the `rmdir`. |
| After detaching an open subdirectory, retire its node, so that it caches no names | The kernel keeps an absent name with a timeout of 0 too, and no notification reaches a detached directory's own entry. The mount now waits for the `close`. |

**Fix.** For a removed directory, the mount moves each subdirectory that still exists to its new parent, and detaches the others, deepest first. It prunes every type but directories.
Detaching without the move would have dropped the submounts of a directory that still exists.

**Rejected.** Reporting a directory as open only between `OPENDIR` and `RELEASEDIR`: `cd ..` from a removed working directory would get `ESTALE` after a GC pass.
A remount drops all unused entries, but would empty the cache of the whole mount at each pass while one removed directory is in use.

**What remains** (from the code; not seen). The mount stores no names of files, so a kernel that keeps the expired entry of a moved file also keeps its removed parent.
A removed working directory that is used again after a GC pass can do the same. Each case keeps an empty directory until the kernel evicts it.

**Also.** The test for an open file walked all open files for each orphan. It is now one lookup.

**Tests.** `test_orphan_collection.py`; six of its eight cases fail on 0.3.0.
