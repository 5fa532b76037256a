# An unrecognized or repeated restore reuses inode numbers

**Found by** the developers (models), as the open cases of [348](348-inode-numbers-after-a-restore.md). The next serial is a function of the restored state alone.

**Failed attempt.** Each term started one serial per elapsed microsecond above the previous one. That ended the reuse after a restore of all machines, and after a second restore of one backup. But every election then changed a row, so an intact replica that had only seen a lost election was rebuilt from a damaged one (`test_election_that_the_damaged_replica_missed_discards_no_intact_one`). It also gave every pool numbers beyond 32 bits.

**Fixed** by [761](761-counters-follow-the-clock.md).

## Two leads that we only read

Two restores of one backup do reuse terms, but their term records have different random numbers, so a replica of the other history stops as forked.

`PersistAttachment` gives up on an entry that a new leader has replaced, and the entry can then reach the log without its bytes. The replica has not acknowledged it, because a new term drops held acknowledgements. After a crash before the replacement is written, another leader may still commit that entry with this replica's acknowledgement. The replica then repairs the chunk, as with any committed entry that it received without bytes, so the commit has one copy fewer until then. We have not reproduced that.
