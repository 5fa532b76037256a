# The timeout for a sole peer outlasted its reason

**Found by** the developers (models), as a cost of [715](715-sole-peer-of-a-congested-node.md).

**Cause.** A leader that was a follower's only live peer at its last heartbeat kept the timeout of 5 s, even if another peer then returned and made an election possible.

**Fix.** A heartbeat with a short round trip from another peer restores the usual timeout. A congested node sees no short round trips, and so keeps the long one.

**Test.** `AReturningPeerEndsTheLongerTimeoutOfASolePeer`. `CongestedLeaderTest` is unchanged, and passed 16 shifted schedules.
