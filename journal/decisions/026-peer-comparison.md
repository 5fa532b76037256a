# Comparing with the peers

docs/reference/performance.md has the figures. This entry has what went wrong in taking them, and what is known
about each miss.

## A slowdown that came from the virtual disk

The first run took all rows of a system on one pool, to save the peers' start-up time. `write-80` came
third, after about 10 GB had been stored, and gave 0.70, 0.66 and 2.55 GB/s: in two runs, less than for new data.
`baseline` did the same (0.53, 0.65, 1.70). The servers' CPU time per GB was normal, so something waited.

The guess was a virtual disk that throttles after a burst. A second run, on another machine of the same
kind, put the duplicate rows on a new pool after a 12 s pause, and `write-80` gave 2.89 to 3.32 GB/s.
But fio then wrote 26 GB there at a steady 1.7 to 2.3 GB/s, so the guess is not confirmed. Two
candidates remain: the first write to a never-used part of the virtual disk is slow (the third rounds,
which could reuse blocks, were the fast ones), or hivefs stalls once a pool holds some data.

The first is right. Six later runs on an idle machine sampled `/sys/block/vda/stat` each second. All six
had the slowdown, starting after 13 to 20 GB of writes and lasting 10 to 17 s. The device was then 97 to
100% busy, with about 15 writes queued, at 0.3 to 0.5 GB/s instead of 2 to 3. After each row, with hivefs
idle, a plain program wrote 200 MB with direct I/O, first to a new file and then over an old one:

| GB/s | New file | Overwrite |
|---|---|---|
| During a slow phase, six probes | 0.30, 0.44, 0.65, 0.31, 0.39, 0.27 | 1.54, 1.72, 2.00, 1.79, 1.84, 1.23 |
| At other times, 18 probes | 1.1 to 2.0 | 0.6 to 2.3 |

So the hypervisor is at times slow to back unwritten blocks, and the filesystem's `discard` option makes
every freed block unwritten again. A row that writes more than about 12 GB on this disk measures that,
whichever system runs it. A faster system reaches it sooner.

The same effect may inflate the ratios to `baseline` for new data: its `stream-0` ranged from 0.16 to
0.47 GB/s, and came sixth in its sequence.

## The misses of the first comparison, at 70944b9

| Row | What is known |
|---|---|
| Server CPU, `write-0` on tmpfs | TCP and encryption alone take about as much as the target allows in all (024-page-faults-and-wakeups.md). |
| Frames | A frame takes about 7 ms to write and 6 to fsync. The rename, in a directory that another host watches, waits 21 ms for the commit, and one thread overlaps none of it. |
| `fsync` against ext4 | Two FUSE round trips precede a disk write of 0.13 ms (075-fuse-polling.md). The p99 has not been profiled. |
| `fsync` p99 with a failed node | The journal shares the disk with all replicas under full load. No run without the fault was made. |
| Untar, tree read, compile | See 092-metadata-speed.md. |

## The second comparison, at 04f033e

Three rounds of every peer on every row did not fit the time available. So a survey ran each peer once, and the
repeated run kept each row's best peer. Tree reads, `ls`, `find`, `rm`, the first compile and the mapped read
rely on the survey for their best peer. No peer ran a duplicate row. MooseFS and SeaweedFS ran without durable
fsync. The benchmark now pregenerates its data for all systems, and evicts the servers' files before reading, so
these figures are not comparable with the first comparison's. Free memory was touched before each data row.

In the output, `w`, `s` and `r` abbreviate write, stream and random. Values are GB/s, or a count per second for
`frames` and the random rows. `fsync` gives p50 and p99 in ms. A second value is server CPU s/GB for `w-0` and
`w-80`, and read GB/s for `s-0` and `mmap`. `M` lists files/s for untar, cold and warm read, cold and warm `ls`,
cold and warm `find` and `rm`, then ms for the cold and warm compile. With three values it has the first three,
and with two the last two. docs/reference/performance.md gives the sizes.

### Survey

