# `host forget` with a slow clock revoked nothing

**Found by** a reviewer (a model). With a clock that was an hour slow, the command exited 0, and the credential still worked.

**Cause.** It revoked the credentials that were issued before its own time.

**Fix.** It takes the latest of that time, the control leader's, and the issue time of the pool directory's credential. The request has a new extension.

**Cost.** Until its clock has passed that time, the machine issues revoked credentials for the name. The command waits up to 5 s for it, and otherwise says so.

**What remains.** Another machine's credential whose issue time is still in the future. A fast clock blocks the name ([992](992-forget-with-a-fast-clock.md)).

**Tests.** `test_forget_revokes_a_credential_from_ahead_of_its_clock`, and the expected failure after it.
