# Spreading the replays of a storm

## Problem

When 300 hosts restarted at once, bystanders' read p99 rose 3.3x to 26x, against a target of 3x
([163](163-storm-bystanders.md)). The replays took 2.5 s of the 10 that they may take.

## Options

| Option | Verdict |
|---|---|
| Pace each replay in small batches | Rejected on paper: a batch is divided among 48 shards, so each upload would carry one chunk. |
| Run handshakes at a low CPU priority | Rejected: on a busy host a handshake would outlast the failure detector. |
| Nodes report a storm in the reply to an Offer | Rejected: a small journal is offered whole before the first reply. |
| A leader reports a storm at registration, beyond 10 mounts a second. The host then starts its uploads at a random time within 5 s, less 10 ms per MiB of its backlog. | Built. A single host, a journal of over 500 MiB, and a host for which anyone waits have no delay. |
| Repeat a read of one or two chunks on another replica after twice the mean latency, at least 5 ms | Built and removed: it showed no gain below, and normal reads may have become slower. |

## On one machine

`replay_storm.py --separate-cores`, 1d06e08 against e808b76, alternating. Nothing else ran in the virtual machine, but
in the first three runs its vCPUs waited for the hypervisor ten times as long as in the last three. p99 in ms, before
and during the storm:

| Run | Delay | Read | fsync | Longest replay, s |
|---|---|---|---|---|
| 1 | No | 16 to 159 | 7.8 to 46 | 2.4 |
| 2 | Yes | 23 to 212 | 10 to 104 | 6.3 |
| 3 | No | 12 to 138 | 4.5 to 44 | 2.3 |
| 4 | Yes | 8.5 to 34 | 3.0 to 9.7 | 5.0 |
| 5 | No | 10.7 to 44 | 4.3 to 9.4 | 2.4 |
| 6 | Yes | 12.4 to 33 | 4.8 to 6.8 | 4.9 |

With shared cores, one run gave 6.7 to 92 for reads and 3.1 to 33 for fsync, against 8.2 to 209 and 2.9 to 44 on an
older build. Read p99 by second was 113, 133, 46, 21, 19, 19: the excess is in the two seconds in which 300 processes
start, read their journals and open 7,200 connections, on the cores that the bystanders use.

## On separate machines

24 nodes with 4 vCPUs, 300 storm mounts and 20 bystanders; one run each.

| Missing GB | Delay and early repeat | Read p50 before, ms | Read p99, ms | Longest replay, s | Longest bystander lag, s |
|---|---|---|---|---|---|
| 2.1 | No | 6.4 | 13.5 to 22.8 | 3.3 | 0.67 |
| 2.1 | Yes | 9.6 | 183 to 23.6; one second of the baseline was disturbed, the two before it gave 16 | 5.0 | 0.37 |
| 8.5 | No | 7.9 | 13.3 to 27.2 | 15.0 | 2.2 |
| 8.5 | Yes | 10.9 | 21.1 to 38.5 | 11.2 | 1.9 |

Plain writes of 8.5 GB take 10.5 s there. On these machines the target was met with and without the changes.

## Conclusion

The guess was that the delay would halve the excess. It gains about a quarter in the quiet runs, which is inside the
range of all runs, so the gain is not established. It stays because it costs a waiter nothing, and because it overlaps
some hosts' lookups with others' uploads, which is the likely reason for 11.2 s against 15.0. What remains on one
machine is the cost of starting hosts; a full TLS handshake for each of a host's 48 connections is the next thing to cut.

This delay was later replaced by a schedule on the nodes: [2360](2360-replay-storm.md).
