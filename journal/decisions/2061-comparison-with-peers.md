# 2061: The comparison with other filesystems

The peers had last run beside 0.1.0. An idle virtual machine with 32 AMD EPYC cores now ran CephFS 16.2, 91dbca41 of hivefs, MooseFS 3.0, GlusterFS 10.3 and SeaweedFS 4.18 in that order, three times.
Each had three servers, three replicas, four FUSE mounts, and a new pool on tmpfs and then one on the machine's only disk. Only hivefs encrypts. MooseFS and SeaweedFS ran in their default mode, in which `fsync` is not durable.
No run was discarded. Other tenants delayed the second round most.

All systems ran `bench/main_job.py --mounts ... --server-directory ... --file-size 256MiB`, with `--size` 1536MiB on tmpfs, 512MiB for `frames` and 1GiB for `write-0` on the disk, and
`bench/metadata_benchmark.py --file-count 800 --compile-count 2`. With `--mounts` the clock stops when another mount sees the data, so hivefs's third replica can trail; that wait cost 2% to 5% in [1810](1810-figures-of-0.4.0.md).

| Row | hivefs | CephFS | GlusterFS | MooseFS | SeaweedFS | Over the best peer |
|---|---|---|---|---|---|---|
| tmpfs: `write-0`, GB/s | 2.33, 1.949, 2.236 | 1, 1.063, 0.891 | 0.993, 0.699, 0.87 | 0.407, 0.366, 0.335 | 0.868, 0.764, 0.815 | 2.24 |
| Its first read on other mounts | 5.431, 4.502, 5.249 | 1.462, 1.593, 1.558 | 1.288, 1.194, 1.368 | 2.782, 2.676, 2.551 | 2.147, 2.013, 2.068 | 1.96 |
| `write-80` | 4.2, 3.804, 4.144 | 0.851, 1.114, 0.925 | 1.004, 0.659, 0.918 | 0.402, 0.376, 0.368 | 0.863, 0.906, 0.904 | 4.48 |
| `stream-0` | 1.111, 1.131, 1.161 | 0.466, 0.453, 0.463 | 0.345, 0.281, 0.34 | 0.311, 0.374, 0.402 | 0.311, 0.583, 0.639 | 1.94 |
| Its first read | 2.878, 2.533, 2.486 | 0.607, 0.574, 0.571 | 0.422, 0.393, 0.402 | 0.361, 0.817, 0.836 | 0.264, 0.63, 0.701 | 3.10 |
| `hot-read` | 5.261, 4.202, 4.815 | 1.776, 1.836, 2.017 | 0.897, 0.849, 1.025 | 1.707, 1.354, 1.311 | 1.715, 1.745, 1.883 | 2.62 |
| Disk: `fsync`, calls/s | 2491, 2327, 2338 | 235.9, 166.2, 220.7 | 657.8, 515.2, 619.9 | 515.3, 484.1, 506.2 | 122.4, 110.7, 138.1 | 3.77 |
| Its p50, ms | 0.374, 0.399, 0.399 | 4.156, 5.844, 4.498 | 1.5, 1.897, 1.582 | 1.889, 2.03, 1.907 | 7.856, 8.608, 7.005 | 3.96 |
| Its p99, ms | 0.809, 0.929, 0.969 | 5.526, 9.101, 5.576 | 1.946, 3.108, 2.229 | 2.611, 2.736, 2.963 | 14.14, 15.01, 13.18 | 2.40 |
| `frames`, files/s | 45.88, 41.53, 40.98 | 18.98, 13.55, 17.25 | 24.67, 19.31, 20.39 | 20.79, 19.54, 17.37 | 33.76, 29.21, 36.38 | 1.23 |
| Untar, files/s | 932, 846, 970 | 339, 205, 291 | 111, 102, 111 | 220, 190, 211 | 148, 137, 168 | 3.20 |
| Cold tree read | 4289, 4583, 4407 | 319, 288, 297 | 771, 856, 834 | 1177, 1038, 1099 | 525, 435, 512 | 4.01 |
| Warm tree read | 11049, 12082, 11384 | 1167, 887, 928 | 3932, 3455, 4583 | 2748, 2394, 2242 | 840, 679, 835 | 2.90 |
| Cold `ls -lR` | 14505, 16850, 20625 | 295, 347, 347 | 3450, 4106, 4012 | 3715, 3194, 3304 | 5502, 4247, 5762 | 3.06 |
| Warm `ls -lR` | 22818, 23974, 26115 | 875, 635, 720 | 4579, 4627, 4722 | 4538, 3469, 4189 | 8260, 6728, 8146 | 2.94 |
| Cold `find` | 25844, 29300, 26475 | 2112, 2184, 2149 | 5684, 4217, 4381 | 19332, 19003, 20827 | 10325, 9500, 10069 | 1.37 |
| Warm `find` | 62776, 73779, 58480 | 6630, 5352, 5638 | 6631, 5589, 5986 | 21200, 20991, 20125 | 41848, 43070, 41819 | 1.50 |
| `rm -rf` | 1568, 1520, 1459 | 533, 477, 517 | 527, 506, 515 | 1517, 1360, 1501 | 986, 898, 912 | 1.01 |
| First compile, ms | 593.1, 584.7, 662.1 | 5376.9, 5751.4, 5733.2 | 3857.3, 4179.2, 4399.4 | 1924.5, 2140.2, 2154.8 | 4003.3, 3880.9, 3539.2 | 3.61 |
| Later compiles, ms | 456.6, 480.4, 449.8 | 3695.1, 4029.7, 3863.3 | 892.8, 1069.9, 1007.2 | 1638.5, 1736.6, 1821.9 | 3430.9, 3428.7, 3300.2 | 2.21 |
| `write-0`, GB/s | 1.02, 0.87, 0.872 | 0.762, 0.66, 0.695 | 0.609, 0.527, 0.55 | 0.383, 0.346, 0.332 | 0.885, 0.873, 0.924 | 0.99 |
| Its cold read | 2.894, 2.57, 2.661 | 1.352, 1.311, 1.28 | 1.322, 1.254, 1.275 | 2.118, 1.928, 2.197 | 1.467, 1.382, 1.475 | 1.26 |

**New data on one disk.** 0.1.0 committed 0.25 GB/s against CephFS's 0.29 to 0.37, and we suspected that the journals used up the disk's fast phase. Here each system wrote 13 GB of copies directly after the same light metadata rows.
hivefs was then faster than both durable peers in each round, and level with SeaweedFS, which does not sync. A run that outlasts the fast phase was not repeated.

**Slower than 0.1.0.** Its figures are from another day and machine, but `fsync` (0.23 ms), untar (1,324) and `rm -rf` (2,242) were clearly better. CephFS with an erasure code was not measured.
