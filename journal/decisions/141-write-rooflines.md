# Rooflines of the write rows

All figures here are from an otherwise idle 32-core virtual machine with one virtual disk, at commit aea55d4.
Each is one run.

## The disk

fio, direct I/O, on blocks that were written before:

| Access | Result |
|---|---|
| 8 KiB with `O_DSYNC` | p50 0.134 ms, p99 0.245 ms; through io_uring 0.140 and 0.247 |
| 1 MiB, one at a time | 3.0 GB/s |
| 2 MiB, four at a time, with a sync after every four | 2.2 GB/s |
| 8 MiB with `O_DSYNC` | 3.5 ms |

Three nodes and all journals share this disk.

## Rows

| Row | Measured | Roofline | Where the time went |
|---|---|---|---|
| `frames` | 31 to 34/s | 87 to 119/s for three copies; **65 to 89/s** with the journal's copy | Of 30 ms: create 1.5, generating the data 2, write calls 4.9, fsync 5.4, close 0.6, rename 16.6 (`perf trace`) |
| `fsync` p50 | 0.33 ms | About 0.21: the disk, and two FUSE round trips of 0.035. ext4 gave 0.14. | The main thread mostly polled; hashing and encoding were under 1% each. |
| `fsync` p99 | 1.3 to 1.5 ms | 0.28, ext4 | Every 60 ms a push made three nodes write and sync eight shards on the same disk. |
| `stream-100` | 1.77 GB/s | 3.5 to 4.3, a filesystem that discards the data (075) | Of 590 µs per MiB: the writer 220, nearly all of it generating data. The main thread was busy for 430: the kernel's copy 180, our `memset` 85, wakeups 45. |
| `write-100` | 6.0 GB/s | Four such streams: 10 to 14 | The same, and a 10 ms fsync per 180 ms file, which journaled duplicates |
| `stream-0` | 0.72 to 0.85 GB/s | 0.73 to 1.0, the disk | A 32 ms fsync per 350 ms file journaled the whole buffer. |
| `write-80` | 1.4 GB/s at full size | 3.7 to 5.0, the disk | The disk slows down after 13 GB or more of writes to new blocks. |
| Untar | 1,000 files/s | About 2,200: 8.7 round trips and one synced write | |
| 4 KiB write calls | 0.084 GB/s | 0.12: one round trip | |

So the target for frames, 107/s, is above what this disk can do while fsync goes to the journal.
