# A repeated direct write kept getting `EINTR`

**Found by** our own simulator ([662](662-timeouts-that-decide-a-byte.md)). In the kernel seeds 9100496 and 9100906, a `pwrite` at the file's previous size failed 32 times within milliseconds. Both callers were visible.

**Cause.** The kernel already had the new size. A direct request below that size may be asynchronous, so it does not prove that its caller has the inode lock. Only the mount's own thread could clear
the outdated size, and that thread was descheduled before it had requested the lock. Unlike the other refusals, this one waited for nothing.

**Fix.** A second refusal of the same offset, during the same request for the lock, is delayed by 100 ms. The thread can then queue for the lock ahead of the next call.
We did not take `/proc` as proof of the lock: a thread that is in a plain write may have submitted the request earlier, with AIO.

**Test.** `RepeatedRefusalOfAnOutdatedSizeIsDelayed`. Both seeds pass with only this change.
