# Three failing seeds

[The last round](228-verification-after-the-fault-fixes.md) of 100,000 seeds left three failures. One was the product's,
and two were the simulator's.

## 647654: a replica move that never ends

The first guess, a workload that hangs after host crashes, was wrong. A node removal waited for a replica that reported
one chunk to repair. In the debugger its repair queue had no row.

A replica that misses the bytes of a new chunk queues it with no lookup, on the premise that after a
reconciliation only indexed chunks are queued. But a reconciliation visited only table rows. A chunk that was queued, never
received and then deleted by a snapshot has none. The repair pass would have dropped it, but the node's link was slow, and the
chunk was stored again first. It was counted twice, and the count stayed at 1 until a restart.

| Option | Outcome |
|---|---|
| Always look the chunk up | Rejected: that lookup had made a lagging replica slower than a current one. |
| Recount when a listing is empty | Rejected: it hides the broken premise, on which `PutNewLocation` also rests. |
| The reconciliation compares the queue with the index too | Chosen. It costs one index lookup for each queued chunk. |

Without the fix, the unit test ends with 1,380 phantom repairs. Its first four versions passed without it: the node was killed before
it had a replica; a restart of the leader did not trim the log; the queue drained before the snapshot had crossed the slow link;
and a last restart recounted the queue.

## 649470: the checker took a restarted host for connected

The pool had two nodes, not one: node 2 had been added. Hosts are configured with the first nodes' addresses only. The writer
restarted at 31.07 s, while node 1 was down from 29.92 to 43.08 s, and all its connection attempts timed out. It had not opened its
journal when the other host read, at 43.15 s. P1 counts from the host's connection, and P2 allows the committed version until then.

Excusing every outage of a node, or all the time until a host has mounted, would hide real delays. The checker now restarts
a host's clock only if the host is not mounted and all of its configured nodes are stopped.

## 668578: the faults destroyed all four superblocks

| Block | Content at the failed mount |
|---|---|
| 0 | Generation 10, with garbage in one sector |
| 1 | Generation 12, torn |
| 2, 3 | Generation 11, with bits flipped at offsets 8,212 and 12,296 |

A power cut tore the slot that was being written, and the same fault then flipped a bit in both copies of the other. The mount
refused the file and left it unchanged, as specified. The fault model meant to spare one superblock, and assumed that block 0 is intact.
It now spares the first intact one, so its flips are the same whenever block 0 is intact.

Neither change to the simulator draws a random number, and both seeds passed with them alone.

## Two earlier test changes

| Change | Review |
|---|---|
| Two stalls mark a node within 10 s, not 60 s | The test follows a [deliberate change](220-slow-nodes.md), and brackets the limit more tightly (pauses of 8 and 10 s, against 50 and 61 s). But it no longer covered the minute over which stalls are compared with the median node's. A new test does. |
| The audit's wait in a full pool ignores `pool_full` and `link_down`; the simulator's ignores `pool_full` and `host_*` | Nothing is lost: in 0.1.0 none of these degraded health, so both waits already ignored them. |

## A test with too short a window

`RepairsDoNotStarveTheLogOfASlowNode` required repairs to use half of a slow link for 2 s, and after an unrelated change measured 49.9%. The first guess,
probes that renew the mark, was wrong: none ran. The fetches followed each other without a gap, but the counter advances by whole batches, and the
window ended just before one of 1.01 s. The next ten windows gave 79 to 105%. The test now requires 75% over 24 s from the same start, and checks
the log's progress every 2 s instead of once.

## Later rounds

All ran before groups had five voters by default.

| 100,000 seeds from | Failures |
|---|---|
| 700,001 | 717338: [a congested leader](258-congested-leader-and-live-owner.md). Fixed. |
| 800,001 | 824523: [an evicted owner's read](259-evicted-owners-reads.md). Fixed. |
| 900,001 | 927664 and 929661. Fixed. |

In the last two, a leader whose scans end early sends a snapshot to a wiped node, through which its link to the third replica was relayed.
That route changes 1 to 3 ms before the snapshot is installed. Probably this ends the only digest request. `FetchDigests` does not repeat it, and with no
peer's digest the snapshot is installed as unverified. The replica is neither compared nor rebuilt until the final `fsck --deep`.
A unit test that resets the connection at that moment gave the same result, and such a transfer now restarts. With that fix
alone, both seeds log that the route change ended the request, and pass.
