# 1510: Figures against 0.3.0 on an idle machine

## Method

An idle virtual machine with 32 AMD EPYC cores and Linux 6.18.44 ran f3c939e2 (0.3.0) and 7ade4e67 in turn, three times each, both with the newer scripts and load generators.
Each run began with an untimed `write-0` of 2 GiB for each stream. That did not suffice: the first `write-0` of 0.3.0 was still slow. No run was discarded, and no row failed.
The tables list the runs in order. Some secondary figures, such as most median latencies, are left out. [Performance](../../docs/reference/performance.md) has the commands.

## The main job

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `write-0`, GB/s | 1.377, 2.062, 2.107 | 2.269, 2.162, 2.201 | 1.07 | 1.5: **missed** |
| `write-50` | 3.331, 3.143, 3.211 | 3.208, 3.255, 3.294 | 1.01 | 1.7: **missed** |
| `write-80` | 4.133, 4.06, 3.853 | 4.043, 4.082, 3.942 | 1.00 | 2: **missed** |
| `stream-0` | 1.095, 1.072, 1.068 | 1.201, 1.123, 1.091 | 1.05 | |
| `stream-100` | 1.513, 1.377, 1.333 | 1.618, 1.462, 1.517 | 1.10 | 1.8: **missed** |
| `mount-100` | 3.017, 2.818, 3.011 | 5.306, 4.848, 5.225 | 1.74 | 2.5: **missed** |
| Cold read after `stream-0` | 2.561, 2.547, 2.434 | 2.675, 2.455, 2.476 | 0.97 | |
| Cold read after `write-0` | 2.664, 4.688, 4.724 | 4.984, 4.818, 5.138 | 1.06 | |
| `open-1`, opens/s | 8858, 8623, 7278 | 20506, 17454, 21456 | 2.38 | 2: met |
| `open-16` | 8874, 9303, 8503 | 21959, 22220, 21308 | 2.47 | 3: **missed** |
| `open-beside-writers` | 2133, 2224, 2379 | 5301, 3223, 3038 | 1.45 | 8: **missed** |
| `fsync` of 4 KiB, calls/s | 3405, 3229, 3702 | 6300, 6815, 7006 | 2.00 | |
| `fsync`, p99 in ms | 0.652, 0.695, 0.632 | 0.524, 0.491, 0.465 | 0.75 | |
| `write-0`, p99 visibility lag in ms | 121.55, 101.31, 76.826 | 97.699, 84.975, 101.63 | 0.96 | |
| `write-80`, the same | 62.028, 42.241, 37.007 | 66.546, 69.193, 65.899 | 1.58 | |
| `write-0`, host CPU s/GB | 2.73, 2.86, 2.889 | 2.764, 2.851, 2.871 | 1.00 | |
| `write-80`, the same | 1.475, 1.486, 1.524 | 1.729, 1.721, 1.74 | 1.16 | |
| `write-0`, GB/s until `status` shows three replicas | 1.367, 2.043, 2.076 | 2.228, 2.123, 2.143 | 1.05 | |
| `write-50`, the same | 3.304, 3.119, 3.188 | 3.127, 3.16, 3.132 | 0.98 | |
| `write-80`, the same | 4.059, 3.985, 3.809 | 3.719, 3.901, 3.783 | 0.95 | |
| `stream-0`, the same | 1.085, 1.062, 1.048 | 1.141, 1.066, 1.034 | 1.00 | |
| `stream-100`, the same | 1.49, 1.357, 1.316 | 1.271, 1.361, 1.207 | 0.94 | |
| `mount-100`, the same | 2.889, 2.749, 2.935 | 4.432, 3.409, 3.992 | 1.38 | |
| Read after `write-50`, GB/s | 5.403, 5.189, 5.43 | 5.686, 5.417, 5.487 | 1.02 | |
| Read after `write-80` | 6.177, 6.262, 6.122 | 6.365, 6.345, 6.371 | 1.03 | |
| Read after `stream-100` | 3.005, 2.873, 2.796 | 2.754, 2.957, 2.823 | 0.98 | |
| Read after `mount-100` | 3.611, 3.294, 3.624 | 3.279, 3.121, 3.375 | 0.91 | |
| `write-0`, node CPU s/GB | 11.149, 8.116, 8.114 | 7.417, 7.621, 7.667 | 0.94 | |
| `write-50`, the same | 3.982, 4.139, 4.143 | 3.886, 3.942, 3.969 | 0.95 | |
| `write-80`, the same | 1.65, 1.707, 1.706 | 1.647, 1.629, 1.622 | 0.95 | |
| `stream-100`, host CPU s/GB | 1.026, 1.132, 1.083 | 1.265, 1.363, 1.373 | 1.26 | |
| `mount-100`, the same | 0.97, 1.027, 0.959 | 1.144, 1.181, 1.153 | 1.19 | |
| `write-50`, median visibility lag in ms | 21.862, 21.973, 24.531 | 26.534, 28.967, 26.711 | 1.22 | |
| `write-80`, the same | 13.471, 15.221, 14.573 | 26.075, 25.572, 21.756 | 1.75 | |
| `open-beside-writers`, median in ms | 0.115, 0.122, 0.113 | 0.053, 0.058, 0.058 | 0.50 | |
| Its p99 | 5.216, 4.921, 5.204 | 2.032, 2.803, 2.644 | 0.51 | |
| Its writers, GB/s | 2.252, 2.109, 2.13 | 2.424, 2.822, 2.879 | 1.32 | |
| `fsync`, median in ms | 0.262, 0.274, 0.239 | 0.131, 0.118, 0.114 | 0.45 | |

