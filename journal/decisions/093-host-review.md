# Faults found by reading the host against the kernel

The host passed pjdfstest, fsx and the simulator. None of them has a second host together with a real
kernel, so we read the code for what it assumes of FUSE, and wrote a test for each suspicion.

| Fault | Seen before the fix | Fix |
|---|---|---|
| Open-file-description locks never ended at `close`. The kernel sends no unlock for them, and does not mark them. | After `qemu-io` was killed, `qemu-img check` on another host could not lock the image | `RELEASE` ends the locks of each owner that used the handle and never sent `FLUSH` |
| A downgrade to a shared lock committed nothing | A protected file had 0 of 1,048,576 bytes after its host died | It commits, as an unlock does |
| The write of a killed process waited for a page invalidation, which waited for a read, which waited for that write | The read was still blocked after 15 s | An interrupted write waits one second at most |
| The kernel copies an append into the pages at its outdated size, and we dropped them only after the reply | Under a lock, a read returned this host's append in place of the other host's, or an early end of file: an invalidation discards a concurrent `GETATTR` reply | The write waits for that invalidation, which takes the whole 100 ms timeout if an unaligned append follows a read; write-only append handles are direct |
| A journal group encoded during a sync carries the older synced position | A flipped bit in the sync before the last dropped both as a torn tail | Such a sync also writes a superblock |
| A clone needed two pages of the file map, and a full extent cache dropped each for the other | `copy_file_range` hung | A clone step ends at a page |
| With the pool and the journal both full, `close` waited for space forever | Simulator seeds 141118 and 177104 never reached their deletions | `ENOSPC` after 5 s without a commit |
| Older kernels do not write back a mapped page before a direct write, so our invalidation would undo that write | From their source only; the test passes on Linux 7.3 either way | Invalidate before the write too |

One suspicion was wrong: a lock on a file whose create is still in the journal works, because the
shard's lock table does not need the inode.

## Options not taken

- **Raising the kernel's size at each lock** with an empty `NOTIFY_STORE` would correct the file position
  too. We built it: Linux 7.3 accepts the message and changes nothing, so 199 of 200 positions stayed wrong.
- **Retrying every conflicting `fcntl`**, as for `flock`, would hide the asynchronous end of a
  description's lock from a descriptor that polls too. But SQLite polls, and would wait 30 ms each
  time. Only a handle's first conflict is retried, which covers the next job's open.
- **Telling damage to the last sync from a torn write.** The two leave equal bytes. It takes a second
  sync before each `fsync` returns, to report a loss that it cannot prevent.
- **Waiting until a descheduled caller has applied its lookup**, by watching `/proc`. The kernel also
  starts the timeout late, so the entry would still outlast the lease. A revocation is instead repeated
  at doubling intervals, which cuts the stale period from a second to about the caller's delay.
- **Renaming an in-use directory that another host moved.** The kernel cannot move its entry inside a
  rename. The mount would have to `stat` its own path from another thread. The call fails with
  `ESTALE` and changes nothing, and any earlier lookup of the new path avoids it, so we left it.
