# The fixes after 0.3.0 have no measurable cost

Three alternating runs of release 0.3.0 and of commit fb69df9f, on a separate machine with 32 cores, on tmpfs. The rows are those of `main_job.py --size 2GiB` and
`metadata_benchmark.py`. Each cell has all three runs.

| Row | 0.3.0 | With the fixes |
|---|---|---|
| `write-0`, GB/s | 2.13, 1.53, 2.05 | 2.18, 1.94, 1.63 |
| `write-50` | 3.26, 2.16, 3.19 | 3.26, 2.99, 2.43 |
| `write-80` | 3.90, 3.72, 4.05 | 4.21, 4.08, 3.31 |
| 4 KiB write and `fsync`, median ms | 0.23, 0.31, 0.25 | 0.22, 0.26, 0.32 |
| Untar, files/s | 1,132, 1,005, 1,158 | 1,228, 1,092, 969 |
| Removal, files/s | 1,974, 1,918, 1,570 | 1,570, 2,015, 1,508 |

The ranges overlap in every row. Each side had one run in which the virtual processors waited for the host, so a cost of 10 to 20% could be hidden.
Opens with `O_TRUNC` and unaligned copies, whose paths have changed most, were not timed.
