# Untracked readers, and the direct sole writer

## Problem

A read call takes its padded last page and then the size, so growth after a drop of that page must wait for the call
([303](../bugs/303-readers-of-a-dropped-last-page.md)). Two rules served that wait, and both were expensive:

- No open file had cached attributes, so that each read beyond the size named its thread. That made seven requests of
  `open`, `fstat`, `read` and `close`, instead of three.
- A sole write-only descriptor stayed cached on new kernels, so that it dropped no page. Its caller spent 0.40 CPU seconds a GB on the page cache.

## The tests came first

No simulator seed failed without tracking, because each descriptor had one thread, which its `OPEN` made known. The readers of the append
workload now make each call in a new thread in half of the cases, and a new workload runs `sendfile` in new threads beside a sole writer.
With both changes and no further wait, 14 of 300 kernel seeds read zeros: 3 in the append workload and 11 in the new one.
With the wait, none of 600 did. The planted bug `probe-only-known-readers` keeps that check.

## Decision

A reader is untracked if its file has no writable descriptor on the host, or only the direct sole writer. After each drop that no
eviction proves, growth then probes every runnable thread of the machine.

The plan was to start tracking at the file's first change. That transition gains nothing: a thread that passed the attribute check earlier can sleep
on a page and take the padded one later, so the descriptor needs the probe until it is closed. Without the transition, there is one flag for each descriptor.

| Way to shorten the probe | Result |
|---|---|
| Probe only threads that have a descriptor of the file | Not exact. Another thread can close it during the call, and io_uring and `nfsd` need none. |
| Cache that set, and watch for new process ids | Not exact. A descriptor can arrive through a socket. |
| Give the reader a direct descriptor | It could not be mapped shared. |
| Wait for 10 ms of CPU time of each runnable thread | Exact, but a thread of idle priority delays growth for seconds. |
| Trust the kernel stack if `schedstat` has as many arrivals as `status` has switches | Wrong guess: the two counts drift. One running thread had 5 fewer arrivals. On a loaded machine a probe still took 850 ms. |
| Trust a stack that reaches its entry into the kernel, and has no read or splice | Chosen. The same probes took 80 ms, at a load average of 96 on 32 cores. |

`tail -f` would cause a probe for each write of a sole writer. So after a probe, the `GETATTR` of other threads' reads waits for four times its duration.

## Gain

One run each on 4 cores of a very busy machine, with three nodes on those cores too.

| | Before | After |
|---|---|---|
| Cached opens/s, 1 and 16 threads | 11,300; 24,000 | 15,700; 42,600 |
| The mount's CPU time for each, 16 threads | 41 µs | 20 µs |
| One stream of duplicates, GB/s | 1.06 | 1.62 |
| Its caller's CPU seconds a GB | 0.40 | 0.025 |

## Cost

- A thread that alternates unaligned writes through a sole writer with reads of the file's end pays one probe for each pair.
- The writer's host no longer has the written pages cached.
- The sole writer now has the limit of every direct descriptor: its write detaches a page that an `O_DIRECT` read into a shared mapping of the same file has pinned.
  It had that limit up to Linux 6.11. The kernel drops the page before it sends a request, so the mount cannot prevent that.
  A cached writer had it too, but only for a write that waits: on f91fa960, `test_a_sole_writer_keeps_a_direct_read_into_a_mapping_of_its_page`
  loses the bytes when a slow link throttles the writer. So the same program could lose them before, and now needs no throttling for it.
