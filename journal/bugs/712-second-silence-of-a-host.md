# A host's second outage had no grace period

**Found by** an independent tester (a model). A reader that was cut off for 20 s lost its open, unlinked file, if it had been down at some earlier time.

**Cause.** Only a query about orphans ended a recorded silence. Without orphans, the first outage's start outlived the host's return.

**Fix.** A pass without orphans forgets the silences of connected hosts. That of a disconnected one starts no earlier than its last request.

**Cost.** None.

**Test.** `ReaperTest.SecondSilenceHasItsOwnMinute`.
