# Review of the host's write path

## Method

We read the journal, the push pipeline and the file writer against what the kernel really does, and then
tried to reproduce each suspicion through a mount or in the simulator.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| The kernel sends the 1 MiB parts of one `O_DIRECT` write concurrently. Flow control woke its waiters through the loop's queue, so a new request could overtake them. Each part of an append goes to the current end of the file. | Ten appends of 96 MiB through `O_RDWR`, `O_APPEND` and `O_DIRECT`, on one host: 218 of 960 MiB were misplaced. | The appends of a handle take a first-in first-out lock on arrival. |
| The same overtaking without `O_APPEND`: a crash could keep a later part of a write, with a hole before it. | A unit test with two concurrent writers | Flow control admits a file's writes in order. |
| The kernel sends no FSYNC after `copy_file_range` or `fallocate` on an `O_SYNC` descriptor. | Reading the code | The handle remembers the flag. |

No earlier test found the first two, because none had two writes to one file in flight while the host
was throttled.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A short or interrupted io_uring write | The whole write is repeated with blocking calls, and then synced. |
| A failed sync is retried and succeeds. | The first error is permanent. |
| After that error, the next mount reads clean pages that never reached the disk. | The journal uses direct I/O. On a filesystem that refuses it, this remains possible. |
| `RWF_DSYNC` leaves earlier writes unsynced. | It is used only when no other group is unsynced. |
| A chunk that two records share loses its journal space with the first. | The first commits only after the chunk is stored. |
