# 2070: The final figures of 0.4.0

Two virtual machines with 32 AMD EPYC cores each ran cfafb3ad and an older build in turn, three times, with the scripts and load generators of cfafb3ad. Before that, 50 GB were written to tmpfs and deleted; there was no untimed run.
[Performance](../../docs/reference/performance.md) has the commands. The tables list the runs in order, and none was discarded. Secondary figures are left out.

## Against 0.3.0

Other tenants delayed every run. The processors waited for 244, 134 and 172 s with f3c939e2 (0.3.0), and for 77, 172 and 58 s with cfafb3ad, in runs of about 200 s. In [1810](1810-figures-of-0.4.0.md) most runs waited for 2 to 20 s.
**That favours the newer build**, so the gains of the `write` rows are not established. No row failed. 0.3.0 did not run the `rsync` and `chown` rows, which hung once in 1810.

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `write-0`, GB/s | 1.346, 1.821, 1.917 | 1.901, 1.446, 2.175 | 1.04 | 1.5: **missed** |
| `write-50` | 2.31, 2.781, 2.709 | 3.198, 2.84, 2.925 | 1.08 | 1.7: **missed** |
| `write-80` | 3.592, 3.34, 4.028 | 3.996, 4.556, 4.193 | 1.17 | 2: **missed** |
| `stream-0` | 0.969, 0.934, 1.037 | 1.066, 1.183, 1.142 | 1.18 | |
| `stream-100` | 1.418, 1.402, 1.49 | 1.224, 1.604, 1.582 | 1.12 | 1.8: **missed** |
| `mount-100` | 2.677, 3.012, 2.496 | 4.602, 5.787, 5.435 | 2.03 | 2.5: **missed** |
| Cold read after `stream-0` | 2.457, 2.108, 2.691 | 2.948, 2.97, 2.771 | 1.20 | |
| Cold read after `write-0` | 2.285, 4.07, 4.258 | 4.526, 4.02, 5.262 | 1.11 | |
| `open-1`, opens/s | 6926, 9340, 9274 | 18232, 24908, 18033 | 1.97 | 2: **missed** |
| `open-16` | 8035, 7238, 8987 | 21767, 23410, 19389 | 2.71 | 3: **missed** |
| `open-beside-writers` | 2052, 2060, 2372 | 3431, 3342, 2617 | 1.62 | 8: **missed** |
| `fsync` of 4 KiB, calls/s | 3395, 3431, 2949 | 6688, 7020, 6724 | 1.98 | |
| `fsync`, p99 in ms | 0.653, 0.655, 0.93 | 0.503, 0.45, 0.476 | 0.73 | |
| `write-0`, p99 visibility lag in ms | 137.6, 93.51, 98.97 | 78.95, 101.3, 91.37 | 0.92 | |
| `write-80`, the same | 63.15, 57.15, 66.73 | 34.62, 34.39, 47.56 | 0.55 | |
| `write-0`, host CPU s/GB | 2.95, 2.987, 2.78 | 2.892, 2.825, 2.64 | 0.96 | |
| `write-80`, the same | 1.512, 1.569, 1.413 | 1.527, 1.405, 1.477 | 0.98 | |
| `mount-100`, the same | 1.001, 0.941, 1.046 | 1.222, 1.061, 1.106 | 1.10 | |
| `write-0`, node CPU s/GB | 10.27, 8.396, 7.892 | 7.522, 7.608, 6.808 | 0.90 | |
| `write-80`, the same | 1.705, 1.772, 1.601 | 1.533, 1.368, 1.459 | 0.86 | |
| `write-0`, GB/s until `status` shows three replicas | 1.34, 1.806, 1.907 | 1.851, 1.424, 2.136 | 1.02 | |
| `write-50`, the same | 2.29, 2.744, 2.665 | 3.061, 2.755, 2.812 | 1.06 | |
| `write-80`, the same | 3.554, 3.311, 3.992 | 3.864, 4.434, 3.959 | 1.11 | |
| `stream-0`, the same | 0.96, 0.923, 1.028 | 1.015, 1.131, 1.102 | 1.15 | |
| `stream-100`, the same | 1.394, 1.382, 1.466 | 0.922, 1.141, 1.143 | 0.82 | |
| `mount-100`, the same | 2.63, 2.874, 2.446 | 2.702, 3.833, 3.113 | 1.18 | |

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| New data, `3-nodes`, node CPU s/GB | 8.876, 8.523, 7.928 | 7.166, 7.255, 7.005 | 0.84 | 0.75: **missed** |
| New data, `96-shards` | 12.94, 13.62, 13 | 10.63, 8.684, 8.921 | 0.69 | 0.6: **missed** |
| New data, `768-shards` | 18.79, 17.65, 20.08 | 11.3, 11.94, 10.63 | 0.60 | 0.5: **missed** |
| `mixed`, 30% duplicates | 13.95, 12.31, 14.01 | 8.382, 7.623, 7.342 | 0.55 | |
| `mixed`, 80% duplicates | 6.13, 5.285, 5.665 | 3.716, 3.554, 3.458 | 0.63 | |
| Duplicates, `3-nodes` | 0.359, 0.328, 0.3 | 0.249, 0.319, 0.287 | 0.87 | |
| Duplicates, `96-shards` | 0.757, 0.8, 0.791 | 0.719, 0.717, 0.77 | 0.91 | 0.6: **missed** |
| Duplicates, `768-shards` | 1.158, 1.072, 1.635 | 0.909, 1.259, 0.948 | 0.82 | 0.5: **missed** |
| Cold reads, `3-nodes` | 2.077, 2.038, 2.036 | 1.451, 1.549, 1.51 | 0.74 | |
| Cold reads, `96-shards` | 2.593, 2.723, 2.781 | 2.038, 1.874, 1.992 | 0.73 | 0.75: met |
| Cold reads, `768-shards` | 2.858, 2.855, 3.411 | 2.327, 2.663, 2.182 | 0.81 | 0.7: **missed** |
| `binaries` | 13.02, 13.65, 12.67 | 4.036, 4.289, 4.695 | 0.33 | 0.4: met |
| `binaries`, host CPU s/GB | 4.076, 4.235, 3.995 | 5.841, 5.936, 6.407 | 1.46 | 1.5: met |
| `binaries`, stored share | 0.3813, 0.3813, 0.3813 | 0.3921, 0.3921, 0.3921 | 1.03 | 1.05: met |
| `overwrites`, node CPU µs for each write | 105.1, 108.5, 116.1 | 59.98, 50.45, 51.8 | 0.48 | 0.35: **missed** |
| `overwrites`, host CPU µs | 80.31, 81.1, 87.27 | 108.1, 79.06, 86.83 | 1.07 | |
| `overwrites`, thousand writes/s | 17, 17, 15 | 13, 18, 17 | 1.00 | |
| New data, `768-shards`, GB/s | 0.99, 1.035, 0.791 | 1.278, 1.073, 1.311 | 1.29 | |
| Cold reads, the same | 2.873, 2.809, 2.057 | 3.562, 2.373, 3.655 | 1.27 | |
| `mixed`, 80% duplicates, the same | 1.952, 2.349, 2.166 | 2.566, 2.52, 2.855 | 1.18 | |

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `publish-1`, files/s | 82, 83, 81 | 203, 210, 195 | 2.48 | 2.5: **missed** |
| `publish-4` | 158, 174, 172 | 306, 281, 297 | 1.73 | 1.7: met |
| `frames` | 45, 54, 52 | 78, 76, 75 | 1.46 | 1.3: met |
| `publish-1`, node CPU ms for each file | 6.082, 5.988, 6.347 | 2.613, 2.315, 2.662 | 0.43 | 0.5: met |
| `publish-4`, the same | 4.57, 3.668, 3.781 | 2.094, 2.399, 2.157 | 0.57 | 0.5: **missed** |
| `rsync-new`, files/s | | 933, 870, 598 | | |
| `rsync-existing` | | 365, 397, 372 | | |
| `chown` | | 1925, 1910, 1827 | | |
| 4 KiB write and `fsync` on a disk, calls/s | 1386, 1556, 1559 | 2112, 2211, 2185 | 1.40 | 1.7: **missed** |
| Its p50 in ms | 0.652, 0.58, 0.583 | 0.444, 0.427, 0.433 | 0.74 | |
| The same on busy cores, calls/s | 609, 637, 666 | 1341, 1222, 1174 | 1.92 | 3: **missed** |
| Its p99 in ms | 11.044, 8.854, 8.97 | 4.45, 4.571, 4.708 | 0.51 | |
| Untar on a disk, files/s | 638, 625, 719 | 935, 917, 962 | 1.47 | 1.5: **missed** |
| The same on busy cores | 185, 178, 193 | 412, 412, 394 | 2.23 | 2.5: **missed** |

