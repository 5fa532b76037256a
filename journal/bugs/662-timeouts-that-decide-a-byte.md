# The three timeouts that decided a byte (partly open)

**Found by** a developer (a model), in [316](316-gaps-without-a-test.md), and by the kernel model.

## A size that rises after its lock has ended

The mount raised the size because a waiting request's caller held the inode lock. That request was answered after 100 ms, or when its caller was killed, although the notification had not run yet.
The next append could then copy its bytes to the old size, where readers saw them.

**Fix.** Both replies now wait for the end of the notification, or until a probe shows the new size. So a notification that waits for the caller's own page does not block them. If the probe fails, they continue as before.
That costs a killed caller another 200 ms if its check meets a notification. No test can delay that notification; the kernel seeds and the audit only show that the wait adds no stall.

## A hidden reader that is descheduled for 250 ms (open)

On a9f5882, the kernel seeds 8100097, 8100226 and 8100502 read zeros in a log. In each, the reading host models Linux 7.0, and its wait for a hidden reader had timed out just before.

| Option | Why not |
|---|---|
| Direct I/O, as on older kernels | Each io_uring read at the file position would repeat its bytes, with no race ([310](310-file-position-of-io-uring.md)). Only `/proc` tells such a request from a `pread`, and it does not show these callers. |
| Wait for the reader's next request or its `close`, or else fail the growth | An idle reader sends neither. [242](../decisions/242-blocking-growth.md) built that. |
| Never drop the page | A cached append at an outdated size overwrites it before its request ([240](../decisions/240-filling-the-last-page.md)). |
| Refuse to mount outside the machine's PID namespace on these kernels | Exact, but no mount could run in a container. Not built. |

Since [660](660-drops-of-pinned-pages.md), a yield and a hidden writer's `close` no longer drop the page, which removes two causes of that wait.
But 4 of the seeds 8,100,001 to 8,100,600 still failed afterwards, and none of 500 others. So `--kind kernel` stays out of `make test`.

| Seeds | Log |
|---|---|
| 8100014, 8100245 | Zeros, after that timeout on a new kernel |
| 8100181 | A write of 816 ms, during three such waits in turn |
| 8100039 | A hidden direct write got `EINTR` over 30 times in 3 ms. The kernel had the true size, but the mount had not yet got the inode lock, under which it forgets the outdated ones. We did not find out why. |

## The 100 ms of a mount that cannot reach its nodes (open)

We made no new attempt. The scheduler state of the notifying thread could tell a slow drop from a blocked one.