## Node CPU time

Rows without a unit are node CPU seconds for each GB.

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| New data, `3-nodes` | 8.063, 8.076, 8.339 | 7.874, 7.708, 7.578 | 0.95 | 0.75: **missed** |
| New data, `96-shards` | 12.115, 12.414, 12.08 | 9.785, 10.224, 9.607 | 0.81 | 0.6: **missed** |
| New data, `768-shards` | 16.636, 16.56, 16.229 | 11.692, 11.861, 11.27 | 0.71 | 0.5: **missed** |
| Duplicates, `96-shards` | 0.748, 0.769, 0.691 | 0.738, 0.736, 0.7 | 0.98 | 0.6: **missed** |
| Duplicates, `768-shards` | 1.03, 0.992, 1.016 | 1.15, 1.021, 0.895 | 1.00 | 0.5: **missed** |
| Cold reads, `96-shards` | 2.512, 2.701, 2.615 | 2.662, 2.633, 2.607 | 1.01 | 0.75: **missed** |
| Cold reads, `768-shards` | 2.887, 2.863, 3.021 | 3.149, 3.109, 2.911 | 1.08 | 0.7: **missed** |
| `binaries` | 13.313, 12.901, 12.916 | 4.816, 4.366, 4.578 | 0.35 | 0.4: met |
| `binaries`, the host's CPU s/GB | 4.193, 4.039, 4.078 | 6.614, 6.216, 6.406 | 1.57 | 1.5: **missed** |
| `binaries`, stored share | 0.3811, 0.3811, 0.3811 | 0.3919, 0.3919, 0.3919 | 1.03 | 1.05: met |
| `overwrites`, µs for each write | 129.74, 118.9, 112.01 | 88.702, 97.978, 108.72 | 0.82 | 0.35: **missed** |
| `overwrites`, the host's µs | 82.419, 84.261, 80.994 | 81.992, 97.087, 105.68 | 1.18 | |
| `overwrites`, thousand writes/s | 15, 16, 16 | 17, 14, 13 | 0.88 | |
| Duplicates, `3-nodes` | 0.294, 0.277, 0.289 | 0.267, 0.291, 0.261 | 0.92 | |
| Cold reads, `3-nodes` | 2.048, 2.065, 2.157 | 1.951, 1.967, 2.052 | 0.95 | |
| New data, `3-nodes`, GB/s | 1.833, 1.904, 1.819 | 1.889, 1.891, 1.96 | 1.03 | |
| `96-shards`, the same | 1.484, 1.496, 1.565 | 1.562, 1.512, 1.666 | 1.04 | |
| `768-shards`, the same | 1.189, 1.211, 1.298 | 1.372, 1.345, 1.425 | 1.13 | |
| New data, `96-shards`, p99 visibility lag in ms | 89.925, 75.675, 103.41 | 113.66, 156.94, 119.8 | 1.33 | |
| `768-shards`, the same | 176.13, 154.26, 149.42 | 205.04, 172.5, 179.88 | 1.17 | |
| New data, `768-shards`, host CPU s/GB | 3.45, 3.534, 3.43 | 3.729, 3.758, 3.647 | 1.08 | |
| Duplicates, `768-shards`, the same | 1.484, 1.494, 1.497 | 1.892, 1.804, 1.74 | 1.21 | |
| `binaries`, GB/s | 0.711, 0.702, 0.71 | 0.724, 0.757, 0.771 | 1.07 | |

