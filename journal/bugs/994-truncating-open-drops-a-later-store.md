# An open with `O_TRUNC` drops a mapped store that follows a concurrent extension (open)

**Found by** an independent tester (a model). One thread opens a file with `O_TRUNC`, while another extends it and stores through a mapping.
`fsync` succeeds, and the file has the new size without the store: in 18 of 5,122 rounds, and also on 0.1.0. With `truncate` it lost none of 19,312.

**Cause, not traced.** After the reply, the kernel sets its size to 0 and drops all pages, dirty ones too, without a request. The mount has truncated earlier,
so an extension in between counts, while its store does not. The mount cannot delay that extension, which holds the inode lock that the opener needs.

**Failed attempt.** Without `FUSE_ATOMIC_O_TRUNC`, the kernel truncates under the inode lock, and none of 7,991 rounds lost a store. But an `OPEN` then lacks the flag:

- A reverted file cannot be rewritten, and gives `EIO`. Four tests fail.
- A write fails in `test_concurrent_rewrites_on_one_host_are_not_refused`.
- The open does not await another host's close, so a shared mapping of its descriptor gets `ENODEV`.
- Six tests fail in their setup, with `EBUSY` for a lock file that another host has open.

Those break ordinary rewrites, so the change is not merged. Reading the flag from `/proc` might mend the first and the last for visible callers; I did not try it.

**Test.** `test_store_beside_a_truncating_open.py`, an expected failure.
