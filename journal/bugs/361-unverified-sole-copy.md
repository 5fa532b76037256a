# A host dropped good bytes in favour of one unverified copy

**Found by** a review of [133](../decisions/133-offers-without-a-barrier.md), and shown by an independent tester (a model). With one
replica they inverted a bit of a stored chunk, and wrote the same content as a new file. That file gave `EIO`, although
no fault followed its `fsync`. Reading the code, a tester also saw that a surplus copy is dropped for unread ones.

## Cause

An Offer answered "stored" from the leader's index and location alone. `ConfirmCopies` did the same.

## Fix

- The leader reads its copy before it answers, unless another holder has said within the last second that it has every
  chunk. A deposed or cut-off leader gets no such answer, so it reads too. A damaged copy makes the host upload.
- A leader that is no holder has a holder read its copy, unless two holders are complete.
- A holder reads its copies before another replica drops a surplus one, or discards one from an old container.

| Option | Verdict |
|---|---|
| Read for every duplicate | Rejected: cold reads run at 3 to 4 GB/s on three nodes, and Offers at over 60, so a replay of duplicates would miss its 10 s. |
| Skip the read for recently verified copies | Rejected: the tester's damage came milliseconds after the write. |
| Ask a follower in every Offer | Rejected: it is the round trip that 133 removed. |

With several complete holders a new file still shares copies that nobody has read since the last scrub. It is lost only if
all of them are damaged, as any file is.

## Cost

With `--replicas 1`, each duplicate costs a disk read. With `--replicas 2`, both holders read each new chunk once. A leader that
gets Offers sends each other holder four small requests a second. None of this was measured.

## Tests

`unverified_copy_test.cc`, which also checks that duplicates cost no read in a healthy pool, and
`test_rewrite_heals_a_sole_copy_whose_damage_is_unknown`. An older test required `EIO` from a file that was written after all three
copies had been damaged. On an idle shard that write now heals them, so the test no longer requires the loss.
