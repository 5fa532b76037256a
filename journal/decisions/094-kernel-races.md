# Races between two hosts and the kernel

Reading the code gave four suspicions. All four reproduced through real mounts on Linux 7.3, on a
build that passes pjdfstest. Counts are from one 20 s run of each build, side by side on a busy machine.

| Fault | Before | After | Fix |
|---|---|---|---|
| An open that found a new size invalidated the attributes. The kernel then discarded the `GETATTR` reply of another process's read, which ended at the old size. | 104 of 7,118 reads | 0 of 7,717 | Invalidate only if the last reply was cacheable and had another size |
| `O_CREAT` answered a lost race with `ESTALE`, which the kernel retries only once | 272 of 4,035 opens | 0 of 4,084 | The host opens the existing file, or repeats the create if it is gone |
| Three invalidations that waited for page locks occupied all notifier threads | A write to another file was still blocked after 10 s | It completes with six blocked | Another job starts after 10 ms without progress, up to 64 threads |
| A read during an append through a readable descriptor sees the bytes at the kernel's outdated size | Seen | 5 of 300 appends, in a separate run; 0 of 300 with a write-only descriptor | None. Reads after the write, and the stored bytes, were right. |

Our first test of the early end of file passed on the faulty code: eight threads opened the file
together after each append. The permission check of each open had already fetched the size. The
writer has to keep appending, so that the size changes between that check and the `OPEN`.

## Options not taken

- **Opening any user's file in `CREATE`.** The kernel checks no permission there, and a request has no
  supplementary groups. For the file's owner the mode alone decides, so only that case is handled.
- **Only raising the notifier's thread limit.** A thread started for each queued inode, so any burst
  would have left 64 threads in every mount.
- **Direct I/O for every append descriptor** would keep misplaced bytes out of the page cache, but
  shared mappings of such descriptors would fail with `ENODEV`. `FUSE_DIRECT_IO_ALLOW_MMAP` applies to
  the whole mount, and would also allow mappings on a host that lacks the ownership.
