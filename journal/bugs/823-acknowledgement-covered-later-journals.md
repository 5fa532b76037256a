# An acknowledgement hid the backlog of a later journal

**Found by** an independent tester (a model). After an eviction and `drain --acknowledge-loss`, one boot synced data to a new journal and crashed. The first journal returned, and its `drain` exited 0.

**Cause.** The acknowledgement was one flag for all other journals ([713](713-drain-ignored-a-later-journal.md)), which only a registration without any cleared.

**Fix.** The acknowledgement asks the shards which other mounts are unreachable, and the superblock lists those. A later journal, or a later mount of a listed one, is reported again.

**Cost.** After an acknowledgement, drains wait until every metadata shard has answered, and for 1.8 s if a mount is silent. `ListOtherMounts` replaces the request `CheckOtherJournals`. The list
has room for 32 mounts. An older one, or one that only the former flag covers, needs another acknowledgement.

**Test.** `test_an_acknowledgement_covers_no_later_journal`.

**Regression,** found by a reviewing tester (a model). With 33 lost journals, each acknowledgement displaced a listed mount, so every drain failed. An acknowledgement now ends the watch if no other mount is active.
While one is active, the limit of 32 still applies. Test: `test_an_acknowledgement_covers_more_lost_journals_than_the_superblock_lists`.
