# Other hosts' outages ended a paused host's grace period

**Found by** a reviewer (a model), beside [863](863-two-short-grace-periods.md). A host lost its open, unlinked file within 40 s of a pause.

**Cause.** After 5 minutes without a complete pass, the next one reaped every orphan, also the newest.

**Fix.** Each orphan has its own 5 minutes. By then a host has answered a query about it, or has been silent for over a minute.

**Cost.** About 64 bytes for each postponed orphan.

**Tests.** `SeriesOfSilencesShortensNoGracePeriodAndStopsNoReaping` of `ReaperTest`. `PausedHostKeepsAFileThatIsRemovedMeanwhile` is the expected failure for a longer pause.
