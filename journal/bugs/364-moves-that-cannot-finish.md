# Moves filled their targets

**Found by** an independent tester (a model). A rack failed in a pool that was 67% full. The moves filled the other nodes, all
writes got `ENOSPC`, and three new nodes received nothing.

## Cause

Placement asked only whether a target had 10% free, and gave it any number of shards in one round. A move that had started
never changed its target, and rebalancing waits until nothing moves.

## Fix

The control leader predicts each node's free space from the reported sizes of the shards and from what each holder still lacks.

- A chunk shard moves only to a node that then keeps 5%.
- A holder that is or becomes full gives replicas to such nodes, those that lack chunks first. This also ends a move whose
  target has filled meanwhile, or that an earlier release started.
- Only bytes that compaction cannot free count for that. Otherwise a node would shed one shard after another while it waits for
  the compaction of the first.

## Cost

In a pool that is too full, a dead node's shards keep two copies until there is space. `node remove` waits likewise. With
`--replicas 2` a target is assumed to become a holder; if a remaining voter becomes one instead and is full, a second move follows.

## Tests

`DeadNodeLeavesThePoolWritable` and `ReplicasLeaveANodeThatHasNoSpaceForThem` in `full_pool_repair_test.cc`.
