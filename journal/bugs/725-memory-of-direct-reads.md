# A large direct read was buffered whole

**Found by** an independent tester (a model). `dd iflag=direct bs=1G` took a mount with `memory = "64MiB"` to 1,000 MiB.

**Cause.** The kernel sends all requests of the call at once, and each started its downloads.

**Fix.** Reads over 128 KiB share a budget of 64 MiB. A read stops counting after 1 s, so that an unreachable shard does not block the others. Slower reads can thus exceed it.

**Cost.** A large read waits 1 s for each 64 MiB of stalled reads that are queued before it.

**Test.** `test_read_memory.py`.
