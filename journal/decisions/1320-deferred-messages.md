# Deferring the Raft messages that no commit needs

## Problem

With 24 nodes and 768 chunk shards, a new GB cost the nodes 12 to 15 CPU seconds, against 4.7 with three nodes. All
figures are from four cores of a machine at a load of 30 to 60, on tmpfs, so the counts are firmer than the times.

The profile was flat: our code 43%, tmpfs 12%, sending 10%, AES-GCM 6%, receiving 6%, copies 6%, the allocator 5%. No function
of ours exceeded 1%. A GB took 290,000 messages, so each cost about 28 µs beyond its bytes, most of it in cache misses.

An entry of a shard with five voters took twelve Raft messages. Four commit it. Four carried it to the two index-only voters and
back, and four told the two other holders of the commit. A node has 23 peers, so hardly two messages shared a socket write.

## Options

| Option | Verdict |
|---|---|
| One message for all groups of two nodes | The transport already merges what is queued together. At 1.5 GB/s a leader has an entry for a given peer every 12 ms, so only a delay of that order would add any sharing. |
| Commit indexes in the node's heartbeat | It needs a new format and a path from every loop to the heartbeat, and does nothing for the index-only voters. |
| Defer both kinds to a common deadline | Chosen. The messages are unchanged, so it works beside release 0.3.0. |

The first version sent both kinds at each multiple of 400 ms. At a low rate that left half of the messages. The final one sends
the index-only voters' entries every 800 ms, and a separate commit notification only when the entries pause.

## Result

For each GB, at 4.5 entries a second in each shard: 167,000 Raft messages before, 111,000 with the first version, and 73,000 with
the final one. The floor is 55,000.

## What went wrong

- The first version deferred every entry. Three tests damage a follower's copy 100 ms after an upload, and found no copy. An
  occasional entry gains nothing from waiting, so the first one after a pause is not deferred.
- A benchmark that waits until `status` counts three copies then stopped its clock 0.1 to 0.3 s later. A pause of eight mean gaps between
  entries now ends the deferral, which costs a steady load almost nothing.
- `ConfirmCopies` waits until a holder has applied the leader's index. It now ends the deferral, as a read barrier does.
- The changed timing exposed two older faults with disks that need 1 to 3 s for a sync. A leader that fell 2 s behind by
  chance gave up its leadership, although no disk was faster. And three live voters then never elected another: 208 terms passed in two
  minutes. A candidate's term spreads with the next pre-vote, its vote requests wait for its sync, and each voter that learned of the term
  campaigned again after 0.2 to 0.4 s. That wait now doubles from the third term without a leader.
