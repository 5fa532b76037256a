# 1810: The figures of 0.4.0 on an idle machine

## Against 0.3.0

An idle virtual machine with 32 AMD EPYC cores and Linux 6.18.44 ran f3c939e2 (0.3.0) and 5410f771 in turn, three times each, both with the newer scripts and load generators.
Before that, 32 GiB were written to tmpfs and deleted, and one `write-0` ran untimed. The tables list the runs in order, and none was discarded. Secondary figures, such as median latencies, are left out.
Other tenants delayed the last run of 5410f771 most: its processors waited for 52 s, against 2 to 20 s in the other runs. [Performance](../../docs/reference/performance.md) has the commands.

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `write-0`, GB/s | 2.328, 2.192, 2.238 | 2.354, 2.275, 2.234 | 1.017 | 1.5: **missed** |
| `write-50` | 3.34, 3.321, 3.402 | 3.485, 3.463, 2.935 | 1.037 | 1.7: **missed** |
| `write-80` | 4.21, 4.21, 4.076 | 4.357, 4.335, 4.196 | 1.030 | 2: **missed** |
| `stream-0` | 1.142, 1.085, 1.057 | 1.145, 1.147, 1.148 | 1.057 | |
| `stream-100` | 1.563, 1.378, 1.346 | 1.605, 1.603, 1.445 | 1.163 | 1.8: **missed** |
| `mount-100` | 3.083, 2.73, 2.749 | 5.104, 5.048, 5.16 | 1.857 | 2.5: **missed** |
| Cold read after `stream-0` | 2.772, 2.444, 2.513 | 2.622, 2.687, 2.601 | 1.043 | |
| Cold read after `write-0` | 5.211, 5.194, 5.164 | 4.153, 4.933, 5.261 | 0.950 | |
| `write-0`, p99 visibility lag in ms | 108.8, 101.4, 94.9 | 93.5, 71.9, 81.1 | 0.800 | |
| `write-80`, the same | 46.7, 46.1, 62 | 41.41, 50.1, 62.8 | 1.073 | |
| `write-0`, host CPU s/GB | 2.69, 2.776, 2.719 | 2.673, 2.712, 2.748 | 0.997 | |
| `write-80`, the same | 1.425, 1.438, 1.485 | 1.476, 1.493, 1.521 | 1.038 | |
| `write-0`, GB/s until `status` shows three replicas | 2.28, 2.181, 2.226 | 2.287, 2.23, 2.163 | 1.002 | |
| `write-50`, the same | 3.307, 3.271, 3.333 | 3.398, 3.34, 2.811 | 1.010 | |
| `write-80`, the same | 4.173, 4.163, 4.034 | 4.125, 4.114, 3.952 | 0.988 | |
| `stream-100`, the same | 1.538, 1.359, 1.309 | 1.443, 1.43, 1.275 | 1.052 | |
| `mount-100`, the same | 3.024, 2.678, 2.698 | 3.385, 3.122, 3.26 | 1.208 | |
| `write-0`, node CPU s/GB | 7.524, 7.875, 7.708 | 6.911, 6.946, 7.093 | 0.901 | |
| `write-80`, the same | 1.589, 1.646, 1.698 | 1.392, 1.381, 1.458 | 0.846 | |
| `mount-100`, host CPU s/GB | 0.905, 1.001, 1.019 | 1.153, 1.149, 1.153 | 1.152 | |
| `stream-100`, the same | 0.946, 1.104, 1.095 | 1.109, 1.105, 1.118 | 1.013 | |
| Cold reads, `3-nodes`, node CPU s/GB | 2.032, 2.095, 2.052 | 1.607, 1.51, 1.546 | 0.753 | |
| New data, `768-shards`, GB/s | 1.364, 1.219, 1.185 | 1.456, 1.503, 1.256 | 1.194 | |

