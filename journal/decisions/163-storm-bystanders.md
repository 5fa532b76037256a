# Bystanders in a replay storm

## Problem

When 300 hosts restarted at once, the other hosts' read p99 rose 80-fold and their fsync p99 11-fold, against
a target of 3. On separate machines the storm moved 0.58 GB/s, where plain writes had moved 1.29.

## On one machine

The benchmark had run every process with fault injection, which doubles each disk write. It now enables it
only while the journals fill. `--separate-cores` gives the nodes 16 cores, the bystanders 8 and the storm 8.
fsync needs no node, and with that option its p99 stays within 3.2x: it had only competed for the CPU.

Reads did wait for the hive. A storm opens 14,400 connections, and with OpenSSL 3.0 a handshake takes 1.2 ms
of a host's CPU time, 42% of all that the storm hosts use. The nodes ran theirs on the event loops. Idle
machine, alternating runs, bystander p99 in ms before and during the storm:

| | Read | Visibility lag | fsync |
|---|---|---|---|
| Handshakes on the loops (12e49f7) | 16 to 237, 15 to 253, 15 to 262 | 544, 476, 516 | 3.5 to 11.1, 3.3 to 5.4, 3.6 to 6.2 |
| On their own thread (b44e40c) | 24 to 118, 20 to 117, 16 to 109 | 281, 308, 266 | 6.5 to 5.6, 4.4 to 6.5, 2.9 to 7.2 |

A bystander's first read from a node then waits for a handshake behind the storm's. So a read of up to three
chunks uses the control connection until the bulk connection is open. That was not measured alone. Opening
bulk connections at mount was rejected, because it doubles the idle connections. Session resumption could save
at most half of the handshakes, and would need its own checks of expiry and revocation.

## On separate machines: the upload window

6 nodes, 52 storm mounts and 12 bystanders, on machines with 4 vCPUs; 4.1 GB missing. Bystanders wait behind
granted uploads in the network, so the floor of the upload window sets their latency. One run each:

| Window floor, latency target | Storm, s | Read p99, ms | Plain writes, GB/s |
|---|---|---|---|
| 12 MiB, 30 ms | 13.2, 13.6 | 32 to 120, 60 to 122 | 0.39 |
| 6 MiB, 30 ms | 14.1 | 36 to 91 | 0.27 |
| 4 MiB, 30 ms | 20.1 | 39 to 68 | 0.23 |
| 12 MiB, 30 ms; all files in one directory | 13.8 | 30 to 205 | 0.46 |
| 2 MiB, 15 ms; the same | 36.8 | 29 to 41 | 0.16 |
| 0.5 MiB, 10 ms; the same | 38.3 | 33 to 48 | 0.12 |

Plain writes were 4.1 GB in the first three rows, and ran for 8 s in the others. Halving the window costs them
30%, but the storm, whose requests are larger, only 5%. So the floor stays, and a replaying host pays twice the
credits. 24 nodes, 300 storm mounts and 22 GB missing, one run each:

| | Storm, s | Read p99, ms | Visibility lag p99, ms |
|---|---|---|---|
| Equal credits | 40.8 | 63 to 502 | 119 to 942 |
| Replay pays twice | 39.1 | 78 to 193 | 147 to 534 |

## The storm's rate

It was never half the rate of plain writes: the two figures came from different machines. On the 24 nodes above,
plain writes of the same 22 GB took 35 s. Hashing gives every node an equal share, so the slowest sets the time.
In the first two runs most nodes had a queue for 8 to 23 s in all, and the three whose vCPUs were most often
descheduled for 33 to 57 s.

Moving leadership away from such a node was rejected. Hosts' windows fill with requests for the slowest node
even if it is only 5% slower, so a queue does not show that another node would do better, and with two shards
per node a move adds 50% to the receiver.

Replaying a journal in random order would overlap the lookups of duplicates with uploads, and save about 2 s of
13. It was rejected because no record could then commit before the end.

## Two faults of the queue, found by reading

- An Offer claimed its chunks before it waited for credits. Others who had those chunks depended on its position in
  the queue, and after 3 s uploaded them without credits. The claim now follows the grant.
- At the start of a storm all hosts have the same virtual start time, so a small request waited for one request of
  each. Ties now go to the smaller request.

## A slow node ended flow control

In the plain writes on 24 nodes the lag reached 13.8 s. The slowest node's queue was 6.5 s long, and a host whose
backlog stood still for 5 s counted as disconnected, accepted a burst of writes, and so lengthened the queue. A stall
now counts only if calls also fail, or after 30 s.

That was not the whole cause: on other machines the same run then had a lag of 11.5 s, and hosts still sent in bursts.
With 96 mounts it was 4.9 s. The remaining explanation, from reading the code and not tested: each byte uploaded to one
of the 23 fast nodes raises the backlog limit by a byte, although no record can commit without the slow node. The next
thing to try is to count uploads only when they commit, and to fall back to the initial limit after a late commit.

## All changes together

One run each on an idle machine, with the other work between these commits. Bystander read p99 in ms:

| | Over a minute | At once, separate cores | At once, shared cores |
|---|---|---|---|
| 12e49f7 | 12.7 to 13.6 | 19 to 214 | 14 to 914 |
| 278f04d | 7.2 to 8.3 | 9.5 to 41 | 8.2 to 209 |

Normal reads became faster too, so the ratio still misses 3x when all hosts start at once. On separate machines it is 3.3x.
