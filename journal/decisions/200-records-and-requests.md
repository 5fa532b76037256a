# Records beside unanswered requests

## Problem

A host confirms a record at once, so it must know that the hive will accept it. Release 0.1.0 checked its own
caches, and left the exclusion of conflicting requests to the kernel's locks. That failed in five ways.

| Execution | Result |
|---|---|
| A killed `rmdir` or `ln` frees the kernel's locks, and a record changes the target while the request runs | A refused record; a synced file in a removed directory; or the reaper removes an inode under an intent, and every replica aborts |
| A lookup overtakes the reply to a `mkdir` or create, and changes the new inode | The reply replaces the cached state, so later records rest on a wrong one |
| Another host moves this host's file to a name that this host is unlinking | A link record of a file that has no links |
| A rename record to a name whose cookie collides | A refused record |
| An early rename read its last sequence after the sync | After a crash the record is missing, and the hive unlinks the synced file |

## Options

| Design | Verdict |
|---|---|
| The hive checks an intent again at its commit | Too late: other shards have committed. |
| The hive delays a record that conflicts with an intent | Keeps the pool consistent, but the record is refused afterwards. Built, as the second defence. |
| Never journal a link | Fixes only the third case, and leaves a wrong cached link count. |
| A request names the inodes that it expects | Hosts that all replace one name would keep refusing each other's requests. |
| **The host locks all inodes of an operation. The hive refuses a request only if it reaches an unlocked inode that this host owns.** | The kernel takes nearly the same locks, so callers rarely wait for these. |

A read of an inode whose create is unanswered waits for that reply. That is one place, where waiting in each
later operation would have been four.

## Why the hive can refuse a record

| Check in `Apply` | Why a confirmed record passes it |
|---|---|
| Names, sizes and extents | The host runs the same `ValidateOperation`, and bounds each written range. |
| The serial of a new inode | It was granted by that shard. |
| Owner and generation | A release drains first, and no record starts meanwhile. Only an eviction breaks this. |
| The inode exists | The reaper keeps owned inodes. |
| An entry's presence, type and cookie; an empty directory | An owned directory's cached entries are complete, and locked during the operation. |
| Link counts of 0 and 65,000 | They are checked under the lock, after the last wait. |
| Conditions and sizes of extended attributes | The host runs the same `ApplySetAttributes` on the owned state. |

## Old logs

An entry of 0.1.0 must have the same effect in this version, so the new checks begin at a leader's
`StartTermCommand`. A flag in each command would have let hosts choose the rules. Where 0.1.0 aborted, the effect is
free. A coordinator now aborts such a transaction. A participant cannot, so it queues compensating steps: the entry
of a reaped file is removed, and a file that was moved into a reaped directory gets the name `/recovered-INODE`.
Recreating the reaped file as an empty one would have passed `fsck` too, but with wrong content.

A new leader repeats these steps. We first relied on their preconditions, but one holds again once a user has
renamed the recovered file. The repetition then added an entry with no link, whose removal would have deleted the
file. Each applied step now leaves a row.

## Arbitrary commands

Reading every check that `Apply` reaches found three aborts: the absent inode, two attribute steps that invalidate
each other, and a directory named as an incomplete file. Write steps were not validated at all. A test that fills
commands by reflection then found what the reading had missed: a step that set a size above 2^60 made a later
eviction loop for ever.