These figures are more than 15% worse than the earlier ones:

- `write-0` and `write-50` fell by about 16%, and by 19% with 0.3.0. In the round without delays below, they ran at 2.38 and 3.68 GB/s, against 2.27 and 3.46 in 1810. So the machine is the likely cause.
- `fsync` on a disk with idle cores fell from 2,685 calls/s ([1510](1510-idle-machine-figures.md)) to 2,185, although 0.3.0 did not. The second machine gave 1,405 in its delayed round, and 2,694 in the next. A regression is neither shown nor excluded.
- After `stream-100`, `status` needs longer to show three replicas: 1.14 GB/s until then, against 1.43, and 1.39 with 0.3.0. The commit rate is unchanged. The cause was not examined.
- Cold reads with 768 shards cost the nodes 2.33 s/GB against 1.99, while 0.3.0 stayed at 2.86.
- The median writes of `erasure_coding.py` below cost the nodes 17% to 20% more with both profiles, and those of replicas are 15% slower. Without delays they cost 8% to 11% more.

## Against the baseline

Each row had a new pool from that build's `cluster up DIR --nodes 3 --hosts 4`, and used `main_job.py --mounts`.
The processors waited for 176, 160 and 0.2 s with b3e5aaa, and for 1,118, 48 and 0.6 s with cfafb3ad, whose runs included the rows below.
The first is **the delayed round**. The third had no delays, and its ratios are 2.90, 1.97 and 1.22.

