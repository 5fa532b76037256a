# The main job after the fixes of 0.4.1

`bench/main_job.py --directory /dev/shm --size 3GiB --file-size 256MiB` ran three times for each commit, alternately, on 32 otherwise idle virtual cores, with no warm-up. The first run of 0.4.0 waited longest for processors.

| Row | 91dbca41 | 882483cb | Ratio of the medians |
|---|---|---|---|
| `write-0`, GB/s | 0.58, 1.80, 1.78 | 1.61, 2.05, 1.86 | 1.04 |
| `write-50` | 1.99, 3.78, 2.47 | 2.74, 2.36, 2.69 | 1.09 |
| `write-80` | 2.54, 4.77, 3.26 | 2.95, 3.21, 3.56 | 0.98 |
| Read after `write-0` | 2.12, 5.09, 5.10 | 3.86, 5.16, 4.35 | 0.85 |
| `open-1`, opens a second | 19,071, 21,183, 15,629 | 18,870, 15,342, 17,723 | 0.93 |

These runs establish no difference, and exclude no small one. Untars were not measured; [2201](2201-one-order-for-all-changes-of-names.md) has the cost for several at once.
