# One shard for the new directories of concurrent programs

## Problem

[Decision 2201](2201-one-order-for-all-changes-of-names.md) commits all of a host's changes of names in one order. Programs on different shards alternate in time slices, so four `tar` processes were slower than one.

## What the promise allows

After a host's failure, other hosts must see a prefix of its changes. Two shards cannot commit batches of interleaved records independently, since the failure can fall between the two commits.

| Option | Outcome |
|---|---|
| Better time slices, or appending at once and ordering the commits | Not built. Only one shard's programs run at a time, so the limit is the rate of one `tar`. |
| Order only each process's changes | A weaker promise: a job's marker often comes from another process than its parts. |
| Commit on several shards with two phases | Not built. It needs a new command, and a failed host would leave intents. |
| Give all of a host's new directories one shard | One scheduler that creates every job's directory would load a single shard. |
| **Give them one shard only while programs run concurrently** | Chosen. Records of one shard need no wait, and the rules of `NameOrder` are unchanged, so no path has to register anything. |

A `mkdir` request already waits for the host's deferred changes. If there are new ones after that wait, another program made them, and the request proposes their shard. A sequential program never sees any.
The proposal uses `CreateOperation::inode`, which older nodes overwrite. Each eighth such directory still goes to a random shard.

That missed the second of four `tar` processes that start together: `strace` showed its `mkdir` 0.1 to 0.2 ms ahead of the first one's first record. So a `mkdir` within 1 ms after another thread's also gets that one's shard.

## Measurements

`untar-4` of `bench/host_speed.py` at a 2 ms round trip with 3 metadata shards, in files/s, in alternating runs. The high figures of 4814538e are probably runs whose random shards coincided.

| | 0.4.0, without the order | 4814538e | Now |
|---|---|---|---|
| The first rule alone; 4 cores of a busy machine | 2,067, 2,842, 2,524 | 539, 883, 779 | 1,387, 2,522, 1,229 |
| Both rules; the same | 1,596, 1,873, 2,091 | 650, 720, 1,716 | 2,590, 1,854, 2,531 |
| Both rules; an idle machine with 32 cores, `--file-count 300` | | 1,028, 1,046, 1,784 | 1,886, 1,786, 1,735 |

## What remains

- Concurrent programs in existing trees on different shards, such as two `rm -r`, still alternate.
- An unavailable shard with an uncommitted name record still blocks the host's requests on other shards. A request is visible when it returns, so it cannot precede that record.
  Records in owned directories could be accepted and held back, which is not built.
- Up to eight directories that several threads create at once share a shard, also if other hosts fill them later.
