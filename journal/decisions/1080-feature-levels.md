# Feature levels

## Problem

Both earlier upgrades changed the wire version, and so stopped every node and mount. Release 0.3.0 has to share a pool with its
successor without being changed, and it has four properties that make that unsafe:

| In 0.3.0 | Consequence |
|---|---|
| The decoder accepts any enumerator, and `StartTermCommand` sets the rule version unconditionally. | A new `RuleVersion` would make replicas diverge silently, and an old leader would lower it again. |
| An unknown method gets `kNotLeader`. | The caller retries without end. |
| A row with an unknown extension aborts the process. | A downgraded node would crash on its own disk. |
| It drops an unknown extension of the map, but keeps the map's version. | Two maps with one version would differ. |

## Decision

The map has a node level and a host level, and the hello names the sender's level; `docs/development/formats/evolution.md` has the rules.
The levels are themselves the map's first extension, so at level 0 every byte that 0.4.0 stores is a format of 0.3.0.

| Question | Chosen | Rejected |
|---|---|---|
| Unknown methods | The caller turns `kNotLeader` into `kUnsupportedVersion` if the peer's hello is below `Method::min_level`. | Answering `kUnsupportedVersion` in the callee. Handlers come and go with replicas, so it needs a second list of all methods, and it does not help with 0.3.0. Checking before the send would have to wait for the handshake, and the old peer executes nothing anyway. |
| When a disk is stamped | By the control leader, on all nodes, before the level commits | At the start, which prevents the downgrade. After the commit, which lets a node with new rows be downgraded after a power cut. |
| Stamps of an interrupted finish | They stay. | Lowering them at a start with a level 0 map: the level may have committed without this node. |
| Who logs the level in a shard | Each metadata leader, from its own map, at the start of its term and then every 250 ms until it has the newest | The command, which a power cut would leave half done. |
| Chunk shards | They log no level, because the effect of none of their commands depends on one. | A row that nothing reads. It can be added with the first such command. |
| Who refuses old mounts | Every node, in the hello | The shard leaders, for each request. |
| The release of an offline host | Unknown. It holds the host level back only if it may have uncommitted data. | Logging it at registration, which level 0 does not permit. |

The decoder now rejects a value that has no enumerator. It derives the set at compile time from `__PRETTY_FUNCTION__`, as the schemas do.

## Restarts in quick succession

The first restart script went on as soon as `status --check-stop` succeeded, about once a second. With 5 nodes, 15 restarts and 4 threads that
exchange files between two hosts, on a heavily loaded machine:

| Script | Longest call of each run |
|---|---|
| No pause | 2.5, 2.9, 3.0, 3.2, 3.2, 3.4, 4.0 s |
| 3 s after each restart | 2.1, 2.4, 2.4, 2.4 s |

No call failed in either.

## What went wrong on the way

- A fixture of 0.3.0 did not replay as a normal journal: that release recognizes an extracted journal as a copy. The test now clears the
  superblock's `origin` after extraction, and the archive stays as the release wrote it.
- The hello's two new bytes changed the random sequence of simulated tests. One of them had relied on a random choice of disks for its
  precondition, and now repeats its setup until that holds.
- In one audit on an overloaded machine, a node was silent for 1.25 s, and `upgrade finish` refused because of that single missed answer. It now
  repeats its survey for 5 s, and its stamp and checkpoint requests until their deadlines.
- A mount of 0.3.0 that a forced finish refuses gets `EIO` from `close`. Its synced data replays after its upgrade.
