# Five kernel seeds with a call of about a second

Our own simulator found them ([297](../decisions/297-verification-of-the-narrowed-gaps.md)). All five still failed on `bb0b362`, and all had callers outside
the mount's PID namespace.

| Seeds | Cause | State |
|---|---|---|
| 1000797, 1002590, 1002617, 1004198 | Three or more writes in turn each waited 250 ms for a hidden reader, and another host waited for the ownership behind them. | Such callers no longer read pages ([303](303-readers-of-a-dropped-last-page.md)), so that wait does not occur. |
| 1006467 | A hidden `rename` held a directory's lock while a name there was outdated. The mount restarted it once. A second restart would reach the application, so the repeated call waited for the name's timeout. | Open. It is the wait of up to a second that docs/reference/semantics.md lists, and the checker's limit is 0.8 s. |

The changes altered each seed's schedule, so a pass of these numbers proves nothing.
With that direct I/O on every kernel, the fresh seeds 2,000,001 to 2,001,500 all passed, and so did 2,100,001 to 2,101,500 with [308](308-growth-after-a-lock-timeout.md).
An earlier run had failures whose records are gone. Since [310](310-file-position-of-io-uring.md), the first row's stall is open again on new kernels.

`make test` therefore runs 400 seeds without hidden callers. Of 1,500 such seeds, one failed: in seed 931, a write under a file lock got `EINTR`. The lock's reply had waited only 250 ms for
the mount's own thread to take the inode lock and clear the outdated sizes. It now waits for up to 4 s, unless a waiting request has that lock. The 400 seeds pass with that change.

Two later seeds are diagnosed from their logs, and open:

| Seed | Cause |
|---|---|
| 7,100,091 without hidden callers: a `stat` took 1.1 s | An open with `O_TRUNC` raced with a write, and left the kernel's size too high. A `READ` of the last page waited for the lower size, which the kernel kept discarding. That fits a cached write that waits for the same page. |
| 2,199: `ESTALE` from `rename` | Another host had moved the directory, and the kernel cannot move its entry during a `rename` ([467](467-what-fuse-leaves-open-for-names.md)). |
