# Rounds of seeds and audits with five voters

The goal was a whole round of 100,000 fresh simulator seeds, after [three rounds](256-three-failing-seeds.md#later-rounds) with failures.
History audits ran beside each round. They got a pool of seven nodes in three racks, because with at most five, no group left a node out.

| Simulator seeds | Failed | Audit seeds | Runs | Failed |
|---|---|---|---|---|
| 50,000 from 1,000,001 | 1 | 7000 to 7039 | 80 | 5 |
| 96,000 finished, from 1,100,001 | 2 | 7100 to 7129 | 60 | 0 |
| 100,000 from 1,200,001 | 0 | 7200 to 7229, with [blocked growth](242-blocking-growth.md) | 60 | 27 |
| | | 7300 to 7339, without it | 80 | 1 |
| 6,400 with journal faults, from 2,000,001 | 0 | 7400 to 7431, journal faults only | 32 | 0 |

Only the audits found faults of the product. The simulator's default mix does not reach the kernel adapter.

## The product

Audit 7004 lost an append to [the rollback of a direct write](280-rollback-of-a-direct-write.md).

### The size after a page fill

With blocked growth, `RWF_APPEND` writes overwrote other hosts' records, at page boundaries. A fill raises the kernel's size to the end of
its page, and an append that was waiting for the inode lock starts there. That size now counts as outdated. Without blocked growth no fill
starts beside a writer, and we have not seen the overwrite.

### The export of a removed file

An eviction retained no version of a file without a name. Its records were still exported, and marked as incomplete (audit 7031).

| Option | Outcome |
|---|---|
| Let the checker accept the mark after the owner's `unlink` | Tried first. In audit 7319 the file had been reaped, so the export was `<inode N>.incomplete`, which neither a checker nor an operator can tell from a loss. |
| Export nothing without a retained version | Rejected: `host forget` drops those too, and the records may then be the only copy. |
| **Retain orphans like other files** | Chosen. An orphan whose content the reaper has discarded still gets the mark. |

## The tests

| Run | Cause | Evidence |
|---|---|---|
| Seed 1000900 | The disk image for a restore predated the node's rejoining, so it was an empty disk beside an absent node. | The map had settled before the control leader reached the restarted node. |
| Seed 1164559 | With two replicas, one holder was wiped while the other had flipped bits. | A power cut had interrupted their scrub. |
| Seed 1195386 | A drain reported a refused record, as specified. | The debugger showed two injected releases between the owner's last mount and the refusal. |
| Audits 7003, 7029 | The checker expected an append's first request to end at a page boundary of the file. The kernel divides it at its own, outdated size. | In 7029, that size gives the 2,624 bytes that the call returned, and the lengths add up to the log's. In 7003, the suspect bytes are the record's own. |
| Audit 7035 | A job recreated its directory after an `rmdir`, and an eviction discarded its file. The checker allowed that only for a first run. | The file was exported. |

The stored histories of 7003 and 7029 still fail the checker, because a history has the worker's decoding of each read, not its bytes.
With the bytes rebuilt from the appends and decoded again, both pass. They still fail with 64 zero bytes, and 7029 with a cut 64 bytes earlier.
