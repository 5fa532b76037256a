# A write got `EINTR` in one kernel seed

**Found by** a developer (a model), in one of 150 fresh seeds. On 9e10542d, `build/simulator --kind kernel-visible --seed 92100066` ends with `write_pages: request 16894 of host-2, opcode 16: Interrupted system call`.

It reports no wrong byte.

**Cause.** After another host's write and a local open with `O_TRUNC`, each offset of the file counted as an outdated size until the mount's thread had the inode lock.
Two threads repeated direct writes at two of them. The delay of [781](781-repeated-eintr-of-a-direct-write.md) remembered only one offset, so they replaced each other's record,
and each was refused three times within 0.2 ms. The record also ended with a new request for the lock, which the first refusal can cause.

**Fix.** The mount remembers each refused offset, until it requests the lock over 100 ms later. The first refusal remains a [known issue](../../README.md#known-issues).

**Cost.** More second refusals take 100 ms.

**Test.** `RepeatedRefusalsOfTwoOutdatedSizesAreDelayed`. With only this change, 9e10542d reaches the same writes in that seed, and passes.