```
cephfs: fsync=4.41,5.82 w-0=0.74,7.37 s-0=0.42,0.53 frames=19.77 hot-read=1.58 w-4k=0.023 w-odd=0.194 w-rdwr=0.47 w-header=0.42 r-w=5654 r-read=1948 mmap=0.21,0.57 clone=0.22 M323,285,1096,337,800,2132,6546,488,5532,3784
glusterfs: fsync=1.48,2.07 w-0=0.59,10.05 s-0=0.26,0.41 frames=21.64 hot-read=1 w-4k=0.026 w-odd=0.11 w-rdwr=0.26 w-header=0.26 r-w=2806 r-read=2726 mmap=0.072,0.37 clone=0.134 M89,724,3345,3507,4263,3960,5096,468,4599,1107
moosefs: fsync=1.95,2.72 w-0=0.35,17.58 s-0=0.38,0.83 frames=20.43 hot-read=1.69 w-4k=0.048 w-odd=0.26 w-rdwr=0.32 w-header=0.43 r-w=6370 r-read=2979 mmap=0.187,0.52 clone=0.26 M197,1016,2466,3296,3952,18489,20388,1283,2066,1743
seaweedfs: fsync=8.62,14.06 w-0=0.77,16.24 s-0=0.55,0.53 frames=31.06 hot-read=1.34 w-4k=0.055 w-odd=0.33 w-rdwr=0.57 w-header=0.49 r-w=3144 r-read=1421 mmap=0.23,0.22 clone=0.66 M118,441,637,4215,5657,11164,43566,924,4164,3452
tmpfs w-0: glusterfs 0.95,9.49 cephfs 0.79,9.23 moosefs 0.41,15.48
```

### Repeated run

Each line is a new cluster, in the order of execution. "Wait" is the total time for which the 32 virtual
processors waited for the hypervisor.

```
Round 1, peers: 184 s, wait 19 s
baseline: fsync=0.56,1.07 w-0=0.5,8.57 s-0=0.43,1.11 hot-read=1.85 w-80=1.78,2.18 w-100=1.03 M674,1189,10518
cephfs: w-0=0.71,6.89 M325,297,1016
glusterfs: fsync=1.66,2.51 M4311,992
glusterfs, tmpfs: w-0=0.77,10.79
moosefs: s-0=0.32,0.68 hot-read=1.35 r-w=4740 r-read=2535
seaweedfs: w-0=0.57,22.67 s-0=0.51,0.41 frames=26.86 w-4k=0.051 w-odd=0.29 w-rdwr=0.57 w-header=0.46 mmap=0.23,0.33 clone=0.67
Round 1, hivefs: 274 s, wait 1,318 s
hivefs: fsync=0.25,0.56 w-0=0.82,5.5 s-0=0.71,1.68 frames=48.46 hot-read=4.67 w-4k=0.075 w-odd=0.46 w-rdwr=0.68 w-header=0.72 r-w=12554 r-read=112850 mmap=0.119,0.98 clone=6.85 M807,2464,8045,9166,14786,21068,47550,901,1138,1907
hivefs: w-50=1
hivefs: w-80=0.8,1.88
hivefs: w-100=1.92 s-100=0.77
hivefs, tmpfs: w-0=1.32,8.14
hivefs, tmpfs: w-50=1.8
ext4: fsync=0.22,1.01 M401,364

Round 2, peers: 196 s, wait 204 s
baseline: fsync=1.37,4.45 w-0=0.23,12.44 s-0=0.39,1.17 hot-read=1.33 w-80=0.74,2.93 w-100=2.66 M262,905,7873
cephfs: w-0=0.51,8.05 M250,299,891
glusterfs: fsync=1.87,3.16 M5208,1256
glusterfs, tmpfs: w-0=0.47,12.76
moosefs: s-0=0.29,0.63 hot-read=1.19 r-w=4571 r-read=2570
seaweedfs: w-0=0.39,21.37 s-0=0.4,0.48 frames=25.34 w-4k=0.05 w-odd=0.28 w-rdwr=0.5 w-header=0.45 mmap=0.21,0.3 clone=0.63
Round 2, hivefs: 173 s, wait 96 s
hivefs: fsync=0.31,0.82 w-0=0.82,5.71 s-0=0.65,1.67 frames=47.68 hot-read=4.55 w-4k=0.081 w-odd=0.42 w-rdwr=0.65 w-header=0.71 r-w=12211 r-read=103356 mmap=0.139,0.98 clone=9.82 M798,2895,7128,10625,14930,17163,34363,1069,836,689
hivefs: w-50=1.46
hivefs: w-80=1.22,1.34
hivefs: w-100=6.99 s-100=2.08
hivefs, tmpfs: w-0=2.25,7.24
hivefs, tmpfs: w-50=3.82
ext4: fsync=0.183,0.29 M290,252

Round 3, peers: 169 s, wait 1 s
baseline: fsync=0.6,1.13 w-0=0.34,9.2 s-0=0.46,1.45 hot-read=1.75 w-80=1.77,2.19 w-100=1.42 M681,1108,9174
cephfs: w-0=0.58,7.1 M283,274,968
glusterfs: fsync=1.68,2.45 M4607,1127
glusterfs, tmpfs: w-0=0.98,9.27
moosefs: s-0=0.3,0.65 hot-read=1.43 r-w=5152 r-read=2742
seaweedfs: w-0=0.7,18.4 s-0=0.6,0.56 frames=34.3 w-4k=0.065 w-odd=0.37 w-rdwr=0.6 w-header=0.51 mmap=0.25,0.35 clone=0.74
Round 3, hivefs: 181 s, wait 47 s
hivefs: fsync=0.27,0.74 w-0=0.73,5.64 s-0=0.67,1.66 frames=43.19 hot-read=3.97 w-4k=0.078 w-odd=0.44 w-rdwr=0.64 w-header=0.62 r-w=13616 r-read=106894 mmap=0.11,1.13 clone=6.47 M909,2963,8842,10776,15769,18285,86508,1386,683,551
hivefs: w-50=1.35
hivefs: w-80=1.26,1.44
hivefs: w-100=6.08 s-100=2.06
hivefs, tmpfs: w-0=2.1,8.71
hivefs, tmpfs: w-50=3.56
ext4: fsync=0.21,0.44 M288,320
```

