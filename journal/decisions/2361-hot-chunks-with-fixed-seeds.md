# 2361: Hot chunks with fixed seeds

## Problem

`scale.py hot-duplicates` had shown one chunk at half the rate of spread duplicates. Its "one chunk" was a repetition of 64 KiB of random bytes, which gives one of three kinds of data. It also ran last, behind the page cache of the other phases.
The benchmark now runs each kind with a fixed seed, on newly started mounts.

## Measurement

4814538e with `--hosts 16 --size 768MiB --journal-size 128MiB`, on an otherwise idle machine with 32 cores. This is one run: five others, among them all of the newer program, were cut off by a time limit before their report.

| Data | GB/s | Host CPU s/GB | The busiest node's CPU time over the median |
|---|---|---|---|
| Many images | 7.6 | 1.6 | 1.31 |
| One image | 8.7 | 1.4 | 1.34 |
| One chunk | 8.0 | 1.5 | 1.34 |
| A cycle of three chunks | 9.0 | 1.3 | **1.57** |
| No boundary, so chunks of 256 KiB | 7.7 | 1.9 | 1.41 |

No hot kind is slower than spread duplicates.

## The chunker

Workers predict the first boundary of their range. Without any content-defined boundary that prediction fails, and the range was scanned and hashed twice. A worker now skips its range if it has seen only chunks of the maximum size. The cuts do not change.

The table has the hosts' CPU time for that kind over their time for spread duplicates in the same run, with 3 hosts on four cores of a busy machine. The later program also writes through the page cache, so absolute figures are not comparable.

| Before | After |
|---|---|
| 1.06, 1.53, 1.21, 0.99, 1.47, 1.15 | 0.70, 0.93, 1.03, 0.84, 0.85, 1.04 |

Reusing the hash of an equal recent chunk was left out: it adds a comparison to the path of all data, and helps only periodic data.

## Many references

`scale.py hot-references` failed with 16 million references, also with 4814538e: the chunk had 15,250,433. The count was right. A clone had copied 768 KiB of its uncommitted source as bytes, and the 11,712 references to that larger chunk covered exactly the rest.
The benchmark now drains before such clones, and 50,000,001 references were counted exactly, with a clean `fsck --deep`.

**The run with over 2^32 references was not repeated.** Four cores clone 1.4 million a second, so it would take them 50 minutes.
