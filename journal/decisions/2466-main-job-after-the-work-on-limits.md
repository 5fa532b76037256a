# 2466: The main job on one machine after the work on limits

`bench/main_job.py --directory /dev/shm --size 3GiB --file-size 256MiB` ran on an idle machine with 32 cores and Linux 6.18. Release 0.4.0 and e2c40700 alternated, after one warm-up each. Cells list the runs in order.

| Row | 0.4.0 | e2c40700 | Ratio of the medians |
|---|---|---|---|
| `write-0`, GB/s | 2.35, 2.37, 2.42 | 2.31, 2.36, 2.18 | 0.97 |
| `write-50` | 3.45, 3.43, 3.49 | 3.49, 3.60, 2.85 | 1.01 |
| `write-80` | 4.39, 4.48, 4.01 | 4.35, 4.31, 4.19 | 0.98 |
| `stream-0` | 1.19, 1.28, 1.13 | 1.15, 1.19, 1.15 | 0.97 |
| `frames`, files/s | 53.0, 54.2, 48.0 | 70.5, 69.1, 68.1 | 1.30; the target was 1.35 |
| `frames`, median `fsync`, ms | 4.3, 4.0, 4.5 | 3.0, 3.1, 2.9 | 0.69 |
| `frames`, median visibility lag, ms | 14.8, 14.5, 16.4 | 20.8, 21.0, 21.3 | 1.42 |
| `frames`, node CPU s/GB | 4.9, 4.9, 5.5 | 5.7, 6.0, 5.9 | 1.21 |
| `write-0`, median `fsync`, ms | 29, 27, 28 | 34, 32, 33 | 1.21 |
| `stream-0`, median `fsync`, ms | 16.6, 14.3, 15.5 | 18.4, 19.3, 20.4 | 1.24 |
| `stream-0`, median visibility lag, ms | 8.3, 9.8, 14.2 | 6.8, 6.8, 7.9 | 0.70 |

The last run of e2c40700 waited five times as long for the hypervisor as its others. The bulk rates did not change. The `fsync` of a 256 MiB file takes a fifth longer, for an unknown reason, which exceeds the 10% that a lone writer may lose.
