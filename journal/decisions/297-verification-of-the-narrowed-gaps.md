# Verification after the narrowed kernel gaps, five voters and zstd

| Run | Result |
|---|---|
| 60 history audits, seeds 9,007 to 9,036 | Pass |
| The audit on 7 machines | Passes |
| Simulator seeds 1,400,001 to 1,500,000 | One fails: 1470327 |
| Seeds 1,500,001 to 1,600,000, with that checker corrected | Pass |
| Kernel seeds 1,000,001 to 1,010,000 | 1004933 reads zeros in a log. 1000797, 1002590, 1002617, 1004198 and 1006467 have a call of 0.8 to 1.2 s. None is diagnosed. |

## Open: `fsck --deep` after a slow node

Ten runs of the main job had 12 nodes, one link at 200 Mbit/s for 38 s, and killed jobs. All verified their data. The
nine whose rate we recorded committed 0.50 to 0.71 GB/s, with a lag under 1.4 s; a healthy run gave 0.72.

In the two slowest, the `fsck --deep` after `gc --wait` failed. We lost both messages. One printed no report, which
suggests an error of the command and not a finding. In the other, the node was still marked as slow, and a second
`fsck --deep` some seconds later was clean. The comparison of chunk indexes and the five voters are new in that path.

## Three tests that were wrong

**Seed 1470327** had no fault. A host's `rename` had committed, another host had seen the new name, and the first
host still found it absent, because its reply had not arrived. Visibility is promised from the call's return, and the
kernel's cached absent name gives the same answer. The checker now skips only that host's reads during its rename.

**`test_blocked_invalidations`** failed once under load: a call that it expects to block had returned. A delay of 2 s
in its setup reproduces that, also on ac9cb37, and the calls that return are the locks. The mount's poll of open files
had applied the remote change, so the locks needed no invalidation. A second remote write alone did not help; probably
the mount then knew of no cached page. The test now also caches another page first, and passes with delays of up to 4 s.

**A journal-fault audit** under ThreadSanitizer found an append cut at a page boundary. An owner beside a reader now
writes through the cache, so the kernel sent it as two requests. Only the first had committed when its host was cut off
and evicted. The export's digest equals that of the whole log. The checker allowed such a cut only after a crash. Our
first correction would also have accepted an export with the same cut; it now requires the whole record there.

With the machine at a load of about 100, two audits under ThreadSanitizer also exceeded the 300 s limit of a test.

## Speed

Three alternating runs on an idle 32-core machine, with three nodes on tmpfs. The later build also compiles in
unity batches.

| Row | ac9cb37 | d8218b9 |
|---|---|---|
| `write-0`, GB/s | 0.82, 2.40, 2.30 | 2.01, 2.31, 2.27 |
| `write-80` | 5.48, 5.79, 5.71 | 4.86, 5.74, 5.67 |
| `write-100` | 6.97, 8.15, 7.48 | 7.47, 8.27, 8.17 |
| `frames` | 0.40, 0.50, 0.45 | 0.44, 0.49, 0.47 |
| `hot-read` | 4.59, 5.63, 5.66 | 4.80, 5.10, 5.07 |
| `fsync`, writes a second | 5,495, 6,729, 6,995 | 5,705, 6,179, 6,435 |
| Untar, files a second | 1,806, 2,020, 2,088 | 1,601, 1,640, 1,780 |
| Cold read of that tree | 5,106, 6,107, 6,280 | 4,611, 5,002, 5,057 |
| `rm -rf` | 2,679, 3,220, 3,229 | 3,084, 2,832, 2,759 |

Untar and the cold read are about 18% slower, and their ranges do not overlap. We have not profiled that.
