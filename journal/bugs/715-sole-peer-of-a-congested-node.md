# A congested node suspected its only peer, for ever

**Found by** CI. After unrelated changes, `CongestedLeaderTest` did not end in ten simulated minutes. It did so for 3 of 36 other seeds and rates, so [369](369-leader-deposed-by-its-own-load.md) had been incomplete.

**Cause.** With one node of three dead and an upload on the second's slow link, heartbeats reached the second 2.2 s apart. It declared the third silent after each, and stopped following it. 369 had only delayed the leader's own step-down.

**Fix.** A peer that was the only live one at its last heartbeat gets 5 s. No election can succeed without it, so an earlier suspicion gains nothing. A refused connection still counts at once. All of 60 runs then ended.

**Cost.** If that last peer is paused or cut off, its loss is noticed 4 s later.

**Test.** `CongestedLeaderTest`, unchanged.
