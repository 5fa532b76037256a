# An upload never ended on a link of 32 KiB/s

**Found by** `CongestedLeaderTest`, after unrelated changes had shifted its timing. One of three nodes is dead there, and the leader receives 32 KiB/s. An upload of 512 KiB had not ended after 600 s.

**Cause.** A trace showed that the host closed its bulk connection every 10 s, after 7.25 s without a response, and started again. That connection shares the link with all others, and got too little to show progress.
Routine probes took 8.5 KiB/s of the link, although they could mark no node, because each of them crossed it.

**Fix.** If every node's routine probe takes 500 ms, the next round waits for 5 s.

**Evidence, and what remains.** Without the fix, 1 of 12 rates from 14 to 48 KiB/s failed, and with it none. That sample is small, and the failure depends on timing. The fix frees a quarter of such a link.
It does not remove the cause of the known issue for slower links: a connection that gets too small a share is closed, and its uploads start again.

**Wrong guess.** Uploads that fall back to the control connection; these were too large for that.

**Test.** `CongestedLeaderTest.AReadWaitsForAConnectedOwner`, unchanged.
