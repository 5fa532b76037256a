# An empty `--journal` forgot the whole host

**Found by** an independent tester (a model). With an unset shell variable, `host forget NAME --journal "$ID" --accept-data-loss` also dropped the host's live journal, and revoked its credentials.

**Cause.** An empty id stood for an absent option.

**Fix.** `host forget` and `host evict` refuse an empty id. That costs nothing.

**Test.** The test of `--journal` in `test_host_administration.py`.
