# Shard counts and placement

## How many chunk shards

Hashing scatters every upload over all chunk shards, and each shard makes its own Raft entry. Few shards
give large entries. Many shards spread a dead node's repair, and let the pool grow, since shards do not split.

Measured with `mount_benchmark --size 400MiB` on 3 nodes and 2 mounts, new data, tmpfs, three alternating
runs. The machine had a load average of 70 to 95 on 32 cores, so throughput was meaningless, and the absolute
CPU times are high. This is an early version of the data path.

| Chunk shards | 3 | 6 | 12 | 48 | 192 |
|---|---|---|---|---|---|
| Node CPU seconds per GB | 7.6–7.9 | 7.6–8.0 | 8.2–9.0 | 9.1–9.9 | 11.4–12.2 |

The default is 2 per node: 6 cost no more than 3, and leave room to double the pool. The starting plan, a few
dozen on one machine, costs about 20% more. A pool of 24 nodes with 1,024 chunk and 256 metadata shards starts
in 1.2 s, answers `status` in 0.16 s, and idles at 2 to 3% of a core per node, so large counts remain an option.

## Placement

| Option | Verdict |
|---|---|
| Rendezvous hashing | Not built. With 6 replicas per node, random placement leaves some node with about twice the mean, and the fullest node ends all writes. The map must be stored anyway, to record moves. |
| Round robin | Not built. Exact at first, but a node shares shards with only four neighbours, and the first change needs another algorithm. |
| Greedy, by (replicas in the rack, replica count, shards in common) | Chosen. One function serves creation, replacement and rebalancing. |

Two wrong guesses, both caught by unit tests:

- Greedy assignment alone was expected to be balanced to within one replica. With 24 nodes in 4 racks and
  1,024 shards it was off by two, so a new pool would have started by moving data. Creation now runs the
  rebalancer to its fixed point.
- The first rebalancer took each shard's best move in shard order. Adding a 25th node took 161 moves where 125
  suffice: it drained a few nodes below the mean, and then refilled them. Taking the best move of all shards
  each time stays within the test's limit of 137.

Leaders are balanced by augmenting paths, because a single swap cannot pass a leadership between two nodes that
share no shard.

## Limits

Placement counts replicas and ignores capacity, except that a node with under 10% free space receives none.
Rebalancing proceeds in batches of four shards per target: returning 160 nearly empty replicas to one node
took 24 s, while evacuating them, which is not batched, took about 2 s after the timeout.
