# Revocations are bounded, not deleted

Each `host forget` of a new name adds an entry to the shard map, and nothing deleted it. Every placement round copied
and compared the whole map. At some hundred thousand names it would exceed the largest Raft entry, and no replica could move.

| Option | Result |
|---|---|
| Delete an entry once its credentials have expired | Credentials last ten years, so it bounds nothing in practice. A clock that jumps ahead once would admit all revoked hosts again. |
| Keep the list outside the map, and send it only to nodes | A second replicated value with its own distribution and recovery, for a rare command. |
| A limit, and rounds that work on a copy without the list | Chosen. |

The list is now copied and sent only when the map changes or a process fetches it. The limit equals that of a node's
connections. With names of 16 bytes it adds about 0.5 MB to the map (computed, not measured). Nodes and administrators are
exempt, so a full list never keeps their leaked credentials valid.
