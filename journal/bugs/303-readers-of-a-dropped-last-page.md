# Timeouts in the wait for readers of a dropped last page

## Problem

Our own simulator read zeros in kernel seed 1004933 ([297](../decisions/297-verification-of-the-narrowed-gaps.md)). Its reader was outside the mount's
PID namespace. It took the log's last page, and was descheduled for two seconds. A local append's update dropped that page, and the next growth
waited the 250 ms that such a reader gets. The reader then took the new size, and copied the padding. No run on real mounts has shown this.

## Fix

| A wrong byte followed if | Now |
|---|---|
| A reader that `/proc` does not show was descheduled for 250 ms | Such an opener gets direct I/O, as [295](../decisions/295-two-live-nodes.md) proposed. |
| A read began before the open file's first change, and was descheduled for 250 ms | A file with a cached reader never has cached attributes, so each read beyond the size sends a request. |
| A known thread took the page by `sendfile`, which sends no request | A thread stays known until its descriptor is closed. |
| More than 1,024 readers existed, and one was descheduled for 4 s | Only threads that have exited are forgotten. |
| A readahead request arrived after its caller had taken the page | Only a request for which the caller waits ends the wait. |

Only the first row was observed. The others come from reading the code. The wait of 4 s for an uninterruptible sleep is gone too, with the
reading of `syscall` and `wchan`. In Linux 6.1, `filemap_get_pages` sleeps with the last page only for a later page, and starts no readahead beyond the size.

## Results

The model now widens the race in some seeds: a quarter of the reads that hold the last page sleep for up to 600 ms. With that in
every seed, and only the workloads on file data, 4 of 200 seeds read zeros before the change, and none after it.

## Cost

Callers that `/proc` does not show cannot map a file shared, and their reads are not cached ([295](../decisions/295-two-live-nodes.md) has the times).
For all others, `fstat` and each read beyond the size now send a request. 2,000 `fstat` calls took 0.06 to 0.13 s instead of 0.003 s
(three alternated runs against 0.2.0, on four cores of a very busy machine). [310](310-file-position-of-io-uring.md) has undone the direct I/O on new kernels.

## What remains

[the known issues](../../docs/reference/known-issues.md) lists the cases. We examined these remedies, and built none:

| Case | Remedy | Why not |
|---|---|---|
| `sendfile` by an unknown thread | Probe every thread of the machine after each drop | Each append beside `tail -f` would wait for unrelated threads. |
| A read keeps the last page while it waits for the next, which an append has locked | Wait for it | It wakes only after that append's reply. Only failing the append is exact, and shells do not repeat it. |
| A hidden thread with another process's descriptor | Wait for the close | Its own write would wait for itself. |
| The size rises without the inode lock after 4 s | Fail the update instead | A mount that may not trace its callers cannot tell `lseek(SEEK_END)` from an append as the lock's holder, so that seek would fail. |

## Test

`PaddedPageReadersTest`, `test_hidden_caller_takes_no_page_for_its_reads`, and the kernel seeds. The unit test of the 4 s timeout
required the wait to end, which it now does at once.
