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

## The other bulk rows

Three rounds with hivefs at f886d76. Values are committed GB/s, server CPU s/GB, read GB/s and, for hivefs, GB/s until
all replicas have the data. Rows marked `*` wrote 1024 MiB per mount. "Wait" is the total time for which the virtual
processors waited for the hypervisor.

```
Round 1: wait 102 s for the peers, 10 s for hivefs
baseline: w-80=0.869,2.15,2.42 s-0=0.231,7.71,1.56 w-100=5.9,0.575,3.75 s-100=1.85,1.24,2.06
baseline, tmpfs: w-0=0.759,11.04,3.33 w-50=1.87,5.12,5.87
cephfs: w-0*=0.776,6.35,1.29
seaweedfs: s-0=0.576,11.87,0.533 w-80=0.445,14.4,1.16
glusterfs, tmpfs: w-0=1,9.05,1.04
hivefs: w-80=2.49,1.14,5.04,2.48 s-0=0.337,4,2.04,0.335 w-100=8.4,0.181,6.63,8.21 s-100=2.8,0.221,3.07,2.75 w-0*=0.398,4.22,2.75
hivefs, tmpfs: w-0=2.44,7.58,4.92,2.42 w-50=4.14,3.85,5.96,4.08 w-80=6.28,1.55,7.06,6.16

Round 2: wait 58 s and 882 s
baseline: w-80=1.1,2.13,3.38 s-0=0.222,8.43,1.7 w-100=5.08,0.474,4.35 s-100=2.38,0.823,2.15
baseline, tmpfs: w-0=0.788,10.68,3.55 w-50=1.87,5.02,5.87
cephfs: w-0*=0.836,6.1,1.46
seaweedfs: s-0=0.597,11.43,0.492 w-80=0.391,14.46,1.21
glusterfs, tmpfs: w-0=1.04,8.87,1.33
hivefs: w-80=0.921,1.43,1.8,0.917 s-0=0.195,4.92,2.26,0.194 w-100=4.78,0.242,2.35,4.72 s-100=2.45,0.266,2.7,2.38 w-0*=0.437,5.02,1.89
hivefs, tmpfs: w-0=1.84,7.73,3.32,1.83 w-50=1.4,4.24,2.63,1.39 w-80=2.97,1.75,2.67,2.95

Round 3: wait 375 s and 15 s
baseline: w-80=1.21,2.28,2.13 s-0=0.182,8.59,1.7 w-100=4.58,0.611,5.82 s-100=1.94,1.1,1.85
baseline, tmpfs: w-0=0.683,11.3,4.04 w-50=1.43,6.06,2.85
cephfs: w-0*=0.447,7.07,1.04
seaweedfs: s-0=0.467,14.75,0.348 w-80=0.666,14.79,1.36
glusterfs, tmpfs: w-0=0.843,11.05,1.26
hivefs: w-80=1.67,0.976,5.44,1.66 s-0=0.334,4.2,1.86,0.333 w-100=7.4,0.205,6.12,7.29 s-100=2.66,0.239,2.58,2.62 w-0*=0.375,4.79,2.47
hivefs, tmpfs: w-0=2.48,7.49,5.34,2.46 w-50=3.76,4.09,5.56,3.7 w-80=5.77,1.67,6.22,5.72
```

At 1024 MiB, hivefs wrote new data at half of CephFS's rate. It ran last in its round, so the disk's phase may explain
that, but the disk was not sampled. The other suspect was the queue limit of 135-disk-queue-depth.md.
