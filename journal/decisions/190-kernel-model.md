# A model of the kernel in the simulator

## Problem

Coherence with the kernel's caches lay outside the simulator. Its races need a thread to stop between two
kernel statements, so system tests met them once in hundreds of runs, and no failure could be replayed.

## Options

| Interface of the model | Verdict |
|---|---|
| The client's own cache interface | Rejected: it shares the client's assumptions, changes with each redesign, and skips the dispatcher |
| libfuse's notification calls, on fibers | Rejected: a killed process must unwind every fiber, and the sanitizers need annotations |
| The `/dev/fuse` wire protocol behind `FuseDevice` | Chosen: a blocking notification is a future, and the session owns no thread |

Kernel threads are coroutines on the driver's loop, so they keep using their caches while a mount is paused. The
model follows the source of Linux 6.1. Of the later differences, the page invalidation by direct writes and the
eviction counter were checked against newer source. The other differences, and the versions at which all of them
begin, are from memory. No test compares the model with a real kernel.

One checker serves blocks, sizes, names, modes and log records. Each is a register whose writes have a start and an
end. A read may return any write that no visible confirmed write follows. A killed call ends when its process does,
and once a read has missed it, it may never appear.

## Deliberate omissions

- A truncation that overlaps a read on the same kernel can give zeros on ext4 too, so the model repeats that read.
- A `pwrite` from outside the mount's PID namespace may fail with the documented `EINTR`. It must have no effect.

## Wrong guesses

- The modelled 5.14 at first ignored `FOPEN_NOFLUSH`, and 34 of 300 seeds deadlocked in the mount's own `close`. But a
  kernel with the required `FUSE_HAS_EXPIRE_ONLY` has a later protocol version than that flag.
- Two planted bugs were "detected" by another checker than the intended one, since a mutant's execution differs and can
  meet an unrelated failure. A mutation can now name its checker, and its seed must pass without it.

## Findings

The first 2,000 seeds on the redesigned client had 47 failures, at 0.3 CPU-seconds a seed on a busy machine.

| Seeds | Failure |
|---|---|
| 24 | A read returned the zero padding of a last page |
| 7 | A permission check used an outdated mode |
| 10 | A call took over 0.8 s with no fault |
| 6 | A spurious `ESTALE` or `EACCES` |

Three of the seeds with zeros were traced. In one, the mount saw that a reader held the padded page, gave up after 164 ms,
and raised the size. In two, a direct write made the kernel or the mount drop that page under a reader that had
found it cached, so the later eviction proved nothing; a delay of 2.5 ms was enough.

One of 1,500 later seeds lost a confirmed write. A mapping read and dirtied a page between its drop for a direct write
and that write, and the page's writeback then undid the write.

After the fixes, seeds 10,001 to 11,200 passed. Seed 963 still stalls for 2.1 s in a directory, and a late reply can restore
a directory's old mode. So the kernel seeds are not in the default mix.

Removing the rule that no READ reply ends below the kernel's size gave zeros at seed 9 before those fixes, and no
`integrity` violation in 100 s of seeds after them. That mutation was replaced by one of the wait for a padded page's readers.

The checkers gained two allowances, for gaps that give no wrong answer (docs/development/testing.md). They also had one false
alarm: a read that began just before a change returned, in the same simulated instant, counted as later. Their times
are now unique.