Rows without a unit are node CPU seconds for each GB. About 0.5 s/GB of the cold reads' gain with 24 nodes exists only on tmpfs (1683).

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| New data, `3-nodes` | 7.929, 8.15, 8.007 | 6.846, 7.096, 7.219 | 0.886 | 0.75: **missed** |
| New data, `96-shards` | 11.581, 12.521, 11.484 | 8.685, 8.539, 9.688 | 0.750 | 0.6: **missed** |
| New data, `768-shards` | 15.742, 16.457, 16.581 | 10.477, 10.209, 11.447 | 0.637 | 0.5: **missed** |
| Duplicates, `96-shards` | 0.624, 0.74, 0.697 | 0.682, 0.68, 0.737 | 0.978 | 0.6: **missed** |
| Duplicates, `768-shards` | 1.017, 0.981, 0.968 | 0.976, 1.001, 1.036 | 1.020 | 0.5: **missed** |
| Cold reads, `96-shards` | 2.484, 2.616, 2.468 | 1.801, 1.749, 2.037 | 0.725 | 0.75: met |
| Cold reads, `768-shards` | 2.82, 2.909, 2.817 | 1.975, 1.986, 2.394 | 0.704 | 0.7: **missed** |
| `binaries` | 12.127, 13.482, 13.3 | 4.052, 3.802, 4.274 | 0.305 | 0.4: met |
| `binaries`, the host's CPU s/GB | 3.85, 4.242, 4.117 | 5.698, 5.608, 5.922 | 1.384 | 1.5: met |
| `binaries`, stored share | 0.3813, 0.3813, 0.3813 | 0.3921, 0.3921, 0.3921 | 1.028 | 1.05: met |
| `overwrites`, µs for each write | 94, 103.53, 122 | 56.8, 55.6, 61 | 0.549 | 0.35: **missed** |
| `overwrites`, the host's µs | 75.6, 77.9, 92 | 77.8, 79.5, 89.4 | 1.021 | |
| `overwrites`, thousand writes/s | 18, 17, 16 | 18, 18, 16 | 1.059 | |

`host_speed.py` had a timeout of 45 s, which was too short for 0.3.0: it ended two runs after the `rsync` rows. The first run printed no row and hung until its own timeout, for a cause that was not examined.
So 0.3.0 has no `chown`, and its publishing rows below are those of [1510](1510-idle-machine-figures.md), which did not alternate with these. `chown` now ran at 2,012, 2,093 and 1,890 files/s.

| Row | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `rsync-new`, files/s | 80, 88 | 941, 971, 614 | 11.202 | |
| `rsync-existing` | 56, 56 | 405, 399, 373 | 7.125 | |
| `publish-1`, files/s | 86, 85, 81 | 208, 212, 202 | 2.447 | 2.5: **missed** |
| `publish-4` | 177, 166, 169 | 308, 301, 297 | 1.781 | 1.7: met |
| `frames` | 53, 50, 52 | 77, 79, 79 | 1.519 | 1.3: met |
| `publish-1`, node CPU ms for each file | 5.085, 5.69, 6.287 | 2.395, 2.294, 2.59 | 0.421 | 0.5: met |
| `publish-4`, the same | 3.351, 3.842, 3.827 | 2.018, 2.116, 2.121 | 0.553 | 0.5: **missed** |

**The `write` rows are 2% to 4% faster than on 0.3.0, which is within the noise.** Only one mount with many writers gained clearly. Of the regressions in 1510, those of overwrites and of the host's CPU time in `write-80` are gone.
`mount-100` still costs the host 15% more, and loses most of its gain if the clock runs until `status` shows three replicas.

## Scale, with both profiles

