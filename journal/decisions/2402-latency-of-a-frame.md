# The latency of a frame

## Problem

`frames` of `bench/main_job.py` creates, writes, syncs, closes and renames files of 8 MiB, one at a time, while another host opens each. It uses about 5 cores, so latency bounds it. The target was 1.35 times the rate.

## The critical path

A temporary build had trace points and a switch for each idea. All figures are from an idle machine with 32 cores, with three nodes and the journals on tmpfs unless stated. The steps are medians of one run.

| Step | Before, ms | Floor, ms | What the difference was |
|---|---|---|---|
| `create` | 2.2 | 1.0, one Raft entry and a revocation, as measured with no upload in progress | The previous frame's upload |
| Eight writes | 7.7 | The same | The mount answers a write in about 0.2 ms. The rest precedes that: the kernel's copies and the read of the request. |
| `fsync`: hashing and appending the last batches | 3.0 | 0.2, for half a MiB | One worker hashed each batch below 4 MiB, and fell behind the writer. |
| `fsync`: journal | 1.8 | About 0.5, for the last MiB (estimated) | All 8 MiB were encoded and written after the call. |
| `close` and the lookup | 1.8 | 0.5 | Probably the mount's loop, which was sending the frame's uploads. |
| `rename` | 5.2 | 1.0, as `create` | Its Raft entry queued behind those uploads, which the flush had started. |
| Sum | 22 | 11 | |

No timer was on the path, and both lookups came from the host's cache.

## Changes and attempts

Frames per second in three alternating runs. The first row wrote 512 MiB, as did the fourth, and the others 320 MiB.

| Variant | tmpfs | Median `fsync`, ms | All on one disk |
|---|---|---|---|
| 4814538e | 48.0, 47.5, 46.6 | 4.9 | 43.0, 34.4, 42.2 |
| The new build with no change switched on | 51.8, 46.6, 50.8 | 5.0 | |
| A. Journal during the writes | 51.3, 48.0, 47.9 | 4.0 | |
| A, and B. Hash in ranges of 512 KiB | 55.5, 49.6, 50.5 | 3.7 | 46.3, 44.3, 33.5 |
| **A, B, and C. Start the upload at the rename** | **69.4, 61.1, 60.8** | 3.1 | 51.2, 47.3, 37.2 |
| A and C, with ranges of 256 KiB | 33.5, 63.3, 59.8 | 2.8 | |
| A and B, and a push for every 2 MiB during the writes | 44.4, 58.1, 54.7 | 3.8 | |
| The same, and a rename that waits for the commit | 19.4, 39.4, 40.4 | 3.5 | 33.9, 35.3, 32.9 |

We expected most from uploading sooner. Uploading later gained more, because the upload then overlaps the next frame's writes, which need no node. A and B shorten `fsync`, but alone they only move the wait to the rename.
C was not measured without them.

The switches were unconditional for C. The product predicts from the previous file instead, so that other writers keep their behaviour:

- A and B apply if the last flush of 1 to 32 MiB found three quarters of its bytes uncommitted. The journal would take those anyway. A bulk or slow writer ends the prediction with its flush.
- C applies if the shard's last large file was renamed early. A wrong prediction delays one upload by at most 60 ms, and a reader's recall ends that delay.

## Other cases

These have A and B only. They ran after more writes than the old build's, in the same pool, and the first run of the new build was disturbed.

| | 4814538e | New |
|---|---|---|
| 2 MiB, files/s | 103, 103, 98 | 107, 104, 90 |
| 24 MiB | 23.3, 22.6, 22.5 | 10.3, 26.1, 25.8 |
| Its median `fsync`, ms | 14.5, 14.7, 15.0 | 9.2, 4.8, 6.1 |
| 64 MiB, to which neither applies after the first file | 12.3, 12.0, 12.4 | 5.9, 11.5, 11.1 |
| `frames` of `bench/host_speed.py`: four hosts, 2 ms round trip | 73, 76, 72 | 81, 81, 56 |

[Bug 2400](../bugs/2400-a-renamed-small-file-had-no-name.md) has the files below 1 MiB, which are slower.

## Cost and miss

The ratio of medians is 1.29 on tmpfs and 1.12 on the disk, so the target is missed. The median visibility lag rose from 15 to 22 ms on tmpfs, and from 20 to 31 ms on the disk.

- The writes take 7.7 of the remaining 16 ms on that machine, mostly before the mount has the request.
- The `create` of the next frame still competes with the upload. Delaying that further would not help here, since the reader's recall starts it.
- There is no valid trace of C: its short run still showed each push at the flush. We first blamed the batch limit, which is at least 8 MiB. The likely cause is that the run followed the variant with waiting renames,
  after which a host [starts commits at the flush](../bugs/2400-a-renamed-small-file-had-no-name.md#cost) for 1 s. A host that also publishes small files therefore gets no gain from C.
- On one disk, four copies of each frame at 47 frames/s are 1.6 GB/s. A first series also let `fsync` wait for the hive instead of journaling. That disk slowed to a third after about 5 GB, so the series showed nothing about it.
