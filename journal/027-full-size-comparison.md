# The comparison at five journal sizes

The comparisons of 026-peer-comparison.md wrote 256 MiB per mount in most rows. The targets ask for five
journals, which is 4608 MiB. This entry has the raw runs at that size, in the notation of that entry.

## The disk has a write cache that fills

026 blamed the disk's slow phases on blocks that had never been written. That was wrong. fio (6 jobs, 4 MiB,
direct) wrote 51.5 GB to new files and then overwrote them. These are the device's rates in MB/s, every 4 s:

```
new:       2226 1439 546 568 522 432 508 473 494 504 935 2350 1600 877     mean 960
overwrite: 446 506 489 520 548 563 499 469 1878 1948 1238 491 511 535 537 550 529     mean 720
```

Overwrites are no faster. The pattern is 15 to 20 GB at about 2 GB/s and then 35 s at 0.5, which fits a write
cache in the hypervisor. So preallocation would not help, and every system that syncs its data ends near a third
of 0.8 GB/s. A row that stores 12 GB, as `write-80` does, depends on the phase: two consecutive runs gave 1.93 and
3.45 GB/s.

## Rows that the disk bounds

Three rounds on an idle machine, with hivefs at fdd0a6e. Each round ran `baseline`, one peer, fio (58 GB) and
hivefs. CephFS ran on another machine of the same kind, where hivefs at b971bc4 gave 0.277.

| GB/s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `baseline`, `write-0` | 0.211 | 0.193 | 0.202 |
| Peer, `write-0` | 0.270 GlusterFS | 0.265 MooseFS | 0.430 SeaweedFS |
| fio | 1.052 | 0.716 | 0.702 |
| hivefs, `write-0`, until all three replicas have it | 0.259 | 0.250 | 0.247 |
| hivefs, `write-50`, likewise | 0.640 | 0.698 | 0.542 |

CephFS gave 0.285. Three times SeaweedFS's 0.43 is more than the disk takes: it does not sync, so its clock stops
with data in the page cache.

The same rounds ran the two peers that need `chattr +S` for a durable fsync, once each, at 512 MiB:

```
moosefs, durable: fsync=2.43,3.16 frames=10.3 s-0=0.146,0.751 w-0=0.115,22.57 M158,1017,2313
seaweedfs, durable: fsync=11.22,15.59 frames=20.15 s-0=0.324,0.485 w-0=0.462,14.82 M100,427,673
```
