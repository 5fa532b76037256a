# One unreadable journal block failed the mount

**Found by** an independent tester (a model), in the code. A `pread` that fails for one block confirmed it.

**Cause.** The scan reads 4 MiB at once and returned the first error, with no way to continue.

**Fix.** It repeats a failed read block by block. If a block fails again, the mount still fails, but names the block. The runbook says how to overwrite it,
which makes it ordinary damage. The mount does not decide that: no number of retries proves that `EIO` is permanent, and a salvage drops synced data for good.

**Test.** `test_unreadable_journal_block.py`.
