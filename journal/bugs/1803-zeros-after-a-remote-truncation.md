# A read returned zeros after another host had truncated and rewritten the file

**Open.** `simulator --kind=kernel --seed=134` fails with "block 1 of /kernel0/file has zeros that nobody wrote". The seed came into the fixed range when other changes re-rolled the seeds; the code of
page coherence had not changed. `make simulation-test` runs it as an expected failure. No real kernel has shown it.

| Time, s | Event; the reader's host models Linux 6.12 |
|---|---|
| 62.473 | Another host truncates the file to 0. By 62.509 it has written 10 KiB again. |
| 62.569 | A thread starts to read bytes 1,024 to 2,048, without a lock. |
| 62.690649 | The mount drops the pages. The thread then sends a `READ` of the first page. |
| 62.691481 | The mount answers a `LOOKUP` with the size 1,024. |
| 62.692983 | The `READ` is answered. |
| 62.693039 | Replies raise the size to 10,240. |
| 62.715 | The thread returns zeros. |

**Not established.** The lower size probably makes the kernel zero the page from 1,024 on, once the `READ` has unlocked it, and the growth follows before the thread has compared its offset with the size.
`PaddedPageReaders` takes a sleeping thread for one that has left its call, and this one slept on the page's lock. The next step is to find out why the growth did not wait for it.
