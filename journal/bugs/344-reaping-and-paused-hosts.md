# `gc --wait` removed the open file of a paused host

The developers (models) had recorded in [002](../decisions/002-references-and-gc.md) that a requested pass of the reaper waits for no silent
host. A tester (a model) paused a mount for 8 s during `gc --wait`, and its open, unlinked file was gone.

Waiting only for connected hosts is not enough, because a node closes a connection after 5 s of silence. Waiting for every silent
host would add a minute to `gc --wait` after any killed mount. So the connection table now remembers whether a journal's last
connection ended by a timeout. A requested pass waits for such a host as a periodic one does, for a minute. Both wait for a
connected host for up to an hour, also after five minutes of postponed passes.

The cost is that minute, if files were deleted and a host has lost power or is cut off. A longer pause still gives `ESTALE`.

Tests: `RequestedPassWaitsForAPausedHost` and `RequestedPassDoesNotWaitForAKilledHost`.
