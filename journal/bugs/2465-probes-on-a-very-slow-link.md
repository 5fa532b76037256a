# An upload never ended on a link of 32 KiB/s

**Found by** `CongestedLeaderTest`, after unrelated changes had shifted its timing. One of three nodes is dead there, and the leader receives 32 KiB/s. An upload of 512 KiB had not ended after 600 s.

**Cause.** A trace showed that the host closed its bulk connection every 10 s, after 7.25 s without a response, and started again. That connection shares the link with all others, and got too little to show progress.
Routine probes took 8.5 KiB/s of the link, although they could mark no node, because each of them crossed it.

**Fix.** Once every node's routine probe has taken 500 ms in eight consecutive rounds, each further round waits for 5 s.
The first version paused after one such round, which a stall of a shared disk can cause. `test_a_slow_node_is_marked_right_after_another_has_recovered` then failed once in a full run. That cause is inferred:
in 20 runs the mark took 3.2 to 3.5 s of the test's 5, and with a stall of 0.6 s up to 4.6 s, with or without the pause.

**Evidence, and what remains.** Without the fix, 1 of 12 rates from 14 to 48 KiB/s failed, and with it none. That sample is small, and the failure depends on timing. The fix frees a quarter of such a link.

It does not remove the cause of the timeouts, which a later trace found. A connection's liveness probe cancels its pending acknowledgement of a slowly arriving request, although the peer does not count a probe as a response.
Resetting `unacknowledged_time_` only for other frames fixes that. But `VisibilityLagTest.StaysShortWhenOneNodeIsSlow` then measures 7.3 s against its limit of 7, for an unknown reason, so that fix is not merged.

**Wrong guess.** Uploads that fall back to the control connection; these were too large for that.

**Test.** `CongestedLeaderTest.AReadWaitsForAConnectedOwner`, unchanged.
