# Each eviction leaked a session

**Found by** the author of entry 208 (a model). A running mount kept each failed `PushSession`, because older tasks might still refer to it.

**Fix.** The next eviction frees it. A failure ends the session's own waits at once, and a whole salvage lies between the two evictions. The users that can last longer, such as a journal sync and a `FileWriter`, share its ownership.

**Cost.** None.

**Test.** `JournalSupervisorTest.EvictionsDoNotAccumulateSessions`.
