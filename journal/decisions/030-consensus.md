# Consensus: one small multi-Raft implementation

## Problem

The customer's pool has about 1,300 replicated shards on 24 nodes. Chunk bytes pass through them at
gigabytes per second and must be written once. The code must run in the deterministic simulator.

## Library or own core

These findings come from the survey of libraries made before the project started.

| Option | Finding |
|---|---|
| libraft 0.15, the only one in Debian 12 | Commits entries of old terms by counting replicas, can vote twice in a term, has no read-index, takes a snapshot as one buffer |
| NuRaft, braft | Their own threads, clocks or RPC stack, which rules out the simulator; not packaged |
| cowsql/raft 0.22, RedisLabs/raft | Closer, but not packaged, and the project vendors no code |
| Own I/O-free core | Chosen. Attachments and the restart rule (031) change the core in any case. |

## Failure detection

| Option | Idle messages per second, 1,300 groups on 24 nodes (calculated) | Other cost |
|---|---|---|
| A heartbeat per group, with a response | 26,000 | 3,900 timers |
| Node liveness, plus messages that put a group to sleep and wake it | 2,760 | A lost wake-up leaves a follower trusting a node that no longer leads |
| Node heartbeat that lists (shard, term) | 2,760 | 3 or 4 bytes per shared group |

The third is chosen, because it has no state to lose. Followers list their leaders too. Without
that, an idle leader would never notice a follower that returned with an empty disk and no
membership. Measured: 24 idle nodes with 73 groups use 0.32 cores in all, control polling included.

Silence is counted in the observer's own heartbeats and not in seconds. Otherwise a stall of the
whole machine would depose every leader. After two missed heartbeats a call tests the connection, so
a killed process is replaced sooner than a paused one. The main job caused no election at 3 or 24
nodes while other work held the 32-core machine at a load average above 50.

A first version never replaced a leader with a slow disk, since its heartbeats are fine. But every
upload batch touches every node, so that disk would throttle the pool. A timeout on syncs would cause
elections when all disks are busy. The rule is therefore relative: the leader hands over when a
majority has had an entry for 2 s and it has not.

## Attachments

An entry in a recovered log must not be acknowledged if its bytes were never synced.

| Option | Cost |
|---|---|
| Sync bytes and record concurrently; at start, check the bytes of uncommitted entries and truncate at the first miss | Recovery depends on the chunk store, and takes a damaged chunk for an unsynced one |
| Sync the bytes, then the record (chosen) | One more sync of latency per upload, 0.2 to 0.3 ms on an idle disk. Uploads are pipelined. |

Only the second was built. The leader sends attachments at once to all streaming followers and frees
them at commit. Keeping them for a slow follower would need a second budget. The send queue of that
connection (128 MiB) is already one, and the repair queue covers the rest. In the main job, at 3 and
at 24 nodes, no entry arrived without its attachment.

## Snapshots

Deleting the old state first and installing in place needs a durable "installing" mode in which the
replica cannot vote or serve. Staging into a second key prefix needs twice the space of one shard
for a while, and switches with one key. The second is chosen. A transfer resumes after a broken
connection, but not after a restart: the source is an iterator, which does not outlive its process.

## Do the tests fail when they should?

Eleven one-line mutations of the core were run against the directed tests and 5,000 random seeds.

| Mutation | First failing seed | Directed tests at that time |
|---|---|---|
| Commit on one acknowledgement | 1 | Caught |
| Acknowledge before the sync | 1 | Caught |
| Send an uncommitted entry without its attachment | 1 | Caught |
| Recover with one response missing | 2 | Caught |
| No vote floor | 6 | Caught |
| Count a recovering follower | 1,752 | Missed |
| Ignore the reported term | 2,024 | Missed |
| Keep the match index of a restarted peer | None | Caught |
| Never ask learners | None | Caught |
| Count replicas for an old term | None | Missed |
| Count a new voter that lacks its promotion | None | Missed |

So 36,000 passing seeds had said nothing about four rules, one of them the best-known fault of Raft
implementations. Each missed mutation now has a directed test that fails with it.
