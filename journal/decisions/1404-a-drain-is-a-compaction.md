# A disk is drained by compaction

**Problem.** Adding or replacing a disk needed a restart, and a working disk could not be emptied.

**Decision.** A draining disk accepts no append and adds no capacity, and all of its containers are due for compaction. Once it has none, the node records its removal.

| Option | Verdict |
|---|---|
| Copying whole container files, as the design had it | Not built. It rewrites no index row, but a crash leaves a container on two disks, which the start refuses, and damaged containers need compaction anyway. |
| Compaction | Chosen. It verifies each record, drops the garbage, and adds no state that a crash could interrupt. It costs one location row for each chunk. |

**The record is by path, not by index.** A replaced disk gets a new index in the running process, because the failed disk's containers are still in the table, and would count as present again under the old one.
So the stamps of later directories no longer fix their order once a command has changed the disks.

**A drain without the space is refused.** The design let the lower capacity move shards away. Until they had moved, the node would be full, and every writer of the pool would get `ENOSPC`.

**Wrong guess.** A drain that two power cuts interrupted took 80 s for 48 MiB at 8 MiB/s. Containers from before a restart wait for a GC epoch, which a background pass only asks for at the next `gc_interval`. A drain now starts that epoch.

**Tests.** `test_disks.py`, and the simulator's `ChangeNodeDisks`.
