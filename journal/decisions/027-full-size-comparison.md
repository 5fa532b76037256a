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
The runs below do not support that: at 384 MiB, a build without the limit was no faster.

## The small rows

Three rounds with hivefs at fbbf2d8, in the notation of 026. No round waited more than 5 s for the hypervisor. `rss` is
a mount's peak memory in MiB. `baseline`'s `M` has untar, the two reads and the two compiles, with one warm compile.
A failure gives the fsync p99, the longest fsync, the longest read and the longest lag, in ms.

```
glusterfs: fsync=1.5,2.05 M4035,989
seaweedfs: frames=27.81 s-0=0.408,0.502 w-4k=0.057 w-odd=0.313 w-rdwr=0.571 w-header=0.477 mmap=0.223,0.301 clone=0.693
cephfs: hot-read=1.27 mmap=0.148,0.281 M275,295,955
moosefs: s-0=0.368,0.646 hot-read=1.57 r-w=5616 r-read=2827 M200,1048,2354,3303,3974,18271,22547,1338,2109,1718
baseline: fsync=0.641,1.38 frames=25.31 s-0=0.356,1.33 hot-read=2.49 M644,1028,10309,1219,570 rss=294
hivefs: fsync=0.234,0.856 frames=42.9 s-0=0.578,1.58 hot-read=4 w-4k=0.128 w-odd=0.556 w-rdwr=0.714 w-header=0.747 r-w=21794 r-read=96112 mmap=0.255,0.842 clone=10.92 M1335,4294,12595,17942,28122,30428,98804,2364,590,442 w-100=7.25 rss=215
ext4: fsync=0.177,0.311 M404,281
hivefs: w-0=0.859,4.64, without the limit 0.818,4.52; kill=8.75,262,16,434 pause=5.78,1049,11,1880

glusterfs: fsync=1.56,2.62 M4293,1073
seaweedfs: frames=28.91 s-0=0.412,0.497 w-4k=0.06 w-odd=0.331 w-rdwr=0.552 w-header=0.52 mmap=0.231,0.325 clone=0.75
cephfs: hot-read=1.37 mmap=0.178,0.29 M289,284,1063
moosefs: s-0=0.343,0.722 hot-read=1.4 r-w=4587 r-read=2920 M183,1093,2687,3724,4150,19876,19051,1386,2243,1860
baseline: fsync=0.656,1.3 frames=23.63 s-0=0.335,1.29 hot-read=1.85 M671,987,9493,1303,645 rss=297
hivefs: fsync=0.224,0.639 frames=44.83 s-0=0.617,1.61 hot-read=4.01 w-4k=0.114 w-odd=0.47 w-rdwr=0.618 w-header=0.656 r-w=22871 r-read=96550 mmap=0.25,0.928 clone=13.48 M1292,4089,11220,15685,24192,25753,67471,2242,609,434 w-100=7.54 rss=216
ext4: fsync=0.147,0.265 M280,260
hivefs: w-0=0.818,4.76, without the limit 0.85,4.27; kill=6.83,191,15,722 pause=12.35,1159,15,1053

glusterfs: fsync=1.46,1.93 M4184,957
seaweedfs: frames=26.24 s-0=0.385,0.499 w-4k=0.059 w-odd=0.308 w-rdwr=0.536 w-header=0.528 mmap=0.246,0.329 clone=0.69
cephfs: hot-read=1.44 mmap=0.149,0.296 M270,296,990
moosefs: s-0=0.395,0.666 hot-read=1.52 r-w=4090 r-read=2609 M152,949,2187,2933,3218,16533,18199,1318,2173,1817
baseline: fsync=0.687,1.41 frames=25 s-0=0.371,1.27 hot-read=1.83 M669,1021,7566,1275,481 rss=298
hivefs: fsync=0.227,0.807 frames=47.29 s-0=0.699,1.75 hot-read=4.41 w-4k=0.128 w-odd=0.543 w-rdwr=0.648 w-header=0.674 r-w=24847 r-read=114122 mmap=0.281,0.963 clone=7.89 M1324,4656,12419,15764,26352,31813,80195,2242,474,421 w-100=7.67 rss=207
ext4: fsync=0.162,0.291 M275,261
hivefs: w-0=0.747,4.69, without the limit 0.736,4.56; kill=7.17,151,13,1158 pause=5.42,1162,15,1219
```

Untar had reached 1,900 to 2,100 files/s with another driver on a shared machine, with polling forced on. The benchmark
did not confirm that.

## Two more ratios to `baseline`

Committed GB/s in alternating runs at 4608 MiB, on an idle machine:

| | `baseline` | 3f01b80 |
|---|---|---|
| `write-50` on the disk | 0.442, 0.421, 0.489 | 0.573, 0.560, 0.913 |
| `write-80` on tmpfs | 3.90, 4.10, 4.04 | 6.03, 6.17, 5.77 |
