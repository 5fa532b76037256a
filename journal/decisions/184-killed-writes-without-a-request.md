# Killed writes that send no request

Seven kernel seeds read wrong bytes at ef6817d. Each diagnosis is from the simulator's debug log; none was reproduced on
a real kernel. In three, a writer is killed while its `WRITE` is queued, so the kernel withdraws the request. The call
has changed the pages by then, and the mount never learns of it.

| Seed | Diagnosis | Outcome |
|---|---|---|
| 13431 | The failed cached write marked the last page as not up to date, but left it mapped. After another host's write, the eviction took that state as proof that the page was gone, and the invalidation skipped it. The mapping kept the old bytes. This was a stale read, but the writeback of a store to that page could have reverted the other host's write. | Fixed: the invalidation always covers the last page. |
| 11442 | Linux 6.12: a direct write dropped the padded page while a reader had it. The next append was cached, so the mount knew of no drop and did not wait. The reader, visible in `/proc`, got zeros after 1.3 ms. That was outside the documented gap. | Fixed: while a direct writer has the file open, each cached write and each release counts as a drop. A cached descriptor with `O_DIRECT` is not covered. |
| 18062 | A cached write had copied its bytes into a page that another process had mapped. Loads saw them 29 ms after the writer's exit. The file itself never had them. | A known gap. |

We first suspected a lost write in 13431, and a late handler in 18062. For the latter, the only signal is the writer's
`FLUSH`, which has no range. Dropping all pages at each writer's close would empty the cache of every shared database.

The other four are the gap of [182](182-readers-of-a-padded-page.md): a reader is descheduled beyond the timeout.

| Seed | Reader | Timeout | From its last reply to the growth | To the end of its call |
|---|---|---|---|---|
| 13821 | Hidden | 250 ms | 250 ms | 1.49 s |
| 16846 | Hidden | 250 ms | 1.07 s | 2.36 s |
| 17859 | Visible | 4 s | 4.16 s | 4.24 s |
| 20449 | Hidden | 250 ms | 250 ms | 380 ms |

Neither fix has a directed test: the kill must arrive before the mount reads the request.
Both seeds now pass, but a fix can also change a seed's schedule. So we enabled the first fix only from the faulty
invalidation on: the log of 13431 is identical up to there, and the seed passes.

With both fixes, 3 of the first 1,200 kernel seeds fail. 963 (a stall) and 1103 (a directory's old mode) fail alike
without them. 147 passes without them, and now meets the gap: a hidden reader is descheduled for 2.3 s, and the file
grows after the wait of 250 ms. Of the seeds 601 to 1,200, four failed before, and two do now.
