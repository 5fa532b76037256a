# A run failed on a working link of 1 MiB/s

**Found by** an independent tester of backups, on the unchanged programs. A copy of 528 MiB failed after five minutes with "no replica with the chunk is reachable", while data was flowing.

**Cause.** Eight tasks each request 32 MiB, so the last read needs 256 s at that rate, and each had a deadline of 120 s. The fetcher extends a deadline only while a reply looks queued, by a test that is meant for hedging.

**Fix.** A read has the 30 minutes of an upload, and fails earlier only once no large reply at all has arrived from the source for 120 s. The same copy now succeeds, in 529 s.

**Test.** `MirrorSlowLinkTest`, in simulated time.