| Row | b3e5aaa | Now | Ratio of medians |
|---|---|---|---|
| `write-0`, GB/s | 0.604, 0.613, 0.822 | 1.483, 1.931, 2.38 | 3.15 |
| `write-50` | 1.208, 1.331, 1.864 | 1.843, 3.016, 3.676 | 2.27 |
| `write-80` | 2.739, 3.429, 3.778 | 1.783, 3.728, 4.627 | 1.09 |
| `write-0`, p99 visibility lag in ms | 1966, 2443, 1836 | 123.2, 77.39, 61.22 | 0.04 |
| `write-80`, the same | 318.6, 301.2, 333.1 | 145.2, 41.93, 35.33 | 0.13 |
| Cold read after `write-0`, GB/s | 1.831, 1.867, 4.497 | 2.186, 2.958, 5.916 | 1.58 |

## Other rows of the second machine

| Row | Three replicas | 4+2 | Ratio of medians | Target |
|---|---|---|---|---|
| Container bytes for each byte | 3.02, 3.023, 3.022 | 1.526, 1.524, 1.524 | 0.50 | |
| Writes, GB/s | 0.805, 1.149, 1.313 | 0.618, 1.144, 1.361 | 1.00 | |
| Their node CPU s/GB | 12.29, 9.552, 9.007 | 14.8, 10.43, 9.336 | 1.09 | 1: **missed** |
| Cold reads, GB/s | 1.424, 1.843, 2.341 | 1.157, 1.736, 2.168 | 0.94 | 0.75: met |
| Their node CPU s/GB | 2.562, 2.1, 1.572 | 4.329, 3.241, 2.385 | 1.54 | |
| Hot reads, GB/s | 1.528, 2.43, 3.103 | 1.524, 2.297, 2.763 | 0.95 | 1: **missed** |
| Cold reads without two nodes | 0.95, 1.131, 1.105 | 0.864, 1.071, 1.128 | 0.97 | |
| Random 4 KiB reads a second | 7602, 10421, 13705 | 5938, 13717, 12740 | 1.22 | |
| Their node CPU ms | 0.272, 0.187, 0.135 | 0.536, 0.32, 0.288 | 1.71 | |

| `hot_directory.py --seconds 3` | Runs | Target |
|---|---|---|
| Files/s | 1264, 5159, 6842 | 10,000: **missed** |
| Its warm-up | 1334, 5294, 7028 | |
| CPU µs for each file: nodes; hosts; the busiest node | 4968, 1789, 1439; 5759, 1772, 1438; 1185, 512, 412 | |

The tree jobs ran in the first two rounds, and have a target of 50,000 files/s.

| Thousand files/s | `du` | `clone` | `remove --wait` |
|---|---|---|---|
| Directories of 1,000 files | 529, 513 | 60, 84 | 58, 87 |
| Directories of 10 files | 150, 362 | **30**, 61 | **38, 49** |

The faults ran in the second round, unless a row says otherwise. `status` showed `node_slow` after each fault but the restarts.

| Fault | GB/s: before, the first 3 s, the next 3 s | p99 visibility lag of large files, ms | Of small files |
|---|---|---|---|
| One node's link has 40 ms of delay each way | 3.17, 1.25, 3.23 | 31, 276, 97 | 30, 260, 94 |
| Its link carries 25 MiB/s | 3.29, 3.14, 3.22 | 23, 25, 23 | 29, 34, 32 |
| Two nodes' links carry 25 MiB/s | 3.37, 2.32, 3.13 | 23, 803, 24 | 29, 170, 37 |
| The same, in the delayed round | 2.86, 2.06, 2.67 | 31, 854, 51 | 32, 222, 44 |
| One node's disk writes 25 MiB/s | 3.31, 2.51, 3.25 | 45, 741, 27 | 32, 31, 34 |
| One node runs for 10 ms in every 50 | 3.23, 2.66, 3.12 | 22, 120, 77 | 30, 195, 61 |
| It is restarted every 5 s | 3.16, 3.08, 3.08 | 37, 28, 20 | 35, 36, 36 |
| The same, in the delayed round | 1.21, 2.69, 1.66 | 115, 35, 62 | 107, 36, 96 |

## Not measured

`projects.py --rows cost --size 3GiB --repeats 3` reached its timeout of 110 s in the delayed round, and printed nothing; we did not examine why.
The time limit cut the third round after the hot directory. So two slow disks, two slow processors, crashes, the flood, 1,000 mounts and hot duplicates did not run. The replay storm, snapshots and stored bytes were not repeated.
