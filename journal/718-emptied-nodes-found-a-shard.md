# Giving up the restored nodes' history can fork a shard again (open)

**Found by** CI, in the test of [620](620-replicas-that-a-map-omits.md). After `store.damaged` and `confirm-disk --accept-data-loss` on the three restored nodes of seven, health did not become `ok` in 4 of 7 runs.

**What the one log that was read shows.** A shard had moved off two of those nodes in the kept history. After the accepted loss, one of them led it from an empty log. Its log and that of a kept node were then found to have forked, and GC waited.

**Not attempted.** An emptied voter would have to ask every node of the map for a replica before it accepts the loss of the whole shard.

**Test.** `test_operator_can_keep_either_history[3-False]`, now expected to fail.
