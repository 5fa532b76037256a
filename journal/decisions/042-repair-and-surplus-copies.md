# Repair, damage and surplus copies

**A damaged copy keeps its location.** Dropping it at a read error is simpler, but a transient EIO on
the only replica would then lose the chunk. So the repair queue means "absent or suspect", and repair
first reads the local copy again.

**An upload always writes.** A follower cannot skip a chunk that it holds, because an earlier entry
that is not applied yet may delete that copy. The leader filters duplicates instead. An upload that
joins an older entry still passes a read barrier: a deposed leader may apply that entry long after its
successor has deleted the chunk.

**Two replicas.** The first design had a log entry tell the third voter to drop bytes. The leader would
have to track each follower's copies for that. Instead the third voter asks both holders. Two nodes
with different maps could drop a chunk in reliance on each other, so a holder confirms only under the
asker's map version, and the asker checks its version again before it drops.

**"No replica has it" was wrong three times.** It gives a reader EIO, and it lets a replica move drop
its source.

| Mistake | Found by | Fix |
|---|---|---|
| The reader's map named only the old node, which answered "no copy". | A move with one replica, and 1 simulator seed in 400 | Replies carry the map version. |
| A restarted source had the bytes, but had not applied their entry. | Reading the code after the first | Reads also search the staged copies. |
| The source had a transient read error. | The same | For repair, an I/O error is no answer. |

Serving staged copies also made Raft's separate commit announcement unnecessary.

**"Stored" was wrong twice.** After that answer a host drops its only intact copy. A review found both
cases, and directed tests reproduced them; the random tests had not.

| Mistake | Fix |
|---|---|
| A new leader that could not read one chunk of an uncommitted entry replicated the whole entry without bytes. It then answered `stored` for the damaged chunk, which was lost, and for the others, which had one copy. | It replicates the readable chunks, and queues the unreadable ones for repair. Refusing to replicate the entry would stall the shard for good. |
| Between finding a container lost and reconciling its locations, a leader counted them as copies. | While a reconciliation is due, an Offer also checks the container. |

The first fix keeps its mark in memory. If that leader restarts again before the entry's application is
flushed, only a follower's repair read reveals the damage. [110](110-silent-peers-and-outdated-journals.md)
makes it durable.

**Settling tried each peer once.** After a power cut an idle connection fails its first calls, so a few
of 1,500 seeds kept surplus copies after `gc --wait`. Settling now retries for 15 s.

**A failed disk** was first recognised by an error from `statvfs`, which a filesystem on a dead device
may still answer. Nodes with several disks now probe with a synced write, and keep reading a failed
disk so that its only copies can leave it.

Measured on tmpfs: a wiped node repaired 1.6 GiB in 3 s, which is the rate limit. Deleting one of two
interleaved 800 MiB files and compacting three nodes took 2.6 s.
