# `cp` and `tar -S` copied zeros in place of mapped stores

**Found by** an independent tester (a model), on one host with no fault. A process sized a file and filled it through a mapping.
`cp` and `tar -S` exited with 0, and their copies had only zeros.

**Cause.** `fuse_lseek` writes nothing back, so `SEEK_DATA` saw only the mount's bytes. `tar` does not even seek if
`st_blocks` is 0.

**Fix.** While a descriptor could have a writable mapping, `LSEEK` first writes the dirty pages back, and a file that is not empty has
at least one block.

| Option for the writeback | Result |
|---|---|
| `fsync` on the mount's own node | It needs the inode lock, which `lseek` holds. |
| Report no holes | Correct, but qemu and `du` would lose them for every read-write descriptor. |
| Drop the pages | It empties the cache at each seek. Linux 6.1 also does not wait for a writeback that has already started. It is the fallback if the mount cannot open its node within a second, or that open would break a lease. |
| `sync_file_range`, and a barrier | Chosen. On Linux 6.1 that call returns once copies of the pages are queued. The `RELEASE` of the mount's own file is in the same queue, so its arrival proves theirs. |

The other requests were checked against `fs/fuse` of Linux 6.1. `copy_file_range` writes its source back, and so does a read with
`O_DIRECT` on a cached descriptor. A read of a direct descriptor does not, so it now takes the same path. Without that, its test fails on Linux 6.1, and passes on 7.3.

**What remains.** `st_blocks` counts a store only after its writeback. A writeback at each `stat`
would make it exact, but a permission check sends the same request, and would then wait behind truncations and for the ownership.

**A failed first version.** `tar` then had the right bytes, but exited with 1: the writeback of its seek had changed the modify time. So a read-only open
now writes the pages back too, as its `close` always did.

**Cost.** Beside a read-write descriptor, each such seek, read or open causes an open of the mount's own.

**Tests.** `test_mapped_stores.py`: `test_seeks_find_mapped_stores_and_the_remaining_holes`, `test_sparse_copies_have_mapped_stores` and
`test_a_direct_descriptor_reads_mapped_stores`.