## What they show

- **The main job is no faster than on 0.3.0**, at any share of duplicates. [1362](1362-cached-writers.md) has the limit of a stream on this kernel. `write-0` lies within its old
  estimate of tmpfs's limit, but the alternative target, 90% of a newly measured roofline, was not measured.
- Opens, `fsync`, several writers on one mount, and the nodes' costs for many shards and for compressible data gained.
- **Random overwrites are 12% slower** at the median, and cost the host 18% more. The ranges overlap, and the rate is printed with only two digits.
- **Duplicates cost the hosts 16% to 26% more CPU time.** That fits the polling of 1362, but was not isolated.
- **Large files become visible later**: at 80% duplicates the median lag rose from 15 to 26 ms. That fits the merging of uploads, and was not isolated either.
- `status` shows three replicas later after the last commit than it did, by up to 0.5 s. We did not examine whether the copies or the command take longer.
- With the measured costs, 40 GB/s at 30% duplicates need 14 cores on each of 24 nodes, and 15 with a large index. The goal of 8 is **missed**.
  The sizing page had given 7, from older costs at 48 shards.

## Small files, the journal and idle nodes

A second machine of the same kind ran f3c939e2 and 1e118803 in the same way, after an untimed `write-0` of 512 MiB for each stream.
It had no `rsync`, so `bench/host_speed.py` ended at that row in all six runs: **`rsync-new`, `rsync-existing` and `chown` are not measured** on an idle machine.

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `publish-1`, files/s | 86, 85, 81 | 197, 200, 210 | 2.35 | 2.5: **missed** |
| `publish-4` | 177, 166, 169 | 293, 308, 322 | 1.82 | 1.7: met |
| `frames` | 53, 50, 52 | 74, 74, 77 | 1.42 | 1.3: met |
| `publish-1`, node CPU ms for each file | 5.085, 5.69, 6.287 | 2.752, 2.651, 2.396 | 0.47 | 0.5: met |
| `publish-4`, the same | 3.351, 3.842, 3.827 | 2.143, 1.95, 1.793 | 0.51 | 0.5: **missed** |
| 4 KiB write and `fsync` on a disk, calls/s | 1397, 1419, 1629 | 2471, 2685, 2772 | 1.89 | 1.7: met |
| The same on busy cores | 442, 523, 321 | 713, 583, 576 | 1.32 | 3: **missed** |
| Its p99 in ms | 8.411, 9.106, 9.436 | 4.941, 5.194, 5.819 | 0.57 | |
| Untar on a disk, files/s | 773, 598, 719 | 952, 1070, 1028 | 1.43 | 1.5: **missed** |
| The same on busy cores | 213, 172, 173 | 428, 307, 376 | 2.17 | 2.5: **missed** |
| Cores that 96 idle nodes use | 5.068, 4.398, 4.439 | 1.5, 1.525, 1.39 | 0.34 | |
| `frames`, node CPU ms for each file | 55.545, 61.333, 58.349 | 57.338, 54.641, 55 | 0.94 | |
| `publish-1`, host CPU ms for each file | 19.209, 20.115, 20.539 | 11.376, 10.988, 10.553 | 0.55 | |
| `publish-4`, the same | 7.34, 7.712, 7.877 | 4.692, 4.551, 4.267 | 0.59 | |
| `frames`, the same | 39.636, 41.238, 40.55 | 36.948, 36.601, 35.688 | 0.90 | |
| `fsync` on idle cores, median in ms | 0.573, 0.655, 0.575 | 0.376, 0.34, 0.328 | 0.59 | |
| Its p99 | 2.517, 1.54, 1.463 | 0.898, 0.903, 0.887 | 0.58 | |
| `fsync` on busy cores, median in ms | 0.64, 0.695, 0.693 | 0.424, 0.501, 0.501 | 0.72 | |

## Not measured

The peers, bulk rows on a disk, a round trip of 0.2 ms, the hot directory with 800 hosts, the stored bytes of the corpus, and any other kernel.
