# 2342: Dropped fourth copies stayed in containers

**Found by** an independent tester.

**Symptom.** On 5 nodes, one was killed while six hosts wrote the same 48 MiB, and was started again. After `gc --wait`, a search of the containers found some chunks four times.

**Cause.** An extra voter appended the copies that it took for an absent holder to the containers of its own copies. Once it had dropped them, `gc --wait` compacted only containers with over 20% garbage.

**Fix.** A voter that is no holder appends to containers of their own, which become empty. A lower threshold was rejected on paper: it rewrites at least four live bytes for each that it frees, and compaction already [delayed settling](../decisions/2343-time-until-settled.md).

| Five runs each, with the kill 0 to 0.5 s after the start | Before | After |
|---|---|---|
| Container bytes for each distinct byte | 3.04 to 3.35 | 3.02 to 3.03 |
| Of 192 sampled pieces, found four times | 3 to 68 | 0 |

**What remains.** A holder can still write a chunk twice, if its upload is repeated after a change of the leader. The first record is then garbage, like a deleted chunk, until its container is due. These runs showed none.

**Cost.** A node that takes such copies syncs one more stream of appends on each disk.

**Test.** `SettleTimeTest.DroppedCopiesLeaveNoBytesInContainers`.
