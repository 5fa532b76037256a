# Waiting writes took all background slots

An independent tester (a model) found that 64 AIO writes that waited for another host's file blocked the reads of all other files for 30 s.
Asynchronous writes, readahead, writeback and `RELEASE` share the kernel's background slots, of which the mount asked for 64.

For a while, AIO writes took no slot ([301](301-ring-append-overwrote-data.md), [309](309-short-transfers-of-io-uring.md)). But 64 scattered stores to a mapping of a yielded file had
the same effect, through their writebacks. The mount now asks for 65,535 slots. The congestion threshold stays at 48, so speculative
readahead and writeback are limited as before. Waiting writebacks can now use as much memory as the kernel lets a mount have in dirty pages.
The kernel gives a mount without `CAP_SYS_ADMIN` at most `max_user_bgreq` slots.

`test_background_requests.py` has both cases. Its first version passed without the fix: a congested kernel skips the readahead of a small
file, and reads it without a slot.
