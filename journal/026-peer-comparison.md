# Comparing with the peers

docs/performance.md has the figures. This entry has what went wrong in taking them, and what is known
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

## The misses

| Row | What is known |
|---|---|
| Server CPU, `write-0` on tmpfs | TCP and encryption alone take about as much as the target allows in all (024-page-faults-and-wakeups.md). |
| Frames | A frame takes about 7 ms to write and 6 to fsync. The rename, in a directory that another host watches, waits 21 ms for the commit, and one thread overlaps none of it. |
| `fsync` against ext4 | Two FUSE round trips precede a disk write of 0.13 ms (075-fuse-polling.md). The p99 has not been profiled. |
| `fsync` p99 with a failed node | The journal shares the disk with all replicas under full load. No run without the fault was made. |
| Untar, tree read, compile | See 092-metadata-speed.md. |
