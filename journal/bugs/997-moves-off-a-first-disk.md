# Moving containers used up the journal reserve, and repeated failed moves

**Found by** an independent tester (a model), who reviewed [932](932-appended-disk-leaves-the-pool-full.md) and wrote both fixes.

**How it showed.** On a nearly full node whose first disk was below its reserved bytes, synced data stopped committing.
With later disks that reported space but refused appends, an idle node read a container every second.

**Cause.** Bytes that are freed within the reserved bytes do not return to the capacity, so each move shrank it.
A failure delayed only its own container, and the next pass took the next one.

**Fix.** Such a move must leave both reserves on the other disks. After a failed append, background moves pause for 30 s.

**Cost.** A nearly full node no longer relieves such a first disk.

**Tests.** `test_first_disk_moves.py`.