### What these runs leave open

- The peers' medians are mostly below their survey figures, which favours hivefs. Round 3, the quietest, alone
  gives ratios of 1.0 for `write-0`, 2.1 on tmpfs, 1.1 for `stream-0`, 1.3 for `frames` and 8.7 for `write-100`.
- `write-80` gave 1.22 GB/s at 4608 MiB per mount. The first comparison had 3.17 at 1920 MiB, and `baseline` here
  1.77 at 512. The disk's slow phase fits, but the disk was not sampled and no two builds ran at equal size. So
  this run does not exclude a regression; the alternating runs of 131-cost-per-byte.md went both ways.
- `baseline` gave only 1.03 to 2.66 GB/s on `write-100`, against about 5 in the first comparison. Its run lasted
  1 to 2 s, so the ratio of 4.3 is not evidence of a gain: hivefs itself went from 6.18 to 6.08.
- Untar fell from 1,130 to 807 files/s, and its ratio to `baseline` from 1.5 to 1.2. A warm compile rose from 468
  to 689 ms. The machines differ, the peers were slower too, and the two commits were not timed alternately.

## Did the speed work slow any of three rows?

`write-80`, untar and the later compiles were all worse in the second comparison than in the first. So
c9dcae4 and 690f4b2 ran alternately on one idle machine, with one benchmark program and 1920 MiB per stream.

| | c9dcae4 | 690f4b2 |
|---|---|---|
| `write-80`, GB/s | 3.52, 3.41, 2.97 | 3.75, 3.37, 3.02 |
| `write-80` on tmpfs | 5.02, 4.67, 4.50 | 6.49, 5.64, 6.08 |
| Untar, files/s | 1,209, 1,107, 1,089 | 1,163, 1,100, 902 |
| Cold tree read, files/s | 2,111, 2,481, 2,125 | 3,595, 3,130, 2,708 |
| First compile, ms | 931, 1,026, 922 | 605, 744, 762 |
| Later compiles, ms | 511, 592, 614 | 429, 604, 477 |

No median regressed beyond the old range. The disk bounds `write-80` in both builds. The two were not
compared at 4608 MiB, where the 1.22 GB/s occurred.

With a node failing at peak load, the fsync p99 is 17.5 to 22.2 ms on 4439f73, against 10.6 to 12.7 on
70944b9 on another machine. These did not run alternately; more concurrent container writes on the
journal's disk are the first suspect.
