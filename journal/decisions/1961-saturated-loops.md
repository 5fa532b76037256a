# A saturated loop keeps its thread

## Problem

800 hosts published about 4,400 files a second in one directory, while the machine was half idle. For each file the shard's loop serves two lookups, two requests and about one `Commit`.
Its profile is flat, and includes no recalls. It ran for 92% of the time, and waited for a thread for 7%: the [scheduler](132-thread-sharing.md) ran six loops on three threads,
and took its thread 1,300 times a second.

## Options

`bench/hot_directory.py --seconds 3` without the final verification, on 32 idle EPYC cores. Each figure is one run. The variants are in the commit "Try keeping the thread of a saturated loop".

| Variant | Files/s | Node CPU ms for each | Times a second that the loop gets a thread |
|---|---|---|---|
| Before | 4,442 | 2.0 | |
| **Closed files are released with the first idle inode**: 0.8 commits for each file instead of 1.2 | 4,492; 4,217, 4,535 on another machine | 2.0 to 2.2 | 1,300 |
| That, and a further thread while a loop has had work for 1 ms | 5,028 | 1.9 | 130 |
| Or a utilization limit of 50% instead of 85% | 5,273 | 1.9 | 130 to 150 |
| That limit, and a busy loop awaits the woken thread for 2 ms instead of 0.2 | 5,988 | 1.7 | 67 |
| **The further thread, and those 2 ms** | **6,081** | 1.6 | 36 to 90 |

The gain is far above the 7% of waiting. We assume that each handoff also emptied the loop's CPU caches.

The chosen variant left the main job unchanged: `write-0` 2.30 GB/s against 2.33, and `write-80` 4.45 against 4.46, with equal node CPU time. Its effect on latency on a node that lacks processors was not measured.

## What stands in the way

The loop now runs for 98% of the time, about 150 µs for each file, and 10,000 files a second leave it 100. Nodes and hosts together use 3.2 ms for each file, which is all that 32 cores have at that rate.
