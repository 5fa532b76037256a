# Compaction copied containers that it could not free

**Found by** an independent tester (a model), in the unreleased fix of [362](362-repair-of-damaged-containers.md). With read errors
on one node of a pool that was 80% full, its containers grew to twice `node.capacity`.

**Cause.** Dropped copies made every container due. Compaction moved each readable record, but one failed read kept the old
container, so a pass copied nearly everything and freed nothing. One unrepairable chunk in each container would do the same.

**Fix.** If a container's live records exceed the space above the reserves, compaction first reads them all, and moves none
unless every read succeeds.

Refusing every move beyond the capacity was rejected: a node that is already over it, as after the setting was lowered, could
then never free space.

**Cost.** In a full pool compaction reads twice. A container with an unreadable copy keeps its garbage until that copy is repaired,
dropped or deleted, as before.

**Test.** `CompactionWithReadErrorsStaysWithinTheCapacity`.
