# A rename over an incomplete entry hung in a full pool

An independent tester (a model) published a large file by an early rename just as the pool filled, and moved another file
over that name. The call never ended, and held the kernel's lock of the directory.

The executor retried the owner's request until the entry was complete. Another host's request recalls the inode, and
so learns that the pool is full. Now the owner's does too, and gives `ENOSPC`.

Test: `IncompleteEntryTest`.
