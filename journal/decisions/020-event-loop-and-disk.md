# The event loop and disk access on Linux

## Problem

Every resumption of a coroutine goes through `EventLoop::Post`, so it is the most frequent call in
the program. Leases need timers on `CLOCK_BOOTTIME`. A small host may have eight threads in all, and
its fsync should cost little more than the disk's own.

## Loop

The starting design named Asio. The loop uses epoll directly, in about 150 lines. This was decided by
reading the requirements; no Asio version was built or measured.

- The coroutine runtime, cancellation and TLS are our own, so Asio would have contributed only the
  epoll call and a timer queue.
- Cancellation is destruction here, while an Asio operation needs its buffer until its handler runs.
  Waiting for readiness and then calling `recv` has no such state.
- A post from the loop's own thread is a `vector::push_back`. A post from another thread takes a
  mutex, and writes the eventfd only if the loop sleeps.
- Most timers are timeouts that get cancelled. The timerfd is set only when the earliest deadline
  moves earlier, so they cost no system call.

## Disk

Reads, writes and syncs go to an io_uring of the calling loop, created on first use. Everything else
runs on threads that start on demand and end after two idle seconds. Those threads also take over
where the kernel refuses io_uring, when the ring is full, and under fault injection.

A short transfer is repeated in full with blocking calls instead of being continued on the ring. That
keeps one implementation of the partial-transfer loop, and costs a second read at the end of a file.

`WriteAndSync` was added after a profile of the Raft log showed a kernel worker round trip for each
write and another for each sync. It is one `RWF_DSYNC` write.

## A RocksDB option that corrupted memory

`memtable_insert_hint_per_batch` was switched on without a measurement, because our batches are
sorted. About one replica move in fifty then aborted a node inside RocksDB. Single-threaded random
tests of range deletions and iterator bounds found nothing. The fault needs concurrent writers and a
batch with both a range deletion and a value: four such writers abort within 500 batches, in three
runs of three, and pass 30 runs without the option. The likely cause, not confirmed in RocksDB's
source, is one hint shared between the memtable's two skip lists.