A second machine of the same kind ran 987181e8, with three replicas and with 4+2 in turn. No row failed. Each run had a time limit, so some rows ran only once or twice.
The processors waited for 30, 12 and 84 s in the runs with replicas, and for 17, 128 and 18 s in those with 4+2. [Scale](../../docs/reference/scale.md#on-one-machine) has the commands.

| Row | Three replicas | 4+2 | Target |
|---|---|---|---|
| Hot directory, files/s | 3972, 3894, 4495 | 3918, 4353, 3714 | 10,000: **missed** |
| Its warm-up | 4161, 4088, 4534 | 4076, 4645, 4075 | |
| CPU µs for each file: nodes; hosts; the busiest node | 2325, 2353, 1909; 1801, 1843, 1601; 632, 662, 528 | 2770, 2530, 2877; 1734, 1579, 1766; 614, 551, 628 | |
| Longest replay, s | 5.11, 5.31, 4.99 | 5.62, 4.94, 5.24 | 10: met |
| Bystanders' `fsync` p99 in ms, before and during | 2.67 to 3.44, 2.84 to 3.89, 3.31 to 10.09 | 4.27 to 6.66, 3.52 to 3.53, 3.6 to 5.45 | 3x: **missed** in one of six |
| Their reads | 4.99 to 25.7, 5.13 to 30.1, 6.09 to 31.8 | 9.52 to 58.2, 8.18 to 41.4, 9.27 to 44.7 | 3x: **missed** |
| Their visibility lag | 16.7 to 167, 18.2 to 214, 24.0 to 239 | 27.7 to 309, 27.7 to 212, 28.7 to 219 | 3x: **missed** |
| 1,000 mounts: longest lag, ms | 1622, 1554, 1869 | 3295, 1606 | 10 s: met |
| A host's peak MiB | 46.4, 51.0, 47.1 | 53.7, 54.3 | 48: **missed** in three of five |
| A node's | 136, 140, 135 | 146, 154 | 1,536: met |
| Idle cores, over 3 s | 1.8, 1.78, 3.2 | 0.63, 0.89 | 2: **missed** in one of five |
| Duplicates, GB/s: spread; one image; one chunk | 8.555, 8.395; 4.691, 9.006; 4.59, 7.795 | 8.994, 7.644; 8.827, 7.972; 7.622, 5.547 | No slower: **missed** |
| Their busiest node over the median | 1.3, 1.22; 1.27, 1.35; 1.64, 1.12 | 1.16, 1.35; 1.21, 1.17; 1.39, 1.3 | 1.5: **missed** in one of twelve |
| `erasure_coding.py`: writes, GB/s | 1.358, 1.304, 1.454 | 1.286, 1.43, 1.041 | |
| Their node CPU s/GB | 8.491, 8.136, 7.545 | 8.663, 8.59, 9.614 | Equal: **missed** |
| Cold reads, GB/s | 2.126, 2.134, 2.317 | 1.59, 1.569, 1.344 | |
| Hot reads | 2.563, 2.625, 2.589 | 1.909, 1.968, 1.631 | Equal: **missed** |
| Without two nodes | 1.293, 1.229, 1.245 | 0.965, 1.032, 0.745 | |
| Random reads/s; their node CPU ms | 11861, 12501, 10244; 0.155, 0.15, 0.183 | 13729, 11531, 8980; 0.295, 0.302, 0.406 | |
| Limited disks, GB/s | 0.056 | 0.103 | 1.9x: **missed** |

Duplicates of one chunk ran at 14.6 GB/s on 0.1.0, with 14 cores. Why they are now slower than spread ones was not examined.

## Other features

These ran on the second machine, with three replicas.

| Row | Runs | Target |
|---|---|---|
| Two slow links, GB/s: before; the first 3 s; the next 3 s | 2.85, 2.15, 3.07; 0.3, 0.55, 0.43; 2.6, 0.42, 0.32 | 85%: **missed** in two of three |
| Their p99 lag of large files, ms | 28, 46, 28; 1700, 1058, 1900; 44, 1474, 2011 | 10 s: met |
| `snapshot diff`, ms: 50,051 added rows; 100,101 removed; one change | 139, 126; 151, 145; 25, 26 | 100,000 rows/s: met |
| Removing a snapshot, rows/s: merged; dropped | 210659, 204589; 364216, 338487 | 100,000: met |
| Warm compile, ms: ext4; snapshot mount; ordinary mount | 102.4, 60.5; 106.6, 60.0; 132.6, 80.3 | 1.1: met |
| Warm Python | 123.1, 76.7; 143.1, 95.6; 161.8, 109.4 | 1.1: **missed** |
| Warm `find` | 46.6, 39.3; 49.6, 36.6; 182.4, 123 | |
| 128 new mounts on 24 nodes, snapshot and ordinary: node CPU ms for each; the busiest node over the median | 153, 133; 1.36, 2.42 | 1.5: met |
| With 10,000 projects and with none: GB/s; files/s; node CPU µs for each file | 3.184, 3.609; 1980, 2007; 175, 163 | 5%: **missed** for bulk writes, in one short run |
| Writing past a quota | 0.28 s | 3 s: met |
| A split of 2 million chunks: the longest upload; read | 0.067 s; 0.089 s | 1 s: met |

`status` showed `node_slow` at the end of all three runs with slow links. We did not examine why two of them had not recovered, or when they would have.

## Not measured

The peers, bulk rows on a disk, opens and `fsync` after 1510, 96 nodes on an idle machine, 1,000 snapshot mounts, and the mirror.
