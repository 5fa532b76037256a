# An appended disk can leave the pool full (open)

**Found by** a reviewer (a model). A disk of 512 MiB with 130 MB of metadata was filled with files. After the advised remedy, an appended disk, writers still got ENOSPC.
This is an **open regression** of [844](844-metadata-filled-the-first-disks.md): before it, writes succeeded after the restart.

**Cause.** A node counts as full while its first disk lacks the key-value store's workspace. Journaled data can use that space, and nothing moves live containers to another disk.

**Not fixed.** Accepting writes in that state would let metadata fill the disk again. A fix must move containers off the first disk.
The advice of `pool_full` and the runbook now say to free or enlarge the first disk. `status` does not report which of the two states applies.

**Test.** `test_an_appended_disk_frees_the_reserve_of_the_first_disk`, an expected failure.
