# `copy_file_range` discarded stores to its first and last page

**Found by** an independent tester (a model). One process stored a counter through a mapping while another copied 100
bytes into the same page. Hundreds of stores a second were lost, and `msync` succeeded.

**Cause.** After the reply, `__fuse_copy_file_range` truncates every page that the copied range touches, dirty or not.
A comment there admits the loss. Nothing that the mount does before its reply can prevent a later store.

**Fix.** If such a page has other bytes of the file, and a descriptor could map it, the mount makes the copy and then answers `EOPNOTSUPP`. The kernel
repeats it through its pages, as for `write`. That error is not remembered, unlike `ENOSYS`. A read-write open that arrives just after
a successful copy with a partial page waits for the inode lock, which the copy holds until its truncation.

The first version answered `EOPNOTSUPP` at once. Both history audits failed (`--fault-seed 32001`): the kernel copies in steps of 64 KiB, so other hosts
and a power cut saw half of a clone that had been one record. Now those steps write the bytes that the file already has.

The second version applied those writes, and the audit of a full pool failed (`--fault-seed 36002`): the call returned their `ENOSPC` although its clone had taken
effect. Now the mount compares each with the file, and skips an equal one. That also keeps the chunks shared.

A reviewing tester (a model) then showed that a handled signal ends the kernel's writes, so a 16 MiB copy gave `EINTR` after it had taken effect, and each
retry cloned it again. Now only a copy of up to 1 MiB, the size up to which a write is atomic, is applied first, and a retry does not clone again.
Such a copy can still report `EINTR` or a short count although it is whole. Cloning at the first write would end the `EINTR`; that was not built.

Refusing every unaligned copy would need no such wait. But `cat a b > c` would stop sharing chunks, and would read through
`splice`, which is more exposed to a growing source than `read`.

**A second bug** followed from reading the same source. The kernel writes the range back before `COPY_FILE_RANGE` and `FALLOCATE`,
but a store can dirty a page again. The mount's invalidation then wrote that whole page back, over the change: a punched
hole had its old bytes again. Both requests now follow the rule of direct writes: drop the pages first, and delay
their `READ` requests until the change is applied.

**Cost.** An unaligned copy into a file that is open for reading and writing reads its bytes twice, or above 1 MiB writes them, and a handled signal can interrupt it. A store to a page of a copy or a punched hole waits for that change.

**Tests.** `test_mapped_stores.py`: `test_copies_keep_concurrent_stores_to_their_first_and_last_pages` and
`test_a_concurrent_store_does_not_undo_a_change_of_its_page`. Both fail on 0.2.0. `test_copy_file_range.py` has the full pool.
